#pragma once

#include <optional>

#include "net/rpc/client.h"
#include "server/controller/log/control_state.h"

namespace tierq {

// Decides when a follower claims the log. Safety rests on the log's guard alone, so these timeouts affect only how soon
// and how often the leader changes.
class Election {
 public:
  Election(rpc::Client& client, ReplicatedLog& log, const ControlState& state, std::uint32_t initial_node_count)
      : client_(client),
        runtime_(client.get_runtime()),
        log_(log),
        state_(state),
        initial_node_count_(initial_node_count) {}

  // Follows the log until this process, reachable at `address`, has claimed it. Returns the time since the previous
  // leader's last write was seen.
  Task<Duration> win_leadership(std::string address);

  // True once this process has reached the head of the log.
  [[nodiscard]] bool has_caught_up() const { return has_caught_up_; }

 private:
  Task<> run_probes();

  rpc::Client& client_;
  Runtime& runtime_;
  ReplicatedLog& log_;
  const ControlState& state_;
  std::uint32_t initial_node_count_;
  bool has_caught_up_ = false;
  bool was_answered_ = false;

  // For how long the leader has not called itself so, less the pauses of this process. Unset if it has denied that, or
  // its connection has failed.
  std::optional<Duration> probe_silence_;
  TimePoint reply_time_;
};

}  // namespace tierq
