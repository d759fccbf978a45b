#include "bench/load/request_sender.h"

#include <absl/cleanup/cleanup.h>

#include "bench/load/payload.h"
#include "control/placement/price.h"

namespace tierq::load {
namespace {

using history::Operation;
using history::Outcome;

// A gateway that answers neither requests nor pings for this long is avoided.
constexpr Duration kFailoverTimeout = 500ms;
constexpr Duration kConnectTimeout = 1s;
constexpr Duration kMaxPassTime = 5ms;

// Well below the backlog at which a connection closes, which would fail every request on it.
constexpr std::size_t kMaxUploadBacklog = kMaxSendBacklog / 8;
constexpr Duration kBacklogPollInterval = 200ms;

constexpr Duration kProbeInterval = 100ms;

// Twice the idle connections and those in use fit in a limit of 20,000 open files.
constexpr std::int64_t kMaxS3RequestCount = 14'000;
constexpr std::size_t kMaxIdlePerProcess = 2048;
constexpr std::size_t kMaxIdlePerGateway = 384;

constexpr std::uint32_t kMaxLoggedErrorCount = 20;
constexpr unsigned kValueCounterBitCount = 36;

Outcome classify_status(const Status& status, Operation operation, bool expired, bool connected) {
  if (status.ok()) return Outcome::kOk;
  if (absl::IsNotFound(status) && operation == Operation::kGet) return Outcome::kNotFound;
  if (is_busy(status)) return get_retry_delay(status) > Duration::zero() ? Outcome::kBusy : Outcome::kBusyWithoutDelay;
  if (!connected) return Outcome::kDisconnected;
  return absl::IsDeadlineExceeded(status) && expired ? Outcome::kTimeout : Outcome::kError;
}

template <typename Row>
std::vector<Row> take_front(std::deque<Row>& rows, std::size_t max_count) {
  const auto end = rows.begin() + static_cast<std::ptrdiff_t>(std::min(max_count, rows.size()));
  std::vector<Row> front(rows.begin(), end);
  rows.erase(rows.begin(), end);
  return front;
}

}  // namespace

RequestSender::RequestSender(Runtime& runtime, const stream::Connector& s3_connector, ConfigureLoad config,
                             const std::string& cluster_secret)
    : runtime_(runtime),
      config_(std::move(config)),
      tenants_(plan_tenants(config_.scenario)),
      rpc_client_(runtime, rpc::EncryptionKey{.secret = cluster_secret}),
      s3_budget_(runtime, tenants_.size(), kMaxS3RequestCount),
      probed_gateways_(config_.gateway_addresses.size()),
      origin_(runtime.now()),
      last_value_id_(history::ValueId{config_.process_number} << kValueCounterBitCount) {
  for (std::uint32_t index = 0; index < tenants_.size(); ++index) {
    tenant_gateways_.push_back(list_tenant_gateways(config_.scenario, tenants_[index], index));
  }
  for (const std::string& address : config_.gateway_addresses) gateways_.emplace_back(rpc_client_.get_peer(address));
  for (const std::string& address : config_.s3_addresses) {
    const std::size_t max_idle_count =
        std::min(kMaxIdlePerProcess / config_.s3_addresses.size(), kMaxIdlePerGateway / config_.scenario.client_count);
    s3_gateways_.emplace_back(runtime, s3_connector, signer_,
                              S3ClientConfig{.address = address,
                                             .signs_payloads = config_.scenario.signs_payloads,
                                             .announces_timeouts = config_.scenario.announces_timeouts,
                                             .max_idle_count = std::max<std::size_t>(max_idle_count, 1)});
  }
}

Task<> RequestSender::connect_gateways() {
  // A failure here shows in the first request to that gateway.
  for (native::Client& gateway : gateways_)
    (co_await gateway.fetch_challenge(runtime_.now() + kConnectTimeout)).IgnoreError();
}

double RequestSender::get_price_units(const RequestDraw& draw) const {
  const DiskProfile& profile = config_.scenario.disk_profile;
  if (draw.operation == Operation::kList)
    return to_io_units(profile,
                       get_list_price(profile, scenario::count_nodes_at(config_.scenario, get_elapsed_time())));
  return to_io_units(profile,
                     draw.operation == Operation::kDelete
                         ? get_metadata_price(profile)
                         : scenario::get_object_price(profile, draw.range->layout, draw.operation == Operation::kPut));
}

history::Attempt RequestSender::make_row(const AttemptPlan& plan) {
  const std::vector<std::uint16_t>& candidates = tenant_gateways_[plan.tenant];
  const Duration interval = plan.phase == Phase::kMeasure
                                ? config_.scenario.groups[tenants_[plan.tenant].group_index].gateway_switch_interval
                                : Duration::zero();
  const auto shift = static_cast<std::size_t>(interval > Duration::zero() ? plan.scheduled / interval : 0);
  const auto get_candidate = [&](std::size_t offset) {
    const std::uint16_t first = candidates[(plan.draw.gateway_rank + plan.retry_count + offset) % candidates.size()];
    return static_cast<std::uint16_t>((first + shift) % gateways_.size());
  };
  std::size_t offset = 0;
  while (offset < candidates.size() &&
         !gateways_[get_candidate(offset)].get_peer().check_responsive(kFailoverTimeout)) {
    ++offset;
  }
  const Duration now = get_elapsed_time();
  return {.scheduled = plan.scheduled,
          .sent = now,
          .completed = now,
          .modeled_bytes = plan.draw.range->layout.modeled_size,
          .price_units = static_cast<float>(get_price_units(plan.draw)),
          .tenant = plan.tenant,
          .request = plan.request,
          .key = plan.draw.key - tenants_[plan.tenant].key_ranges.front().first_key,
          .gateway = get_candidate(offset),
          .operation = plan.draw.operation,
          .outcome = Outcome::kCancelled,
          .is_retry = plan.is_retry};
}

void RequestSender::record_cancelled(const AttemptPlan& plan) {
  history::Attempt& row = attempts_.emplace_back(make_row(plan));
  if (row.operation == Operation::kPut) row.value_id = ++last_value_id_;
}

bool RequestSender::is_upload_blocked(const AttemptPlan& plan) {
  return plan.draw.operation == Operation::kPut &&
         gateways_[make_row(plan).gateway].get_peer().get_send_backlog() > kMaxUploadBacklog;
}

bool RequestSender::is_pass_exhausted() {
  const TimePoint now = runtime_.now();
  if (!pass_timer_.is_pending()) {
    pass_start_ = now;
    pass_timer_.start_at(now + 1ns);
  }
  return now - pass_start_ > kMaxPassTime;
}

// S3 has no pings. The native connection takes the place of a load balancer's health check.
Task<> RequestSender::probe_gateway(std::uint16_t gateway) {
  probed_gateways_[gateway] = true;
  (co_await gateways_[gateway].fetch_challenge(runtime_.now() + kConnectTimeout)).IgnoreError();
  co_await sleep_for(runtime_, kProbeInterval);
  probed_gateways_[gateway] = false;
}

Task<AttemptResult> RequestSender::send_attempt(AttemptPlan plan) {
  const bool is_s3 = uses_s3(plan);
  if (is_s3 || is_upload_blocked(plan)) {
    absl::Cleanup record_unsent = [&] {
      if (plan.phase == Phase::kMeasure) record_cancelled(plan);
    };
    if (is_s3) co_await s3_budget_.acquire_slot(plan.tenant);
    while (!is_s3 && is_upload_blocked(plan)) {
      co_await sleep_for(runtime_, runtime_.get_random().draw_duration({}, kBacklogPollInterval));
    }
    std::move(record_unsent).Cancel();
  }
  history::Attempt row = make_row(plan);
  const absl::Cleanup record_row = [&] {
    if (is_s3) s3_budget_.release_slot(plan.tenant);
    row.completed = get_elapsed_time();
    if (plan.phase != Phase::kPreload) (plan.phase == Phase::kMeasure ? attempts_ : read_back_).push_back(row);
  };
  if (is_s3 && !probed_gateways_[row.gateway]) tasks_.spawn(probe_gateway(row.gateway));
  const TimePoint deadline = to_time_point(row.sent) + plan.timeout;
  Status status = co_await perform_operation(plan, deadline, row);
  if (row.outcome != Outcome::kCorrupt) {
    const bool connected = is_s3 ? !absl::IsCancelled(status) : gateways_[row.gateway].is_connected();
    row.outcome = classify_status(status, row.operation, runtime_.now() >= deadline, connected);
  }
  if (row.operation == Operation::kGet && !status.ok()) row.value_id = history::kNoValue;
  if (row.outcome == Outcome::kNotFound) row.price_units = 1;
  if (row.outcome == Outcome::kError && ++error_count_ <= kMaxLoggedErrorCount) {
    runtime_.get_logger().warn("tenant {}, key {}, gateway {}: {}", tenants_[plan.tenant].name, row.key, row.gateway,
                               status.ToString());
  }
  co_return AttemptResult{.outcome = row.outcome, .status = std::move(status)};
}

Task<Status> RequestSender::perform_operation(const AttemptPlan& plan, TimePoint deadline, history::Attempt& row) {
  native::ObjectRequest request{.credentials = &config_.tenants[plan.tenant].credentials,
                                .key = make_key_name(config_.tenants[plan.tenant].get_key_number(row.key)),
                                .deadline = deadline,
                                .preload = plan.phase != Phase::kMeasure};
  if (row.operation == Operation::kPut) return put_object(plan, std::move(request), row);
  if (row.operation == Operation::kList) return list_keys(plan, std::move(request), row);
  if (row.operation == Operation::kGet) {
    return uses_s3(plan) ? get_s3_object(plan, std::move(request), row) : get_object(plan, std::move(request), row);
  }
  return uses_s3(plan) ? s3_gateways_[row.gateway].delete_object(std::move(request))
                       : gateways_[row.gateway].delete_object(std::move(request));
}

// Stripe 0 comes first, and names the value that the others must have.
void RequestSender::accept_stripe(const AttemptPlan& plan, std::uint32_t stripe,
                                  std::optional<history::ValueId> value_id, history::Attempt& row) {
  if (stripe == 0) row.value_id = value_id.value_or(history::kNoValue);
  if (value_id == row.value_id) {
    record_stripe(plan, row, stripe);
  } else {
    row.outcome = Outcome::kCorrupt;
  }
}

Task<Status> RequestSender::get_object(const AttemptPlan& plan, native::ObjectRequest request, history::Attempt& row) {
  const Layout& expected = plan.draw.range->layout;
  const auto verify_stripe = [&](const Layout& layout, std::uint32_t stripe, std::string_view data) {
    if (layout.size != expected.size || layout.modeled_size != expected.modeled_size) {
      row.outcome = Outcome::kCorrupt;
      return;
    }
    accept_stripe(plan, stripe, verify_payload({plan.draw.key, stripe}, expected.get_stripe_size(stripe), data), row);
  };
  co_return co_await gateways_[row.gateway].get_object(std::move(request), verify_stripe);
}

Task<Status> RequestSender::get_s3_object(const AttemptPlan& plan, native::ObjectRequest request,
                                          history::Attempt& row) {
  const Layout& layout = plan.draw.range->layout;
  std::uint32_t stripe = 0;
  PayloadVerifier verifier({plan.draw.key, 0}, layout.get_stripe_size(0));
  const auto verify_bytes = [&](std::uint64_t size, std::string_view data) {
    while (size == layout.size && !data.empty()) {
      const std::string_view piece = data.substr(0, verifier.get_remaining_size());
      verifier.consume_bytes(piece);
      data.remove_prefix(piece.size());
      if (verifier.get_remaining_size() > 0) break;
      accept_stripe(plan, stripe++, verifier.get_value_id(), row);
      verifier = PayloadVerifier({plan.draw.key, stripe}, layout.get_stripe_size(stripe));
    }
  };
  const Status status = co_await s3_gateways_[row.gateway].get_object(request, verify_bytes);
  if (status.ok() && stripe != layout.get_stripe_count()) row.outcome = Outcome::kCorrupt;
  co_return status;
}

Task<Status> RequestSender::list_keys(const AttemptPlan& plan, native::ObjectRequest request, history::Attempt& row) {
  const Result<native::KeyPage> page = co_await (uses_s3(plan) ? s3_gateways_[row.gateway].list_keys(request)
                                                               : gateways_[row.gateway].list_keys(request));
  const scenario::TenantPlan& tenant = tenants_[plan.tenant];
  const bool may_lack_keys = config_.scenario.groups[tenant.group_index].delete_fraction > 0;
  if (page.ok() && !verify_listing(*page, row.key, tenant.get_key_count(), may_lack_keys))
    row.outcome = Outcome::kCorrupt;
  co_return page.status();
}

Task<Status> RequestSender::put_object(const AttemptPlan& plan, native::ObjectRequest request, history::Attempt& row) {
  const Layout& layout = plan.draw.range->layout;
  row.value_id = plan.phase == Phase::kPreload ? get_preloaded_value_id(plan.draw.key) : ++last_value_id_;
  const auto produce_stripe = [&](std::uint32_t stripe) {
    return make_payload({plan.draw.key, stripe}, row.value_id, layout.get_stripe_size(stripe));
  };
  if (uses_s3(plan)) {
    const auto on_reported = [&](std::uint32_t stripe, Duration age) { record_stripe(plan, row, stripe, age); };
    co_return co_await s3_gateways_[row.gateway].put_object(request, layout, produce_stripe, on_reported);
  }
  const auto on_written = [&](std::uint32_t stripe) { record_stripe(plan, row, stripe); };
  co_return co_await gateways_[row.gateway].put_object(std::move(request), layout, produce_stripe, on_written);
}

void RequestSender::record_stripe(const AttemptPlan& plan, const history::Attempt& row, std::uint32_t stripe,
                                  Duration age) {
  const Layout& layout = plan.draw.range->layout;
  if (plan.phase != Phase::kMeasure || layout.get_stripe_count() == 1) return;
  const DiskProfile& profile = config_.scenario.disk_profile;
  const auto get_price = plan.draw.operation == Operation::kPut ? get_write_price : get_read_price;
  stripes_.push_back({.sent = row.sent,
                      .completed = get_elapsed_time() - age,
                      .price_units = static_cast<float>(to_io_units(profile, get_price(profile, layout, stripe))),
                      .tenant = plan.tenant,
                      .request = plan.request});
}

history::ClientRecord RequestSender::take_rows(std::size_t max_count) {
  return {.attempts = take_front(attempts_, max_count),
          .stripes = take_front(stripes_, max_count),
          .read_back = take_front(read_back_, max_count)};
}

}  // namespace tierq::load
