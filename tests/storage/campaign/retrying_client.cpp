#include "storage/campaign/retrying_client.h"

#include <fmt/format.h>

#include <ranges>

#include "bench/load/payload.h"
#include "runtime/signal.h"
#include "server/s3/s3_limits.h"
#include "server/s3/schema.h"

namespace tierq::campaign {

using history::kNoValue;

namespace {

constexpr const char* kBucket = "bucket";
constexpr const char* kValueField = "x-amz-meta-value-id";
constexpr Duration kTimeout = 3s;
constexpr int kMaxAttemptCount = 3;

std::string get_key_name(std::uint32_t index) { return "retried-" + std::to_string(index); }
std::string get_path(std::uint32_t index) { return fmt::format("/{}/{}", kBucket, get_key_name(index)); }

// Whether the request is known to have had no effect.
bool is_refusal(const S3Response& response) { return response.status / 100 == 4; }

}  // namespace

RetryingClient::RetryingClient(SimCluster& cluster, DurabilityChecker& checker, const Tenant& tenant,
                               std::uint64_t seed)
    : cluster_(cluster),
      checker_(checker),
      process_(cluster.add_client()),
      credentials_{tenant.access_key, tenant.secret_key},
      random_(seed) {}

Status RetryingClient::create_bucket() {
  const S3Response response =
      cluster_.get_simulator().run_task(send_with_retries({"PUT", fmt::format("/{}", kBucket)}));
  return response.is_success() ? absl::OkStatus() : absl::UnavailableError("CreateBucket failed: " + response.body);
}

void RetryingClient::start_workers(std::size_t worker_count) {
  for (std::size_t index = 0; index < worker_count; ++index) process_.spawn(run_worker(generation_));
}

// A key gets few writes, because each further one could hide that an earlier one was undone.
Task<> RetryingClient::run_worker(std::uint64_t generation) {
  ++worker_count_;
  while (generation == generation_) {
    KeyState& key = keys_.emplace_back(static_cast<std::uint32_t>(keys_.size()));
    for (std::uint64_t count = 1 + random_.draw_below(4); count > 0 && generation == generation_; --count) {
      co_await (random_.draw_bool(0.35) ? upload_parts(key) : put_or_delete(key));
      co_await sleep_for(process_, random_.draw_duration(0ms, 30ms));
    }
  }
  --worker_count_;
}

// S3 stores real bytes, so large sizes are rare.
std::size_t RetryingClient::draw_size() {
  const double choice = random_.draw_fraction();
  if (choice < 0.01) return kStripeSize + kMaxSmallObjectSize + 1;
  return choice < 0.3 ? kMaxSmallObjectSize + 1 : 100;
}

history::ValueId RetryingClient::add_value(std::size_t size) {
  sizes_.push_back(size);
  return sizes_.size() - 1;
}

Bytes RetryingClient::make_content(const KeyState& key, ValueId value_id) const {
  return load::make_payload({key.index, 0}, value_id, sizes_[value_id]);
}

Task<> RetryingClient::put_or_delete(KeyState& key) {
  if (random_.draw_bool(0.2)) co_return co_await send_write(key, kNoValue, {"DELETE", get_path(key.index)});
  const ValueId value_id = add_value(draw_size());
  S3Request request{"PUT", get_path(key.index), make_content(key, value_id), {{kValueField, std::to_string(value_id)}}};
  if (random_.draw_bool(0.3)) {
    const S3Response current = co_await read_key(key);
    if (current.is_success()) request.fields["if-match"] = current.etag;
    if (current.status == 404) request.fields["if-none-match"] = "*";
  }
  co_await send_write(key, value_id, std::move(request));
}

Task<> RetryingClient::upload_parts(KeyState& key) {
  const std::size_t first_part_size = random_.draw_bool(0.01) ? s3::kMinPartSize : 0;
  const ValueId value_id = add_value(first_part_size + draw_size());
  const std::string path = get_path(key.index);
  const S3Response creation =
      co_await send_with_retries({"POST", path + "?uploads=", "", {{kValueField, std::to_string(value_id)}}});
  if (!creation.is_success()) co_return;
  const std::string upload_id = creation.find_element("UploadId");

  const Bytes content = make_content(key, value_id);
  Bytes parts;
  for (std::size_t number = 1, offset = 0; offset < content.size(); ++number, offset += s3::kMinPartSize) {
    const S3Response part =
        co_await send_with_retries({"PUT", fmt::format("{}?partNumber={}&uploadId={}", path, number, upload_id),
                                    content.substr(offset, s3::kMinPartSize)});
    if (!part.is_success()) co_return;
    parts += fmt::format("<Part><PartNumber>{}</PartNumber><ETag>{}</ETag></Part>", number, part.etag);
  }
  if (random_.draw_bool(0.3)) co_await sleep_for(process_, random_.draw_duration(0ms, 1500ms));

  const S3Request completion{"POST", fmt::format("{}?uploadId={}", path, upload_id),
                             fmt::format("<CompleteMultipartUpload>{}</CompleteMultipartUpload>", parts)};
  co_await send_write(key, value_id, completion);
  if (random_.draw_bool(0.4)) co_return;
  // Another client reads and writes the key before this one repeats its completion.
  co_await read_key(key);
  co_await put_or_delete(key);
  const std::optional<ValueId> unanswered_value = key.unanswered_value;
  co_await send_write(key, value_id, completion);
  // That write began after the completion's first attempt, so it is the later of the two.
  if (unanswered_value) key.allowed_values.insert(*unanswered_value);
  co_await read_key(key);
}

Task<> RetryingClient::send_write(KeyState& key, ValueId value_id, S3Request request) {
  const Bytes stored_key = s3::make_object_key({kBucket, get_key_name(key.index)});
  const bool is_completion = request.method == "POST";
  const bool may_apply = !is_completion || !key.applied_values.contains(value_id);
  key.unanswered_value.reset();
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    const bool is_new_value = may_apply && key.allowed_values.insert(value_id).second;
    const Duration timeout = random_.draw_bool(0.4) ? random_.draw_duration(0ms, latencies_[request.method]) : kTimeout;
    const TimePoint start_time = cluster_.get_simulator().now();
    if (value_id == kNoValue) checker_.record_delete(stored_key);
    const S3Response response = co_await send_request(request, timeout);
    if (response.is_success()) {
      if (value_id != kNoValue)
        checker_.check_s3_write(stored_key, start_time, is_completion ? response.find_element("ETag") : response.etag);
      if (!may_apply) co_return;
      latencies_[request.method] = cluster_.get_simulator().now() - start_time;
      key.acknowledged_value = value_id;
      key.unanswered_value.reset();
      key.allowed_values = {value_id};
      key.applied_values.insert(value_id);
      co_return;
    }
    if (!is_refusal(response)) key.unanswered_value = value_id;
    if (is_refusal(response) && is_new_value) key.allowed_values.erase(value_id);
    if (is_refusal(response) || random_.draw_bool(0.5)) co_return;
  }
}

Task<S3Response> RetryingClient::read_key(KeyState& key, std::string method) {
  S3Response response = co_await send_with_retries({std::move(method), get_path(key.index)});
  if (!response.is_success() && response.status != 404) co_return response;
  const ValueId value_id = response.is_success() ? std::stoull(response.value_id) : kNoValue;
  key.applied_values.insert(value_id);
  if (!key.allowed_values.contains(value_id)) {
    violation_.Update(absl::DataLossError(
        fmt::format("undone write: {} has value {} at {} s, after value {} was acknowledged (0 is a delete)",
                    get_key_name(key.index), value_id, to_seconds(cluster_.get_simulator().now().time_since_epoch()),
                    key.acknowledged_value)));
  }
  co_return response;
}

Task<S3Response> RetryingClient::send_with_retries(S3Request request) {
  S3Response response;
  for (int attempt = 0; attempt < kMaxAttemptCount && !response.is_success() && !is_refusal(response); ++attempt)
    response = co_await send_request(request, kTimeout);
  co_return response;
}

// Successive requests go to the gateways in turn, unless another worker sends one in between.
Task<S3Response> RetryingClient::send_request(S3Request request, Duration timeout) {
  const std::size_t gateway = attempt_count_++ % cluster_.get_gateway_count();
  const std::string description = fmt::format("{} {} [{}] to gateway-{}", request.method, request.target,
                                              fmt::join(request.fields | std::views::values, " "), gateway);
  const TimePoint start_time = process_.now();
  S3Response response = co_await send_s3_request(process_, digests_, cluster_.get_s3_address(gateway), credentials_,
                                                 std::move(request), timeout);
  process_.get_logger().debug("{}: {} {} after {} s", description, response.status, response.value_id,
                              to_seconds(process_.now() - start_time));
  if (response.is_success() || is_refusal(response)) ++success_count_;
  co_return response;
}

Status RetryingClient::read_all_keys() {
  for (KeyState& key : keys_) {
    const S3Response response = cluster_.get_simulator().run_task(read_key(key, "GET"));
    if (response.status == 404) continue;
    if (response.is_success() && response.body == make_content(key, std::stoull(response.value_id))) continue;
    return absl::DataLossError(fmt::format("{} is unreadable or wrong: status {} {}", get_key_name(key.index),
                                           response.status, response.find_element("Message")));
  }
  return absl::OkStatus();
}

}  // namespace tierq::campaign
