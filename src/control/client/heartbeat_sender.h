#pragma once

#include <functional>

#include "base/task.h"
#include "control/client/map_client.h"
#include "control/client/node_report.h"
#include "control/client/store_state.h"

namespace tierq {

struct NodeIdentity {
  NodeId id = 0;
  std::string address;
  std::string rack;

  StoreState store;  // Heartbeats omit its membership intervals and process ids once the process is registered.

  std::string zone;
};

// Registers a node's process with the leading controller and then sends its heartbeats.
class HeartbeatSender {
 public:
  // Draws a `process_id` if that is 0.
  HeartbeatSender(MapClient& maps, const ClusterAccess& access, NodeIdentity identity,
                  std::function<NodeReport()> make_report, std::uint64_t process_id = 0);

  // True once the consensus store has committed an epoch that registers this process, and `maps` holds that epoch or
  // a later one. Such a map is newer than any that an earlier process of this node has seen. It turns true no later
  // than the listeners of the map update that completes the registration run. It turns false for good if another
  // process registers with the same id.
  [[nodiscard]] bool is_registered() const;

  // The controller's latest `Heartbeat::Reply::repair_share`.
  [[nodiscard]] double get_repair_share() const { return repair_share_; }
  [[nodiscard]] double get_repair_ceiling() const { return repair_ceiling_; }

  // An error if the controllers will never register this process with its storage, or never again.
  [[nodiscard]] const Status& get_rejection() const { return rejection_; }

  // Whether a controller has answered within the last two intervals.
  [[nodiscard]] bool is_answered() const { return last_reply_time_ > runtime_.now() - 2 * interval_; }

  // `query` yields further `StoreState::newer_process_ids`. It runs once the leader asks for them, and then with each
  // heartbeat until the process is registered, because a witness may start later. Call before the first heartbeat.
  using WitnessQuery = std::function<Task<std::vector<std::uint64_t>>()>;
  void set_witness_query(WitnessQuery query);

  // Sends the next heartbeat now instead of at the end of the interval.
  void request_heartbeat();

 private:
  void handle_map_change();
  Task<> send_heartbeat();
  Task<> ask_witnesses();

  MapClient& maps_;
  Runtime& runtime_;
  NodeIdentity identity_;
  std::function<NodeReport()> make_report_;
  std::uint64_t process_id_;
  std::uint64_t sequence_ = 0;
  std::uint64_t confirmation_id_ = 0;
  Epoch sent_epoch_ = 0;
  int hung_report_count_ = 0;
  bool was_registered_ = false;
  bool is_superseded_ = false;
  Duration interval_ = 250ms;  // Until the controller names its own.
  TimePoint last_send_time_ = TimePoint::min();
  TimePoint last_reply_time_ = TimePoint::min();
  double repair_share_ = 0;
  double repair_ceiling_ = 1;
  std::string last_refusal_;
  Status rejection_;
  WitnessQuery witness_query_;
  bool needs_witnesses_ = false;
  bool is_asking_witnesses_ = false;
  Timer timer_;
  TaskScope scope_;
};

}  // namespace tierq
