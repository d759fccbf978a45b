#pragma once

#include <optional>

#include "net/rpc/server.h"
#include "scheduling/resources/connection_table.h"
#include "scheduling/resources/resource_scheduler.h"

namespace tierq {

// What the connections of the native protocol share.
struct NativeBudgets {
  NativeBudgets(Runtime& runtime, const ResourceScheduler& resources)
      : connections(runtime, rpc::kMaxTenantSessionCount, resources.listener, &resources.reservations),
        unsent_replies(
            runtime,
            {.resource = Resource::kMemory, .capacity = 2 * kMaxSendBacklog, .reservations = &resources.reservations},
            resources.listener) {}

  ConnectionTable connections;
  TenantBudget unsent_replies;  // In bytes, with the requests that have arrived in part.
};

// Holds one connection to its tenant's shares. It is closed if it is idle and a new one needs its room, or if its
// tenant leaves too many replies unread or requests incomplete.
class NativeConnection {
 public:
  NativeConnection(Runtime& runtime, rpc::Server& server, rpc::SessionId id, NativeBudgets& budgets);

  // Call for each request that proves the key of `tenant`. Fails as busy.
  Status begin_request(TenantId tenant);

  // Call after each reply.
  void end_request(bool is_idle);

  // Call when the size of the request that has arrived in part changes.
  void record_partial_frame(std::size_t size);

  void record_close() { entry_.reset(); }

 private:
  [[nodiscard]] std::size_t get_backlog() const { return server_.get_send_backlog(id_) + partial_frame_size_; }
  void schedule_backlog_check();
  void check_backlog();

  Runtime& runtime_;
  rpc::Server& server_;
  rpc::SessionId id_;
  NativeBudgets& budgets_;
  TenantId tenant_ = kAnonymousTenant;
  std::optional<ConnectionTable::Entry> entry_;  // While the connection is open and has proved a key.
  std::size_t partial_frame_size_ = 0;
  TenantBudget::Grant backlog_grant_;
  Timer backlog_timer_;
};

}  // namespace tierq
