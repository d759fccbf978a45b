#pragma once

#include <optional>
#include <vector>

#include "server/controller/controller_config.h"

namespace tierq {

enum class Liveness : std::uint8_t { kUp, kDown, kOut };

Liveness get_liveness(const NodeInfo& node);

// Classifies nodes by the time since their last heartbeat during one leader's term. It counts only the time given to
// `advance_time`, so the leader's own pause is nobody's silence.
class FailureDetector {
 public:
  // What the next leader needs to go on where this one stops.
  struct Silence {
    // Summed over consecutive terms that were each too short to judge the node, from when most nodes had found them.
    Duration unheard_time{};
    bool is_separate_failure = false;  // The node fell silent well before any mass failure.
  };

  explicit FailureDetector(const ControllerConfig& config);

  [[nodiscard]] Duration get_down_timeout() const { return down_timeout_; }
  [[nodiscard]] Duration get_heartbeat_interval() const { return down_timeout_ / 4; }

  // Sets how long `node` may have been silent before this term. That time counts towards `out_timeout` alone.
  void set_earlier_silence(NodeId node, Duration silence);

  [[nodiscard]] Silence describe_silence(NodeId node) const;

  // Call after `set_earlier_silence`.
  void adopt_silence(NodeId node, const Silence& silence);

  void record_heartbeat(NodeId node);

  // Keeps the nodes that are up in that state for as long as they may take to find this leader again. The leader has
  // not counted `gap`. After that period, it counts towards the `out_timeout` of the nodes that are still silent.
  void start_grace_period(Duration gap);

  // Updates the results of the methods below.
  void advance_time(const ClusterMap& map, Duration elapsed);

  // `current` is the node's state in the map. Only a heartbeat improves on it.
  [[nodiscard]] Liveness compute_liveness(NodeId node, Liveness current) const;

  [[nodiscard]] bool is_mass_failure() const { return is_mass_failure_; }

 private:
  struct NodeState {
    bool is_heard = false;  // In this term.
    Duration silent_since{};
    Duration out_timeout_start{};
    Duration earlier_unheard_time{};
    bool is_separate_failure = false;
    bool is_in_mass_failure = false;
    Duration uncounted_time{};  // The leader's gaps since the node's last heartbeat.
  };

  NodeState& get_state(NodeId node);

  Duration down_timeout_;
  Duration out_timeout_;
  Duration mass_failure_timeout_;
  Duration now_{};
  Duration grace_end_{};
  std::optional<Duration> discovery_time_;  // When most nodes had found this leader.
  bool is_mass_failure_ = false;
  std::vector<NodeState> nodes_;
};

}  // namespace tierq
