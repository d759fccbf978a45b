#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "runtime/storage.h"
#include "storage/store/record.h"

namespace tierq {

// A durable ring of the keys of a node's last commits. It refills `RecentChanges` after a start, so that members which
// have all restarted find their differences without a scan. A missing or stale entry only costs that scan.
class ChangeJournal {
 public:
  // About 20 s of a node's commits at peak load.
  static constexpr std::uint32_t kEntryCount = 65'536;

  struct Entry {
    std::uint64_t sequence = 0;
    MembershipInterval stored_interval;
    Bytes key;
  };

  // Returns the readable entries, oldest first. `stage_entry` continues after the newest.
  std::vector<Entry> load_entries(Storage& storage);

  // Overwrites the oldest entry.
  void stage_entry(WriteBatch& batch, MembershipInterval stored_interval, std::string_view key);

 private:
  std::uint64_t next_sequence_ = 0;
};

}  // namespace tierq
