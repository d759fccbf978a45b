#pragma once

#include "bench/load/request_sender.h"

namespace tierq::load {

// The preload or the read-back: one request for each key in this generator's part of all tenants' keys, retried until
// it succeeds or its attempts run out. Destroying the pass cancels it.
class KeyPass {
 public:
  // Starts at once. `sender` outlives the pass.
  KeyPass(RequestSender& sender, Phase phase);

  [[nodiscard]] bool is_finished() const { return tasks_.is_empty(); }
  [[nodiscard]] std::uint64_t get_finished_key_count() const { return finished_key_count_; }

  // The first key of a preload that could not be written.
  [[nodiscard]] const std::string& get_error() const { return error_; }

 private:
  std::optional<AttemptPlan> take_next_key();
  Task<> run_worker();

  RequestSender& sender_;
  Phase phase_;
  std::uint32_t tenant_ = 0;
  std::size_t range_index_ = 0;
  std::uint32_t next_key_;
  std::uint64_t finished_key_count_ = 0;
  std::string error_;
  TaskScope tasks_;
};

}  // namespace tierq::load
