#pragma once

#include <gtest/gtest-spi.h>

#include "server/health/health_fixture.h"

// Each test in this directory shows an open bug: EXPECT_NONFATAL_FAILURE surrounds the assertion of the promise, and
// names the failure. A fix removes the macro, and moves the test to the directory of its subject.
namespace tierq {

class KnownIssueTest : public HealthFixture {
 protected:
  void kill_controllers() {
    for (std::size_t index = 0; index < cluster_->get_controller_count(); ++index)
      cluster_->kill_process(cluster_->get_controller_process(index));
  }

  // Bounds the link of `process` by its packets per second, whatever their size.
  static void set_packet_rate(SimProcess& process, double packet_rate) {
    process.set_link_capacity({.bits_per_second = packet_rate * 8e5, .segment_overhead = 100'000});
  }
};

}  // namespace tierq
