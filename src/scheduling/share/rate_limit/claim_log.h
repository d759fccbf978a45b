#pragma once

#include <deque>

#include "runtime/storage.h"
#include "scheduling/share/rate_limit/claim_table.h"

namespace tierq::share {

// Keeps one arbiter's `ClaimTable` in its node's storage, as one snapshot and a few later changes for each gateway.
// Lease renewals are not stored. docs/developers/storage-format.md has the layout.
class ClaimLog {
 public:
  // `storage` calls no callback after this object is destroyed.
  ClaimLog(Storage& storage, GroupId group) : storage_(storage), group_(group) {}

  // Returns the table that was stored in the membership interval from `join_epoch`, with every lease renewed at `now`.
  // Yields no value if there is none or it cannot be read.
  std::optional<ClaimTable> load_table(Epoch join_epoch, TimePoint now, Duration broker_lease = kLeaseDuration);

  // Replaces all that is stored, atomically. Call before `append_changes`.
  void store_table(Epoch join_epoch, const ClaimTable& table);
  void erase_table();

  // `table` has just applied `changes`.
  void append_changes(GatewayId gateway, const ClaimChanges& changes, const ClaimTable& table);
  void erase_gateway(GatewayId gateway);

  // Runs `callback`, possibly at once, when all earlier calls have taken effect durably or one has failed.
  void call_when_durable(Storage::WriteCallback callback);

 private:
  WriteBatch stage_erasure();
  void write_batch(WriteBatch batch);

  Storage& storage_;
  GroupId group_;
  absl::flat_hash_map<GatewayId, std::uint8_t> next_indexes_;
  std::deque<std::vector<Storage::WriteCallback>> pending_callbacks_;  // By batch in progress.
  Status status_;                                                      // The first failure.
};

}  // namespace tierq::share
