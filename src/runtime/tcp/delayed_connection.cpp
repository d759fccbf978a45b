#include "runtime/tcp/delayed_connection.h"

#include <list>
#include <optional>

namespace tierq {
namespace {

// The frames of one direction that are in transit. An entry without a frame is the end of the connection.
class DelayLine {
 public:
  using Receiver = absl::AnyInvocable<void(const std::optional<Bytes>&)>;

  // `receiver` may destroy this object.
  DelayLine(Runtime& runtime, const LinkFault& fault, Receiver receiver)
      : runtime_(runtime),
        fault_(fault),
        receiver_(std::move(receiver)),
        timer_(runtime.get_timers(), [this] { deliver_first(); }) {}

  [[nodiscard]] bool is_empty() const { return entries_.empty(); }
  [[nodiscard]] bool can_be_bypassed() const { return is_empty() && fault_ == LinkFault{}; }

  void push_frame(std::optional<Bytes> frame) {
    entries_.emplace_back(runtime_.now() + fault_.draw_delay(runtime_.get_random()), std::move(frame));
    if (entries_.size() == 1) timer_.start_at(entries_.front().first);
  }

 private:
  void deliver_first() {
    const std::optional<Bytes> frame = std::move(entries_.front().second);
    entries_.pop_front();
    if (!entries_.empty()) timer_.start_at(entries_.front().first);
    receiver_(frame);
  }

  Runtime& runtime_;
  const LinkFault& fault_;
  Receiver receiver_;
  std::list<std::pair<TimePoint, std::optional<Bytes>>> entries_;
  Timer timer_;
};

class DelayedConnection final : public Connection, private ConnectionHandler {
 public:
  DelayedConnection(std::unique_ptr<Connection> transport, Runtime& runtime, const LinkFault& fault)
      : transport_(std::move(transport)),
        outgoing_(runtime, fault, [this](const auto& frame) { transport_->send_frame(*frame); }),
        incoming_(runtime, fault,
                  [this](const auto& frame) { frame ? handler_->handle_frame(*frame) : handler_->handle_close(); }) {}

  void set_handler(ConnectionHandler& handler) override {
    handler_ = &handler;
    transport_->set_handler(*this);
  }

  void send_frame(std::string_view frame) override {
    is_direct(outgoing_) ? transport_->send_frame(frame) : outgoing_.push_frame(Bytes(frame));
  }

  void send_gathered_frame(std::string_view prefix, const SharedView& payload, std::string_view suffix) override {
    is_direct(outgoing_) ? transport_->send_gathered_frame(prefix, payload, suffix)
                         : Connection::send_gathered_frame(prefix, payload, suffix);
  }

  [[nodiscard]] std::size_t get_send_backlog() const override { return transport_->get_send_backlog(); }
  [[nodiscard]] bool has_unacknowledged_output() const override { return transport_->has_unacknowledged_output(); }
  void discard_output() override { transport_->discard_output(); }
  [[nodiscard]] std::string get_server_endpoint() const override { return transport_->get_server_endpoint(); }
  [[nodiscard]] std::string get_peer_host() const override { return transport_->get_peer_host(); }
  [[nodiscard]] bool needs_encryption() const override { return transport_->needs_encryption(); }

  void start_encryption(std::string_view key) override {
    is_encrypted_ = true;
    transport_->start_encryption(key);
  }

 private:
  // Encryption begins at a position in the stream of frames, so the handshake before it is not delayed.
  [[nodiscard]] bool is_direct(const DelayLine& line) const {
    return line.can_be_bypassed() || (line.is_empty() && !is_encrypted_ && needs_encryption());
  }

  void handle_frame(std::string_view frame) override {
    is_direct(incoming_) ? handler_->handle_frame(frame) : incoming_.push_frame(Bytes(frame));
  }

  void handle_partial_frame(std::size_t byte_count) override {
    if (is_direct(incoming_)) handler_->handle_partial_frame(byte_count);
  }

  void handle_close() override { is_direct(incoming_) ? handler_->handle_close() : incoming_.push_frame(std::nullopt); }

  [[nodiscard]] std::size_t get_max_frame_size() const override { return handler_->get_max_frame_size(); }

  std::unique_ptr<Connection> transport_;
  ConnectionHandler* handler_ = nullptr;
  bool is_encrypted_ = false;
  DelayLine outgoing_;
  DelayLine incoming_;
};

}  // namespace

std::unique_ptr<Connection> make_delayed_connection(std::unique_ptr<Connection> transport, Runtime& runtime,
                                                    const LinkFault& fault) {
  return std::make_unique<DelayedConnection>(std::move(transport), runtime, fault);
}

}  // namespace tierq
