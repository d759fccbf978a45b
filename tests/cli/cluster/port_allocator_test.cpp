#include "cli/cluster/port_allocator.h"

#include <gtest/gtest.h>

#include <set>

#include "cli/cluster/cluster_layout.h"
#include "runtime/real/real_runtime.h"

namespace tierq {
namespace {

// Equal seeds make both allocators try the same blocks first.
TEST(PortAllocatorTest, ConcurrentAllocatorsShareNoPort) {
  PortAllocator first(1);
  PortAllocator second(1);
  std::set<std::uint16_t> ports;
  for (int count = 0; count < 200; ++count) ports.insert({*first.allocate_port(), *second.allocate_port()});
  EXPECT_EQ(ports.size(), 400);
  EXPECT_LT(*ports.rbegin(), 32768);
}

TEST(PortAllocatorTest, AvoidsTheEphemeralPorts) {
  for (const PortRange range : {PortRange{16'384, 32'767}, {16'384, 65'535}, {1024, 60'999}, {12'351, 32'704}}) {
    PortAllocator ports(3, range);
    for (int count = 0; count < 200; ++count) {
      const int port = *ports.allocate_port();
      ASSERT_TRUE(port < range.first || port > range.last) << port;
    }
  }
}

TEST(PortAllocatorTest, UsesEphemeralPortsIfThereAreNoOthers) {
  EXPECT_TRUE(PortAllocator(4, {1024, 65'535}).allocate_port().ok());
}

TEST(PortAllocatorTest, OneListenerProtectsItsWholeBlock) {
  RealRuntime runtime;
  std::optional<PortAllocator> first(2);
  const std::uint16_t killed_port = *first->allocate_port();
  const std::uint16_t running_port = *first->allocate_port();
  const auto listener = runtime.listen(format_loopback_address(running_port), nullptr);
  first.reset();
  EXPECT_TRUE(is_port_listening(running_port));
  EXPECT_FALSE(is_port_free(running_port));
  EXPECT_NE(*PortAllocator(2).allocate_port() / PortAllocator::kBlockSize, killed_port / PortAllocator::kBlockSize);
}

TEST(PortAllocatorTest, AStoppedClusterKeepsItsBlock) {
  const std::uint16_t port = *PortAllocator(5).allocate_port();
  EXPECT_NE(*PortAllocator(5).allocate_port(), port);
  EXPECT_TRUE(is_port_free(port));
}

}  // namespace
}  // namespace tierq
