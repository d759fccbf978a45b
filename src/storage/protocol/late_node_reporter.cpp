#include "storage/protocol/late_node_reporter.h"

#include "control/client/controller_link.h"
#include "control/client/late_node_messages.h"
#include "storage/protocol/messages.h"
#include "storage/protocol/node_health.h"

namespace tierq {
namespace {

constexpr Duration kProbeTimeout = 500ms;
constexpr Duration kReportTimeout = 1s;
constexpr Duration kReportInterval = 500ms;

// Longer than a round trip between the zones of a region, and shorter than the queue of a link that delays shards for
// seconds.
constexpr Duration kReferenceTimeout = 20ms;

}  // namespace

void LateNodeReporter::start_report(NodeId node) {
  TimePoint& next_report_time = entries_[node].next_report_time;
  if (runtime_.now() < next_report_time) return;
  next_report_time = kNever;
  tasks_.spawn(report_node(node));
}

bool LateNodeReporter::is_reported(NodeId node) const {
  const auto entry = entries_.find(node);
  return entry != entries_.end() && runtime_.now() < entry->second.expiry &&
         entry->second.leader_time == maps_.get_controller_link().get_leader_time();
}

// The probe is queued behind the shards on the node's connection, and needs no disk.
Task<bool> LateNodeReporter::check_link_slow(NodeId node) {
  if (is_node_late(maps_, node) || check_node_delayed(maps_, node)) co_return true;
  const auto reply = co_await rpc::call(maps_.get_node_peer(node), ProbeDisks{}, runtime_.now() + kProbeTimeout);
  co_return absl::IsDeadlineExceeded(reply.status());
}

// Whether three quarters of some other nodes answer a probe within `kReferenceTimeout`.
Task<bool> LateNodeReporter::check_other_links_fast(NodeId late_node) {
  rpc::CallSet<ProbeDisks> calls(maps_.get_client());
  const std::size_t node_count = maps_.get_map().nodes.size();
  std::size_t call_count = 0;
  for (std::size_t offset = 1; offset < node_count && call_count < kGroupSize - 1; ++offset) {
    const auto node = static_cast<NodeId>((late_node + offset) % node_count);
    if (!maps_.get_map().nodes[node].up) continue;
    calls.start_call(node, maps_.get_node_peer(node), {});
    ++call_count;
  }
  const TimePoint deadline = runtime_.now() + kReferenceTimeout;
  for (std::size_t reply_count = 0; 4 * reply_count < 3 * call_count;) {
    const auto outcome = co_await calls.wait_for_outcome(deadline);
    if (!outcome) co_return false;
    if (outcome->result.ok()) ++reply_count;
  }
  co_return true;
}

Task<> LateNodeReporter::report_node(NodeId node) {
  const bool is_slow = co_await check_link_slow(node) && co_await check_other_links_fast(node);
  Entry& entry = entries_.at(node);
  const ControllerLink& link = maps_.get_controller_link();
  if (rpc::Peer* leader = link.get_peer(); is_slow && leader != nullptr) {
    const TimePoint leader_time = link.get_leader_time();
    const TimePoint send_time = runtime_.now();
    const auto reply = co_await rpc::call(*leader, control::ReportLateNode{node}, send_time + kReportTimeout);
    if (reply.ok()) {
      entry.expiry = send_time + control::ReportLateNode::kSenderLifetime;
      entry.leader_time = leader_time;
    }
  }
  entry.next_report_time = runtime_.now() + kReportInterval;
}

}  // namespace tierq
