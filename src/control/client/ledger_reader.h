#pragma once

#include <functional>
#include <optional>

#include "base/task.h"
#include "control/client/map_client.h"
#include "control/client/quota_messages.h"

namespace tierq {

// Keeps a gateway's copy of the usage ledger, and polls one node for it. The copy's version never falls, so it is
// passed on to a node that answers with an older one, whose keeper then continues from it.
class LedgerReader {
 public:
  // Runs before `ledger` replaces the copy, which `get_ledger` and `get_measurement_time` still describe.
  using Listener = std::function<void(const UsageLedger& ledger)>;

  // `maps` outlives this object.
  LedgerReader(MapClient& maps, Listener on_replacement)
      : maps_(maps), runtime_(maps.get_client().get_runtime()), on_replacement_(std::move(on_replacement)) {}

  // Does nothing if the reader polls already.
  void start_polling();

  [[nodiscard]] bool is_polling() const { return !tasks_.is_empty(); }

  // Polls now, and also asks `node`, unless the last poll is very recent. For a request that waits for a newer ledger.
  void poll_early(NodeId node);

  [[nodiscard]] const UsageLedger& get_ledger() const { return ledger_; }

  // Of the copy, or earlier. `TimePoint::min()` without a copy.
  [[nodiscard]] TimePoint get_measurement_time() const { return measurement_time_; }

 private:
  Task<> poll_nodes();
  Task<> fetch_ledger(std::optional<NodeId> added_node);
  void accept_ledger(LedgerVersion version, std::optional<UsageLedger> ledger, TimePoint measurement_time);

  MapClient& maps_;
  Runtime& runtime_;
  Listener on_replacement_;
  UsageLedger ledger_;
  LedgerVersion version_;
  TimePoint measurement_time_ = TimePoint::min();
  TimePoint poll_time_ = TimePoint::min();
  std::optional<NodeId> source_;  // Its last answer had a recent ledger.
  TaskScope tasks_;
};

}  // namespace tierq
