#include "control/client/rollout.h"

#include <fmt/format.h>

#include <ranges>

#include "control/client/rollout_messages.h"
#include "runtime/concurrent_loop.h"

namespace tierq {
namespace {

constexpr Duration kPollInterval = 500ms;

// Stays below the leader's bound on queued changes.
constexpr std::size_t kMaxChangeCount = 64;

std::string format_nodes(const auto& nodes) {
  return fmt::format("{} {}", nodes.size() == 1 ? "node" : "nodes", fmt::join(nodes, ", "));
}

}  // namespace

Task<Result<std::vector<NodeId>>> Rollout::restart_all_nodes() {
  Status status = co_await refresh_nodes();
  if (!status.ok()) co_return status;
  {
    TaskScope reporter;
    reporter.spawn(report_progress());
    status = co_await restart_domains();
    status.Update(co_await end_maintenance());
  }
  progress_.phase = status.ok() ? RolloutPhase::kFinished : RolloutPhase::kStopped;
  set_activity(status.ok() ? "finished" : "stopped: " + get_message(status));
  (co_await admin_.report_rollout(progress_)).IgnoreError();
  if (!status.ok()) co_return status;
  std::vector<NodeId> skipped_nodes;
  for (const auto& [id, node] : nodes_) {
    if (!state_.finished_nodes.contains(id)) skipped_nodes.push_back(id);
  }
  co_return skipped_nodes;
}

Task<Status> Rollout::restart_domains() {
  Status status = co_await wait_for_earlier_commands();
  if (status.ok()) status = co_await wait_for_restarts(runtime_.now() + options_.max_downtime);
  while (status.ok()) {
    const Result<std::vector<NodeId>> nodes = co_await acquire_nodes();
    if (!nodes.ok()) co_return nodes.status();
    if (nodes->empty()) co_return co_await wait_for_votes();
    status = co_await restart_nodes(*nodes);
  }
  co_return status;
}

Task<Status> Rollout::refresh_nodes() {
  Result<std::vector<NodeStatus>> nodes = co_await admin_.list_nodes();
  if (!nodes.ok()) co_return nodes.status();
  nodes_.clear();
  for (NodeStatus& node : *nodes) nodes_.emplace(node.id, std::move(node));
  co_return absl::OkStatus();
}

std::vector<NodeId> Rollout::list_next_nodes() const {
  std::optional<std::string> domain;
  std::vector<NodeId> nodes;
  for (const auto& [id, node] : nodes_) {
    if (!node.info.up || state_.finished_nodes.contains(id)) continue;
    if (!domain) domain = options_.get_domain(node);
    if (options_.get_domain(node) == *domain) nodes.push_back(id);
  }
  return nodes;
}

std::vector<NodeId> Rollout::list_stopped_nodes() const {
  std::vector<NodeId> nodes;
  for (const auto& [id, node] : nodes_) {
    if (state_.failed_nodes.contains(id) && !node.info.up && !node.info.draining) nodes.push_back(id);
  }
  return nodes;
}

// A domain with more members in a group than the group can spare is restarted in parts.
Task<Result<std::vector<NodeId>>> Rollout::acquire_nodes() {
  const TimePoint deadline = runtime_.now() + options_.wait_timeout;
  for (std::string obstacle;; co_await sleep_for(runtime_, kPollInterval)) {
    if (!obstacle.empty() && runtime_.now() >= deadline) {
      co_return absl::FailedPreconditionError(fmt::format("the next nodes were not safe to stop for {:g} s: {}",
                                                          to_seconds(options_.wait_timeout), obstacle));
    }
    if (const Status status = co_await refresh_nodes(); !status.ok()) {
      obstacle = get_message(status);
      continue;
    }
    if (std::vector<NodeId> nodes = list_stopped_nodes(); !nodes.empty()) co_return nodes;
    // After an interruption, nodes of the previous domain may still be restarting.
    (co_await end_maintenance()).IgnoreError();
    if (!state_.maintenance_nodes.empty()) {
      obstacle = "the rollout still has " + format_nodes(state_.maintenance_nodes) + " in maintenance";
      set_activity("waiting: " + obstacle);
      continue;
    }
    std::vector<NodeId> nodes = list_next_nodes();
    if (nodes.empty()) co_return nodes;
    progress_.domain = options_.get_domain(nodes_.at(nodes.front()));
    Result<StopVerdict> verdict = co_await admin_.check_stop(nodes);
    if (verdict.ok() && !verdict->stoppable_nodes.empty() && verdict->stoppable_nodes != nodes) {
      nodes = verdict->stoppable_nodes;
      verdict = co_await admin_.check_stop(nodes);
    }
    if (absl::IsUnimplemented(verdict.status())) co_return verdict.status();
    obstacle = verdict.ok() ? verdict->obstacle : get_message(verdict.status());
    if (obstacle.empty()) {
      const Status status = co_await start_maintenance(nodes);
      if (status.ok()) co_return nodes;
      if (!absl::IsFailedPrecondition(status) && !absl::IsUnavailable(status)) co_return status;
      obstacle = get_message(status);
    }
    set_activity("waiting: " + obstacle);
  }
}

// The leader judges each node beside all that are in maintenance, so two operators cannot stop too many together.
Task<Status> Rollout::start_maintenance(std::vector<NodeId> nodes) {
  std::erase_if(nodes, [&](NodeId id) { return state_.owner_id == 0 && nodes_.at(id).max_downtime; });
  state_.maintenance_nodes.insert(nodes.begin(), nodes.end());
  if (Status status = options_.save_state(state_); !status.ok()) co_return status;
  co_return co_await run_concurrently(runtime_, nodes.size(), kMaxChangeCount, [&](std::size_t index) {
    return admin_.set_maintenance(nodes[index], options_.max_downtime, state_.owner_id);
  });
}

// A node that has not returned keeps its maintenance, so that its repair starts only after `max_downtime`. So does one
// that its command may still stop.
Task<Status> Rollout::end_maintenance() {
  if (state_.maintenance_nodes.empty()) co_return absl::OkStatus();
  Status status = co_await refresh_nodes();
  if (!status.ok()) co_return status;
  std::erase_if(state_.maintenance_nodes, [&](NodeId id) { return !nodes_.contains(id); });
  std::vector<NodeId> nodes(state_.maintenance_nodes.begin(), state_.maintenance_nodes.end());
  std::erase_if(nodes, [&](NodeId id) {
    const NodeInfo& node = nodes_.at(id).info;
    return (!node.up && !node.out && !node.draining) || state_.running_nodes.contains(id) ||
           state_.restarting_nodes.contains(id);
  });
  status = co_await run_concurrently(runtime_, nodes.size(), kMaxChangeCount, [&](std::size_t index) {
    return admin_.set_maintenance(nodes[index], std::nullopt, state_.owner_id);
  });
  if (!status.ok()) co_return status;
  for (const NodeId id : nodes) state_.maintenance_nodes.erase(id);
  co_return options_.save_state(state_);
}

Task<Status> Rollout::restart_nodes(std::vector<NodeId> nodes) {
  if (Status status = co_await refresh_nodes(); !status.ok()) co_return status;
  std::erase_if(nodes, [&](NodeId id) { return !nodes_.contains(id); });
  set_activity("restarting " + format_nodes(nodes));
  for (const NodeId id : nodes) state_.running_nodes[id] = nodes_.at(id).info.boot_epoch;
  if (Status status = options_.save_state(state_); !status.ok()) co_return status;
  const TimePoint deadline = runtime_.now() + options_.max_downtime;
  Status command_status;
  const auto restart_node = [&](std::size_t index) -> Task<Status> {
    const NodeStatus& node = nodes_.at(nodes[index]);
    const Status status = co_await options_.restart_node(node, deadline);
    command_status.Update(status);
    co_return record_command_result(node.id, status);
  };
  Status status = co_await run_concurrently(runtime_, nodes.size(), nodes.size(), restart_node);
  if (status.ok()) status = co_await wait_for_restarts(deadline);
  command_status.Update(status);
  co_return command_status;
}

Task<Status> Rollout::wait_for_earlier_commands() {
  const TimePoint deadline = runtime_.now() + options_.max_downtime;
  while (!state_.running_nodes.empty()) {
    set_activity("waiting for the earlier command of " + format_nodes(std::views::keys(state_.running_nodes)));
    const auto [id, boot_epoch] = *state_.running_nodes.begin();
    const Status result = co_await options_.wait_for_command(id, boot_epoch, deadline);
    if (absl::IsDeadlineExceeded(result)) co_return result;
    if (Status status = record_command_result(id, result); !status.ok()) co_return status;
  }
  co_return absl::OkStatus();
}

Status Rollout::record_command_result(NodeId node, const Status& result) {
  if (absl::IsDeadlineExceeded(result)) return absl::OkStatus();
  auto entry = state_.running_nodes.extract(node);
  if (result.ok()) {
    state_.restarting_nodes.insert(std::move(entry));
    state_.failed_nodes.erase(node);
  } else {
    state_.failed_nodes.insert(node);
  }
  return options_.save_state(state_);
}

Task<Status> Rollout::wait_for_restarts(TimePoint deadline) {
  while (!state_.restarting_nodes.empty()) {
    const Status refresh_status = co_await refresh_nodes();
    std::vector<NodeId> absent_nodes;
    for (const auto& [id, boot_epoch] : state_.restarting_nodes) {
      const auto node = nodes_.find(id);
      if (node == nodes_.end() || (node->second.info.up && node->second.info.boot_epoch > boot_epoch)) {
        state_.finished_nodes.insert(id);
      } else {
        absent_nodes.push_back(id);
      }
    }
    const bool is_late = runtime_.now() >= deadline && refresh_status.ok();
    // A resumed rollout repeats the command of a late node if that is up, and otherwise skips it.
    const auto is_over = [&](const auto& entry) { return is_late || state_.finished_nodes.contains(entry.first); };
    if (std::erase_if(state_.restarting_nodes, is_over) > 0) {
      if (Status status = options_.save_state(state_); !status.ok()) co_return status;
    }
    if (absent_nodes.empty()) break;
    if (runtime_.now() >= deadline) {
      if (!refresh_status.ok()) co_return refresh_status;
      co_return absl::DeadlineExceededError(fmt::format("{} did not restart within {:g} s", format_nodes(absent_nodes),
                                                        to_seconds(options_.max_downtime)));
    }
    set_activity("waiting for the restart of " + format_nodes(absent_nodes));
    co_await sleep_for(runtime_, kPollInterval);
  }
  co_return absl::OkStatus();
}

Task<Status> Rollout::wait_for_votes() {
  progress_.domain.clear();
  set_activity("waiting for every node to vote");
  for (const TimePoint deadline = runtime_.now() + options_.wait_timeout; runtime_.now() < deadline;) {
    const Result<ClusterStatus> status = co_await admin_.get_status();
    if (status.ok() && status->is_serving) co_return absl::OkStatus();
    co_await sleep_for(runtime_, kPollInterval);
  }
  co_return absl::DeadlineExceededError(
      fmt::format("some nodes did not vote within {:g} s", to_seconds(options_.wait_timeout)));
}

void Rollout::set_activity(std::string activity) {
  RolloutProgress progress = progress_;
  progress.activity = std::move(activity);
  progress.node_count = static_cast<std::uint32_t>(nodes_.size());
  progress.finished_node_count = static_cast<std::uint32_t>(
      std::ranges::count_if(state_.finished_nodes, [&](NodeId id) { return nodes_.contains(id); }));
  if (std::exchange(progress_, progress) != progress && options_.on_progress) options_.on_progress(progress_);
}

Task<> Rollout::report_progress() {
  while (true) {
    co_await sleep_for(runtime_, RolloutProgress::kReportInterval);
    (co_await admin_.report_rollout(progress_)).IgnoreError();
  }
}

}  // namespace tierq
