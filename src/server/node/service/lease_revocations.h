#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <string_view>

#include "storage/store/list_range.h"

namespace tierq {

// The ranges of a node's recent listings that had a `ListRange::revocation_duration`. Two such ranges have the same end
// or are disjoint. spec/bucket_lease.pml models their use.
class LeaseRevocations {
 public:
  void record_listing(const ListRange& range, TimePoint now);

  [[nodiscard]] bool covers_key(std::string_view key, TimePoint now) const;

 private:
  struct Revocation {
    Bytes begin;
    TimePoint expiry;
  };

  absl::btree_map<Bytes, Revocation, std::less<>> revocations_;  // By the range's end.
};

}  // namespace tierq
