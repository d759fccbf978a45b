#include "server/node/service/lease_revocations.h"

#include <algorithm>

namespace tierq {

void LeaseRevocations::record_listing(const ListRange& range, TimePoint now) {
  if (range.revocation_duration <= Duration::zero()) return;
  absl::erase_if(revocations_, [now](const auto& entry) { return entry.second.expiry <= now; });
  // The later pages of a listing begin after its first one.
  Revocation& revocation = revocations_.try_emplace(range.end, Revocation{range.begin, now}).first->second;
  revocation = {std::min(revocation.begin, range.begin), now + range.revocation_duration};
}

bool LeaseRevocations::covers_key(std::string_view key, TimePoint now) const {
  const auto entry = revocations_.upper_bound(key);
  return entry != revocations_.end() && entry->second.begin <= key && now < entry->second.expiry;
}

}  // namespace tierq
