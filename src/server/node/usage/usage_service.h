#pragma once

#include <deque>
#include <optional>
#include <ranges>
#include <utility>
#include <vector>

#include "control/client/quota_messages.h"
#include "server/node/node_state.h"

namespace tierq {

// A node's part in the usage ledger: it reports its counters to a keeper, stores the result, and serves it to gateways.
class UsageService {
 public:
  UsageService(NodeState node, rpc::Server& server);

  // Call when `record` replaces `previous`.
  void log_change(MembershipInterval membership_interval, std::string_view key, const Record& previous,
                  const Record& record);

  // Ignores a version below the node's own.
  void store_ledger(control::StoreUsageLedger request);

  // The senders of the ledgers since the last call.
  std::vector<NodeId> take_keepers() { return std::exchange(keepers_, {}); }

  // Whether the stored bytes of this node's groups have changed since the latest measurement that it knows of.
  [[nodiscard]] bool has_uncounted_changes() const { return !get_changes(counted_time_).empty(); }

  [[nodiscard]] LedgerVersion get_version() const { return stored_.version; }
  [[nodiscard]] const UsageLedger& get_ledger() const { return stored_.ledger; }

 private:
  struct StoredLedger {
    LedgerVersion version;
    UsageLedger ledger;
  };

  struct Change {
    TimePoint time;
    std::uint32_t key_hash = 0;  // Selects the group, also after a split.
    TenantId tenant = 0;
    std::int64_t byte_count = 0;
  };

  [[nodiscard]] std::ranges::subrange<std::deque<Change>::const_iterator> get_changes(TimePoint start_time) const;
  [[nodiscard]] GroupId get_group(const Change& change) const;
  [[nodiscard]] control::LedgerState get_state() const;
  [[nodiscard]] control::ListGroupBytes::Reply list_group_bytes() const;
  [[nodiscard]] Result<control::SumTenantBytes::Reply> sum_tenant_bytes(const control::SumTenantBytes& request) const;
  [[nodiscard]] control::GetUsageLedger::Reply read_ledger(const control::GetUsageLedger& request) const;

  NodeState node_;
  StoredLedger stored_;
  std::optional<TimePoint> measurement_time_;  // Of `stored_`.
  TimePoint counted_time_ = TimePoint::min();  // The latest measurement of any ledger since the node's start.
  std::deque<Change> changes_;                 // Of the groups in which the node votes, in order of time.
  std::vector<NodeId> keepers_;
};

}  // namespace tierq
