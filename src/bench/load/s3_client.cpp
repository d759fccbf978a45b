#include "bench/load/s3_client.h"

#include <ranges>

#include "net/http/text.h"
#include "server/s3/request/request_options.h"

namespace tierq::load {
namespace {

// Removes the text up to the end of the next element with `start_tag` from `xml`, and returns the element's content.
std::optional<std::string_view> consume_element(std::string_view& xml, std::string_view start_tag) {
  const std::size_t position = xml.find(start_tag);
  if (position == std::string_view::npos) return std::nullopt;
  xml.remove_prefix(position + start_tag.size());
  return http::consume_token(xml, '<');
}

std::string_view find_element(std::string_view xml, std::string_view start_tag) {
  return consume_element(xml, start_tag).value_or("");
}

std::string make_target(std::string_view key) { return fmt::format("/{}/{}", kBucketName, key); }

}  // namespace

Task<Status> S3Client::get_object(const native::ObjectRequest& request, BodyConsumer consume_body) {
  Call call{.request = request, .method = "GET", .target = make_target(request.key), .consume_body = consume_body};
  co_return co_await run_call(call);
}

Task<Status> S3Client::put_object(const native::ObjectRequest& request, Layout layout,
                                  native::Client::StripeProducer produce_stripe, StripeListener on_written) {
  Call call{.request = request,
            .method = "PUT",
            .target = make_target(request.key),
            .layout = layout,
            .produce_stripe = produce_stripe};
  Status status = co_await run_call(call);
  // Concurrent creations of one bucket preempt each other, so the tenant's other requests fail and are retried.
  if (request.preload && find_element(call.body, "<Code>") == "NoSuchBucket" &&
      bucket_creators_.insert(request.credentials).second) {
    Call create{.request = request, .method = "PUT", .target = fmt::format("/{}", kBucketName)};
    (co_await run_call(create)).IgnoreError();  // Another request may have created it.
    bucket_creators_.erase(request.credentials);
    status = co_await run_call(call);
  }
  for (std::string_view ages = call.stripe_ages; !ages.empty();) {
    std::string_view entry = http::consume_token(ages, ',');
    const auto stripe = http::parse_unsigned(http::consume_token(entry, '='));
    const auto age = http::parse_unsigned(entry);
    if (stripe && age && *stripe < layout.get_stripe_count())
      on_written(static_cast<std::uint32_t>(*stripe), std::chrono::microseconds(*age));
  }
  co_return status;
}

Task<Status> S3Client::delete_object(native::ObjectRequest request) {
  Call call{.request = request, .method = "DELETE", .target = make_target(request.key)};
  co_return co_await run_call(call);
}

Task<Result<native::KeyPage>> S3Client::list_keys(const native::ObjectRequest& request) {
  Call call{.request = request,
            .method = "GET",
            .target = fmt::format("/{}?list-type=2&start-after={}", kBucketName, request.key)};
  if (Status status = co_await run_call(call); !status.ok()) co_return status;
  native::KeyPage page{.is_truncated = find_element(call.body, "<IsTruncated>") == "true"};
  std::string_view xml = call.body;
  while (const std::optional<std::string_view> key = consume_element(xml, "<Key>")) page.keys.emplace_back(*key);
  co_return page;
}

// Like any HTTP client, this repeats a request that crossed the server's close of an idle connection, and one that was
// refused for its timestamp. Neither has had an effect.
Task<Status> S3Client::run_call(Call& call) {
  for (bool is_repeat = false;; is_repeat = true) {
    std::unique_ptr<HttpConnection> connection = take_connection(call.request.credentials, !is_repeat);
    const bool is_reused = std::exchange(connection->user, call.request.credentials) != nullptr;

    // A server may answer, and close the connection, before it has read the body.
    const Status sent = co_await send_request(*connection, call);
    Status status =
        absl::IsDeadlineExceeded(sent) ? sent : co_await connection->reader.read_head(call.request.deadline);
    if (absl::IsCancelled(status) && is_reused && !connection->reader.has_started()) continue;
    if (!status.ok()) co_return status;
    status = co_await read_response(*connection, call);
    if (sent.ok() && connection->reader.get_unread_size() == 0 &&
        connection->reader.find_field("connection") != "close") {
      if (idle_.size() >= 2 * config_.max_idle_count) idle_.pop_front();
      idle_.push_back(std::move(connection));
    }
    if (is_repeat || !absl::IsUnauthenticated(status)) co_return status;
  }
}

std::unique_ptr<S3Client::HttpConnection> S3Client::take_connection(const native::Credentials* user, bool may_reuse) {
  while (may_reuse) {
    const auto own =
        std::ranges::find_if(idle_ | std::views::reverse, [&](const auto& item) { return item->user == user; });
    if (own == idle_.rend() && idle_.size() < config_.max_idle_count) break;
    const auto position = own == idle_.rend() ? idle_.begin() : std::prev(own.base());
    std::unique_ptr<HttpConnection> connection = std::move(*position);
    idle_.erase(position);
    if (!connection->stream->is_closed()) return connection;
  }
  return std::make_unique<HttpConnection>(connector_(config_.address));
}

Task<Status> S3Client::send_request(HttpConnection& connection, const Call& call) {
  const native::ObjectRequest& request = call.request;
  const Layout layout = call.layout.value_or(Layout{});
  Bytes data = call.produce_stripe ? (*call.produce_stripe)(0) : Bytes();
  const bool is_hashed = data.empty() || (config_.signs_payloads && !request.preload && layout.get_stripe_count() == 1);
  const std::string payload_hash = is_hashed ? signer_.compute_hash(data) : std::string(kUnsignedPayload);
  std::string head = signer_.make_signed_head({call.method, call.target, config_.address, payload_hash},
                                              *request.credentials, runtime_.get_wall_time() + clock_offset_);
  const auto add_field = [&](std::string_view name, std::uint64_t value) {
    head.append(name).append(": ").append(std::to_string(value)).append("\r\n");
  };
  if (config_.announces_timeouts || request.preload)
    add_field(s3::kTimeoutField, std::max(native::get_gateway_timeout(request.deadline - runtime_.now()), {}) / 1ms);
  if (request.preload) add_field(s3::kPreloadField, 1);
  if (layout.size != layout.modeled_size || layout.get_stripe_count() > 1) {
    add_field(s3::kModeledSizeField, layout.modeled_size);
  }
  if (call.method == "PUT") add_field("Content-Length", layout.size);
  head.append("\r\n");

  Status status = co_await connection.stream->write_all(head, data, request.deadline);
  for (std::uint32_t stripe = 1; status.ok() && call.produce_stripe && stripe < layout.get_stripe_count(); ++stripe) {
    data = (*call.produce_stripe)(stripe);
    status = co_await connection.stream->write_all(data, {}, request.deadline);
  }
  co_return status;
}

Task<Status> S3Client::read_response(HttpConnection& connection, Call& call) {
  stream::MessageReader& reader = connection.reader;
  const bool is_success = reader.get_start_line().starts_with("HTTP/1.1 2");
  const std::uint64_t size = reader.get_unread_size();
  call.body.clear();
  while (reader.get_unread_size() > 0) {
    const Result<std::string_view> data = co_await reader.read_body(call.request.deadline);
    // That is how a server reports an error after it has sent the head.
    if (absl::IsCancelled(data.status())) co_return absl::UnavailableError("the response ended inside its body");
    if (!data.ok()) co_return data.status();
    if (is_success && call.consume_body) {
      (*call.consume_body)(size, *data);
    } else {
      call.body.append(*data);
    }
  }
  if (call.layout && call.layout->get_stripe_count() > 1) call.stripe_ages = reader.find_field(s3::kStripeAgesField);
  co_return is_success ? absl::OkStatus() : parse_error(reader, call.body);
}

Status S3Client::parse_error(const stream::MessageReader& reader, std::string_view body) {
  const std::string_view code = find_element(body, "<Code>");
  if (code == "NoSuchKey") return absl::NotFoundError("the key does not exist");
  const std::string message = fmt::format("{}, {}: {}", reader.get_start_line(), code, find_element(body, "<Message>"));
  if (code == "SlowDown") {
    const std::uint64_t delay_ms = http::parse_unsigned(reader.find_field("x-amz-retry-after")).value_or(0);
    return make_busy_status(message, std::chrono::milliseconds(delay_ms));
  }
  const auto server_time = code == "RequestTimeTooSkewed" ? http::parse_date(reader.find_field("date")) : std::nullopt;
  if (!server_time) return absl::UnavailableError(message);
  clock_offset_ = *server_time - runtime_.get_wall_time();
  return absl::UnauthenticatedError(message);
}

}  // namespace tierq::load
