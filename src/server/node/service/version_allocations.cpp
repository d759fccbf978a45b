#include "server/node/service/version_allocations.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "storage/protocol/messages.h"

namespace tierq {
namespace {

// Only writes in progress and writes that have failed leave a claim.
constexpr std::size_t kMaxClaimCount = 200'000;

// Covers a round trip, the writer's backoff and the check of its preconditions.
constexpr Duration kRepeatTimeout = 1s;

std::size_t hash_key(std::string_view key) { return std::hash<std::string_view>()(key); }

}  // namespace

void VersionAllocations::add_claim(std::string_view key, Version claim, Version lower_bound, Epoch map_epoch) {
  if (claims_.size() >= kMaxClaimCount) {
    for (const auto& [hash, version] : claims_) evicted_version_ = std::max(evicted_version_, version);
    claims_.clear();
  }
  Version& highest = claims_[hash_key(key)];
  highest = std::max({highest, evicted_version_, lower_bound});
  highest = claim.counter == 0 ? make_next_version(highest, std::max(claim.epoch, map_epoch), claim.write_id)
                               : std::max(highest, claim);
}

std::optional<Version> VersionAllocations::find_claim(std::string_view key) const {
  const auto claim = claims_.empty() ? claims_.end() : claims_.find(hash_key(key));
  if (claim != claims_.end()) return claim->second;
  return evicted_version_ == Version{} ? std::nullopt : std::optional(evicted_version_);
}

void VersionAllocations::release_claim(std::string_view key, Version stored_version) {
  const auto claim = claims_.find(hash_key(key));
  if (claim != claims_.end() && claim->second <= stored_version) claims_.erase(claim);
}

void VersionAllocations::record_refusal(std::string_view key, TimePoint now) {
  if (now >= next_cleanup_time_) {
    absl::erase_if(repeat_deadlines_, [&](const auto& entry) { return entry.second <= now; });
    next_cleanup_time_ = now + kRepeatTimeout;
  }
  repeat_deadlines_[hash_key(key)] = now + kRepeatTimeout;
}

void VersionAllocations::record_plain_commit(std::string_view key) {
  if (!repeat_deadlines_.empty()) repeat_deadlines_.erase(hash_key(key));
}

bool VersionAllocations::awaits_commit(std::string_view key, TimePoint now) const {
  if (repeat_deadlines_.empty()) return false;
  const auto entry = repeat_deadlines_.find(hash_key(key));
  return entry != repeat_deadlines_.end() && now < entry->second;
}

void VersionAllocations::expire_claims(Epoch min_write_epoch) {
  if (std::exchange(min_write_epoch_, min_write_epoch) == min_write_epoch) return;
  absl::erase_if(claims_, [&](const auto& claim) { return claim.second.epoch < min_write_epoch; });
  if (evicted_version_.epoch < min_write_epoch) evicted_version_ = {};
}

}  // namespace tierq
