#pragma once

#include <array>
#include <bitset>
#include <optional>

#include <algorithm>

#include "base/task.h"
#include "control/client/map_client.h"
#include "storage/protocol/messages.h"

namespace tierq {

enum class LookupGoal : std::uint8_t {
  kVersion,     // The highest version on a quorum, which need not be confirmed. The first step of a write.
  kRecord,      // A confirmed record.
  kLatest,      // The same, after finishing any commit that has begun on a member that answers.
  kShardLoad,   // A confirmed record, and the state of enough shards to choose the least loaded.
  kAllMembers,  // A confirmed record, and the verified state of every member that answers.
  kFence,       // A confirmed record, after setting `LookupOptions::fence` on a commit quorum.
};

struct LookupOptions {
  LookupGoal goal = LookupGoal::kRecord;
  TimePoint deadline;
  IoClass io_class = IoClass::kSilver;
  bool expect_small = true;  // With kShardLoad: ask five members at first instead of nine.

  // Without waits to compare, a stripe needs only the members with its data shards, and a write only a quorum.
  bool expect_waits = true;

  // For the shard I/O that follows. With kVersion, that is a write of `notified_count` shards.
  IoNotice notice;
  std::size_t notified_count = kGroupSize;

  std::optional<Prefetch> prefetch;  // Offered in the first attempt only.
  bool is_spare = false;             // See `ReadRecord`.

  // With kVersion: the write id for which to claim `Lookup::highest_version` on a read quorum.
  std::optional<std::uint64_t> write_id;

  Version known_version;  // With kLatest: a version that may be on a member, although none has a claim for it.

  Version fence;  // With kFence: the caller's ballot.

  // With kFence: no lower ballot can still be decided, so the lookup may finish a commit that only fences have stopped.
  bool passes_fences = false;
};

struct Lookup {
  [[nodiscard]] bool has_waits() const {
    return std::ranges::any_of(shards, [](const auto& shard) { return shard && shard->has_wait; });
  }

  Record record;
  Version highest_version;  // Of the members' records and claims.
  Epoch map_epoch = 0;      // The highest of the members. The caller's map is older if it reaches no controller.
  Epoch group_epoch = 0;

  // By shard index. No value if the member did not answer; not present if it has another version.
  std::array<std::optional<ShardStatus>, kGroupSize> shards;
  std::bitset<kGroupSize> members_without_space;  // By shard index: `ReadRecord::Reply::refuses_new_keys`.

  // With kAllMembers, if all nine hold `record`: no write from before this epoch can replace it. Otherwise 0.
  // With kFence, the same if `is_fenced`, except that two members may hold such a write.
  Epoch settled_epoch = 0;

  // With kFence: a commit quorum has the fence and no record above `record`. So a plain write below the fence is on too
  // few members to take effect in `group_epoch`, unless its writer repeats the commit.
  bool is_fenced = false;

  Version highest_fence;  // Of the members that answered.

  Rank highest_rank;  // Of the members' records, including abandoned ones.

  CpuDelay cpu_delay;  // The largest among the members that answered.

  PrefetchId prefetch_id = kNoPrefetch;
  Duration duration{};  // Of the last attempt.
};

// Reads the record of `key` from a quorum. A confirmed record is held by a read quorum, after a write-back if needed,
// so no later lookup returns an older one. If its writer has not confirmed it, a commit quorum holds it. `key` must
// outlive the task.
Task<Result<Lookup>> look_up_record(MapClient& maps, const Bytes& key, LookupOptions options);

}  // namespace tierq
