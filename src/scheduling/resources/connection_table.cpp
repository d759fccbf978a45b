#include "scheduling/resources/connection_table.h"

#include <algorithm>

namespace tierq {
namespace {

// This part of the table is left to idle connections, so that a new one lasts until its first request is read.
constexpr std::size_t kIdleDivisor = 8;

}  // namespace

ConnectionTable::Entry::Entry(ConnectionTable& table, std::function<void()> close)
    : table_(table), close_(std::move(close)) {
  ++table_.count_;
  table_.add_idle_entry(*this);
}

ConnectionTable::Entry::~Entry() {
  --table_.count_;
  if (!grant_) table_.remove_idle_entry(*this);
}

Status ConnectionTable::Entry::set_active(BudgetAccount account) {
  if (grant_) return absl::OkStatus();
  Result<TenantBudget::Grant> grant = table_.active_budget_.acquire_grant_or_refuse(account, 1);
  table_.remove_idle_entry(*this);
  tenant_ = get_budget_tenant(account);
  if (!grant.ok()) {
    table_.add_idle_entry(*this);
    return grant.status();
  }
  grant_ = std::move(*grant);
  return absl::OkStatus();
}

void ConnectionTable::Entry::set_idle() {
  if (!grant_) table_.remove_idle_entry(*this);
  grant_ = {};
  table_.add_idle_entry(*this);
}

ConnectionTable::ConnectionTable(Runtime& runtime, std::size_t max_count, ShortageListener listener,
                                 const ReservationTable* reservations)
    : max_count_(max_count),
      active_budget_(runtime,
                     {.resource = Resource::kConnections,
                      .capacity = max_count - (max_count / kIdleDivisor),
                      .reservations = reservations},
                     std::move(listener)) {}

void ConnectionTable::remove_idle_entry(Entry& entry) {
  const auto list = idle_entries_.find(entry.tenant_);
  list->second.erase(list->second.iterator_to(entry));
  if (list->second.empty()) idle_entries_.erase(list);
}

bool ConnectionTable::close_idle_connection() {
  if (idle_entries_.empty()) return false;
  const auto largest = std::ranges::max_element(idle_entries_, {}, [](const auto& list) { return list.second.size(); });
  const std::function<void()> close = largest->second.front().close_;
  close();
  return true;
}

}  // namespace tierq
