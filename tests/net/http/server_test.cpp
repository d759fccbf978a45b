#include "net/http/server.h"

#include <gmock/gmock.h>

#include <array>

#include "net/http/socket_stream.h"
#include "runtime/real/address.h"
#include "runtime/real/real_runtime.h"

namespace tierq::http {
namespace {

using testing::AllOf;
using testing::EndsWith;
using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

constexpr const char* kLastRequest = "GET /last HTTP/1.1\r\nConnection: close\r\n\r\n";

// Echoes the target and the body, except for the targets "/refuse", "/short" and "/block".
class EchoHandler final : public Handler {
 public:
  explicit EchoHandler(Runtime& runtime) : blocked(runtime), runtime_(runtime) {}

  Task<> handle_exchange(Exchange& exchange) override {
    std::string text(exchange.get_request().target);
    if (text == "/block") {
      blocked.notify();
      co_await sleep_until(runtime_, kNever);
    }
    std::array<char, 1000> buffer{};
    for (Result<std::size_t> size = 1; text != "/refuse" && size.value_or(0) > 0;) {
      size = co_await exchange.read_body(buffer);
      text += size.ok() ? std::string(buffer.data(), *size) : " " + absl::StatusCodeToString(size.status().code());
    }
    (co_await exchange.send_head({}, text.size() + (text == "/short" ? 1 : 0), text)).IgnoreError();
  }

  Signal blocked;

 private:
  Runtime& runtime_;
};

class HttpServerTest : public testing::Test {
 protected:
  HttpServerTest() { start_server({}); }

  void start_server(const ServerConfig& config) { server = Server::start(config, runtime, handler).value(); }

  std::unique_ptr<SocketStream> send_text(const std::string& text) {
    boost::asio::ip::tcp::socket socket(runtime.get_io_context());
    socket.connect(resolve_address(server->get_address()).value());
    socket.non_blocking(true);
    auto client = std::make_unique<SocketStream>(runtime, std::move(socket), nullptr, 60s);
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

  RealRuntime runtime;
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

// Asio's handlers never run here, as if the process had been paused past the timeout.
TEST_F(HttpServerTest, TimeoutDoesNotDiscardInputThatHasArrived) {
  boost::asio::io_context stalled_context;
  boost::asio::ip::tcp::acceptor acceptor(stalled_context, resolve_address("127.0.0.1:0").value());
  boost::asio::ip::tcp::socket client(stalled_context);
  client.connect(acceptor.local_endpoint());
  SocketStream stream(runtime, acceptor.accept(), nullptr, 1ms);
  EXPECT_TRUE(absl::IsDeadlineExceeded(runtime.run_task(stream.wait_for_input())));
  client.write_some(boost::asio::buffer("GET"));
  EXPECT_TRUE(runtime.run_task(stream.wait_for_input()).ok());
}

TEST_F(HttpServerTest, ClosesConnectionsPastTheLimitAndAtDestruction) {
  start_server({.max_connection_count = 1});
  const auto first = send_text("GET /block HTTP/1.1\r\n\r\n");
  runtime.run_task([](Signal& signal) -> Task<> { co_await signal.wait(); }(handler.blocked));
  EXPECT_EQ(get_responses(""), "");
  server.reset();
  EXPECT_EQ(receive_text(*first), "");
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
