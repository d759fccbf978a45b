#pragma once

#include <absl/functional/any_invocable.h>
#include <spdlog/logger.h>

#include <limits>
#include <memory>
#include <string>
#include <string_view>

#include "base/random.h"
#include "base/result.h"
#include "base/shared_view.h"
#include "base/types.h"
#include "runtime/loop_meter.h"
#include "runtime/timer.h"

namespace tierq {

// A connection closes when it receives a longer frame.
inline constexpr std::size_t kMaxFrameSize = 16 * kMiB;

// A connection closes when more than this waits to be sent, because the peer is not reading.
inline constexpr std::size_t kMaxSendBacklog = 128 * kMiB;

// Receives a connection's events. They are called from the event loop, never from inside a `Connection` or `Runtime`
// method, and may destroy the connection.
class ConnectionHandler {
 public:
  virtual ~ConnectionHandler() = default;

  // `frame` is valid during the call only.
  virtual void handle_frame(std::string_view frame) = 0;

  // The connection could not be established or has ended. No event follows.
  virtual void handle_close() = 0;

  // Input has arrived, and the connection holds `byte_count` bytes of a frame whose rest has not. The count omits what
  // cannot be decrypted yet. A simulated connection calls it only on a link with a limited capacity.
  virtual void handle_partial_frame(std::size_t /*byte_count*/) {}

  // A real connection closes instead of buffering a longer frame.
  [[nodiscard]] virtual std::size_t get_max_frame_size() const { return kMaxFrameSize; }
};

// A bidirectional channel of frames. Destroying it closes it and ends its events; unsent frames may be lost. Users
// tolerate loss and reordering of frames, which the simulator injects.
class Connection {
 public:
  virtual ~Connection() = default;

  // Must be called before control returns to the event loop.
  virtual void set_handler(ConnectionHandler& handler) = 0;

  // Copies `frame` into the send buffer, which is flushed once per event-loop pass. May precede establishment.
  virtual void send_frame(std::string_view frame) = 0;

  // Sends the concatenation of the arguments as one frame. A TCP connection copies only the part of `payload` that the
  // kernel does not take. It sends at once if `payload` has no owner, or is a file range.
  virtual void send_gathered_frame(std::string_view prefix, const SharedView& payload, std::string_view suffix) {
    Bytes frame;
    frame.reserve(prefix.size() + payload.get_size() + suffix.size());
    payload.append_to(frame.append(prefix));
    send_frame(frame.append(suffix));
  }

  // The bytes that wait in this process because the peer has not taken them.
  [[nodiscard]] virtual std::size_t get_send_backlog() const { return 0; }

  // Whether the peer's machine has yet to acknowledge some output, which the transport retransmits by itself.
  [[nodiscard]] virtual bool has_unacknowledged_output() const { return false; }

  // Call just before the destruction, so that the output that has not left this machine never does.
  virtual void discard_output() {}

  // The numeric address of the accepting end. Both ends return the same, unless something between them relays or
  // translates addresses. Empty with TLS, which has verified the server. Call only while handling a frame.
  [[nodiscard]] virtual std::string get_server_endpoint() const = 0;

  // The numeric address of the other end, without a port, for messages.
  [[nodiscard]] virtual std::string get_peer_host() const { return "an unknown host"; }

  // True if this end's settings demand `start_encryption`, as by default for a peer on another machine.
  [[nodiscard]] virtual bool needs_encryption() const { return false; }

  // Encrypts and authenticates all later frames under `key`, of 32 bytes. In each direction, both ends must call it
  // between the same two frames. A simulated network has no eavesdropper, and ignores it.
  virtual void start_encryption(std::string_view /*key*/) {}
};

// Destroying it stops accepting connections.
class Listener {
 public:
  virtual ~Listener() = default;

  // The bound "host:port", with the actual port if port 0 was requested.
  [[nodiscard]] virtual std::string get_address() const = 0;
};

// Everything that one process's logic may use of the outside world, except storage. Single-threaded. It outlives the
// logic, and calls `get_timers().run_expired` after delivering events.
class Runtime {
 public:
  using AcceptHandler = absl::AnyInvocable<void(std::unique_ptr<Connection>)>;

  virtual ~Runtime() = default;

  // Monotonic. It advances while the process is paused or the machine is suspended, but a hypervisor can stop it.
  [[nodiscard]] virtual TimePoint now() const = 0;

  // A value that `now` had while the current event was handled, and no less than any that it has returned. It usually
  // needs no clock read. For estimates only: a lease, or a deadline that safety rests on, needs `now`.
  [[nodiscard]] virtual TimePoint get_recent_time() const { return now(); }

  // Call when another process's clock shows that `now` may have stood still at some time in the past.
  void record_clock_stall() { clock_stall_time_ = now(); }

  // Whether `now() - start` may be less than the real time since `start`. A lease from `start` is then void.
  [[nodiscard]] bool may_have_stalled_since(TimePoint start) const { return clock_stall_time_ > start; }

  // May jump. For timestamps shown to users, never for correctness.
  [[nodiscard]] virtual WallTime get_wall_time() const = 0;

  virtual TimerQueue& get_timers() = 0;
  [[nodiscard]] virtual const LoopMeter& get_loop_meter() const = 0;

  // Tells the runtime how long an I/O of the cluster's disks takes. It may delay events by a small part of that.
  virtual void set_io_time(Duration /*io_time*/) {}

  // Tells the runtime that a timer will send a reply at `time`, after a wait of `latency`. If that is among the longest
  // waits, the timer is not delayed.
  virtual void announce_reply(TimePoint /*time*/, Duration /*latency*/) {}

  // From the first call to the matching second, events are delivered without a delay for batching. Calls may nest.
  virtual void suspend_batching() {}
  virtual void resume_batching() {}

  // When periodic work should next run: within `interval`, and together with the process's other periodic work.
  TimePoint get_next_tick(Duration interval) { return get_timers().get_next_tick(now(), interval); }

  // Seeded differently at every start of a process.
  virtual Random& get_random() = 0;

  // Cryptographically secure in the real runtime, seeded in the simulator.
  virtual Bytes generate_secret(std::size_t byte_count) = 0;

  virtual spdlog::logger& get_logger() = 0;

  // How many files and connections the process may have open.
  [[nodiscard]] virtual std::size_t get_descriptor_limit() const { return std::numeric_limits<std::size_t>::max(); }

  // Addresses have the form "host:port".
  virtual Result<std::unique_ptr<Listener>> listen(const std::string& address, AcceptHandler on_accept) = 0;
  virtual std::unique_ptr<Connection> connect(const std::string& address) = 0;

 private:
  TimePoint clock_stall_time_ = TimePoint::min();
};

}  // namespace tierq
