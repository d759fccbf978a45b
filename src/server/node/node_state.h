#pragma once

#include "server/node/membership_table.h"

namespace tierq {

// What the services of a node share. Everything here outlives them.
struct NodeState {
  const NodeConfig& config;
  Runtime& runtime;
  MonitoredStorage& storage;
  MapClient& maps;
  RecordStore& records;
  DiskArray& disks;
  MembershipTable& memberships;

  // No first commit of a write from before this epoch is in progress here, or will be accepted.
  [[nodiscard]] Epoch get_settled_epoch() const {
    const Epoch fence = maps.get_map().min_write_epoch;
    return std::min(fence, records.get_min_staged_epoch().value_or(fence));
  }
};

}  // namespace tierq
