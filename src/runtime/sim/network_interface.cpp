#include "runtime/sim/network_interface.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "base/check.h"
#include "runtime/sim/process_group.h"
#include "runtime/sim/sim_process.h"

namespace tierq {
namespace {

// An `EndpointId` holds the connecting process's index above its count of connections.
constexpr unsigned kProcessIndexShift = 40;

constexpr std::uint32_t kFirstEphemeralPort = 32768;

// Of an `rpc::Peer` or a session of an `rpc::Server`, in bytes.
constexpr std::size_t kTypicalHandlerSize = 320;

std::string get_host(const std::string& address) { return address.substr(0, address.rfind(':')); }

std::optional<std::uint16_t> parse_port(std::string_view address) {
  const std::size_t colon_index = address.rfind(':');
  if (colon_index == std::string_view::npos) return std::nullopt;
  std::uint16_t port = 0;
  const auto [end, error] = std::from_chars(address.begin() + colon_index + 1, address.end(), port);
  return error == std::errc() && end == address.end() ? std::optional(port) : std::nullopt;
}

}  // namespace

class NetworkInterface::SimConnection final : public Connection {
 public:
  // A crashed host's connection is closed from the start.
  SimConnection(NetworkInterface& interface, const Route& route, std::string server_address)
      : interface_(interface),
        route_(route),
        open_(!interface.process_.is_crashed()),
        server_address_(std::move(server_address)) {
    if (open_) interface_.endpoints_.emplace(get_id(), Endpoint{.connection = this});
  }

  ~SimConnection() override { close_endpoint(/*notify_peer=*/true); }

  void set_handler(ConnectionHandler& handler) override {
    if (open_) interface_.endpoints_.at(get_id()).handler = &handler;
  }

  void send_frame(std::string_view frame) override {
    if (open_) interface_.send_frame(route_, frame);
  }

  [[nodiscard]] bool has_unacknowledged_output() const override {
    return interface_.link_ && interface_.link_->outgoing.has_packets(route_.target);
  }

  void discard_output() override {
    if (interface_.link_) interface_.link_->outgoing.discard_packets(route_.target);
  }

  [[nodiscard]] std::string get_server_endpoint() const override { return server_address_; }

  [[nodiscard]] std::string get_peer_host() const override {
    return interface_.network_.hosts_[route_.receiver].process->get_name();
  }

  void close_endpoint(bool notify_peer) {
    if (!std::exchange(open_, false)) return;
    interface_.endpoints_.erase(get_id());
    if (notify_peer) interface_.send_packet(route_, Packet::Kind::kClose);
  }

  [[nodiscard]] EndpointId get_id() const { return get_peer_endpoint(route_.target); }
  Route& get_route() { return route_; }

 private:
  NetworkInterface& interface_;
  Route route_;
  bool open_;
  std::string server_address_;
};

class NetworkInterface::SimListener final : public Listener {
 public:
  SimListener(NetworkInterface& interface, std::string address, Runtime::AcceptHandler on_accept)
      : interface_(interface), address_(std::move(address)), on_accept_(std::move(on_accept)) {
    interface_.listeners_[address_] = this;
  }

  ~SimListener() override {
    const auto entry = interface_.listeners_.find(address_);
    if (entry != interface_.listeners_.end() && entry->second == this) interface_.listeners_.erase(entry);
  }

  [[nodiscard]] std::string get_address() const override { return address_; }

  void accept_connection(const Route& route) {
    on_accept_(std::make_unique<SimConnection>(interface_, route, address_));
  }

 private:
  NetworkInterface& interface_;
  std::string address_;
  Runtime::AcceptHandler on_accept_;
};

Result<std::unique_ptr<Listener>> NetworkInterface::listen(const std::string& address,
                                                           Runtime::AcceptHandler on_accept) {
  const std::string& name = process_.get_name();
  const std::string host = get_host(address);
  const std::optional<std::uint16_t> port = parse_port(address);
  if (!port || (host != name && host != "127.0.0.1" && host != "0.0.0.0")) {
    return absl::InvalidArgumentError(fmt::format("cannot listen on {}: expected {}:PORT", address, name));
  }
  const std::uint32_t bound_port =
      *port != 0 ? *port : kFirstEphemeralPort + (ephemeral_port_count_++ % kFirstEphemeralPort);
  std::string bound_address = fmt::format("{}:{}", name, bound_port);
  if (listeners_.contains(bound_address)) {
    return absl::AlreadyExistsError(fmt::format("cannot listen on {}: the address is in use", address));
  }
  return std::make_unique<SimListener>(*this, std::move(bound_address), std::move(on_accept));
}

std::unique_ptr<Connection> NetworkInterface::connect(const std::string& address) {
  // The process's own host refuses a connection to an unknown host, since it has no listener with that address.
  const Route route{.target = (EndpointId{process_.index_} << kProcessIndexShift) + (2 * connect_count_++),
                    .receiver = network_.find_host(get_host(address)).value_or(process_.index_)};
  auto connection = std::make_unique<SimConnection>(*this, route, address);
  if (!process_.is_crashed()) send_packet(connection->get_route(), Packet::Kind::kOpen, address);
  return connection;
}

// A handler may open and close connections, so calling it is the last action.
void NetworkInterface::deliver_packet(const Packet& packet) {
  const auto entry = endpoints_.find(packet.target);
  if (entry == endpoints_.end()) {
    if (packet.kind == Packet::Kind::kOpen || packet.kind == Packet::Kind::kFrame) answer_unknown_endpoint(packet);
    return;
  }
  const auto [connection, handler] = entry->second;
  check_invariant(handler != nullptr, "Connection::set_handler was not called");
  if (packet.kind == Packet::Kind::kClose) {
    connection->close_endpoint(/*notify_peer=*/false);
    handler->handle_close();
  } else if (packet.kind == Packet::Kind::kPartialFrame) {
    handler->handle_partial_frame(packet.partial_size);
  } else {
    handler->handle_frame(packet.get_payload());
  }
}

void NetworkInterface::set_link_capacity(const LinkCapacity& capacity) {
  if (!link_) link_ = std::make_unique<Link>();
  link_->incoming.set_capacity(capacity);
  link_->outgoing.set_capacity(capacity);
}

void NetworkInterface::advance_link(TimePoint now, PacketQueue& inbox) {
  if (!link_) return;
  send_departed_segments(now);
  while (true) {
    const TimePoint arrival = link_->arrivals.get_next_arrival();
    const TimePoint departure = link_->incoming.get_next_departure();
    if (std::min(arrival, departure) > now) return;
    if (arrival < departure) {
      link_->incoming.push_packet(link_->arrivals.pop_packet(), arrival);
    } else {
      Packet packet = link_->incoming.pop_segment();
      packet.arrival = departure;
      inbox.push_packet(std::move(packet));
    }
  }
}

void NetworkInterface::send_departed_segments(TimePoint now) {
  while (link_->outgoing.get_next_departure() <= now) {
    Packet packet = link_->outgoing.pop_segment();
    packet.arrival = std::max(packet.arrival, now + network_.get_config().latency);
    packet.sequence = packet_count_++;
    network_.route_packet(std::move(packet));
  }
}

void NetworkInterface::prefetch_handler(EndpointId id) const {
  if (const auto entry = endpoints_.find(id); entry != endpoints_.end()) {
    prefetch_bytes(entry->second.handler, kTypicalHandlerSize);
    prefetch_bytes(entry->second.connection, kCacheLineSize + 1);  // It need not be aligned.
  }
}

void NetworkInterface::answer_unknown_endpoint(const Packet& packet) {
  Route route{.target = get_peer_endpoint(packet.target), .receiver = packet.sender};
  const auto listener = packet.kind == Packet::Kind::kOpen ? listeners_.find(packet.get_payload()) : listeners_.end();
  if (listener != listeners_.end()) {
    listener->second->accept_connection(route);
    return;
  }
  // The reset must not overtake the frames that the end sent before it closed.
  route.last_arrival = process_.get_virtual_time() + network_.get_config().latency + network_.get_config().jitter;
  send_packet(route, Packet::Kind::kClose);
}

void NetworkInterface::reset_connections() {
  for (SimConnection* connection : list_connections()) reset_connection(connection->get_route());
}

void NetworkInterface::disconnect_all(bool notify_peers) {
  listeners_.clear();
  for (SimConnection* connection : list_connections()) connection->close_endpoint(notify_peers);
}

void NetworkInterface::send_frame(Route& route, std::string_view frame) {
  ++frame_count_;
  byte_count_ += frame.size();
  if (process_.cpu_) process_.cpu_->cpu.charge_sent_frame(route.target, frame.size());
  if (network_.is_blocked(process_.index_, route.receiver)) return;
  const NetworkConfig& config = network_.get_config();
  const bool faulty = process_.index_ != kSupervisorIndex && route.receiver != kSupervisorIndex;
  if (!network_.hosts_[route.receiver].paused) route.backlog_bytes = 0;
  if (frame.size() > kMaxFrameSize || route.backlog_bytes > kMaxSendBacklog ||
      (faulty && draw_fault(config.reset_probability))) {
    reset_connection(route);
    return;
  }
  if (faulty && draw_fault(config.loss_probability)) return;
  TimePoint arrival = draw_arrival(route);
  if (faulty && draw_fault(config.reorder_probability)) arrival += random_.draw_duration(0ns, config.reorder_delay);
  route.backlog_bytes += frame.size();
  Bytes corrupted;
  if (faulty && !frame.empty() && draw_fault(config.corruption_probability)) {
    const std::uint64_t bit_index = random_.draw_bits() % (8 * frame.size());
    corrupted = frame;
    corrupted[bit_index / 8] = static_cast<char>(corrupted[bit_index / 8] ^ (1 << (bit_index % 8)));
    frame = corrupted;
  }
  enqueue_packet(route, Packet::Kind::kFrame, frame, arrival);
}

void NetworkInterface::send_packet(Route& route, Packet::Kind kind, std::string_view payload) {
  if (!network_.is_blocked(process_.index_, route.receiver)) enqueue_packet(route, kind, payload, draw_arrival(route));
}

void NetworkInterface::enqueue_packet(const Route& route, Packet::Kind kind, std::string_view payload,
                                      TimePoint arrival) {
  Packet packet{.arrival = arrival,
                .sender = process_.index_,
                .receiver = route.receiver,
                .sequence = packet_count_++,
                .target = route.target,
                .kind = kind,
                .payload = process_.group_.get_payload_pool().copy_payload(payload)};
  if (!is_limited(packet)) {
    network_.route_packet(std::move(packet));
    return;
  }
  send_departed_segments(process_.get_virtual_time());
  link_->outgoing.push_packet(std::move(packet), process_.get_virtual_time());
  process_.request_pass();
}

void NetworkInterface::reset_connection(Route& route) {
  Route loopback{.target = get_peer_endpoint(route.target), .receiver = process_.index_};
  enqueue_packet(loopback, Packet::Kind::kClose, {}, draw_arrival(loopback));
  enqueue_packet(route, Packet::Kind::kClose, {}, draw_arrival(route));
}

std::vector<NetworkInterface::SimConnection*> NetworkInterface::list_connections() const {
  std::vector<SimConnection*> connections;
  connections.reserve(endpoints_.size());
  for (const auto& [id, endpoint] : endpoints_) connections.push_back(endpoint.connection);
  std::ranges::sort(connections, {}, &SimConnection::get_id);
  return connections;
}

TimePoint NetworkInterface::draw_arrival(Route& route) {
  const NetworkConfig& config = network_.get_config();
  Duration delay = random_.draw_duration(config.latency, config.latency + config.jitter);
  if (process_.index_ != kSupervisorIndex && route.receiver != kSupervisorIndex) {
    delay += network_.hosts_[process_.index_].link_fault.draw_delay(random_);
    delay += network_.hosts_[route.receiver].link_fault.draw_delay(random_);
  }
  return route.last_arrival = std::max(route.last_arrival, process_.get_virtual_time() + delay);
}

}  // namespace tierq
