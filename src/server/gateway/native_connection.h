#pragma once

#include <optional>

#include "net/rpc/server.h"
#include "runtime/resources/connection_table.h"
#include "runtime/resources/resource_scheduler.h"

namespace tierq {

// What the connections of the native protocol share.
struct NativeBudgets {
  NativeBudgets(Runtime& runtime, const ShortageListener& listener)
      : connections(runtime, rpc::kMaxTenantSessionCount, listener),
        unsent_replies(runtime, {Resource::kMemory, 2 * kMaxSendBacklog}, listener) {}

  ConnectionTable connections;
  TenantBudget unsent_replies;  // In bytes.
};

// Holds one connection to its tenant's shares. It is closed if it is idle and a new one needs its room, or if its
// tenant leaves too many replies unread.
class NativeConnection {
 public:
  NativeConnection(Runtime& runtime, rpc::Server& server, rpc::SessionId id, NativeBudgets& budgets);

  // Call for each request that proves the key of `tenant`. Fails as busy.
  Status begin_request(TenantId tenant);

  // Call after each reply.
  void end_request(bool is_idle);

  void record_close() { entry_.reset(); }

 private:
  void check_backlog();

  Runtime& runtime_;
  rpc::Server& server_;
  rpc::SessionId id_;
  NativeBudgets& budgets_;
  TenantId tenant_ = kAnonymousTenant;
  std::optional<ConnectionTable::Entry> entry_;  // While the connection is open and has proved a key.
  TenantBudget::Grant backlog_grant_;
  Timer backlog_timer_;
};

}  // namespace tierq
