#pragma once

#include <functional>
#include <optional>

#include "base/task.h"
#include "control/client/quota_messages.h"
#include "net/rpc/client.h"

namespace tierq {

// Keeps a copy of the usage ledger outside the nodes. It polls one node, and passes its copy on to the nodes that have
// an older one. So usage reaches nodes that have had no contact with the keeper.
class LedgerReader {
 public:
  using PeerGetter = std::function<rpc::Peer&(NodeId)>;
  using ControllerFinder = std::function<rpc::Peer*()>;  // May return null.

  // Runs before `ledger` replaces the copy, which `get_ledger` and `get_measurement_time` still describe.
  using Listener = std::function<void(const UsageLedger& ledger)>;

  // `map` outlives this object.
  LedgerReader(rpc::Client& client, const ClusterMap& map, PeerGetter get_node_peer, Listener on_replacement)
      : client_(client),
        runtime_(client.get_runtime()),
        map_(map),
        get_node_peer_(std::move(get_node_peer)),
        on_replacement_(std::move(on_replacement)) {}

  // Does nothing if the reader polls already. While groups are frozen, it also polls the controller that
  // `find_controller` returns.
  void start_polling(ControllerFinder find_controller);

  [[nodiscard]] bool is_polling() const { return !tasks_.is_empty(); }

  // Polls now, unless the last poll is very recent. For a request that waits for a newer ledger.
  void poll_early();

  // These serve the copy to other readers. The second ignores a version below that of the copy.
  [[nodiscard]] control::GetUsageLedger::Reply read_ledger(const control::GetUsageLedger& request) const;
  void store_ledger(control::StoreUsageLedger request);

  [[nodiscard]] const UsageLedger& get_ledger() const { return ledger_; }
  [[nodiscard]] LedgerVersion get_version() const { return version_; }

  // Of the copy, or earlier. `TimePoint::min()` without a copy.
  [[nodiscard]] TimePoint get_measurement_time() const { return measurement_time_; }

 private:
  Task<> poll_nodes(ControllerFinder find_controller);
  Task<> fetch_ledger(rpc::Peer* controller);
  void accept_ledger(LedgerVersion version, std::optional<UsageLedger> ledger, TimePoint measurement_time);

  rpc::Client& client_;
  Runtime& runtime_;
  const ClusterMap& map_;
  PeerGetter get_node_peer_;
  Listener on_replacement_;
  UsageLedger ledger_;
  LedgerVersion version_;
  TimePoint measurement_time_ = TimePoint::min();
  TimePoint poll_time_ = TimePoint::min();
  std::size_t poll_count_ = 0;
  std::optional<NodeId> source_;  // Its last answer had a recent ledger.
  TaskScope tasks_;
};

}  // namespace tierq
