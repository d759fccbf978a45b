#include "bench/sim_cluster/frame_s3_server.h"

#include <list>

#include "bench/sim_cluster/cpu_costs.h"
#include "bench/stream/frame_stream.h"
#include "bench/stream/message_reader.h"
#include "net/http/text.h"
#include "server/gateway/gateway.h"
#include "server/s3/s3_server.h"
#include "server/s3/service.h"

namespace tierq {
namespace {

// A lost frame stalls a stream, and its peer's close may be lost too.
constexpr Duration kClientTimeout = 60s;

class FrameConnection final : public http::Exchange {
 public:
  // `destroy` is called when the connection has ended.
  FrameConnection(SimProcess& runtime, std::unique_ptr<Connection> connection, absl::AnyInvocable<void()> destroy)
      : runtime_(runtime), stream_(runtime, std::move(connection)), cancellation_(runtime, std::move(destroy)) {
    stream_.set_close_handler([this] { cancellation_.request_cancel(); });
  }

  void start_serving(http::Handler& handler, ObjectService& objects) {
    task_.spawn(serve_connection(handler, objects));
  }

  void set_cpu_account(TenantId account) override { tenant_ = account; }

  Status set_tenant(TenantId tenant, std::size_t /*class_index*/) override {
    tenant_ = tenant;
    return absl::OkStatus();
  }

  Cancellation* get_cancellation() override { return &cancellation_; }

  Task<> serve_connection(http::Handler& handler, ObjectService& objects) {
    co_await serve_requests(handler, objects);
    cancellation_.request_cancel();
  }

  Task<> serve_requests(http::Handler& handler, ObjectService& objects) {
    while ((co_await reader_.read_head(make_deadline())).ok()) {
      arrival_time_ = runtime_.now() - objects.get_recent_pause();
      co_await objects.get_resources().cpu.wait_for_turn({tenant_, kS3RequestCpuCost});
      runtime_.charge_cpu_time(kS3RequestCpuCost);
      std::string_view line = reader_.get_start_line();
      request_ = {.method = http::consume_token(line, ' '),
                  .target = http::consume_token(line, ' '),
                  .fields = reader_.get_fields(),
                  .content_length = reader_.get_unread_size()};
      unsent_size_.reset();
      co_await handler.handle_exchange(*this);
      if (unsent_size_ != 0) co_return;
      while (reader_.get_unread_size() > 0) {
        if (!(co_await reader_.read_body(make_deadline())).ok()) co_return;
      }
    }
  }

  [[nodiscard]] const http::RequestHead& get_request() const override { return request_; }
  [[nodiscard]] TimePoint get_arrival_time(TimePoint pause_start_time) const override {
    return std::min(arrival_time_, pause_start_time);
  }

  Task<Result<std::size_t>> read_body(std::span<char> buffer) override {
    if (reader_.get_unread_size() == 0) co_return 0;
    const Result<std::string_view> data = co_await reader_.read_body(make_deadline(), buffer.size());
    if (!data.ok()) co_return data.status();
    runtime_.charge_cpu_time(kS3UploadCpuCostPerMib * static_cast<std::int64_t>(data->size()) / std::int64_t{kMiB});
    co_return data->copy(buffer.data(), buffer.size());
  }

  Task<Status> send_head(http::ResponseHead head, std::uint64_t content_length, std::string_view body_prefix) override {
    const std::string text = fmt::format("HTTP/1.1 {} \r\nDate: {}\r\n{}Content-Length: {}\r\n\r\n", head.status,
                                         http::format_date(runtime_.get_wall_time()), head.fields, content_length);
    unsent_size_ = content_length - body_prefix.size();
    co_return co_await stream_.write_all(text, body_prefix, kNever);
  }

  Task<Status> send_body(std::string_view data) override {
    if (unsent_size_) *unsent_size_ -= data.size();
    return stream_.write_all(data, {}, kNever);
  }

 private:
  [[nodiscard]] TimePoint make_deadline() const { return runtime_.now() + kClientTimeout; }

  SimProcess& runtime_;
  stream::FrameStream stream_;
  stream::MessageReader reader_{stream_};
  http::RequestHead request_;
  TimePoint arrival_time_;
  std::optional<std::uint64_t> unsent_size_;  // Of the response body, once the head has been sent.
  TenantId tenant_ = kAnonymousTenant;
  Cancellation cancellation_;
  TaskScope task_;
};

class FrameS3Server final : public Listener {
 public:
  FrameS3Server(SimProcess& runtime, Gateway& gateway)
      : runtime_(runtime),
        objects_(gateway.get_objects()),
        service_(runtime, gateway.get_objects(), s3::make_tenant_lookup(gateway),
                 {.find_named_tenant = s3::make_named_tenant_lookup(gateway)}) {}

  Status listen(const std::string& address) {
    auto listener = runtime_.listen(address, [this](std::unique_ptr<Connection> connection) {
      const auto position = connections_.emplace(connections_.end());
      position->emplace(runtime_, std::move(connection), [this, position] { connections_.erase(position); });
      (*position)->start_serving(service_, objects_);
    });
    if (listener.ok()) listener_ = std::move(*listener);
    return listener.status();
  }

  [[nodiscard]] std::string get_address() const override { return listener_->get_address(); }

 private:
  SimProcess& runtime_;
  ObjectService& objects_;
  s3::Service service_;
  std::unique_ptr<Listener> listener_;
  std::list<std::optional<FrameConnection>> connections_;
};

}  // namespace

Result<std::unique_ptr<Listener>> start_frame_s3_server(SimProcess& runtime, Gateway& gateway,
                                                        const std::string& address) {
  auto server = std::make_unique<FrameS3Server>(runtime, gateway);
  if (Status status = server->listen(address); !status.ok()) return status;
  return server;
}

}  // namespace tierq
