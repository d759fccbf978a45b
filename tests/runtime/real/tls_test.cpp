#include <gmock/gmock.h>

#include <deque>

#include "cli/cluster/certificate.h"
#include "runtime/real/real_runtime.h"
#include "runtime/real/tls_layer.h"
#include "runtime/recording_connection.h"
#include "support/temporary_directory.h"

namespace tierq {
namespace {

using testing::ElementsAre;

// Every connection passes through a relay, which records and may alter the client's transport frames.
class TlsTest : public testing::Test {
 protected:
  TlsFiles create_files(const std::string& name) {
    const std::string prefix = directory.get_path() / name;
    TlsFiles files{prefix + ".pem", prefix + ".pem", prefix + ".key"};
    EXPECT_TRUE(write_loopback_certificate(files).ok());
    return files;
  }

  void run_until(const std::function<bool()>& condition) {
    for (const TimePoint deadline = runtime.now() + 60s; !condition() && runtime.now() < deadline;) {
      Timer timeout(runtime.get_timers(), [] {});
      timeout.start_at(deadline);
      runtime.get_event_loop().run_pass();
      if (downstream.empty()) continue;
      for (Bytes& frame : std::exchange(downstream[0].frames, {})) {
        relayed += frame;
        alter_frame(frame);
        upstream.connection->send_frame(frame);
      }
      for (const Bytes& frame : std::exchange(upstream.frames, {})) downstream[0].connection->send_frame(frame);
    }
    ASSERT_TRUE(condition());
  }

  std::unique_ptr<Connection> connect_client(TlsLayer& client_layer, const std::string& expected_address) {
    return client_layer.wrap_outgoing(runtime.connect(relay->get_address()), expected_address);
  }

  TemporaryDirectory directory;
  RealRuntime runtime;
  TlsLayer layer{runtime, *load_tls_context(create_files("cluster"))};
  std::deque<RecordingConnection> accepted;
  std::deque<RecordingConnection> downstream;
  std::unique_ptr<Listener> server = *runtime.listen("127.0.0.1:0", layer.wrap_accept_handler([this](auto connection) {
    accepted.emplace_back(std::move(connection));
  }));
  std::unique_ptr<Listener> relay =
      *runtime.listen("127.0.0.1:0", [this](auto connection) { downstream.emplace_back(std::move(connection)); });
  RecordingConnection upstream{runtime.connect(server->get_address())};
  std::function<void(Bytes&)> alter_frame = [](Bytes&) {};
  Bytes relayed;
};

TEST_F(TlsTest, DeliversFramesOfAllSizesEncrypted) {
  RecordingConnection client(connect_client(layer, "127.0.0.1:1"));
  const std::vector<Bytes> expected = {"the cluster secret", "", Bytes(16 * kKiB, 'a'), Bytes(15 * kMiB, 'b'), "c"};
  for (const Bytes& frame : expected) client.connection->send_frame(frame);
  ASSERT_NO_FATAL_FAILURE(run_until([&] { return !accepted.empty() && accepted[0].frames.size() == expected.size(); }));
  EXPECT_TRUE(accepted[0].frames == expected);
  EXPECT_EQ(relayed.find("secret"), Bytes::npos);
  accepted[0].connection->send_frame("reply");
  run_until([&] { return !client.frames.empty(); });
  EXPECT_THAT(client.frames, ElementsAre("reply"));
}

TEST_F(TlsTest, RefusesACertificateOfAnotherAuthority) {
  TlsLayer other(runtime, *load_tls_context(create_files("other")));
  RecordingConnection client(connect_client(other, "127.0.0.1:1"));
  client.connection->send_frame("the cluster secret");
  run_until([&] { return client.close_count == 1; });
  EXPECT_THAT(accepted.at(0).frames, ElementsAre());
}

TEST_F(TlsTest, RefusesACertificateForAnotherHost) {
  RecordingConnection client(connect_client(layer, "127.0.0.2:1"));
  client.connection->send_frame("the cluster secret");
  run_until([&] { return client.close_count == 1; });
  EXPECT_THAT(accepted.at(0).frames, ElementsAre());
}

TEST_F(TlsTest, RefusesAFrameThatWasCutAfterItsFirstRecord) {
  constexpr std::size_t kRecordSize = (16 * kKiB) + 22;
  alter_frame = [](Bytes& frame) { frame = frame.substr(0, kRecordSize); };
  RecordingConnection client(connect_client(layer, "127.0.0.1:1"));
  client.connection->send_frame(Bytes(20 * kKiB, 'a'));
  run_until([&] { return !accepted.empty() && accepted[0].close_count == 1; });
  EXPECT_THAT(accepted.at(0).frames, ElementsAre());
}

TEST_F(TlsTest, RefusesAPlainClient) {
  upstream.connection->send_frame("a plain hello");
  run_until([&] { return upstream.close_count == 1; });
  EXPECT_THAT(accepted.at(0).frames, ElementsAre());
}

}  // namespace
}  // namespace tierq
