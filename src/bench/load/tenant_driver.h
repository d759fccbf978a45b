#pragma once

#include "bench/load/request_sender.h"

namespace tierq::load {

// Sends one tenant's requests during the measured run and retries them. Destroying it cancels them.
class TenantDriver {
 public:
  // Starts at once; arrivals that are already past are skipped. `open_request_count` is shared by all tenants of the
  // process. The arguments outlive the driver.
  TenantDriver(RequestSender& sender, std::uint32_t tenant, ZipfTable& key_ranks, std::size_t& open_request_count);

  [[nodiscard]] bool is_finished() const { return tasks_.is_empty(); }

 private:
  Task<> run_open_loop();
  Task<> run_closed_loop();
  Task<> run_request(AttemptPlan plan);

  // Returns the price of the request, in I/O units.
  double start_request(Duration scheduled);

  // Starts up to `max_count` requests, as far as the window allows.
  void fill_window(std::size_t max_count);
  void start_saturating_request(Duration now);
  void adjust_window(Duration latency, bool succeeded);
  [[nodiscard]] Duration draw_retry_delay(const AttemptResult& result, std::uint32_t attempt_count) const;

  RequestSender& sender_;
  Runtime& runtime_;
  const scenario::Scenario& scenario_;
  const scenario::TenantPlan& plan_;
  const scenario::TenantGroup& group_;
  std::uint32_t tenant_;
  RequestStream stream_;
  std::uint32_t next_request_;
  std::size_t& process_request_count_;
  std::size_t open_request_count_ = 0;

  // The state of a saturating tenant. journal/046-saturating-load.md explains it.
  Duration target_latency_{};
  double window_ = 0;
  double reservation_ = 0;
  Duration period_end_ = Duration::min();
  Duration ideal_finish_time_{};  // When a server at the reserved rate would run out of this tenant's requests.

  TaskScope tasks_;
};

}  // namespace tierq::load
