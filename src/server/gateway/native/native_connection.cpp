#include "server/gateway/native/native_connection.h"

namespace tierq {
namespace {

constexpr Duration kBacklogCheckInterval = 100ms;

}  // namespace

NativeConnection::NativeConnection(Runtime& runtime, rpc::Server& server, rpc::SessionId id, NativeBudgets& budgets)
    : runtime_(runtime), server_(server), id_(id), budgets_(budgets), backlog_timer_(runtime.get_timers(), [this] {
        check_backlog();
      }) {}

Status NativeConnection::begin_request(TenantId tenant) {
  tenant_ = tenant;
  if (!entry_) {
    if (!budgets_.connections.make_room()) return make_shortage_status(Resource::kConnections);
    entry_.emplace(budgets_.connections, [this] { server_.close_session(id_); });
  }
  Status status = server_.admit_tenant(id_);
  return status.ok() ? entry_->set_active(tenant) : status;
}

void NativeConnection::end_request(bool is_idle) {
  if (is_idle && entry_) entry_->set_idle();
  schedule_backlog_check();
}

void NativeConnection::record_partial_frame(std::size_t size) {
  partial_frame_size_ = size;
  schedule_backlog_check();
}

void NativeConnection::schedule_backlog_check() {
  if (!backlog_timer_.is_pending() && get_backlog() > kMaxUnbudgetedSize) {
    backlog_timer_.start_at(runtime_.now() + kBacklogCheckInterval);
  }
}

void NativeConnection::check_backlog() {
  backlog_grant_ = {};
  const std::size_t backlog = get_backlog();
  if (backlog <= kMaxUnbudgetedSize) return;
  Result<TenantBudget::Grant> grant = budgets_.unsent_replies.acquire_grant_or_refuse(tenant_, backlog);
  if (!grant.ok()) {
    server_.close_session(id_);
    return;
  }
  backlog_grant_ = std::move(*grant);
  backlog_timer_.start_at(runtime_.now() + kBacklogCheckInterval);
}

}  // namespace tierq
