// The faults that a node of a test cluster injects on request.

#include <fmt/core.h>

#include "server/node/node_services.h"

namespace tierq {

Status NodeServices::inject_fault(const InjectFault& fault) {
  const bool is_amount_valid = fault.amount >= 0 && fault.amount <= 1e6;  // False for NaN.
  if (fault.disk_index >= disks_.get_disk_count() || !is_amount_valid) {
    return absl::InvalidArgumentError(
        fmt::format("disk index {} or amount {} is out of range", fault.disk_index, fault.amount));
  }
  switch (fault.kind) {
    case FaultKind::kSlowDisk:
      if (!disks_.get_disk(fault.disk_index).set_slowdown(fault.amount))
        return absl::FailedPreconditionError(
            fmt::format("disk {} is a device, which the node cannot slow down", fault.disk_index));
      break;
    case FaultKind::kFailDisk:
      disks_.set_failed(fault.disk_index, true);
      handle_disk_change();
      break;
    case FaultKind::kReplaceDisk:
      replace_disk(fault.disk_index);
      break;
    case FaultKind::kCorruptShards:
      corrupt_shards(static_cast<std::size_t>(fault.amount));
      break;
    case FaultKind::kDropFeedback:
      shard_service_.set_drop_probability(fault.amount);
      share_server_.set_drop_probability(fault.amount);
      break;
    case FaultKind::kSweep:
      sweeper_.request_sweep();
      scrubber_.start_pass();
      break;
  }
  return absl::OkStatus();
}

void NodeServices::replace_disk(std::uint8_t disk_index) {
  disks_.set_failed(disk_index, true);
  environment_.metadata.store_ids[disk_index] = state_.runtime.get_random().draw_bits();
  update_all_memberships();
  WriteBatch batch;
  auto on_wiped = disks_.get_shards(disk_index).stage_wipe(batch);
  save_metadata(std::move(batch), [this, disk_index, on_wiped = std::move(on_wiped)](const Status& status) mutable {
    if (status.ok()) on_wiped();
    disks_.set_failed(disk_index, false);
    handle_disk_change();
  });
}

void NodeServices::corrupt_shards(std::size_t shard_count) {
  std::vector<std::pair<std::uint8_t, CatalogEntry>> candidates;
  for (std::uint8_t index = 0; index < disks_.get_disk_count(); ++index) {
    auto entries =
        disks_.get_shards(index).get_catalog().scan_catalog(nullptr, std::max<std::size_t>(shard_count, 10'000));
    if (!entries.ok()) continue;
    for (CatalogEntry& entry : *entries) candidates.emplace_back(index, std::move(entry));
  }
  state_.runtime.get_random().shuffle(candidates);
  candidates.resize(std::min(candidates.size(), shard_count));
  WriteBatch batch;
  for (const auto& [index, entry] : candidates)
    disks_.get_shards(index).get_catalog().stage_corruption(batch, entry).IgnoreError();
  storage_.write(std::move(batch));
}

}  // namespace tierq
