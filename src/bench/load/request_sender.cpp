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

RequestSender::RequestSender(Runtime& runtime, ConfigureLoad config, const std::string& cluster_secret)
    : runtime_(runtime),
      config_(std::move(config)),
      tenants_(plan_tenants(config_.scenario)),
      rpc_client_(runtime, rpc::EncryptionKey{.secret = cluster_secret}),
      origin_(runtime.now()),
      last_value_id_(history::ValueId{config_.process_number} << kValueCounterBitCount) {
  for (std::uint32_t index = 0; index < tenants_.size(); ++index) {
    tenant_gateways_.push_back(list_tenant_gateways(config_.scenario, tenants_[index], index));
  }
  for (const std::string& address : config_.gateway_addresses) gateways_.emplace_back(rpc_client_.get_peer(address));
}

Task<> RequestSender::connect_gateways() {
  // A failure here shows in the first request to that gateway.
  for (native::Client& gateway : gateways_)
    (co_await gateway.fetch_challenge(runtime_.now() + kConnectTimeout)).IgnoreError();
}

double RequestSender::get_price_units(const RequestDraw& draw) const {
  const DiskProfile& profile = config_.scenario.disk_profile;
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
          .outcome = Outcome::kCancelled};
}

void RequestSender::record_cancelled(const AttemptPlan& plan) {
  history::Attempt& row = attempts_.emplace_back(make_row(plan));
  if (row.operation == Operation::kPut) row.value_id = ++last_value_id_;
}

Task<AttemptResult> RequestSender::send_attempt(AttemptPlan plan) {
  history::Attempt row = make_row(plan);
  const absl::Cleanup record_row = [&] {
    row.completed = get_elapsed_time();
    if (plan.phase != Phase::kPreload) (plan.phase == Phase::kMeasure ? attempts_ : read_back_).push_back(row);
  };
  const TimePoint deadline = to_time_point(row.sent) + plan.timeout;
  native::ObjectRequest request{.credentials = &config_.tenants[plan.tenant].credentials,
                                .key = make_key_name(row.key),
                                .deadline = deadline,
                                .preload = plan.phase != Phase::kMeasure};
  Status status;
  if (row.operation == Operation::kGet) {
    status = co_await get_object(plan, std::move(request), row);
  } else if (row.operation == Operation::kPut) {
    status = co_await put_object(plan, std::move(request), row);
  } else {
    status = co_await gateways_[row.gateway].delete_object(std::move(request));
  }
  if (row.outcome != Outcome::kCorrupt) {
    row.outcome =
        classify_status(status, row.operation, runtime_.now() >= deadline, gateways_[row.gateway].is_connected());
  }
  if (row.outcome == Outcome::kNotFound) row.price_units = 1;
  if (row.outcome == Outcome::kError && ++error_count_ <= kMaxLoggedErrorCount) {
    runtime_.get_logger().warn("tenant {}, key {}, gateway {}: {}", tenants_[plan.tenant].name, row.key, row.gateway,
                               status.ToString());
  }
  co_return AttemptResult{.outcome = row.outcome, .status = std::move(status)};
}

Task<Status> RequestSender::get_object(const AttemptPlan& plan, native::ObjectRequest request, history::Attempt& row) {
  const Layout& expected = plan.draw.range->layout;
  history::ValueId first_value_id = history::kNoValue;
  const auto verify_stripe = [&](const Layout& layout, std::uint32_t stripe, std::string_view data) {
    const auto value_id = verify_payload({plan.draw.key, stripe}, expected.get_stripe_size(stripe), data);
    if (stripe == 0) first_value_id = value_id.value_or(history::kNoValue);
    if (value_id == first_value_id && layout.size == expected.size && layout.modeled_size == expected.modeled_size) {
      record_stripe(plan, stripe);
    } else {
      row.outcome = Outcome::kCorrupt;
    }
  };
  const Status status = co_await gateways_[row.gateway].get_object(std::move(request), verify_stripe);
  if (status.ok()) row.value_id = first_value_id;
  co_return status;
}

Task<Status> RequestSender::put_object(const AttemptPlan& plan, native::ObjectRequest request, history::Attempt& row) {
  const Layout& layout = plan.draw.range->layout;
  row.value_id = plan.phase == Phase::kPreload ? get_preloaded_value_id(plan.draw.key) : ++last_value_id_;
  const auto produce_stripe = [&](std::uint32_t stripe) {
    return make_payload({plan.draw.key, stripe}, row.value_id, layout.get_stripe_size(stripe));
  };
  const auto on_written = [&](std::uint32_t stripe) { record_stripe(plan, stripe); };
  co_return co_await gateways_[row.gateway].put_object(std::move(request), layout, produce_stripe, on_written);
}

void RequestSender::record_stripe(const AttemptPlan& plan, std::uint32_t stripe) {
  const Layout& layout = plan.draw.range->layout;
  if (plan.phase != Phase::kMeasure || layout.get_stripe_count() == 1) return;
  const DiskProfile& profile = config_.scenario.disk_profile;
  const auto get_price = plan.draw.operation == Operation::kPut ? get_write_price : get_read_price;
  stripes_.push_back({.completed = get_elapsed_time(),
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
