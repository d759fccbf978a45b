#include "net/http/connection.h"

#include <fmt/compile.h>

#include <boost/beast/core/flat_static_buffer.hpp>
#include <boost/beast/http/status.hpp>

#include "net/http/request_parser.h"
#include "net/http/text.h"

namespace tierq::http {
namespace {

namespace beast = boost::beast;

// An unread body up to this size is discarded, so that a busy reply does not cost the client its connection.
constexpr std::uint64_t kMaxDiscardedBodySize = 1 * kMiB;

// Closing a socket with unread input resets it, which can destroy the response. Input is discarded for this long first.
constexpr Duration kLingerDuration = 10s;

constexpr std::string_view kContinueResponse = "HTTP/1.1 100 Continue\r\n\r\n";

// Older clients in Go accept five interim responses in all.
constexpr int kMaxContinueRepetitionCount = 4;

// A request whose client has left may use the disks for one more second.
constexpr Duration kHalfCloseTimeout = 500ms;

// The AWS command line and boto3 skip any number of them, and would time out without.
bool names_botocore(const Field& field) {
  return field.name == "user-agent" && to_lower_case(field.value).find("botocore") != std::string::npos;
}

class ClientConnection final : public Exchange {
 public:
  ClientConnection(Runtime& runtime, ConnectionState& state) : runtime_(runtime), state_(state), stream_(state.stream) {
    stream_.set_hangup_handler([this] { cancel_if_gone(); });
  }
  ~ClientConnection() override { stream_.set_hangup_handler(nullptr); }

  Task<> serve_requests(Handler& handler) {
    do {
      state_.is_reading_head = true;
      const Status status = co_await read_head();
      state_.is_reading_head = false;
      if (status.ok()) {
        co_await handler.handle_exchange(*this);
        is_cancellable_ = false;
        state_.entry.set_idle();
      } else if (absl::IsInvalidArgument(status)) {
        const std::string message = get_message(status) + "\n";
        (co_await send_head({.status = 400}, message.size(), message)).IgnoreError();
      }
      if (unsent_size_ != 0) co_return;
    } while (keep_alive_ && co_await discard_body() &&
             (!state_.is_draining || input_.size() > 0 || stream_.has_input()));

    stream_.shut_down_output();
    if (state_.is_draining && unread_size_ == 0 && !request_.chunked) co_return;
    const TimePoint deadline = runtime_.now() + kLingerDuration;
    while (runtime_.now() < deadline && (co_await stream_.wait_for_input()).ok()) {
      input_.clear();
      if (!(co_await fill_input()).ok()) break;
    }
  }

  [[nodiscard]] const RequestHead& get_request() const override { return request_; }

  // The kernel dates only the latest packet, so input after the header hides its age. So does a TLS handshake.
  [[nodiscard]] TimePoint get_arrival_time(TimePoint pause_start_time) const override {
    if (arrival_time_ <= pause_start_time) return arrival_time_;
    const bool is_exact = arrival_time_ != kNever && (is_reused_ || !stream_.is_encrypted()) && !request_.chunked &&
                          unread_size_ == request_.content_length.value_or(0) && input_.size() == 0 &&
                          !stream_.has_input();
    return is_exact ? arrival_time_ : pause_start_time;
  }

  void set_cpu_account(TenantId account) override { stream_.set_tenant(account); }

  Status set_tenant(TenantId tenant, std::size_t class_index) override {
    stream_.set_tenant(tenant);
    return state_.entry.set_active(make_budget_account(tenant, class_index));
  }

  void start_interim_responses() override {
    if (!parser_->accepts_chunks()) return;  // HTTP/1.0 has neither.
    repetition_count_ = 0;
    interim_timer_.start_at(runtime_.now() + state_.interim_interval);
  }

  void enable_cancellation(bool allows_half_close) override {
    allows_half_close_ = allows_half_close;
    is_cancellable_ = true;
    cancel_if_gone();
  }

  Cancellation* get_cancellation() override { return &state_.cancellation; }

  Task<Result<std::size_t>> read_body(std::span<char> buffer) override {
    Result<std::size_t> result = 0;
    is_reading_body_ = true;
    if (std::exchange(continue_pending_, false)) {
      if (Status status = co_await stream_.write_all(kContinueResponse); !status.ok()) result = status;
      start_interim_responses();
    }
    if (result.ok() && request_.chunked) {
      result = co_await read_chunked_body(buffer);
    } else if (result.ok() && unread_size_ > 0) {
      buffer = buffer.first(std::min<std::uint64_t>(buffer.size(), unread_size_));
      result = boost::asio::buffer_copy(boost::asio::buffer(buffer.data(), buffer.size()), input_.data());
      input_.consume(*result);
      if (*result == 0) result = co_await stream_.read_some(buffer);
      unread_size_ -= result.value_or(0);
    }
    is_reading_body_ = false;
    if (!result.ok()) keep_alive_ = false;
    co_return result;
  }

  Task<Status> send_head(ResponseHead head, std::uint64_t content_length, std::string_view body_prefix) override {
    interim_timer_.cancel();
    half_close_timer_.cancel();
    state_.owes_response = false;
    // A client that got no "100 Continue" may or may not send its body, so the start of its next request is unknown.
    if (state_.is_draining || continue_pending_ || unread_size_ > kMaxDiscardedBodySize ||
        (request_.chunked && !parser_->is_done()) || (content_length == kUnknownLength && !parser_->accepts_chunks())) {
      keep_alive_ = false;
    }
    const std::string_view reason = beast::http::obsolete_reason(beast::http::int_to_status(head.status));
    output_.clear();
    fmt::format_to(fmt::appender(output_), FMT_COMPILE("HTTP/1.1 {} {}\r\nDate: {}\r\nConnection: {}\r\n{}"),
                   head.status, reason, get_date(), keep_alive_ ? "keep-alive" : "close", head.fields);
    if (content_length == kUnknownLength) co_return co_await start_unsized_body(body_prefix);
    const bool has_length = head.status != 204 && head.status != 304;
    if (has_length) fmt::format_to(fmt::appender(output_), FMT_COMPILE("Content-Length: {}\r\n"), content_length);
    output_.append(std::string_view("\r\n"));
    if (!has_length || request_.method == "HEAD") {
      content_length = 0;
      body_prefix = {};
    }
    stream_.reset_timeout();
    Status status = co_await stream_.write_all({output_.data(), output_.size()}, body_prefix);
    if (status.ok()) unsent_size_ = content_length - body_prefix.size();
    co_return status;
  }

  Task<Status> send_body(std::string_view data) override {
    if (unsent_size_ == kUnknownLength) co_return co_await send_chunk(data);
    Status status = co_await stream_.write_all(data);
    if (status.ok() && unsent_size_) *unsent_size_ -= data.size();
    co_return status;
  }

 private:
  // Ends the head in `output_`. Without chunks, the end of the connection ends the body.
  Task<Status> start_unsized_body(std::string_view body_prefix) {
    output_.append(std::string_view(parser_->accepts_chunks() ? "Transfer-Encoding: chunked\r\n\r\n" : "\r\n"));
    stream_.reset_timeout();
    if (Status status = co_await stream_.write_all({output_.data(), output_.size()}); !status.ok()) co_return status;
    unsent_size_ = kUnknownLength;
    if (body_prefix.empty()) co_return absl::OkStatus();
    co_return co_await send_chunk(body_prefix);
  }

  Task<Status> send_chunk(std::string_view data) {
    const std::string chunk =
        parser_->accepts_chunks() ? fmt::format("{:x}\r\n{}\r\n", data.size(), data) : std::string(data);
    Status status = co_await stream_.write_all(chunk);
    if (status.ok() && data.empty()) unsent_size_ = 0;
    co_return status;
  }

  // A client that the server is waiting for needs none.
  void repeat_continue() {
    if (is_reading_body_) {
      interim_timer_.start_at(runtime_.now() + (state_.interim_interval / 10));
    } else if (!stream_.try_write_all(kContinueResponse)) {
      state_.cancellation.request_cancel();
    } else if (++repetition_count_ < kMaxContinueRepetitionCount ||
               std::ranges::any_of(request_.fields, names_botocore)) {
      interim_timer_.start_at(runtime_.now() + state_.interim_interval);
    }
  }

  void refuse_request() {
    stream_.try_write_all(kUnavailableResponse);
    state_.cancellation.request_cancel();
  }

  void cancel_if_gone() {
    if (!is_cancellable_ || !stream_.has_hung_up()) return;
    if (!allows_half_close_) {
      state_.cancellation.request_cancel();
    } else if (state_.owes_response && !half_close_timer_.is_pending()) {
      half_close_timer_.start_at(runtime_.now() + kHalfCloseTimeout);
    }
  }

  Task<Status> read_head() {
    is_reused_ = parser_.has_value();
    state_.is_between_requests = is_reused_ && input_.size() == 0;
    parser_.emplace(request_, request_storage_);
    request_.method = {};
    request_.chunked = keep_alive_ = continue_pending_ = false;
    unsent_size_.reset();
    arrival_time_ = kNever;
    stream_.reset_timeout();
    for (bool is_idle = input_.size() == 0;;) {
      beast::error_code error;
      if (input_.size() > 0) {
        state_.owes_response = true;
        input_.consume(parser_->put(input_.data(), error));
      }
      if (error && error != beast::http::error::need_more) co_return make_framing_error(error);
      if (parser_->is_header_done()) break;
      Status status = co_await stream_.wait_for_input();
      // A request that starts just before an idle connection would close gets a whole timeout for its header.
      if (std::exchange(is_idle, false)) stream_.reset_timeout();
      if (status.ok()) status = co_await fill_input(arrival_time_ == kNever ? &arrival_time_ : nullptr);
      state_.is_between_requests = false;
      if (!status.ok()) co_return status;
    }
    for (const Field& field : request_.fields) {
      if (field.name == "expect") continue_pending_ = to_lower_case(field.value) == "100-continue";
      if (field.name == "transfer-encoding" && to_lower_case(field.value) != "chunked") {
        co_return absl::InvalidArgumentError("the only supported Transfer-Encoding is \"chunked\"");
      }
    }
    request_.chunked = parser_->chunked();
    request_.content_length.reset();
    if (const auto length = parser_->content_length()) request_.content_length = *length;
    unread_size_ = request_.content_length.value_or(0);
    keep_alive_ = parser_->keep_alive();
    stream_.reset_timeout();
    co_return absl::OkStatus();
  }

  Task<Result<std::size_t>> read_chunked_body(std::span<char> buffer) {
    parser_->get_output() = buffer;
    while (!parser_->is_done() && parser_->get_output().size() == buffer.size()) {
      beast::error_code error = beast::http::error::need_more;
      if (input_.size() > 0) {
        error.clear();
        input_.consume(parser_->put(input_.data(), error));
      }
      if (error == beast::http::error::need_more) {
        if (Status status = co_await fill_input(); !status.ok()) co_return status;
      } else if (error && error != beast::http::error::need_buffer) {
        co_return make_framing_error(error);
      }
    }
    co_return buffer.size() - parser_->get_output().size();
  }

  Task<Status> fill_input(TimePoint* receive_time = nullptr) {
    const std::size_t free_size = input_.max_size() - input_.size();
    if (free_size == 0) co_return make_framing_error(beast::http::error::header_limit);
    const auto space = input_.prepare(std::min(free_size, kMaxHeaderSize));
    const Result<std::size_t> byte_count =
        co_await stream_.read_some({static_cast<char*>(space.data()), space.size()}, receive_time);
    input_.commit(byte_count.value_or(0));
    co_return byte_count.status();
  }

  Task<bool> discard_body() {
    while (unread_size_ > 0) {
      if (input_.size() == 0 && !(co_await fill_input()).ok()) co_return false;
      const std::size_t byte_count = std::min<std::uint64_t>(input_.size(), unread_size_);
      input_.consume(byte_count);
      unread_size_ -= byte_count;
    }
    co_return true;
  }

  static Status make_framing_error(const beast::error_code& error) {
    if (error != beast::http::error::header_limit) return absl::InvalidArgumentError("bad request: " + error.message());
    return absl::InvalidArgumentError(fmt::format("the header exceeds the limit of {} bytes", kMaxHeaderSize));
  }

  const std::string& get_date() {
    const WallTime second = std::chrono::floor<std::chrono::seconds>(runtime_.get_wall_time());
    if (std::exchange(date_time_, second) != second) date_ = format_date(second);
    return date_;
  }

  Runtime& runtime_;
  ConnectionState& state_;
  SocketStream& stream_;
  beast::flat_static_buffer<2 * kMaxHeaderSize> input_;
  fmt::memory_buffer output_;
  WallTime date_time_ = WallTime::min();
  std::string date_;

  RequestHead request_;
  TimePoint arrival_time_ = kNever;
  std::string request_storage_;
  std::optional<RequestParser> parser_;
  std::uint64_t unread_size_ = 0;             // Of a request body with a Content-Length.
  std::optional<std::uint64_t> unsent_size_;  // Of the response body, once the head has been sent.
  bool continue_pending_ = false;
  bool keep_alive_ = false;
  bool is_reused_ = false;
  bool is_cancellable_ = false;  // The current request.
  bool allows_half_close_ = false;
  Timer half_close_timer_{runtime_.get_timers(), [this] { refuse_request(); }};
  bool is_reading_body_ = false;
  int repetition_count_ = 0;
  Timer interim_timer_{runtime_.get_timers(), [this] { repeat_continue(); }};
};

}  // namespace

Task<> serve_connection(Runtime& runtime, ConnectionState& state, Handler& handler) {
  ClientConnection connection(runtime, state);
  co_await connection.serve_requests(handler);
}

}  // namespace tierq::http
