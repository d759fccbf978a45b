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

Task<> LateNodeReporter::report_node(NodeId node) {
  const bool is_slow = co_await check_link_slow(node);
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
