#include "server/controller/membership/failure_attribution.h"

#include <fmt/format.h>

#include <algorithm>

#include "control/placement/slot_planner.h"

namespace tierq {
namespace {

std::string describe_reporter(const FailureReporter& reporter, const std::set<NodeId>& nodes, std::size_t node_count) {
  const NodeId* node = std::get_if<NodeId>(&reporter);
  return fmt::format(
      "{} cannot reach {}: check its link and the firewalls",
      node != nullptr ? fmt::format("node {}", *node) : "a gateway on " + std::get<std::string>(reporter),
      2 * nodes.size() >= node_count ? "most nodes" : fmt::format("nodes {}", fmt::join(nodes, ", ")));
}

}  // namespace

// Greedily picks the process with the most failures that are still unexplained.
std::vector<std::string> attribute_failures(ReportedFailures failures, const std::set<NodeId>& confirmed_nodes,
                                            std::size_t node_count) {
  std::vector<std::size_t> reporter_counts(node_count);
  for (const auto& [reporter, nodes] : failures) {
    for (const NodeId node : nodes) ++reporter_counts[node];
  }
  std::set<NodeId> named_nodes;
  const auto name_node = [&](NodeId node) {
    named_nodes.insert(node);
    reporter_counts[node] = 0;
    for (auto& [reporter, nodes] : failures) nodes.erase(node);
  };
  std::ranges::for_each(confirmed_nodes, name_node);
  std::vector<std::string> messages;
  while (!failures.empty()) {
    const auto target = std::ranges::max_element(reporter_counts);
    if (*target == 0) break;
    const auto source = std::ranges::max_element(failures, {}, [](const auto& entry) { return entry.second.size(); });
    if (source->second.size() <= std::max(*target, kMaxAbsentMemberCount)) {
      name_node(static_cast<NodeId>(target - reporter_counts.begin()));
      continue;
    }
    messages.push_back(describe_reporter(source->first, source->second, node_count));
    for (const NodeId node : source->second) --reporter_counts[node];
    failures.erase(source);
  }
  if (!named_nodes.empty()) {
    messages.push_back(fmt::format("some nodes or gateways cannot reach node{} {}: check the firewalls and the network",
                                   named_nodes.size() == 1 ? "" : "s", fmt::join(named_nodes, ", ")));
  }
  return messages;
}

}  // namespace tierq
