#include "server/node/catch_up/split_preparer.h"

namespace tierq {
namespace {

// Counting a record costs a fraction of merging it.
constexpr std::size_t kCountedStepSize = 4 * kStepSize;

}  // namespace

SplitPreparer::SplitPreparer(NodeState node, std::function<void()> on_ready)
    : node_(node), on_ready_(std::move(on_ready)), signal_(node.runtime) {
  tasks_.spawn(run_preparations());
}

void SplitPreparer::handle_map_change() {
  if (node_.maps.get_map().split.is_pending) {
    signal_.notify();
  } else {
    ready_split_count_.reset();
    node_.records.cancel_split();
  }
}

Task<> SplitPreparer::run_preparations() {
  const SplitState& split = node_.maps.get_map().split;
  while (true) {
    while (!split.is_pending || is_ready()) co_await signal_.wait();
    // A recovery completes a pending split, so the node's copy of the map must show it before the split can happen.
    const std::uint8_t split_count = split.count;
    (co_await node_.write_records({})).IgnoreError();
    while (split.is_pending && split.count == split_count) {
      if (node_.records.prepare_split(kCountedStepSize)) {
        ready_split_count_ = split_count;
        on_ready_();
        break;
      }
      co_await sleep_for(node_.runtime, kStepInterval + node_.disks.get_cpu_pressure().get_background_pause());
    }
  }
}

}  // namespace tierq
