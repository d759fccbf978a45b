// A byte stream into real listeners on loopback, with and without TLS.
#include <boost/asio/write.hpp>

#include "base/check.h"
#include "cli/cluster/certificate.h"
#include "fuzz/fuzz_target.h"
#include "net/native/messages.h"
#include "net/rpc/handshake.h"
#include "net/rpc/server.h"
#include "runtime/real/real_runtime.h"
#include "runtime/tcp/address.h"
#include "support/temporary_directory.h"

namespace tierq::fuzz {
namespace {

class ListeningServer {
 public:
  explicit ListeningServer(const TlsFiles& tls) {
    runtime_.get_logger().set_level(spdlog::level::off);
    server_.register_handler<native::GetChallenge>([](auto, auto responder) { responder.send_reply({}); },
                                                   rpc::Access::kPublic);
    server_.register_handler<native::Commit>([](auto, auto) { abort_process("a request ran without the secret"); });
    server_.set_close_handler([this](rpc::SessionId) { is_closed_ = true; });
    check_invariant(runtime_.enable_tls(tls).ok() && server_.listen("127.0.0.1:0").ok(), "cannot listen");
  }

  // Returns once the server has closed the connection, which it must at the end of the stream at the latest.
  void send_stream(std::string_view stream) {
    boost::asio::ip::tcp::socket socket(context_);
    socket.connect(*resolve_address(server_.get_address()));
    socket.set_option(boost::asio::socket_base::linger(true, 0));
    boost::asio::write(socket, boost::asio::buffer(stream));
    socket.shutdown(boost::asio::socket_base::shutdown_send);
    for (is_closed_ = false; !is_closed_;) runtime_.get_event_loop().run_pass();
  }

 private:
  RealRuntime runtime_;
  rpc::Server server_{runtime_, runtime_.generate_secret(32)};
  boost::asio::io_context context_;
  bool is_closed_ = false;
};

// A string's encoding has the same length prefix as a frame.
template <typename Body>
Bytes encode_stream(const Body& body) {
  Bytes frame;
  rpc::encode_frame(frame, {Body::kType, 1}, body);
  return wire::encode(frame);
}

// Gives each frame of `stream` the checksum that a mutation would otherwise fail.
Bytes add_checksums(std::string_view stream) {
  Bytes empty_frame;
  rpc::append_trailer(empty_frame);
  Bytes result;
  for (Bytes frame; wire::consume_encoded(stream, frame) && frame.size() >= empty_frame.size();) {
    frame.resize(frame.size() - empty_frame.size());
    rpc::append_trailer(frame);
    wire::append_encoded(result, frame);
  }
  return result;
}

}  // namespace

Target make_frames_target() {
  const TemporaryDirectory directory;
  const TlsFiles files{directory.get_path() / "tls.pem", directory.get_path() / "tls.pem",
                       directory.get_path() / "tls.key"};
  check_invariant(write_loopback_certificate(files).ok(), "cannot create a certificate");
  const Bytes hello = encode_stream(rpc::Hello{.protocol_version = kProtocolVersion, .nonce = "nonce"});
  return {{hello + encode_stream(rpc::Ping{}) + encode_stream(native::GetChallenge{}) + encode_stream(native::Commit{}),
           Bytes("\x16\x03\x01\x00\x04\x01\x00\x00\x00", 9),
           // Application data before the handshake.
           Bytes("\x17\x03\x01\x00\x04\x00\x00\x00\x04", 9)},
          [plain = std::make_shared<ListeningServer>(TlsFiles()),
           secure = std::make_shared<ListeningServer>(files)](std::string_view input) {
            plain->send_stream(input);
            plain->send_stream(add_checksums(input));
            secure->send_stream(input);
          }};
}

}  // namespace tierq::fuzz
