#include "storage/campaign/register_client.h"

#include <fmt/core.h>

#include "bench/check/linearizability.h"
#include "bench/load/payload.h"
#include "runtime/signal.h"

namespace tierq::campaign {

using history::Operation;
using history::Outcome;

namespace {

constexpr std::string_view kWrongPayload = "wrong payload";
constexpr Duration kWriterTimeout = 4s;
constexpr Duration kShortTimeout = 3ms;  // Abandons requests in every phase.

Outcome get_outcome(const Status& status) {
  if (status.ok()) return Outcome::kOk;
  if (absl::IsNotFound(status)) return Outcome::kNotFound;
  if (get_message(status) == kWrongPayload) return Outcome::kCorrupt;
  return is_busy(status) ? Outcome::kBusy : Outcome::kError;
}

}  // namespace

RegisterClient::RegisterClient(SimCluster& cluster, TenantId tenant, std::uint32_t key_count, std::uint64_t seed)
    : cluster_(cluster), tenant_(tenant), key_count_(key_count), random_(seed) {}

void RegisterClient::start_workers(std::size_t gateway, std::size_t worker_count) {
  for (std::size_t index = 0; index < worker_count; ++index)
    cluster_.get_gateway_process(gateway).spawn(run_worker(gateway, generation_));
  if (extra_step_) cluster_.get_gateway_process(gateway).spawn(run_extra_worker(gateway, generation_));
}

std::set<std::uint32_t> RegisterClient::list_pending_keys() const {
  std::set<std::uint32_t> keys;
  for (const auto& [index, request] : pending_) keys.insert(attempts_[index].key);
  return keys;
}

void RegisterClient::start_writers(std::size_t gateway) {
  for (const bool is_slow : {false, true})
    cluster_.get_gateway_process(gateway).spawn(run_writer(gateway, generation_, is_slow));
}

Task<> RegisterClient::run_writer(std::size_t gateway, std::uint64_t generation, bool is_slow) {
  while (true) {
    co_await sleep_for(cluster_.get_gateway_process(gateway), random_.draw_duration(0ms, 200ms));
    if (generation != generation_) co_return;
    const auto stripe_count = static_cast<std::uint32_t>(2 + random_.draw_below(9));
    const Layout layout =
        is_slow ? Layout{std::uint64_t{64} * stripe_count, kStripeSize * stripe_count} : draw_layout();
    const Duration stripe_delay = is_slow ? random_.draw_duration(0ms, 600ms) : 0ms;
    const auto key = static_cast<std::uint32_t>(random_.draw_below(key_count_));
    (co_await run_attempt(gateway, Operation::kPut, key, layout, kWriterTimeout + (stripe_delay * stripe_count), 0ms,
                          stripe_delay))
        .IgnoreError();
  }
}

Task<> RegisterClient::run_extra_worker(std::size_t gateway, std::uint64_t generation) {
  while (generation == generation_) co_await extra_step_(gateway);
}

Layout RegisterClient::draw_layout() {
  // Only their own checksums protect shards of these real sizes in transit.
  if (has_large_shards_ && random_.draw_bool(0.3)) return Layout::for_size(random_.draw_bool(0.5) ? 40'000 : 200'001);
  constexpr std::array<std::uint64_t, 5> kModeledSizes = {4 * kKiB, 4 * kKiB, 512 * kKiB, 512 * kKiB, 4 * kMiB};
  return {.size = 64 + random_.draw_below(100),
          .modeled_size = kModeledSizes[random_.draw_below(kModeledSizes.size())]};
}

Task<> RegisterClient::run_worker(std::size_t gateway, std::uint64_t generation) {
  SimProcess& process = cluster_.get_gateway_process(gateway);
  while (true) {
    co_await sleep_for(process, random_.draw_duration(0ms, 20ms));
    if (generation != generation_) co_return;
    const double choice = random_.draw_fraction();
    const Operation mutation = choice < 0.4 ? Operation::kPut : Operation::kDelete;
    // Skewed: the first keys see concurrent requests, and the last ones stay unchanged through the faults.
    const auto key = static_cast<std::uint32_t>(key_count_ * std::pow(random_.draw_fraction(), 6));
    const bool is_short = random_.draw_bool(0.1);
    const Duration commit_delay =
        !is_short && random_.draw_bool(0.1) ? random_.draw_duration(0ms, max_commit_delay_) : 0ms;
    (co_await run_attempt(gateway, choice < 0.47 ? mutation : Operation::kGet, key, draw_layout(),
                          (is_short ? kShortTimeout : timeout_) + commit_delay, commit_delay))
        .IgnoreError();
  }
}

Task<Status> RegisterClient::run_attempt(std::size_t gateway, Operation operation, std::uint32_t key, Layout layout,
                                         Duration timeout, Duration commit_delay, Duration stripe_delay) {
  // Recorded first, because the gateway may be killed at any point.
  const std::size_t index = attempts_.size();
  attempts_.push_back({.sent = get_time(),
                       .completed = get_time(),
                       .value_id = operation == Operation::kPut ? index + 1 : history::kNoValue,
                       .key = key,
                       .operation = operation,
                       .outcome = Outcome::kCancelled});
  pending_[index] = {gateway, get_time() + timeout};
  ObjectService& objects = cluster_.get_gateway(gateway).get_objects();
  const RequestContext context{.tenant = tenant_, .deadline = cluster_.get_gateway_process(gateway).now() + timeout};
  Status status;
  if (operation == Operation::kPut) {
    status = co_await put_object(gateway, context, key, layout, index + 1, commit_delay, stripe_delay);
  } else if (operation == Operation::kDelete) {
    if (checker_ != nullptr) checker_->record_delete(get_key_name(key));
    status = co_await objects.delete_object(context, get_key_name(key));
    if (checker_ != nullptr) checker_->record_delete(get_key_name(key));
  } else {
    const Result<history::ValueId> value_id = co_await get_object(objects, context, key);
    attempts_[index].value_id = value_id.value_or(history::kNoValue);
    status = value_id.status();
  }
  attempts_[index].completed = get_time();
  attempts_[index].outcome = get_outcome(status);
  check_outcome(index, status, timeout);
  co_return status;
}

void RegisterClient::check_outcome(std::size_t index, const Status& status, Duration timeout) {
  const history::Attempt& attempt = attempts_[index];
  const bool is_late = pending_.erase(index) > 0 && attempt.completed > attempt.sent + timeout;
  // A read is aborted if its version is overwritten and `collection_delay` passes before it ends.
  const bool is_unavailable =
      is_success_required_ && timeout > kShortTimeout && !attempt.is_success() && !absl::IsAborted(status);
  if (!is_late && !is_unavailable) return;
  first_violation_.Update(absl::UnavailableError(fmt::format(
      "the request for key {} at {} s {} after {} s: {}", attempt.key, to_seconds(attempt.sent),
      is_late ? "missed its deadline" : "failed", to_seconds(attempt.completed - attempt.sent), status.ToString())));
}

void RegisterClient::excuse_pending_requests(std::size_t gateway) {
  std::erase_if(pending_, [&](const auto& entry) { return entry.second.gateway == gateway; });
}

void RegisterClient::excuse_old_values(TimePoint start_time) {
  for (history::Attempt& attempt : attempts_) {
    if (attempt.operation == Operation::kGet && attempt.is_success() &&
        attempt.completed >= start_time.time_since_epoch())
      attempt.outcome = Outcome::kError;
  }
}

Task<Status> RegisterClient::put_object(std::size_t gateway, RequestContext context, std::uint32_t key, Layout layout,
                                        history::ValueId value_id, Duration commit_delay, Duration stripe_delay) {
  const TimePoint start_time = cluster_.get_simulator().now();
  SimProcess& process = cluster_.get_gateway_process(gateway);
  ObjectService& objects = cluster_.get_gateway(gateway).get_objects();
  const auto writer = co_await objects.create_object(context, get_key_name(key), layout);
  if (!writer.ok()) co_return writer.status();
  for (std::uint32_t stripe = 0; stripe < layout.get_stripe_count(); ++stripe) {
    Bytes data = load::make_payload({key, stripe}, value_id, layout.get_stripe_size(stripe));
    if (Status status = co_await (*writer)->write_stripe(stripe, std::move(data), context.deadline); !status.ok())
      co_return status;
    if (stripe_delay > 0ms) co_await sleep_until(process, std::min(process.now() + stripe_delay, context.deadline));
  }
  if (commit_delay > 0ms) co_await sleep_until(process, std::min(process.now() + commit_delay, context.deadline));
  const Status status = co_await (*writer)->commit({}, context.deadline);
  if (status.ok() && checker_ != nullptr)
    checker_->check_write(get_key_name(key), start_time, (*writer)->get_version());
  co_return status;
}

Task<Result<history::ValueId>> RegisterClient::get_object(ObjectService& objects, RequestContext context,
                                                          std::uint32_t key) {
  const bool is_sliced = key % 4 == 3;
  if (!is_sliced) context.read_intent = ReadIntent::kFirstStripe;
  const auto reader = co_await objects.open_object(context, get_key_name(key));
  if (!reader.ok()) co_return reader.status();
  const Layout layout = (*reader)->get_record().get_object_layout();
  history::ValueId result = history::kNoValue;
  for (std::uint32_t stripe = 0; stripe < layout.get_stripe_count(); ++stripe) {
    const std::uint64_t size = layout.get_stripe_size(stripe);
    const std::uint64_t split = is_sliced && !layout.is_small() ? size / 4 : size;
    Result<Bytes> data = co_await (*reader)->read_stripe(stripe, context.deadline, ByteRange{0, split});
    if (!data.ok()) co_return data.status();
    if (split < size) {
      const Result<Bytes> rest = co_await (*reader)->read_stripe(stripe, context.deadline, ByteRange{split, size});
      if (!rest.ok()) co_return rest.status();
      data->append(*rest);
    }
    const auto value_id = load::verify_payload({key, stripe}, layout.get_stripe_size(stripe), *data);
    if (!value_id || (stripe > 0 && *value_id != result)) co_return absl::DataLossError(std::string(kWrongPayload));
    result = *value_id;
  }
  co_return result;
}

void RegisterClient::start_reads(Duration timeout) {
  for (std::uint32_t key = 0; key < key_count_; ++key) start_read(key, timeout);
}

Task<> RegisterClient::run_read(std::uint32_t key, Duration timeout) {
  (co_await run_attempt(0, Operation::kGet, key, {}, timeout)).IgnoreError();
}

Status RegisterClient::write_key(std::uint32_t key, Layout layout, Duration timeout) {
  return cluster_.get_simulator().run_task(run_attempt(0, Operation::kPut, key, layout, timeout));
}

Status RegisterClient::delete_key(std::uint32_t key) {
  return cluster_.get_simulator().run_task(run_attempt(0, Operation::kDelete, key, {}, 5s));
}

Result<history::ValueId> RegisterClient::read_key(std::uint32_t key) {
  const std::size_t index = attempts_.size();
  Status status = cluster_.get_simulator().run_task(run_attempt(0, Operation::kGet, key, {}, 5s));
  if (!status.ok() && !absl::IsNotFound(status)) return status;
  return attempts_[index].value_id;
}

Status RegisterClient::read_all_keys() {
  for (std::uint32_t key = 0; key < key_count_; ++key) {
    const Status status = read_key(key).status();
    if (!status.ok()) return absl::DataLossError(fmt::format("key {} is unreadable: {}", key, get_message(status)));
  }
  return absl::OkStatus();
}

Status RegisterClient::check_history() const {
  std::vector<std::vector<history::Attempt>> by_key(key_count_);
  for (const history::Attempt& attempt : attempts_) {
    if (attempt.outcome == Outcome::kCorrupt)
      return absl::DataLossError(fmt::format("key {} returned a wrong payload", attempt.key));
    by_key[attempt.key].push_back(attempt);
  }
  for (std::uint32_t key = 0; key < key_count_; ++key) {
    if (const auto anomaly = check::find_linearizability_anomaly(by_key[key], history::kNoValue)) {
      return absl::DataLossError(fmt::format("key {} is not linearizable: {}", key, anomaly->description));
    }
  }
  for (const auto& [index, request] : pending_) {
    if (request.deadline >= get_time()) continue;
    return absl::DeadlineExceededError(
        fmt::format("the request at {} s was never answered", to_seconds(attempts_[index].sent)));
  }
  return first_violation_;
}

}  // namespace tierq::campaign
