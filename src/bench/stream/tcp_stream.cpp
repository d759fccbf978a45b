#include "bench/stream/tcp_stream.h"

#include <sys/socket.h>

#include <array>
#include <map>
#include <span>

#include "runtime/real/real_runtime.h"
#include "runtime/signal.h"
#include "runtime/tcp/address.h"
#include "runtime/tcp/socket.h"

namespace tierq::stream {
namespace {

constexpr Duration kPartitionPollInterval = 20ms;

struct ConnectorState {
  std::map<std::string, Result<Endpoint>> endpoints;

  // All streams read into it, so that a body is verified while it is in the CPU's cache.
  std::array<char, 256 * kKiB> buffer{};
};

// Edge-triggered, so that an exchange takes one system call to send and, for a short reply, one to receive.
class TcpStream final : public ByteStream, private EventSource {
 public:
  TcpStream(RealRuntime& runtime, const Result<Endpoint>& endpoint, std::span<char> buffer)
      : EventSource(runtime.get_event_loop()), runtime_(runtime), buffer_(buffer), ready_(runtime) {
    is_closed_ = !endpoint.ok() || !start_connecting(*endpoint);
  }

  Task<Status> write_all(std::string_view first, std::string_view second, TimePoint deadline) override {
    while (!first.empty() || !second.empty()) {
      if (is_closed_) co_return make_closed_error();
      const bool is_partitioned = runtime_.get_partition() != Partition::kNone;
      const ssize_t count = is_partitioned ? 0 : send_parts(first, second);
      if (count < 0 && errno != EAGAIN) is_closed_ = true;
      if (count > 0) {
        const std::size_t first_count = std::min<std::size_t>(first.size(), count);
        first.remove_prefix(first_count);
        second.remove_prefix(count - first_count);
      } else if (!is_closed_ && !co_await wait_for_event(is_partitioned, deadline)) {
        co_return make_timeout_error();
      }
    }
    co_return absl::OkStatus();
  }

  Task<Result<std::string_view>> read_some(TimePoint deadline) override {
    while (true) {
      const bool is_partitioned = runtime_.get_partition() == Partition::kTwoWay;
      if (!is_partitioned && (is_readable_ || is_closed_)) {
        const ssize_t count = recv(get_descriptor(), buffer_.data(), buffer_.size(), 0);
        is_readable_ = std::cmp_equal(count, buffer_.size());
        if (count > 0) co_return std::string_view(buffer_.data(), count);
        if (count == 0 || errno != EAGAIN) is_closed_ = true;
        if (is_closed_) co_return make_closed_error();
      }
      if (!co_await wait_for_event(is_partitioned, deadline)) co_return make_timeout_error();
    }
  }

  [[nodiscard]] bool is_closed() const override { return is_closed_; }

 private:
  bool start_connecting(const Endpoint& endpoint) {
    FileDescriptor descriptor = open_socket(endpoint);
    return descriptor.is_open() &&
           (connect(descriptor.get(), endpoint.data(), endpoint.size()) == 0 || errno == EINPROGRESS) &&
           watch_descriptor(std::move(descriptor), EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET).ok();
  }

  ssize_t send_parts(std::string_view first, std::string_view second) {
    // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): sendmsg does not write to the buffers.
    const auto make_part = [](std::string_view data) { return iovec{const_cast<char*>(data.data()), data.size()}; };
    std::array parts{make_part(first), make_part(second)};
    const msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
    return sendmsg(get_descriptor(), &message, MSG_NOSIGNAL);
  }

  // Returns false at `deadline`.
  Task<bool> wait_for_event(bool is_partitioned, TimePoint deadline) {
    const TimePoint until = is_partitioned ? std::min(deadline, runtime_.now() + kPartitionPollInterval) : deadline;
    const bool is_notified = co_await ready_.wait_until(until);
    co_return is_notified || until < deadline;
  }

  void handle_events(std::uint32_t events) override {
    if ((events & EPOLLIN) != 0) is_readable_ = true;
    if ((events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0) is_closed_ = true;
    ready_.notify();
  }

  RealRuntime& runtime_;
  std::span<char> buffer_;
  Signal ready_;
  bool is_readable_ = false;
  bool is_closed_ = false;
};

}  // namespace

Connector make_tcp_connector(RealRuntime& runtime) {
  return [&runtime, state = std::make_shared<ConnectorState>()](const std::string& address) {
    auto entry = state->endpoints.find(address);
    if (entry == state->endpoints.end()) entry = state->endpoints.emplace(address, resolve_address(address)).first;
    return std::make_unique<TcpStream>(runtime, entry->second, state->buffer);
  };
}

}  // namespace tierq::stream
