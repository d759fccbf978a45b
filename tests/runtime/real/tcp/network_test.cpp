#include <gmock/gmock.h>
#include <netinet/tcp.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>
#include <climits>
#include <deque>

#include "runtime/real/real_runtime.h"
#include "runtime/signal.h"
#include "runtime/tcp/address.h"
#include "runtime/tcp/socket.h"

namespace tierq {
namespace {

using testing::ElementsAre;

struct RecordingHandler final : ConnectionHandler {
  explicit RecordingHandler(std::unique_ptr<Connection> owned) : connection(std::move(owned)) {
    connection->set_handler(*this);
  }

  void handle_frame(std::string_view frame) override {
    frames.emplace_back(frame);
    if (on_frame) on_frame();
  }
  void handle_close() override { ++close_count; }

  std::unique_ptr<Connection> connection;
  std::vector<Bytes> frames;
  std::function<void()> on_frame;
  int close_count = 0;
};

// The parameter tells whether the io_context is in use, which changes how the loop blocks.
class NetworkTest : public testing::TestWithParam<bool> {
 protected:
  NetworkTest() {
    if (GetParam()) runtime.get_io_context();
    listener =
        *runtime.listen("127.0.0.1:0", [this](auto connection) { accepted.emplace_back(std::move(connection)); });
  }

  void run_until(const std::function<bool()>& condition) {
    while (!condition()) runtime.get_event_loop().run_pass();
  }

  // Returns the server's end.
  RecordingHandler& wait_for_accept() {
    const std::size_t index = accepted.size();
    run_until([&] { return accepted.size() > index; });
    return accepted[index];
  }

  boost::asio::ip::tcp::socket connect_raw_socket() {
    boost::asio::ip::tcp::socket socket(raw_context);
    socket.connect(*resolve_address(listener->get_address()));
    socket.set_option(boost::asio::ip::tcp::no_delay(true));
    return socket;
  }

  RealRuntime runtime;
  std::deque<RecordingHandler> accepted;
  std::unique_ptr<Listener> listener;
  boost::asio::io_context raw_context;
};

TEST_P(NetworkTest, DeliversFramesOfAllSizesInOrder) {
  RecordingHandler client(runtime.connect(listener->get_address()));
  std::vector<Bytes> expected;
  for (const std::size_t size : {0UL, 1UL, 3UL, 4096UL, kMaxFrameSize, 0UL, 512 * kKiB, 100'001UL, 2UL}) {
    Bytes& frame = expected.emplace_back(size, 'x');
    for (std::size_t index = 0; index < size; index += 97) frame[index] = static_cast<char>(index + size);
    client.connection->send_frame(frame);
  }
  RecordingHandler& server = wait_for_accept();
  run_until([&] { return server.frames.size() == expected.size(); });
  EXPECT_TRUE(server.frames == expected);
}

// The option is 0 while the kernel delays acknowledgements, so that data can carry them.
TEST_P(NetworkTest, DelaysAcknowledgementsAgainAfterALateReply) {
  boost::asio::ip::tcp::socket client = connect_raw_socket();
  RecordingHandler& server = wait_for_accept();
  const auto is_server_socket = [&](int descriptor) {
    Endpoint peer;
    auto size = static_cast<socklen_t>(peer.capacity());
    return getpeername(descriptor, peer.data(), &size) == 0 && peer == client.local_endpoint();
  };
  int descriptor = 0;
  while (!is_server_socket(descriptor)) ASSERT_LT(++descriptor, 1024);

  boost::asio::write(client, boost::asio::buffer("\1\0\0\0x", 5));
  run_until([&] { return !server.frames.empty(); });
  runtime.run_task(sleep_for(runtime, 100ms));
  server.connection->send_frame("reply");
  run_until([&] { return server.connection->get_send_backlog() == 0; });

  int is_quick = 1;
  socklen_t size = sizeof(is_quick);
  ASSERT_EQ(getsockopt(descriptor, IPPROTO_TCP, TCP_QUICKACK, &is_quick, &size), 0);
  EXPECT_EQ(is_quick, 0);
}

// The parameter also tells whether the connection is encrypted.
class PayloadTest : public NetworkTest {
 protected:
  PayloadTest() {
    if (!GetParam()) return;
    client.connection->start_encryption(Bytes(32, 'k'));
    server.connection->start_encryption(Bytes(32, 'k'));
    client.connection->send_frame("handshake");
    run_until([&] { return !server.frames.empty(); });
    server.frames.clear();
  }

  RecordingHandler client{runtime.connect(listener->get_address())};
  RecordingHandler& server = wait_for_accept();
};

INSTANTIATE_TEST_SUITE_P(Encryption, PayloadTest, testing::Bool());

// The largest frame overfills the socket, so the kernel takes a part of it and none of the later frames.
TEST_P(PayloadTest, DeliversGatheredFramesInOrderWithBufferedOnes) {
  std::vector<std::size_t> sizes(IOV_MAX, 1);
  sizes.insert(sizes.end(), {0, 40 * kKiB, kMaxFrameSize - 8, 100'001});
  std::vector<Bytes> expected;
  for (const bool has_owner : {false, true}) {
    for (const std::size_t size : sizes) {
      const auto payload = std::make_shared<Bytes>(size, 'x');
      for (std::size_t index = 0; index < size; index += 97)
        (*payload)[index] = static_cast<char>(index + expected.size());
      client.connection->send_frame(expected.emplace_back("buffered"));
      client.connection->send_gathered_frame("head", {*payload, has_owner ? payload : nullptr}, "tail");
      expected.push_back("head" + *payload + "tail");
    }
    run_until([&] { return server.frames.size() == expected.size(); });
    EXPECT_TRUE(server.frames == expected) << has_owner;
  }
}

// The large range exceeds the socket's buffer, and the last one passes the end of the file.
TEST_P(PayloadTest, DeliversFileRangesInOrderWithBufferedFrames) {
  constexpr std::uint32_t kFileSize = 12 * kMiB;
  Bytes content(kFileSize, 'x');
  for (std::size_t index = 0; index < content.size(); index += 97) content[index] = static_cast<char>(index);
  const FileDescriptor file(memfd_create("ranges", MFD_CLOEXEC));
  ASSERT_EQ(write(file.get(), content.data(), content.size()), content.size());
  content.append(100, '\0');

  std::vector<Bytes> expected;
  for (const FileRange range : {FileRange{file.get(), 4096, 40'001}, FileRange{file.get(), 1, kFileSize - 1},
                                FileRange{file.get(), kFileSize - 50'000, 50'100}}) {
    for (int count = 0; count < 2; ++count) {
      client.connection->send_frame(expected.emplace_back("buffered"));
      client.connection->send_gathered_frame("head", {.file = range}, "tail");
      expected.push_back("head" + content.substr(range.offset, range.size) + "tail");
    }
    run_until([&] { return server.frames.size() == expected.size(); });
    EXPECT_TRUE(server.frames == expected) << range.size;
  }
}

TEST(SocketTest, LoopbackSocketsUseACongestionControlWithoutPacing) {
  const FileDescriptor socket = open_socket(*resolve_address("127.0.0.1:0"));
  std::array<char, 16> algorithm{};
  socklen_t size = algorithm.size();
  ASSERT_EQ(getsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, algorithm.data(), &size), 0);
  EXPECT_STREQ(algorithm.data(), "reno");
}

TEST(SocketTest, OnlyLaterListenersShareAPort) {
  Endpoint endpoint = *resolve_address("127.0.0.1:0");
  const Result<FileDescriptor> first = open_listening_socket(endpoint, PortSharing::kFirst);
  const Result<FileDescriptor> later = open_listening_socket(endpoint, PortSharing::kLater);
  EXPECT_TRUE(first.ok() && later.ok());
  EXPECT_FALSE(open_listening_socket(endpoint, PortSharing::kFirst).ok());
  EXPECT_FALSE(open_listening_socket(endpoint).ok());
}

TEST_P(NetworkTest, ReassemblesFramesThatArriveBytewise) {
  auto socket = connect_raw_socket();
  RecordingHandler& server = wait_for_accept();
  for (const char byte : std::string("\2\0\0\0ab\0\0\0\0\1\0\0\0c", 15)) {
    boost::asio::write(socket, boost::asio::buffer(&byte, 1));
    runtime.get_event_loop().run_pass();
  }
  run_until([&] { return server.frames.size() == 3; });
  EXPECT_THAT(server.frames, ElementsAre("ab", "", "c"));
}

TEST_P(NetworkTest, OversizedFrameClosesOnlyItsConnection) {
  RecordingHandler client(runtime.connect(listener->get_address()));
  RecordingHandler& healthy = wait_for_accept();
  auto socket = connect_raw_socket();
  RecordingHandler& offender = wait_for_accept();
  boost::asio::write(socket, boost::asio::buffer("\1\0\0\1", 4));  // kMaxFrameSize + 1.
  run_until([&] { return offender.close_count > 0; });
  client.connection->send_frame("hello");
  run_until([&] { return !healthy.frames.empty(); });
  EXPECT_EQ(healthy.close_count, 0);
  EXPECT_EQ(offender.close_count, 1);
}

TEST_P(NetworkTest, ClosesWhenThePeerDoesNotRead) {
  const auto socket = connect_raw_socket();
  RecordingHandler& server = wait_for_accept();
  const Bytes frame(kMaxFrameSize, 'x');
  for (std::size_t size = 0; size <= kMaxSendBacklog; size += frame.size()) server.connection->send_frame(frame);
  EXPECT_EQ(server.close_count, 0) << "events must come from the event loop";
  run_until([&] { return server.close_count > 0; });
}

TEST_P(NetworkTest, ReportsFailedConnectsFromTheEventLoop) {
  const std::string closed_address = listener->get_address();
  listener.reset();
  for (const std::string& address : {closed_address, std::string("no port")}) {
    RecordingHandler client(runtime.connect(address));
    client.connection->send_frame("lost");
    EXPECT_EQ(client.close_count, 0);
    run_until([&] { return client.close_count > 0; });
  }
}

TEST_P(NetworkTest, ResolvesHostNames) {
  const std::string address = "localhost:" + std::to_string(parse_address(listener->get_address())->port);
  RecordingHandler client(runtime.connect(address));
  runtime.connect(address).reset();
  client.connection->send_frame("hello");
  RecordingHandler& server = wait_for_accept();
  run_until([&] { return !server.frames.empty(); });
  EXPECT_THAT(server.frames, ElementsAre("hello"));
}

TEST_P(NetworkTest, HandlerMayDestroyItsConnection) {
  RecordingHandler client(runtime.connect(listener->get_address()));
  RecordingHandler& server = wait_for_accept();
  server.on_frame = [&] { server.connection.reset(); };
  client.connection->send_frame("first");
  client.connection->send_frame("second");
  run_until([&] { return client.close_count > 0; });
  EXPECT_THAT(server.frames, ElementsAre("first"));
  EXPECT_EQ(server.close_count, 0);
}

TEST_P(NetworkTest, ListenErrorNamesTheAddress) {
  const auto duplicate = runtime.listen(listener->get_address(), nullptr);
  EXPECT_THAT(get_message(duplicate.status()), testing::HasSubstr(listener->get_address()));
}

TEST_P(NetworkTest, AcceptResumesAfterDescriptorExhaustion) {
#if __has_feature(undefined_behavior_sanitizer)
  GTEST_SKIP() << "UBSan's vptr check opens a pipe, and reports a valid object as invalid when that fails";
#endif
  const auto socket = connect_raw_socket();
  rlimit original{};
  getrlimit(RLIMIT_NOFILE, &original);
  const rlimit exhausted{.rlim_cur = 0, .rlim_max = original.rlim_max};
  setrlimit(RLIMIT_NOFILE, &exhausted);
  runtime.get_event_loop().run_pass();
  setrlimit(RLIMIT_NOFILE, &original);
  EXPECT_TRUE(accepted.empty());
  EXPECT_EQ(wait_for_accept().close_count, 0);
}

TEST_P(NetworkTest, InputOfAStallPrecedesTheTimeoutsOfThatStall) {
  auto socket = connect_raw_socket();
  RecordingHandler& server = wait_for_accept();
  const auto empty_frame = boost::asio::buffer("\0\0\0\0", 4);
  std::optional<std::size_t> frame_count_at_timeout;
  Timer timeout(runtime.get_timers(), [&] { frame_count_at_timeout = server.frames.size(); });
  server.on_frame = [&] {
    if (server.frames.size() > 1) return;
    const TimePoint expiry = runtime.now() + 5ms;
    timeout.start_at(expiry);
    boost::asio::write(socket, empty_frame);
    while (runtime.now() <= expiry) continue;
  };
  boost::asio::write(socket, empty_frame);
  run_until([&] { return frame_count_at_timeout.has_value(); });
  EXPECT_EQ(frame_count_at_timeout, 2);
}

TEST_P(NetworkTest, PartitionDropsFramesUntilItHeals) {
  auto socket = connect_raw_socket();
  RecordingHandler& server = wait_for_accept();
  runtime.set_partition(Partition::kTwoWay);
  boost::asio::write(socket, boost::asio::buffer("\1\0\0\0a", 5));
  runtime.get_event_loop().run_pass();

  runtime.set_partition(Partition::kOneWay);
  server.connection->send_frame("x");
  boost::asio::write(socket, boost::asio::buffer("\1\0\0\0b", 5));
  run_until([&] { return !server.frames.empty(); });
  EXPECT_THAT(server.frames, ElementsAre("b"));

  runtime.set_partition(Partition::kNone);
  server.connection->send_frame("y");
  runtime.get_event_loop().run_pass();
  std::string received(5, '\0');
  socket.read_some(boost::asio::buffer(received));
  EXPECT_EQ(received.back(), 'y');
}

TEST_P(NetworkTest, TimersNeverRunEarly) {
  Timer later(runtime.get_timers(), [] {});
  later.start_at(runtime.now() + 1h);
  for (const Duration delay : std::initializer_list<Duration>{0us, 50us, 3ms, 1us}) {
    const TimePoint expiry = runtime.now() + delay;
    runtime.run_task(sleep_until(runtime, expiry));
    EXPECT_GE(runtime.now(), expiry);
  }
}

TEST_P(NetworkTest, FlushesFramesThatAsioHandlersSend) {
  RecordingHandler client(runtime.connect(listener->get_address()));
  RecordingHandler& server = wait_for_accept();
  boost::asio::steady_timer timer(runtime.get_io_context(), 1ms);
  timer.async_wait([&](auto /*error*/) { client.connection->send_frame("from a handler"); });
  server.on_frame = [&] { boost::asio::post(runtime.get_io_context(), [&] { runtime.stop(); }); };
  run_until([&] { return runtime.is_stop_requested(); });
  EXPECT_THAT(server.frames, ElementsAre("from a handler"));
}

TEST_P(NetworkTest, BothEndsReportTheSameServerEndpoint) {
  // The second listener sees the IPv4 client through a mapped address, as a dual-stack listener does.
  for (const char* address : {"127.0.0.1:0", "[::ffff:127.0.0.1]:0"}) {
    accepted.clear();
    auto bound = runtime.listen(address, [this](auto connection) { accepted.emplace_back(std::move(connection)); });
    if (!bound.ok()) GTEST_SKIP() << bound.status();  // The kernel has no IPv6.
    const std::string port = std::to_string(parse_address((*bound)->get_address())->port);
    const RecordingHandler client(runtime.connect("localhost:" + port));
    client.connection->send_frame("frame");
    run_until([&] { return !accepted.empty() && !accepted.front().frames.empty(); });
    EXPECT_EQ(client.connection->get_server_endpoint(), "127.0.0.1:" + port);
    EXPECT_EQ(accepted.front().connection->get_server_endpoint(), "127.0.0.1:" + port);
  }
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutAsio, NetworkTest, testing::Bool());

TEST(RealRuntimeTest, ObeysTestSignalsAndStopsOnSigterm) {
  RealRuntime runtime;
  runtime.catch_termination_signals();
  runtime.catch_test_signals();
  pthread_sigqueue(pthread_self(), get_clock_offset_signal(), std::bit_cast<sigval>(Duration(-48h).count()));
  ASSERT_EQ(raise(SIGTERM), 0);
  runtime.run();
  EXPECT_LT(runtime.get_wall_time(), std::chrono::system_clock::now() - 47h);
}

}  // namespace
}  // namespace tierq
