#include "control/client/heartbeat_sender.h"

#include <fmt/core.h>

#include "control/client/controller_link.h"
#include "control/client/messages.h"
#include "control/placement/salvage.h"

namespace tierq {
namespace {

// Bounds the rate of requested heartbeats.
constexpr Duration kMinInterval = 20ms;
constexpr Duration kMaxInterval = 1s;
constexpr Duration kReplyTimeout = 500ms;

// A node that can send but not receive falls silent after this long, so that it is marked down.
constexpr Duration kMaxUnansweredTime = 3s;

// The heartbeats that tell why a node with a hung device falls silent. One may be lost.
constexpr int kMaxHungReportCount = 3;

}  // namespace

HeartbeatSender::HeartbeatSender(MapClient& maps, const ClusterAccess& /*access*/, NodeIdentity identity,
                                 std::function<NodeReport()> make_report, std::uint64_t process_id)
    : maps_(maps),
      runtime_(maps.get_client().get_runtime()),
      identity_(std::move(identity)),
      make_report_(std::move(make_report)),
      process_id_(process_id != 0 ? process_id : runtime_.get_random().draw_bits() | 1U),
      timer_(runtime_.get_timers(), [this] { scope_.spawn(send_heartbeat()); }) {
  maps.add_listener([this] { handle_map_change(); });
  maps.get_controller_link().add_listener([this] { request_heartbeat(); });
  handle_map_change();  // The map may have arrived already. This also requests the first heartbeat.
}

bool HeartbeatSender::is_registered() const {
  const ClusterMap& map = maps_.get_map();
  return identity_.id < map.nodes.size() && map.nodes[identity_.id].process_id == process_id_;
}

void HeartbeatSender::set_witness_query(WitnessQuery query) {
  witness_query_ = std::move(query);
  identity_.store.has_unasked_witnesses = true;
}

Task<> HeartbeatSender::ask_witnesses() {
  if (!witness_query_ || std::exchange(is_asking_witnesses_, true)) co_return;
  const std::vector<std::uint64_t> process_ids = co_await witness_query_();
  is_asking_witnesses_ = false;
  std::ranges::copy(process_ids, std::back_inserter(identity_.store.newer_process_ids));
  if (std::exchange(identity_.store.has_unasked_witnesses, false)) request_heartbeat();
}

void HeartbeatSender::request_heartbeat() { timer_.start_at(std::max(runtime_.now(), last_send_time_ + kMinInterval)); }

void HeartbeatSender::handle_map_change() {
  const ClusterMap& map = maps_.get_map();

  if (is_registered()) {
    was_registered_ = true;
    identity_.store.map_lineage = {};
    identity_.store.membership_intervals.clear();
    identity_.store.process_ids.clear();
    identity_.store.newer_process_ids.clear();
  } else if (!was_registered_) {
    // The controller ignores a process that has not seen its predecessor's registration.
    const Epoch boot_epoch = identity_.id < map.nodes.size() ? map.nodes[identity_.id].boot_epoch : 0;
    if (sent_epoch_ == 0 || sent_epoch_ < boot_epoch) request_heartbeat();
  } else if (!std::exchange(is_superseded_, true)) {
    rejection_ =
        absl::PermissionDeniedError(fmt::format("node {} was removed or taken over by another process", identity_.id));
    runtime_.get_logger().error("{}; this process sends no more heartbeats", get_message(rejection_));
  }
}

// Heartbeats do not wait for each other's replies, so one lost message does not look like a failure.
Task<> HeartbeatSender::send_heartbeat() {
  if (is_superseded_) co_return;
  const TimePoint send_time = runtime_.now();
  timer_.start_at(runtime_.get_next_tick(interval_));
  ControllerLink& link = maps_.get_controller_link();
  rpc::Peer* peer = link.get_peer();
  if (peer == nullptr || (maps_.get_map().epoch == 0 && maps_.get_refusal().ok())) co_return;
  // On a congested link the replies miss their timeout, but still arrive.
  if (link.is_searching() && last_reply_time_ < send_time - kMaxUnansweredTime && peer->is_failing(kMaxUnansweredTime))
    co_return;
  NodeReport report = make_report_();
  // Unlike a failed disk, a node that is down keeps its slots for `out_timeout`, and longer in a mass failure.
  hung_report_count_ = report.is_device_hung ? std::min(hung_report_count_ + 1, kMaxHungReportCount + 1) : 0;
  if (hung_report_count_ > kMaxHungReportCount) co_return;
  last_send_time_ = send_time;
  sent_epoch_ = maps_.get_map().epoch;
  control::Heartbeat heartbeat{.identity = identity_,
                               .process_id = process_id_,
                               .sequence = ++sequence_,
                               .map_cursor = maps_.get_feed().get_history().get_cursor(),
                               .was_answered = is_answered(),
                               .report = std::move(report),
                               .confirmation_id = confirmation_id_,
                               .failing_nodes = maps_.list_failing_nodes()};
  heartbeat.send_time = send_time.time_since_epoch();
  const auto reply = co_await rpc::call(*peer, std::move(heartbeat), send_time + kReplyTimeout);
  if (is_transient(reply.status())) {
    if (peer == link.get_peer() && last_reply_time_ <= send_time) link.start_search();
    co_return;
  }
  last_reply_time_ = runtime_.now();
  if (absl::IsPermissionDenied(reply.status()) && !was_registered_) rejection_ = reply.status();
  if (reply.ok()) {
    interval_ = std::clamp(reply->interval, kMinInterval, kMaxInterval);
    needs_witnesses_ = needs_witnesses_ || reply->needs_witnesses;
    if (reply->lease_start && maps_.get_map().epoch >= reply->lease_epoch)
      maps_.extend_lease(TimePoint(*reply->lease_start) + kLeaseDuration);
    repair_share_ = reply->repair_share;
    repair_ceiling_ = reply->repair_ceiling;
    if (std::exchange(confirmation_id_, reply->confirmation_id) != reply->confirmation_id) request_heartbeat();
  } else if (get_message(reply.status()) != last_refusal_) {
    last_refusal_ = get_message(reply.status());
    runtime_.get_logger().error("the controller refuses node {}: {}", identity_.id, last_refusal_);
  }
  if (needs_witnesses_ && !was_registered_) co_await ask_witnesses();
}

}  // namespace tierq
