#include "server/node/service/commit_fences.h"

#include <algorithm>
#include <utility>

#include "storage/protocol/abandoned_write.h"

namespace tierq {
namespace {

constexpr std::size_t kMaxByteCount = 32 * kMiB;
constexpr std::size_t kEntryOverhead = 128;

}  // namespace

void CommitFences::raise_fence(const Bytes& key, Version ballot) {
  if (byte_count_ >= kMaxByteCount) {
    for (const auto& [name, fence] : fences_) evicted_ballot_ = std::max(evicted_ballot_, fence.ballot);
    fences_.clear();
    byte_count_ = 0;
  }
  const auto [entry, is_new] = fences_.try_emplace(key);
  if (is_new) byte_count_ += key.size() + kEntryOverhead;
  entry->second.ballot = std::max(entry->second.ballot, ballot);
}

Version CommitFences::get_fence(const Bytes& key) const {
  if (fences_.empty()) return evicted_ballot_;
  const auto entry = fences_.find(key);
  return entry == fences_.end() ? evicted_ballot_ : std::max(evicted_ballot_, entry->second.ballot);
}

Version CommitFences::get_fence(const ClusterMap& map, const Bytes& key, const Record& record) const {
  return is_subject_to_fences(map, key, record) ? get_fence(key) : Version{};
}

void CommitFences::record_plain_commit(const Bytes& key, Version version, Version known_version) {
  const auto entry = fences_.find(key);
  if (entry == fences_.end()) return;
  entry->second.passed_version = version;
  entry->second.known_version = known_version;
  if (version < entry->second.ballot) return;
  byte_count_ -= key.size() + kEntryOverhead;
  fences_.erase(entry);
}

std::optional<Version> CommitFences::find_known_version(const Bytes& key, Version version) const {
  if (fences_.empty()) return std::nullopt;
  const auto entry = fences_.find(key);
  if (entry == fences_.end() || entry->second.passed_version != version) return std::nullopt;
  return entry->second.known_version;
}

void CommitFences::expire_fences(Epoch min_write_epoch) {
  if (std::exchange(min_write_epoch_, min_write_epoch) == min_write_epoch) return;
  absl::erase_if(fences_, [&](const auto& entry) {
    const bool is_expired = entry.second.ballot.epoch < min_write_epoch;
    if (is_expired) byte_count_ -= entry.first.size() + kEntryOverhead;
    return is_expired;
  });
  if (evicted_ballot_.epoch < min_write_epoch) evicted_ballot_ = {};
}

}  // namespace tierq
