#include "control/client/ledger_reader.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "net/rpc/call.h"

namespace tierq {
namespace {

constexpr Duration kPollInterval = 500ms;
constexpr Duration kEarlyPollInterval = 100ms;
constexpr Duration kCallTimeout = 2s;

// Once its source is silent or has an older ledger than `kMaxSourceAge`, the reader asks this many random nodes.
constexpr std::size_t kCandidateCount = 16;
constexpr Duration kMaxSourceAge = 2s;

// Includes the nodes that are marked down, because the map is outdated without a leading controller.
std::vector<NodeId> draw_candidates(const ClusterMap& map, Random& random) {
  std::vector<NodeId> nodes;
  for (std::size_t node = 0; node < map.nodes.size(); ++node) {
    if (!map.nodes[node].address.empty()) nodes.push_back(static_cast<NodeId>(node));
  }
  random.shuffle(nodes);
  nodes.resize(std::min(nodes.size(), kCandidateCount));
  return nodes;
}

}  // namespace

void LedgerReader::start_polling() {
  if (tasks_.is_empty()) tasks_.spawn(poll_nodes());
}

void LedgerReader::poll_early(NodeId node) {
  if (poll_time_ <= runtime_.now() - kEarlyPollInterval) tasks_.spawn(fetch_ledger(node));
}

void LedgerReader::accept_ledger(LedgerVersion version, std::optional<UsageLedger> ledger, TimePoint measurement_time) {
  if (version == version_) {
    measurement_time_ = std::max(measurement_time_, measurement_time);
  } else if (version > version_ && ledger) {
    on_replacement_(*ledger);
    ledger_ = std::move(*ledger);
    version_ = version;
    measurement_time_ = measurement_time;
  }
}

// The polls overlap, so that a silent node delays no other.
Task<> LedgerReader::poll_nodes() {
  while (true) {
    tasks_.spawn(fetch_ledger(std::nullopt));
    co_await sleep_for(runtime_, kPollInterval);
  }
}

Task<> LedgerReader::fetch_ledger(std::optional<NodeId> added_node) {
  const std::optional<NodeId> source = std::exchange(source_, std::nullopt);
  std::vector<NodeId> nodes = source ? std::vector{*source} : draw_candidates(maps_.get_map(), runtime_.get_random());
  if (added_node && std::ranges::count(nodes, *added_node) == 0) nodes.push_back(*added_node);
  // The map of a later incarnation may have fewer nodes.
  const auto is_unknown = [this](std::uint32_t node) { return node >= maps_.get_map().nodes.size(); };
  std::erase_if(nodes, is_unknown);
  const TimePoint start_time = poll_time_ = runtime_.now();
  rpc::CallSet<control::GetUsageLedger> calls(maps_.get_client());
  for (const NodeId node : nodes) calls.start_call(node, maps_.get_node_peer(node), {version_});
  while (auto outcome = co_await calls.wait_for_outcome(start_time + kCallTimeout)) {
    if (!outcome->result.ok() || is_unknown(outcome->tag)) continue;
    auto& [state, ledger] = *outcome->result;
    const auto node = static_cast<NodeId>(outcome->tag);
    // The node may have returned after all the nodes with this ledger have failed.
    if (state.version < version_) {
      const Duration age = runtime_.now() - measurement_time_;
      maps_.get_node_peer(node).send_one_way(
          control::StoreUsageLedger{std::nullopt, version_, ledger_, state.node_time - age});
    }
    if (state.version < version_ || !state.age) continue;
    if (!source_ && *state.age <= kMaxSourceAge) source_ = node;
    accept_ledger(state.version, std::move(ledger), start_time - *state.age);
  }
}

}  // namespace tierq
