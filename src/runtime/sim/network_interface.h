#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>
#include <string>

#include "runtime/runtime.h"
#include "runtime/sim/link_queue.h"
#include "runtime/sim/packet.h"

namespace tierq {

class SimNetwork;
class SimProcess;

// One host's listeners and connection ends. It shares no mutable state with other hosts.
class NetworkInterface {
 public:
  NetworkInterface(SimProcess& process, const SimNetwork& network, std::uint64_t seed)
      : process_(process), network_(network), random_(seed) {}

  Result<std::unique_ptr<Listener>> listen(const std::string& address, Runtime::AcceptHandler on_accept);
  std::unique_ptr<Connection> connect(const std::string& address);

  void deliver_packet(const Packet& packet);

  void set_link_capacity(const LinkCapacity& capacity);

  // Whether `packet` crosses a link of this host that has a capacity.
  [[nodiscard]] bool is_limited(const Packet& packet) const {
    return link_ && packet.sender != packet.receiver && packet.sender != kSupervisorIndex &&
           packet.receiver != kSupervisorIndex;
  }

  // Takes an incoming packet that `is_limited`.
  void receive_limited_packet(Packet&& packet) { link_->arrivals.push_packet(std::move(packet)); }

  [[nodiscard]] TimePoint get_next_link_event_time() const { return link_ ? link_->get_next_event_time() : kNever; }

  // Forwards the segments that have crossed the link by `now`: the incoming ones to `inbox`.
  void advance_link(TimePoint now, PacketQueue& inbox);

  // These start loading what a delivery to `id` will read. The second waits for what the first loads.
  void prefetch_endpoint(EndpointId id) const { endpoints_.prefetch(id); }
  void prefetch_handler(EndpointId id) const;

  // Both ends of every connection see it close.
  void reset_connections();

  // Drops all listeners and connections. Their owners get no event.
  void disconnect_all(bool notify_peers);

  [[nodiscard]] std::uint64_t get_frame_count() const { return frame_count_; }
  [[nodiscard]] std::uint64_t get_byte_count() const { return byte_count_; }

 private:
  class SimConnection;
  class SimListener;

  // The sending state of a connection end.
  struct Route {
    EndpointId target = 0;
    ProcessIndex receiver = 0;
    std::uint32_t backlog_bytes = 0;  // Sent since the receiver was paused.
    TimePoint last_arrival{};         // Of the in-order packets.
  };

  struct Endpoint {
    SimConnection* connection;
    ConnectionHandler* handler = nullptr;
  };

  struct Link {
    [[nodiscard]] TimePoint get_next_event_time() const {
      return std::min({arrivals.get_next_arrival(), incoming.get_next_departure(), outgoing.get_next_departure()});
    }

    PacketQueue arrivals;  // On their way to `incoming`.
    LinkQueue incoming;
    LinkQueue outgoing;
  };

  void send_departed_segments(TimePoint now);
  void send_frame(Route& route, std::string_view frame);
  void send_packet(Route& route, Packet::Kind kind, std::string_view payload = {});
  void enqueue_packet(const Route& route, Packet::Kind kind, std::string_view payload, TimePoint arrival);
  void answer_unknown_endpoint(const Packet& packet);
  void reset_connection(Route& route);
  [[nodiscard]] std::vector<SimConnection*> list_connections() const;
  TimePoint draw_arrival(Route& route);
  bool draw_fault(double probability) { return probability > 0 && random_.draw_bool(probability); }

  SimProcess& process_;
  const SimNetwork& network_;
  Random random_;
  std::unique_ptr<Link> link_;  // Null until the link gets a capacity.
  std::uint64_t packet_count_ = 0;
  std::uint64_t frame_count_ = 0;
  std::uint64_t byte_count_ = 0;
  absl::flat_hash_map<EndpointId, Endpoint> endpoints_;  // The open ones.
  std::uint64_t connect_count_ = 0;
  std::uint32_t ephemeral_port_count_ = 0;
  std::map<std::string, SimListener*, std::less<>> listeners_;  // By "name:port".
};

}  // namespace tierq
