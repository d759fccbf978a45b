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

// While groups are frozen, this many consecutive polls ask every node.
constexpr std::size_t kScanPollCount = 6;

// The tag of a call to a node is its id.
constexpr std::uint32_t kControllerTag = UINT32_MAX;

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

void LedgerReader::start_polling(ControllerFinder find_controller) {
  if (tasks_.is_empty()) tasks_.spawn(poll_nodes(std::move(find_controller)));
}

void LedgerReader::poll_early() {
  if (poll_time_ <= runtime_.now() - kEarlyPollInterval) tasks_.spawn(fetch_ledger(nullptr));
}

control::GetUsageLedger::Reply LedgerReader::read_ledger(const control::GetUsageLedger& request) const {
  const TimePoint now = runtime_.now();
  control::GetUsageLedger::Reply reply{{version_, std::nullopt, now.time_since_epoch()}};
  if (version_ != LedgerVersion{}) reply.state.age = now - measurement_time_;
  if (request.known_version < version_) reply.ledger = ledger_;
  return reply;
}

void LedgerReader::store_ledger(control::StoreUsageLedger request) {
  const TimePoint time(request.node_time);
  if (time <= runtime_.now()) accept_ledger(request.version, std::move(request.ledger), time);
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
Task<> LedgerReader::poll_nodes(ControllerFinder find_controller) {
  while (true) {
    tasks_.spawn(fetch_ledger(ledger_.frozen.empty() ? nullptr : find_controller()));
    co_await sleep_for(runtime_, kPollInterval);
  }
}

Task<> LedgerReader::fetch_ledger(rpc::Peer* controller) {
  const std::optional<NodeId> source = std::exchange(source_, std::nullopt);
  std::vector<NodeId> nodes = source ? std::vector{*source} : draw_candidates(map_, runtime_.get_random());
  // Any node may be cut off only from the keeper, and may have a keeper of its own.
  const std::size_t first_node = poll_count_++ % kScanPollCount;
  for (std::size_t node = first_node; !ledger_.frozen.empty() && node < map_.nodes.size(); node += kScanPollCount) {
    if (node != source && !map_.nodes[node].address.empty()) nodes.push_back(static_cast<NodeId>(node));
  }
  // A controller's map is emptied when its consensus store is restored.
  const auto is_unknown = [this](std::uint32_t node) { return node >= map_.nodes.size(); };
  std::erase_if(nodes, is_unknown);
  const TimePoint start_time = poll_time_ = runtime_.now();
  rpc::CallSet<control::GetUsageLedger> calls(client_);
  for (const NodeId node : nodes) calls.start_call(node, get_node_peer_(node), {version_});
  if (controller != nullptr) calls.start_call(kControllerTag, *controller, {version_});
  while (auto outcome = co_await calls.wait_for_outcome(start_time + kCallTimeout)) {
    if (!outcome->result.ok()) continue;
    auto& [state, ledger] = *outcome->result;
    const bool is_node = outcome->tag != kControllerTag;
    if (is_node && is_unknown(outcome->tag)) continue;
    const bool is_recent = state.age && *state.age <= kMaxSourceAge;
    // The node may have returned after all the nodes with this ledger have failed. A controller with a recent ledger
    // reads the next one itself.
    if (state.version < version_ && (is_node || !is_recent)) {
      const Duration age = runtime_.now() - measurement_time_;
      rpc::Peer& peer = is_node ? get_node_peer_(static_cast<NodeId>(outcome->tag)) : *controller;
      peer.send_one_way(control::StoreUsageLedger{std::nullopt, version_, ledger_, state.node_time - age});
    }
    if (state.version < version_ || !state.age) continue;
    if (!source_ && is_node && is_recent) source_ = static_cast<NodeId>(outcome->tag);
    accept_ledger(state.version, std::move(ledger), start_time - *state.age);
  }
}

}  // namespace tierq
