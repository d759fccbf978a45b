#pragma once

#include <cstdint>
#include <vector>

#include "control/placement/cluster_map.h"
#include "server/controller/membership/failure_detector.h"
#include "server/controller/membership/flap_damper.h"

namespace tierq {

// What a leader passes on to the next about a node's process. It changes too often for the map.
struct NodeObservation {
  NodeId node = 0;
  std::uint64_t process_id = 0;
  std::uint64_t write_count = 0;  // The highest `NodeReport::write_count`.
  FailureDetector::Silence silence;
  bool is_unreachable = false;  // See `NodeProber`.

  wire::Format4Marker format4_marker;
  Duration downtime{};          // Of a node that is down but not out. Only once the upgrade is finalized.
  FlapDamper::Outages outages;  // Only once the upgrade is finalized.
};

using NodeObservations = std::vector<NodeObservation>;

}  // namespace tierq
