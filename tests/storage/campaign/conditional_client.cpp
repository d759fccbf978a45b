#include "storage/campaign/conditional_client.h"

#include <fmt/core.h>

#include "bench/check/linearizability.h"
#include "bench/load/payload.h"
#include "runtime/signal.h"

namespace tierq::campaign {

using history::Attempt;
using history::kNoValue;
using history::Operation;
using history::Outcome;
using history::ValueId;

namespace {

// The keys below this get every kind of write. Each later one is in use for `kFreshKeyLifetime` and is never deleted,
// so only one write can have found it missing.
constexpr std::uint32_t kMixedKeyCount = 2;
constexpr Duration kFreshKeyLifetime = 1s;

constexpr std::size_t kValueSize = 64;

Bytes get_key_name(std::uint32_t key) { return "conditional-" + std::to_string(key); }
ValueId get_value_id(const Record& record) { return record.exists ? std::stoull(record.metadata) : kNoValue; }

// A listing of one key is a linearizable read of it.
Task<Result<Record>> list_key(ObjectService& objects, RequestContext context, Bytes key) {
  Result<ListPage> page = co_await objects.list_objects(context, {key, key + '\0'}, 1);
  if (!page.ok()) co_return page.status();
  if (!page->objects.empty()) co_return std::move(page->objects.front().record);
  co_return page->next_key ? absl::DeadlineExceededError("the listing was cut short")
                           : absl::NotFoundError("the listing lacks the key");
}

}  // namespace

RequestContext ConditionalClient::make_context(std::size_t gateway, Duration timeout) {
  return {.tenant = tenant_, .deadline = cluster_.get_gateway_process(gateway).now() + timeout};
}

std::size_t ConditionalClient::start_attempt(std::uint32_t key, Operation operation, ValueId value_id) {
  const Duration now = cluster_.get_simulator().now().time_since_epoch();
  std::vector<Attempt>& attempts = histories_[key].attempts;
  attempts.push_back(
      {.sent = now, .completed = now, .value_id = value_id, .operation = operation, .outcome = Outcome::kCancelled});
  return attempts.size() - 1;
}

// To the checker, a conflict is like a busy reply: the write never applies.
void ConditionalClient::finish_attempt(std::uint32_t key, std::size_t index, const Status& status) {
  Attempt& attempt = histories_[key].attempts[index];
  attempt.completed = cluster_.get_simulator().now().time_since_epoch();
  attempt.outcome = is_busy(status) || absl::IsAlreadyExists(status) ? Outcome::kBusy : Outcome::kError;
  if (status.ok()) attempt.outcome = Outcome::kOk;
  if (absl::IsNotFound(status)) attempt.outcome = Outcome::kNotFound;
}

void ConditionalClient::check_success(std::uint32_t key, std::size_t index, const Status& status) {
  if (!is_success_required_ || status.ok()) return;
  const Attempt& attempt = histories_[key].attempts[index];
  first_failure_.Update(absl::UnavailableError(
      fmt::format("the {} of conditional key {} at {} s failed after {} s: {}",
                  attempt.operation == Operation::kGet ? "read" : "write", key, to_seconds(attempt.sent),
                  to_seconds(attempt.completed - attempt.sent), status.ToString())));
}

Task<Result<Record>> ConditionalClient::read_key(std::size_t gateway, std::uint32_t key, bool by_listing) {
  const std::size_t index = start_attempt(key, Operation::kGet, kNoValue);
  ObjectService& objects = cluster_.get_gateway(gateway).get_objects();
  const RequestContext context = make_context(gateway, timeout_);
  Result<Record> record = co_await (by_listing ? list_key(objects, context, get_key_name(key))
                                               : objects.head_object(context, get_key_name(key)));
  finish_attempt(key, index, record.status());
  if (!absl::IsNotFound(record.status())) check_success(key, index, record.status());
  if (record.ok()) histories_[key].attempts[index].value_id = get_value_id(*record);
  co_return absl::IsNotFound(record.status()) ? Record{} : record;
}

Task<Status> ConditionalClient::write_key(std::size_t gateway, RequestContext context, std::uint32_t key,
                                          ValueId value_id) {
  ObjectService& objects = cluster_.get_gateway(gateway).get_objects();
  if (value_id == kNoValue) {
    checker_.record_delete(get_key_name(key));
    const Status status = co_await objects.delete_object(context, get_key_name(key));
    checker_.record_delete(get_key_name(key));
    co_return status;
  }
  const TimePoint start_time = cluster_.get_simulator().now();
  constexpr std::array<Layout, 4> kLayouts = {
      {{kValueSize, 4 * kKiB}, {kValueSize, 4 * kKiB}, {kValueSize, 512 * kKiB}, {2 * kValueSize, 2 * kMiB}}};
  const Layout layout = kLayouts[random_.draw_below(kLayouts.size())];
  const auto writer = co_await objects.create_object(context, get_key_name(key), layout);
  if (!writer.ok()) co_return writer.status();
  for (std::uint32_t stripe = 0; stripe < layout.get_stripe_count(); ++stripe) {
    Bytes data = load::make_payload({key, stripe}, value_id, kValueSize);
    if (Status status = co_await (*writer)->write_stripe(stripe, std::move(data), context.deadline); !status.ok())
      co_return status;
  }
  const Status status = co_await (*writer)->commit(std::to_string(value_id), context.deadline);
  if (status.ok()) checker_.check_write(get_key_name(key), start_time, (*writer)->get_version());
  co_return status;
}

Task<> ConditionalClient::run_step(std::size_t gateway) {
  SimProcess& process = cluster_.get_gateway_process(gateway);
  co_await sleep_for(process, random_.draw_duration(0ms, 100ms));
  const auto fresh_index =
      static_cast<std::uint32_t>(cluster_.get_simulator().now().time_since_epoch() / kFreshKeyLifetime);
  const auto key = random_.draw_bool(0.3) ? kMixedKeyCount + fresh_index
                                          : static_cast<std::uint32_t>(random_.draw_below(kMixedKeyCount));
  const Result<Record> record = co_await read_key(gateway, key, /*by_listing=*/random_.draw_bool(0.25));
  if (!record.ok()) co_return;

  // A short timeout abandons a write in any phase.
  const bool is_short = random_.draw_bool(0.2);
  RequestContext context = make_context(gateway, is_short ? random_.draw_duration(1ms, 40ms) : timeout_);
  const bool is_delete = key < kMixedKeyCount && random_.draw_bool(0.1);
  const ValueId value_id = is_delete ? kNoValue : ++last_value_id_;
  if (random_.draw_bool(is_delete ? 0.5 : 0.8)) {
    context.expected_version = record->version;
    if (!is_delete) histories_[key].expected_values[value_id] = get_value_id(*record);
  }
  const std::size_t index = start_attempt(key, is_delete ? Operation::kDelete : Operation::kPut, value_id);
  const Status status = co_await write_key(gateway, context, key, value_id);
  finish_attempt(key, index, status);
  if (!is_short && !absl::IsAlreadyExists(status)) check_success(key, index, status);
}

Status ConditionalClient::read_all_keys() {
  Simulator& simulator = cluster_.get_simulator();
  ObjectService& objects = cluster_.get_gateway(0).get_objects();
  for (const auto& [key, key_history] : histories_) {
    const Result<Record> record = simulator.run_task(read_key(0, key, /*by_listing=*/false));
    if (!record.ok()) return record.status();
    if (!record->exists) continue;
    const RequestContext context = make_context(0, timeout_);
    const auto reader = simulator.run_task(objects.open_object(context, get_key_name(key)));
    for (std::uint32_t stripe = 0; stripe < record->get_object_layout().get_stripe_count(); ++stripe) {
      const Result<Bytes> data =
          reader.ok() ? simulator.run_task((*reader)->read_stripe(stripe, context.deadline)) : reader.status();
      if (!data.ok() || load::verify_payload({key, stripe}, kValueSize, *data) != get_value_id(*record))
        return absl::DataLossError(
            fmt::format("conditional key {} is unreadable or wrong: {}", key, data.status().ToString()));
    }
  }
  return absl::OkStatus();
}

// If nothing comes between a conditional write and its expected value, the history stays linearizable when each chain
// of such writes counts as the value at its start, and each write in it as a read of that value.
Status ConditionalClient::check_key(std::uint32_t key, const KeyHistory& key_history) {
  if (const auto anomaly = check::find_linearizability_anomaly(key_history.attempts, kNoValue))
    return absl::DataLossError(anomaly->description);
  const auto& expected_values = key_history.expected_values;
  std::map<ValueId, ValueId> successors;
  std::vector<Attempt> merged;
  for (Attempt attempt : key_history.attempts) {
    if (const auto expected = expected_values.find(attempt.value_id); expected != expected_values.end()) {
      if (!attempt.is_success()) continue;
      if ((expected->second != kNoValue || key >= kMixedKeyCount) &&
          successors.emplace(expected->second, attempt.value_id).first->second != attempt.value_id)
        return absl::DataLossError(fmt::format("two conditional writes replaced value {}", expected->second));
      while (expected_values.contains(attempt.value_id)) attempt.value_id = expected_values.at(attempt.value_id);
      attempt.operation = Operation::kGet;
      attempt.outcome = attempt.value_id == kNoValue ? Outcome::kNotFound : Outcome::kOk;
    }
    merged.push_back(attempt);
  }
  const auto anomaly = check::find_linearizability_anomaly(merged, kNoValue);
  return anomaly ? absl::DataLossError("a write came before a conditional one: " + anomaly->description)
                 : absl::OkStatus();
}

Status ConditionalClient::check_history() const {
  for (const auto& [key, key_history] : histories_) {
    if (const Status status = check_key(key, key_history); !status.ok())
      return absl::DataLossError(fmt::format("conditional key {} is not linearizable: {}", key, get_message(status)));
  }
  return first_failure_;
}

}  // namespace tierq::campaign
