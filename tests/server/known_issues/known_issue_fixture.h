#pragma once

#include <gtest/gtest-spi.h>

#include "server/health/health_fixture.h"

// Each test in this directory shows an open bug: EXPECT_NONFATAL_FAILURE surrounds the assertion of the promise, and
// names the failure. A fix removes the macro, and moves the test to the directory of its subject.
namespace tierq {

class KnownIssueTest : public HealthFixture {
 protected:
  void start_with_small_objects() {
    start_cluster();
    write_keys(kSmallLayout);
    expect_whole();
  }

  // These return the first error.
  Status try_reads() {
    for (std::uint32_t key = 0; key < kKeyCount; ++key) {
      if (const auto value = client_->read_key(key); !value.ok()) return value.status();
    }
    return absl::OkStatus();
  }

  Status try_writes() {
    for (std::uint32_t key = 0; key < kKeyCount; ++key) {
      if (Status status = client_->write_key(key, kSmallLayout); !status.ok()) return status;
    }
    return absl::OkStatus();
  }

  Status try_listing() { return run_task(get_objects().list_objects(make_context(), {"", "z"}, 1000)).status(); }

  void kill_controllers() {
    for (std::size_t index = 0; index < cluster_->get_controller_count(); ++index)
      cluster_->kill_process(cluster_->get_controller_process(index));
  }
};

}  // namespace tierq
