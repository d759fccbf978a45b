#pragma once

#include <memory>
#include <vector>

#include "runtime/tcp/address.h"
#include "runtime/tcp/tcp_network.h"

namespace tierq {

class TlsStream;

// Holds buffers only for a partly received frame and for output that the kernel has not taken.
class TcpConnection final : public Connection, private EventSource {
 public:
  enum class Side : std::uint8_t { kClient, kServer };

  TcpConnection(TcpNetwork& network, Side side);
  ~TcpConnection() override;

  // Call before any frame. A client expects the certificate of `server_host`.
  void start_certificate_tls(const std::string& server_host);

  // Lets `needs_encryption` recognize a local peer while the socket is still connecting.
  void set_destination(const Endpoint& endpoint) { destination_ = endpoint; }

  // Call once. `socket` may still be connecting. Without a descriptor, the connection fails.
  void attach_socket(FileDescriptor socket);

  // The token expires with this connection.
  std::weak_ptr<void> create_lifetime_token() { return lifetime_token_ = std::make_shared<bool>(); }

  void set_handler(ConnectionHandler& handler) override { handler_ = &handler; }
  void send_frame(std::string_view frame) override;
  void send_gathered_frame(std::string_view prefix, const SharedView& payload, std::string_view suffix) override;
  [[nodiscard]] std::string get_server_endpoint() const override;
  [[nodiscard]] std::string get_peer_host() const override;
  [[nodiscard]] std::size_t get_send_backlog() const override {
    return output_.size() - sent_size_ + plaintext_.size();
  }
  [[nodiscard]] bool has_unacknowledged_output() const override;
  void discard_output() override;
  [[nodiscard]] bool needs_encryption() const override;
  void start_encryption(std::string_view key) override;

  // One pass then reads the rest of the current frame and at most `byte_count` more.
  void set_read_limit(std::optional<std::size_t> byte_count) { read_limit_ = byte_count; }

 private:
  // Belongs at `offset` of `output_`, or with TLS of `plaintext_`.
  struct Payload {
    std::size_t offset;
    SharedView view;
  };

  void handle_events(std::uint32_t events) override;
  void flush() override;

  // Unspecified if the socket has no such address.
  [[nodiscard]] Endpoint read_endpoint(bool is_of_peer) const;

  void start_tls_handshake(const std::string& server_host);
  [[nodiscard]] bool has_output() const;

  // Returns false if the frame must be dropped.
  bool admit_frame(std::size_t frame_size);

  // Returns false if the send is deferred.
  bool pace_send();

  void record_send();
  void send_output();
  void send_file_range(FileRange range, std::string_view suffix);
  bool encrypt_payload(std::string_view prefix, const SharedView& payload, std::string_view suffix);
  void set_corked(bool is_corked);

  // These return false if the connection has failed or has been destroyed.
  bool encrypt_output();
  bool call_handler(const auto& call);
  bool consume_input(std::string_view input);
  bool consume_frames(std::string_view& input);  // Stops after a frame whose handler starts the encryption.
  bool deliver_frame(std::string_view frame_with_header);

  // Closes the socket now, and tells the handler at the end of the pass.
  void fail_connection();
  void fail_tls();

  TcpNetwork& network_;
  Side side_;
  ConnectionHandler* handler_ = nullptr;
  std::shared_ptr<void> lifetime_token_;
  std::optional<std::size_t> read_limit_;
  Bytes partial_frame_;
  Bytes output_;
  Bytes plaintext_;  // Frames that follow `output_`. Those of one pass are encrypted together.
  std::unique_ptr<TlsStream> tls_;
  std::optional<Endpoint> destination_;
  std::vector<Payload> payloads_;  // Of the current pass.
  std::size_t sent_size_ = 0;      // The prefix of `output_` that the kernel has taken.
  std::uint64_t send_count_ = 0;
  Duration round_trip_time_{};
  TimePoint unanswered_input_time_ = kNever;  // Of the first input after the last send.
  Timer send_timer_;                          // Pending while the pacer defers `output_`.

  // The next send is not deferred. A server answers input at once, so that a call waits for its client's pacer only.
  bool is_send_due_ = false;
  bool output_blocked_ = false;
  bool is_corked_ = false;
  bool failed_ = false;
};

}  // namespace tierq
