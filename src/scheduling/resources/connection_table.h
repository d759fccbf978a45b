#pragma once

#include <map>

#include "scheduling/resources/tenant_budget.h"

namespace tierq {

// Bounds the connections of one listener, so that a client can connect whatever the others do. Connections that serve
// a tenant's request come from a `TenantBudget`, which never covers the whole table. All others are idle, and one of
// them makes room for a new connection: the oldest of the tenant that has the most.
class ConnectionTable {
 public:
  // One connection. It belongs to the tenant of its latest request, and to `kAnonymousTenant` at first.
  class Entry : public boost::intrusive::list_base_hook<> {
   public:
    // `close` must destroy the entry. It is called by `make_room` and `close_idle_connection`.
    Entry(ConnectionTable& table, std::function<void()> close);
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    ~Entry();

    // Fails as busy if the tenant has its whole share. Does nothing if the connection is active already.
    Status set_active(BudgetAccount account);
    void set_idle();

   private:
    friend class ConnectionTable;

    ConnectionTable& table_;
    std::function<void()> close_;
    TenantId tenant_ = kAnonymousTenant;
    TenantBudget::Grant grant_;
  };

  ConnectionTable(Runtime& runtime, std::size_t max_count, ShortageListener listener = {},
                  const ReservationTable* reservations = nullptr);

  // Call before creating an entry. Returns false if the table is full and no connection is idle.
  bool make_room() { return count_ < max_count_ || close_idle_connection(); }

  // Returns false if no connection is idle.
  bool close_idle_connection();

 private:
  void add_idle_entry(Entry& entry) { idle_entries_[entry.tenant_].push_back(entry); }
  void remove_idle_entry(Entry& entry);

  std::size_t max_count_;
  std::size_t count_ = 0;
  TenantBudget active_budget_;
  std::map<TenantId, boost::intrusive::list<Entry>> idle_entries_;  // Oldest first. No list is empty.
};

}  // namespace tierq
