#pragma once

#include <deque>

#include "bench/load/messages.h"
#include "bench/run/testbed.h"
#include "net/rpc/client.h"
#include "runtime/signal.h"

namespace tierq::bench {

// Keeps the load generators in the current phase, through their pauses and restarts, and collects their records.
class ClientPool {
 public:
  // `config` is the template for every generator. `testbed` and `client` outlive the pool.
  ClientPool(Testbed& testbed, rpc::Client& client, load::ConfigureLoad config);

  // `origin` is time zero of the measured run, on the runner's clock.
  void start_phase(load::Phase phase, TimePoint origin);

  // Stops a generator and collects all its rows, so that a kill loses no write that may have been applied.
  Task<Status> detach_client(std::uint16_t index);

  // Takes over a restarted generator.
  void attach_client(std::uint16_t index);

  // True once every attached generator has finished the phase and delivered its rows.
  [[nodiscard]] bool is_finished() const;

  [[nodiscard]] std::uint64_t get_finished_key_count() const;
  [[nodiscard]] const Status& get_status() const { return status_; }
  [[nodiscard]] const history::ClientRecord& get_record() const { return record_; }
  [[nodiscard]] history::ClientRecord take_record() { return std::move(record_); }

 private:
  struct Generator {
    explicit Generator(Runtime& runtime) : wakeup(runtime) {}

    bool attached = false;
    load::Phase phase = load::Phase::kIdle;  // The one that it should be in.
    bool finished = false;
    std::uint64_t finished_key_count = 0;
    Signal wakeup;
    TaskScope task;
  };

  Task<> control_generator(std::uint16_t index);
  void accept_batch(Generator& generator, const load::LoadRecordBatch& batch);

  Testbed& testbed_;
  Runtime& runtime_;
  rpc::Client& client_;
  load::ConfigureLoad config_;
  load::Phase phase_ = load::Phase::kIdle;
  TimePoint origin_;
  Status status_;
  history::ClientRecord record_;
  std::deque<Generator> generators_;
};

}  // namespace tierq::bench
