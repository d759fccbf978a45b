#include "net/http/server.h"

#include <absl/cleanup/cleanup.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <sys/resource.h>

#include <array>
#include <thread>

#include "net/http/socket_stream.h"
#include "runtime/real/boot_clock.h"
#include "runtime/real/real_runtime.h"
#include "runtime/tcp/address.h"
#include "scheduling/resources/cancellation.h"

namespace tierq::http {
namespace {

using testing::AllOf;
using testing::EndsWith;
using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

constexpr const char* kLastRequest = "GET /last HTTP/1.1\r\nConnection: close\r\n\r\n";

// Echoes the target and the body, except for the targets "/refuse", "/short", "/block", "/commit", "/delay" and
// "/unsized". The field "tenant" stands for a signature.
class EchoHandler final : public Handler {
 public:
  explicit EchoHandler(Runtime& runtime) : runtime_(runtime) {}

  Task<> handle_exchange(Exchange& exchange) override {
    std::string text(exchange.get_request().target);
    arrival_time = exchange.get_arrival_time(pause_start_time);
    for (const Field& field : exchange.get_request().fields) {
      if (field.name == "anonymous") exchange.enable_cancellation(/*allows_half_close=*/true);
      if (field.name == "interim") exchange.start_interim_responses();
      if (field.name != "tenant") continue;
      exchange.enable_cancellation(/*allows_half_close=*/false);
      if (!exchange.set_tenant(std::stoul(std::string(field.value)), 0).ok()) text = "/busy";
    }
    if (text == "/block" || text == "/commit") {
      const Cancellation::Guard guard(text == "/commit" ? exchange.get_cancellation() : nullptr);
      ++blocked_count;
      const absl::Cleanup unblock = [this] { --blocked_count; };
      while (is_blocking) co_await sleep_for(runtime_, 1ms);
    }
    std::array<char, 1000> buffer{};
    for (Result<std::size_t> size = 1; text != "/refuse" && size.value_or(0) > 0;) {
      size = co_await exchange.read_body(buffer);
      text += size.ok() ? std::string(buffer.data(), *size) : " " + absl::StatusCodeToString(size.status().code());
    }
    while (text.starts_with("/delay") && is_blocking) co_await sleep_for(runtime_, 1ms);
    if (text == "/unsized") {
      (co_await exchange.send_head({}, kUnknownLength, text)).IgnoreError();
      for (const char* data : {"more", ""}) (co_await exchange.send_body(data)).IgnoreError();
      co_return;
    }
    (co_await exchange.send_head({}, text.size() + (text == "/short" ? 1 : 0), text)).IgnoreError();
  }

  TimePoint arrival_time;  // Of the latest request.
  TimePoint pause_start_time = kNever;
  int blocked_count = 0;
  bool is_blocking = true;

 private:
  Runtime& runtime_;
};

class HttpServerTest : public testing::Test {
 protected:
  HttpServerTest() { start_server({}); }

  void start_server(const ServerConfig& config) { server = Server::start(config, runtime, handler).value(); }

  std::unique_ptr<SocketStream> open_connection() {
    boost::asio::ip::tcp::socket socket(runtime.get_io_context());
    socket.connect(resolve_address(server->get_address()).value());
    socket.non_blocking(true);
    return std::make_unique<SocketStream>(runtime, cpu, spare_output, FileDescriptor(socket.release()), nullptr, 60s);
  }

  std::unique_ptr<SocketStream> send_text(const std::string& text) {
    auto client = open_connection();
    EXPECT_TRUE(runtime.run_task(client->write_all(text)).ok());
    return client;
  }

  // Reads until the text ends with `suffix`, or without one until the server closes the connection.
  std::string receive_text(SocketStream& client, std::string_view suffix = {}) {
    std::string text;
    std::array<char, 4096> buffer{};
    while (suffix.empty() || !text.ends_with(suffix)) {
      const Result<std::size_t> size = runtime.run_task(client.read_some(buffer));
      EXPECT_FALSE(absl::IsDeadlineExceeded(size.status()));
      if (!size.ok()) break;
      text.append(buffer.data(), *size);
    }
    return text;
  }

  std::string get_responses(const std::string& requests) { return receive_text(*send_text(requests)); }

  void wait_until(absl::FunctionRef<bool()> condition) {
    const TimePoint deadline = runtime.now() + 60s;
    while (!condition() && runtime.now() < deadline) runtime.run_task(sleep_for(runtime, 1ms));
    ASSERT_TRUE(condition());
  }

  std::unique_ptr<SocketStream> send_request(std::string_view target, TenantId tenant) {
    return send_text(fmt::format("GET {} HTTP/1.1\r\nTenant: {}\r\n\r\n", target, tenant));
  }

  std::unique_ptr<SocketStream> open_idle_connection(TenantId tenant) {
    auto client = send_request("/first", tenant);
    EXPECT_THAT(receive_text(*client, "/first"), EndsWith("/first"));
    return client;
  }

  RealRuntime runtime;
  CpuScheduler cpu{runtime};
  SpareBuffer spare_output;
  EchoHandler handler{runtime};
  std::unique_ptr<Server> server;
};

TEST_F(HttpServerTest, ServesPipelinedRequestsWithBothFramings) {
  const std::string large(100'000, 'x');
  const std::string requests = "PUT /a HTTP/1.1\r\nContent-Length: 100000\r\n\r\n" + large +
                               "PUT /b HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n3\r\none\r\n186a0\r\n" + large +
                               "\r\n0\r\nTrailer: 1\r\n\r\nHEAD /c HTTP/1.1\r\n\r\n" + kLastRequest;
  EXPECT_THAT(get_responses(requests), AllOf(HasSubstr("/a" + large + "HTTP"), HasSubstr("/bone" + large + "HTTP"),
                                             HasSubstr("Content-Length: 2\r\n\r\nHTTP"), EndsWith("/last")));
}

TEST_F(HttpServerTest, SendsContinueOnlyIfTheBodyIsRead) {
  const std::string head = " HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 4\r\n\r\n";
  const auto client = send_text("PUT /a" + head);
  EXPECT_EQ(receive_text(*client, "\r\n\r\n"), "HTTP/1.1 100 Continue\r\n\r\n");
  EXPECT_TRUE(runtime.run_task(client->write_all("dataPUT /refuse" + head)).ok());
  EXPECT_THAT(receive_text(*client), AllOf(HasSubstr("/adata"), Not(HasSubstr("Continue")), HasSubstr("close")));
}

TEST_F(HttpServerTest, RepeatsContinueFourTimesWhileItDelaysARequest) {
  start_server({.interim_interval = 5ms});
  const auto client = send_text("PUT /delay HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 4\r\n\r\ndata");
  std::string expected;
  for (int count = 0; count < 5; ++count) expected += "HTTP/1.1 100 Continue\r\n\r\n";
  EXPECT_EQ(receive_text(*client, expected), expected);
  runtime.run_task(sleep_for(runtime, 20ms));
  handler.is_blocking = false;
  EXPECT_THAT(receive_text(*client, "/delaydata"), StartsWith("HTTP/1.1 200"));
}

TEST_F(HttpServerTest, SendsBotocoreAnyNumberOfInterimResponses) {
  start_server({.interim_interval = 1ms});
  const auto client = send_text("PUT /delay HTTP/1.1\r\nUser-Agent: Boto3/1.34 Botocore/1.34\r\nInterim: 1\r\n\r\n");
  std::string expected;
  for (int count = 0; count < 20; ++count) expected += "HTTP/1.1 100 Continue\r\n\r\n";
  EXPECT_THAT(receive_text(*client, expected), StartsWith(expected));
  handler.is_blocking = false;
  EXPECT_THAT(receive_text(*client, "/delay"), HasSubstr("HTTP/1.1 200"));
}

TEST_F(HttpServerTest, SendsABodyOfUnknownLengthInChunksIfTheClientKnowsThem) {
  EXPECT_THAT(get_responses(std::string("GET /unsized HTTP/1.1\r\n\r\n") + kLastRequest),
              AllOf(HasSubstr("chunked\r\n\r\n8\r\n/unsized\r\n4\r\nmore\r\n0\r\n\r\nHTTP"), EndsWith("/last")));
  EXPECT_THAT(get_responses("GET /unsized HTTP/1.0\r\nConnection: keep-alive\r\n\r\n"),
              EndsWith("close\r\n\r\n/unsizedmore"));
}

TEST_F(HttpServerTest, DrainAnswersRequestsThatHaveArrivedButAreUnread) {
  const auto idle = open_idle_connection(1);
  EXPECT_TRUE(idle->try_write_all("GET /second HTTP/1.1\r\n\r\n"));
  const auto unaccepted = open_connection();
  EXPECT_TRUE(unaccepted->try_write_all("GET /new HTTP/1.1\r\n\r\n"));
  server->start_drain();
  EXPECT_THAT(receive_text(*idle), EndsWith("/second"));
  EXPECT_THAT(receive_text(*unaccepted), EndsWith("/new"));
}

TEST_F(HttpServerTest, NeverTakesAnUnreadBodyForARequest) {
  const std::string body = "GET /inner HTTP/1.1\r\n\r\n";
  EXPECT_THAT(get_responses(fmt::format("PUT /refuse HTTP/1.1\r\nContent-Length: {}\r\n\r\n{}{}", body.size(), body,
                                        kLastRequest)),
              AllOf(Not(HasSubstr("/inner")), EndsWith("/last")));
}

TEST_F(HttpServerTest, DeliversARefusalToAClientThatSendsALargeBodyFirst) {
  EXPECT_THAT(get_responses("PUT /refuse HTTP/1.1\r\nContent-Length: 16777216\r\n\r\n" + std::string(16 * kMiB, 'x')),
              AllOf(HasSubstr("Connection: close"), EndsWith("/refuse")));
}

TEST_F(HttpServerTest, ClosesTheConnectionAfterAnIncompleteResponse) {
  EXPECT_THAT(get_responses(std::string("GET /short HTTP/1.1\r\n\r\n") + kLastRequest), EndsWith("/short"));
}

TEST_F(HttpServerTest, RefusesMalformedAndOversizedRequests) {
  std::string many_fields;
  while (many_fields.size() < 3 * kMaxHeaderSize) many_fields += "a: b\r\n";
  for (const std::string& fields :
       {"Large: " + std::string(kMaxHeaderSize, 'x') + "\r\n", many_fields, std::string("no colon\r\n"),
        std::string("Content-Length: 1\r\nContent-Length: 2\r\n"), std::string("Content-Length: -1\r\n"),
        std::string("Content-Length: 1\r\nTransfer-Encoding: chunked\r\n"),
        std::string("Transfer-Encoding: gzip\r\n")}) {
    EXPECT_THAT(get_responses("PUT / HTTP/1.1\r\n" + fields + "\r\n"), StartsWith("HTTP/1.1 400"))
        << fields.substr(0, 50);
  }
  EXPECT_THAT(get_responses("PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\nxyz\r\n"),
              EndsWith("INVALID_ARGUMENT"));
  EXPECT_THAT(get_responses(kLastRequest), EndsWith("/last"));
}

TEST_F(HttpServerTest, TimesOutSlowClients) {
  start_server({.client_timeout = 200ms});
  EXPECT_EQ(get_responses("GET / HT"), "");
  EXPECT_THAT(get_responses("PUT / HTTP/1.1\r\nContent-Length: 9\r\n\r\nabc"), EndsWith("/abc DEADLINE_EXCEEDED"));
}

// The event loop does not run between the arrival of the input and the timeout, as if the process had been paused.
TEST_F(HttpServerTest, TimeoutDoesNotDiscardInputThatHasArrived) {
  boost::asio::ip::tcp::acceptor acceptor(runtime.get_io_context(), resolve_address("127.0.0.1:0").value());
  boost::asio::ip::tcp::socket client(runtime.get_io_context());
  client.connect(acceptor.local_endpoint());
  SocketStream stream(runtime, cpu, spare_output, FileDescriptor(acceptor.accept().release()), nullptr, 0s);
  EXPECT_TRUE(absl::IsDeadlineExceeded(runtime.run_task(stream.wait_for_input())));
  client.write_some(boost::asio::buffer("GET"));
  EXPECT_TRUE(runtime.run_task(stream.wait_for_input()).ok());
}

TEST_F(HttpServerTest, ClosesConnectionsPastTheLimitAndAtDestruction) {
  start_server({.max_connection_count = 1});
  const auto first = send_request("/block", 1);
  wait_until([&] { return handler.blocked_count == 1; });
  EXPECT_EQ(get_responses(""), "");
  server.reset();
  EXPECT_EQ(receive_text(*first), "");
}

TEST_F(HttpServerTest, IdleConnectionsLeaveDescriptorsFree) {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const absl::Cleanup restore_limit = [&] { setrlimit(RLIMIT_NOFILE, &limit); };
  std::vector<std::unique_ptr<SocketStream>> clients;
  while (clients.size() < 100) clients.push_back(open_idle_connection(1));
  const auto find_free_descriptor = [] { return FileDescriptor(dup(STDERR_FILENO)).get(); };
  const int first_free = find_free_descriptor();
  const rlimit low_limit{.rlim_cur = static_cast<rlim_t>(first_free) * 4 / 3, .rlim_max = limit.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &low_limit), 0);

  // Only the clients, which share this process, take further descriptors.
  while (clients.size() < 120) clients.push_back(open_idle_connection(1));
  EXPECT_LE(find_free_descriptor(), first_free + 20);
}

TEST_F(HttpServerTest, ReclaimsTheOldestIdleConnectionOfTheLargestHolder) {
  start_server({.max_connection_count = 8});
  const auto light_client = open_idle_connection(1);
  std::vector<std::unique_ptr<SocketStream>> heavy_clients(20);
  for (auto& client : heavy_clients) client = open_idle_connection(2);
  EXPECT_EQ(receive_text(*heavy_clients.front()), "");
  std::vector<std::unique_ptr<SocketStream>> anonymous_clients(20);
  for (auto& client : anonymous_clients) client = send_text("GET /unfinished");
  EXPECT_THAT(receive_text(*anonymous_clients.front()), StartsWith("HTTP/1.1 503"));

  open_idle_connection(1);
  EXPECT_TRUE(runtime.run_task(light_client->write_all(kLastRequest)).ok());
  EXPECT_THAT(receive_text(*light_client), EndsWith("/last"));
}

TEST_F(HttpServerTest, AnswersAWaitingRequestBeforeItClosesItsConnection) {
  start_server({.max_connection_count = 1});
  const auto waiting = send_text("GET /block HTTP/1.1\r\n\r\n");
  wait_until([&] { return handler.blocked_count == 1; });
  EXPECT_THAT(get_responses(kLastRequest), EndsWith("/last"));
  EXPECT_THAT(receive_text(*waiting), AllOf(StartsWith("HTTP/1.1 503"), HasSubstr("Retry-After")));
}

// The listener becomes ready before the idle connection does.
TEST_F(HttpServerTest, AnswersAnUnreadRequestBeforeItClosesItsConnection) {
  start_server({.max_connection_count = 1});
  const auto unread = open_idle_connection(1);
  runtime.run_task(sleep_for(runtime, 1ms));
  const auto next = open_connection();
  ASSERT_TRUE(unread->try_write_all("GET /unread HTTP/1.1\r\n\r\n"));
  EXPECT_THAT(receive_text(*unread), StartsWith("HTTP/1.1 "));
}

// The event loop does not run while the request waits, first in the listener's queue and then in its connection.
TEST_F(HttpServerTest, TheArrivalTimeOfARequestPrecedesItsWaitToBeRead) {
  const auto client = open_connection();
  for (int index = 0; index < 2; ++index) {
    const TimePoint send_time = read_boot_clock();
    ASSERT_TRUE(client->try_write_all("GET /late HTTP/1.1\r\n\r\n"));
    std::this_thread::sleep_for(400ms);
    const TimePoint resume_time = read_boot_clock();
    receive_text(*client, "/late");
    EXPECT_LT(handler.arrival_time, resume_time - 100ms);
    EXPECT_GT(handler.arrival_time, send_time - 300ms);
  }
}

TEST_F(HttpServerTest, OnlyARequestOfUnknownAgeIsDatedFromTheStartOfAPause) {
  handler.pause_start_time = read_boot_clock() - 1h;
  const auto client = open_connection();
  for (int index = 0; index < 2; ++index) {
    ASSERT_TRUE(client->try_write_all("GET /late HTTP/1.1\r\n\r\n"));
    receive_text(*client, "/late");
    EXPECT_GT(handler.arrival_time, handler.pause_start_time);
  }
  ASSERT_TRUE(client->try_write_all("PUT /late HTTP/1.1\r\nContent-Length: 1\r\n\r\nx"));
  receive_text(*client, "/latex");
  EXPECT_EQ(handler.arrival_time, handler.pause_start_time);
}

using KnownIssueHttpServer = HttpServerTest;

// The client has not seen the close, as if that were still on the network.
TEST_F(KnownIssueHttpServer, AnswersARequestThatCrossesTheCloseOfAnIdleConnection) {
  start_server({.client_timeout = 10ms});
  const auto client = open_connection();
  wait_until([&] { return client->has_hung_up(); });
  ASSERT_TRUE(client->try_write_all(kLastRequest));
  const std::string response = receive_text(*client);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(response, StartsWith("HTTP/1.1 ")), "response");
}

// The event loop does not run between the header and the body, and the kernel reports only the latest packet's age.
TEST_F(KnownIssueHttpServer, TheArrivalTimeOfARequestPrecedesItsBody) {
  const auto client = open_connection();
  ASSERT_TRUE(client->try_write_all("PUT /late HTTP/1.1\r\nContent-Length: 1\r\n\r\n"));
  std::this_thread::sleep_for(400ms);
  const TimePoint resume_time = read_boot_clock();
  ASSERT_TRUE(client->try_write_all("x"));
  receive_text(*client, "/latex");
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(handler.arrival_time, resume_time - 100ms), "arrival_time");
}

TEST_F(HttpServerTest, RefusesRequestsPastATenantsShareOfTheConnections) {
  start_server({.max_connection_count = 16});
  std::vector<std::unique_ptr<SocketStream>> clients;
  for (int count = 1; count <= 10; ++count) {
    clients.push_back(send_request("/block", 2));
    wait_until([&] { return handler.blocked_count == count; });
  }
  EXPECT_THAT(receive_text(*send_request("/block", 2), "/busy"), EndsWith("/busy"));
  open_idle_connection(1);
}

TEST_F(HttpServerTest, CancelsARequestWhoseClientHasGoneUnlessItIsCommitting) {
  auto committing_client = send_request("/commit", 1);
  auto waiting_client = send_request("/block", 1);
  wait_until([&] { return handler.blocked_count == 2; });
  committing_client.reset();
  waiting_client.reset();
  wait_until([&] { return handler.blocked_count < 2; });
  open_idle_connection(1);
  EXPECT_EQ(handler.blocked_count, 1);
  handler.is_blocking = false;
  wait_until([&] { return !server->has_connections(); });
}

TEST_F(HttpServerTest, AnswersAClientThatHalfClosesUnlessItsRequestWaits) {
  const std::string request = "GET /block HTTP/1.1\r\nAnonymous: 1\r\n\r\n";
  auto client = send_text(request);
  wait_until([&] { return handler.blocked_count == 1; });
  client.reset();
  wait_until([&] { return handler.blocked_count == 0; });

  client = send_text(request);
  client->shut_down_output();
  EXPECT_THAT(receive_text(*client), StartsWith("HTTP/1.1 503"));
  EXPECT_EQ(handler.blocked_count, 0);

  client = send_text(request);
  wait_until([&] { return handler.blocked_count == 1; });
  client->shut_down_output();
  runtime.run_task(sleep_for(runtime, 5ms));
  handler.is_blocking = false;
  EXPECT_THAT(receive_text(*client), EndsWith("/block"));
}

TEST_F(HttpServerTest, DrainFinishesRequestsAndClosesIdleConnections) {
  const auto idle_client = open_idle_connection(1);
  const auto active_client = send_request("/block", 1);
  wait_until([&] { return handler.blocked_count == 1; });
  server->start_drain();
  EXPECT_EQ(receive_text(*idle_client), "");
  boost::asio::ip::tcp::socket late_client(runtime.get_io_context());
  boost::system::error_code error;
  EXPECT_EQ(late_client.connect(resolve_address(server->get_address()).value(), error),
            boost::asio::error::connection_refused);

  EXPECT_TRUE(server->has_connections());
  handler.is_blocking = false;
  EXPECT_THAT(receive_text(*active_client), AllOf(HasSubstr("Connection: close"), EndsWith("/block")));
  EXPECT_FALSE(server->has_connections());
}

TEST_F(HttpServerTest, NamesTheCauseIfItCannotStart) {
  const auto get_error = [&](const ServerConfig& config) {
    return get_message(Server::start(config, runtime, handler).status());
  };
  EXPECT_THAT(get_error({.listen_address = server->get_address()}), HasSubstr(server->get_address()));
  EXPECT_THAT(get_error({.tls_key_file = "key.pem"}), HasSubstr("both"));
  EXPECT_THAT(get_error({.tls_certificate_file = "missing.pem", .tls_key_file = "key.pem"}), HasSubstr("missing.pem"));
}

}  // namespace
}  // namespace tierq::http
