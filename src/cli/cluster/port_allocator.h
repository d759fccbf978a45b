#pragma once

#include <vector>

#include "base/random.h"
#include "base/result.h"
#include "runtime/loop/file_descriptor.h"

namespace tierq {

// Both ends are inclusive.
struct PortRange {
  int first = 0;
  int last = 0;
};

// The source ports of this host's outgoing connections.
PortRange read_ephemeral_ports();

// Assigns loopback ports in aligned blocks, without any file shared between clusters. It uses `ephemeral_ports` only if
// no other block is free, because an outgoing connection can take such a port while its process is down.
//
// A block is free only if none of its ports has a listener, so one running process protects the ports of the killed
// processes in its block. The first port of a block is never assigned: an allocator listens on it for its lifetime,
// which protects the block before the processes have started. It then leaves a connection of that port in TIME_WAIT,
// which protects the block of a stopped cluster for another minute.
class PortAllocator {
 public:
  static constexpr std::uint16_t kBlockSize = 64;

  explicit PortAllocator(std::uint64_t seed, PortRange ephemeral_ports = read_ephemeral_ports())
      : random_(seed), ephemeral_ports_(ephemeral_ports) {}
  PortAllocator(const PortAllocator&) = delete;
  PortAllocator& operator=(const PortAllocator&) = delete;
  ~PortAllocator();

  // Records a port of an earlier run. Call it in the order of allocation.
  void adopt_port(std::uint16_t port);

  Result<std::uint16_t> allocate_port();

 private:
  Random random_;
  PortRange ephemeral_ports_;
  std::vector<std::uint16_t> blocks_;  // The first port of each.
  std::vector<FileDescriptor> guards_;
  std::uint16_t last_port_ = kBlockSize - 1;
};

// Returns true if a server could listen on `port` of 127.0.0.1.
bool is_port_free(std::uint16_t port);

// Returns true if a server accepts connections on `port` of 127.0.0.1.
bool is_port_listening(std::uint16_t port);

}  // namespace tierq
