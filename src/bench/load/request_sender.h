#pragma once

#include <deque>

#include "bench/load/arrivals.h"
#include "bench/load/connection_budget.h"
#include "bench/load/key_names.h"
#include "bench/load/messages.h"
#include "bench/load/s3_client.h"

namespace tierq::load {

// One attempt, before it is sent.
struct AttemptPlan {
  std::uint32_t tenant = 0;
  std::uint32_t request = 0;
  RequestDraw draw;
  Duration scheduled{};
  Duration timeout{};
  std::uint32_t retry_count = 0;  // Moves the attempt this many gateways on.
  Phase phase = Phase::kMeasure;  // Outside the measured run, an attempt skips admission and the disk model.
  bool is_retry = false;
};

struct AttemptResult {
  history::Outcome outcome = history::Outcome::kOk;
  Status status;

  [[nodiscard]] bool is_final() const {
    using enum history::Outcome;
    return outcome == kOk || outcome == kNotFound || outcome == kCorrupt;
  }
};

// Sends attempts to the gateways, verifies the replies and records both.
class RequestSender {
 public:
  // `cluster_secret` only encrypts the connections to other machines.
  RequestSender(Runtime& runtime, const stream::Connector& s3_connector, ConfigureLoad config,
                const std::string& cluster_secret);

  // Uses the first responsive gateway of the tenant from the planned one on. Records the attempt also if the task is
  // cancelled. Attempts of the preload are not recorded.
  Task<AttemptResult> send_attempt(AttemptPlan plan);

  // Records a request that was never sent.
  void record_cancelled(const AttemptPlan& plan);

  // Connects to all gateways, so that no measured request has to.
  Task<> connect_gateways();

  // Whether overdue work has taken its time in this pass of the event loop, counted from the pass's first call. The
  // caller should then sleep, so that requests are flushed and replies are read.
  bool is_pass_exhausted();

  // Removes and returns up to `max_count` rows of each kind.
  history::ClientRecord take_rows(std::size_t max_count);
  [[nodiscard]] bool has_rows() const { return !attempts_.empty() || !stripes_.empty() || !read_back_.empty(); }

  [[nodiscard]] double get_price_units(const RequestDraw& draw) const;

  // Conversions between the runtime's clock and offsets from the start of the measured run.
  void set_origin(TimePoint origin) { origin_ = origin; }
  [[nodiscard]] TimePoint to_time_point(Duration offset) const { return origin_ + offset; }
  [[nodiscard]] Duration get_elapsed_time() const { return runtime_.now() - origin_; }

  [[nodiscard]] Runtime& get_runtime() const { return runtime_; }
  [[nodiscard]] const ConfigureLoad& get_config() const { return config_; }
  [[nodiscard]] const std::vector<scenario::TenantPlan>& get_tenants() const { return tenants_; }

 private:
  history::Attempt make_row(const AttemptPlan& plan);
  Task<Status> get_object(const AttemptPlan& plan, native::ObjectRequest request, history::Attempt& row);
  Task<Status> put_object(const AttemptPlan& plan, native::ObjectRequest request, history::Attempt& row);
  Task<Status> get_s3_object(const AttemptPlan& plan, native::ObjectRequest request, history::Attempt& row);
  Task<Status> list_keys(const AttemptPlan& plan, native::ObjectRequest request, history::Attempt& row);
  Task<Status> perform_operation(const AttemptPlan& plan, TimePoint deadline, history::Attempt& row);
  void accept_stripe(const AttemptPlan& plan, std::uint32_t stripe, std::optional<history::ValueId> value_id,
                     history::Attempt& row);
  void record_stripe(const AttemptPlan& plan, const history::Attempt& row, std::uint32_t stripe, Duration age = {});
  bool is_upload_blocked(const AttemptPlan& plan);
  Task<> probe_gateway(std::uint16_t gateway);
  [[nodiscard]] bool uses_s3(const AttemptPlan& plan) const {
    return tenants_[plan.tenant].protocol == scenario::Protocol::kS3;
  }

  Runtime& runtime_;
  ConfigureLoad config_;
  std::vector<scenario::TenantPlan> tenants_;
  std::vector<std::vector<std::uint16_t>> tenant_gateways_;
  rpc::Client rpc_client_;
  std::deque<native::Client> gateways_;
  RequestSigner signer_;
  std::deque<S3Client> s3_gateways_;
  ConnectionBudget s3_budget_;
  std::vector<bool> probed_gateways_;
  TimePoint origin_;
  TimePoint pass_start_;
  Timer pass_timer_{runtime_.get_timers(), [] {}};  // Expires in the next pass.
  history::ValueId last_value_id_;
  std::uint32_t error_count_ = 0;
  std::deque<history::Attempt> attempts_;
  std::deque<history::StripeCompletion> stripes_;
  std::deque<history::Attempt> read_back_;
  TaskScope tasks_;
};

}  // namespace tierq::load
