#pragma once

#include <algorithm>
#include <cstdint>
#include <string_view>
#include <vector>

#include "runtime/storage.h"
#include "storage/store/record.h"

namespace tierq {

// A durable queue of the keys of a node's last commits. It refills `RecentChanges` after a start, so that members which
// have all restarted find their differences without a scan. A missing or stale entry only costs that scan.
class ChangeJournal {
 public:
  // A start reads at most this many entries, in one event: about 5 s of a node's commits at peak load.
  static constexpr std::uint64_t kMaxLoadedCount = 16'000;

  struct Entry {
    MembershipInterval stored_interval;
    Bytes key;
  };

  // Returns the newest readable entries, oldest first. Call before the other methods.
  std::vector<Entry> load_entries(Storage& storage);

  void stage_entry(WriteBatch& batch, MembershipInterval stored_interval, std::string_view key);

  // Erases the entries from before the previous call. With `is_retained`, only those that no start would read. The
  // newest entry always stays.
  void stage_truncation(WriteBatch& batch, bool is_retained);

 private:
  [[nodiscard]] std::uint64_t get_first_loaded_sequence() const {
    return next_sequence_ - std::min(next_sequence_, kMaxLoadedCount);
  }

  std::uint64_t first_sequence_ = 0;  // No earlier entry is stored.
  std::uint64_t next_sequence_ = 0;
  std::uint64_t newest_sequence_ = 0;  // Of the newest entry at the last `stage_truncation`.
};

}  // namespace tierq
