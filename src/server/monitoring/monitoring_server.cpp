#include "server/monitoring/monitoring_server.h"

#include <openssl/crypto.h>

#include <future>
#include <thread>

#include "net/http/server.h"
#include "net/http/text.h"
#include "runtime/real/real_runtime.h"
#include "runtime/signal.h"
#include "server/monitoring/mailbox.h"

namespace tierq::monitoring {
namespace {

constexpr Duration kRoleTimeout = 2s;

// Bounds the jobs that wait for a role that is stuck.
constexpr std::size_t kMaxPendingCount = 256;

// The dashboard loads nothing from another origin, runs no inline script and cannot be framed.
constexpr std::string_view kContentSecurityPolicy =
    "default-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

struct Response {
  int status = 200;
  std::string body;
  std::string_view content_type = kTextType;
};

// The state that both threads use. Only the role's thread uses `tasks`.
struct RoleChannel {
  std::vector<Route> routes;
  std::vector<std::string> tokens;
  Mailbox mailbox;
  TaskScope tasks;
};

// Lives on the monitoring thread.
class RequestHandler final : public http::Handler {
 public:
  RequestHandler(RealRuntime& runtime, RoleChannel& role)
      : runtime_(runtime), role_(role), mailbox_(runtime.get_event_loop()), stop_signal_(runtime) {}

  Task<> wait_for_stop() { co_await stop_signal_.wait(); }

  // Thread-safe.
  void request_stop() {
    mailbox_.post_job([this] { stop_signal_.notify(); });
  }

  Task<> handle_exchange(http::Exchange& exchange) override {
    const Response response = co_await make_response(exchange.get_request());
    http::ResponseHead head{.status = response.status};
    head.add_field("Content-Type", response.content_type);
    head.add_field("Cache-Control", "no-store");
    head.add_field("Content-Security-Policy", kContentSecurityPolicy);
    head.add_field("X-Content-Type-Options", "nosniff");
    if (response.status == 401) head.add_field("WWW-Authenticate", "Bearer");
    if (response.status == 405) head.add_field("Allow", "GET, HEAD");
    (co_await exchange.send_head(std::move(head), response.body.size(), response.body)).IgnoreError();
  }

 private:
  struct PendingCall {
    explicit PendingCall(Runtime& runtime) : signal(runtime) {}
    Signal signal;
    Result<Renderer> result = absl::UnavailableError("the process's event loop does not respond");
  };

  Task<Response> make_response(const http::RequestHead& request) {
    std::string_view query = request.target;
    const auto route = std::ranges::find(role_.routes, http::consume_token(query, '?'), &Route::path);
    if (route == role_.routes.end()) co_return Response{404, "no such path\n"};
    if (request.method != "GET" && request.method != "HEAD") co_return Response{405, "expected GET or HEAD\n"};
    if (route->needs_token && !is_authorized(request)) {
      co_return Response{401, "expected the admin token or the monitoring token in `Authorization: Bearer TOKEN`\n"};
    }
    if (pending_count_ >= kMaxPendingCount) co_return Response{503, "too many requests wait for the event loop\n"};

    ++pending_count_;
    const auto call = std::make_shared<PendingCall>(runtime_);
    role_.mailbox.post_job([this, route, query = std::string(query), weak_call = std::weak_ptr(call)] {
      role_.tasks.spawn(run_collection(*route, query, weak_call));
    });
    co_await call->signal.wait_until(runtime_.now() + kRoleTimeout);
    if (call->result.ok()) co_return Response{200, (*call->result)(), route->content_type};
    const Status& status = call->result.status();
    co_return Response{absl::IsInvalidArgument(status) ? 400 : 503, get_message(status) + "\n"};
  }

  // Runs on the role's thread.
  Task<> run_collection(const Route& route, std::string query, std::weak_ptr<PendingCall> weak_call) {
    Result<Renderer> result = co_await route.collect(std::move(query));
    mailbox_.post_job([this, weak_call, result = std::move(result)]() mutable {
      --pending_count_;
      if (const auto call = weak_call.lock()) {
        call->result = std::move(result);
        call->signal.notify();
      }
    });
  }

  [[nodiscard]] bool is_authorized(const http::RequestHead& request) const {
    const auto field = std::ranges::find(request.fields, "authorization", &http::Field::name);
    std::string_view value = field == request.fields.end() ? "" : field->value;
    if (http::to_lower_case(http::consume_token(value, ' ')) != "bearer") return false;
    value = http::trim_whitespace(value);
    return std::ranges::any_of(role_.tokens, [&](const std::string& token) {
      return !token.empty() && token.size() == value.size() &&
             CRYPTO_memcmp(token.data(), value.data(), token.size()) == 0;
    });
  }

  RealRuntime& runtime_;
  RoleChannel& role_;
  Mailbox mailbox_;
  Signal stop_signal_;
  std::size_t pending_count_ = 0;
};

class ThreadedServer final : public MonitoringServer {
 public:
  ThreadedServer(RealRuntime& runtime, std::vector<Route> routes, std::vector<std::string> tokens)
      : role_{std::move(routes), std::move(tokens), Mailbox(runtime.get_event_loop())} {}

  ~ThreadedServer() override {
    role_.tasks.cancel_all();
    if (handler_ != nullptr) handler_->request_stop();
  }

  Status start_thread(const http::ServerConfig& config) {
    std::promise<Status> started;
    std::future<Status> status = started.get_future();
    thread_ = std::jthread([this, config, started = std::move(started)]() mutable {
      RealRuntime runtime("monitoring");
      RequestHandler handler(runtime, role_);
      const auto server = http::Server::start(config, runtime, handler);
      if (server.ok()) {
        address_ = (*server)->get_address();
        handler_ = &handler;
      }
      started.set_value(server.status());
      if (server.ok()) runtime.run_task(handler.wait_for_stop());
    });
    return status.get();
  }

  [[nodiscard]] std::string get_address() const override { return address_; }

 private:
  RoleChannel role_;
  std::string address_;
  RequestHandler* handler_ = nullptr;  // Valid until its `request_stop`.
  std::jthread thread_;
};

}  // namespace

Result<std::unique_ptr<MonitoringServer>> MonitoringServer::start(const http::ServerConfig& config,
                                                                  RealRuntime& runtime, std::vector<Route> routes,
                                                                  std::vector<std::string> tokens) {
  if (config.listen_address.empty()) return nullptr;
  routes.push_back(make_constant_route("/healthz", kTextType, "ok\n"));
  auto server = std::make_unique<ThreadedServer>(runtime, std::move(routes), std::move(tokens));
  if (Status status = server->start_thread(config); !status.ok()) return status;
  runtime.get_logger().info("monitoring is served on {}", server->get_address());
  return server;
}

}  // namespace tierq::monitoring
