#pragma once

#include <functional>
#include <memory>
#include <string>

#include "control/client/cluster_access.h"
#include "scheduling/resources/resource_scheduler.h"

namespace tierq {

struct WriteRegistry;

struct GatewayConfig {
  std::string listen_address = "127.0.0.1:0";  // For the native protocol; empty for none.
  ClusterAccess access;
  bool test_mode = false;                              // Accepts scaled objects and preloading.
  std::uint64_t buffer_memory = kDefaultBufferMemory;  // For the data of all requests in progress.
  std::uint64_t process_id = 0;  // Shared by the threads of one process. 0 for a gateway that is a whole process.
  std::shared_ptr<WriteRegistry> write_registry;  // The same, or null.

  Bytes cache;                            // What an earlier process last passed to `save_cache`, if anything.
  std::function<void(Bytes)> save_cache;  // Optional. Must not block.
};

}  // namespace tierq
