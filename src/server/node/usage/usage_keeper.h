#pragma once

#include "server/node/usage/usage_service.h"

namespace tierq {

// Decides whether this node is the *keeper*, which measures the stored bytes and sends the ledger to all nodes. A node
// becomes one when no ledger arrives, and yields to one with a lower rank. No controller is involved. Several keepers
// only repeat each other's work, since each starts from the newest ledger that it reaches.
class UsageKeeper {
 public:
  UsageKeeper(NodeId self, MapClient& maps, UsageService& service) : self_(self), maps_(maps), service_(service) {}

  // Call every 250 ms. Ticks measure the silence of other keepers, so this node's own pause does not count.
  void handle_tick(bool has_quotas);

 private:
  [[nodiscard]] int get_takeover_tick_count() const;
  Task<> run_measurement();

  NodeId self_;
  MapClient& maps_;
  UsageService& service_;
  bool is_keeper_ = false;
  int skipped_tick_count_ = 0;
  int silent_tick_count_ = 0;     // Since the last ledger of another keeper.
  int remaining_tick_count_ = 0;  // Until this keeper's next measurement.
  TaskScope measurement_;
};

}  // namespace tierq
