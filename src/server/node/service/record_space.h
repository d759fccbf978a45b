#pragma once

#include "server/node/node_state.h"

namespace tierq {

// The space for one batch's records of keys of which the node has none. A full node keeps
// `get_reserve_bytes` for the keys that it has, tombstones and urgent records. It never refuses those, since reads,
// deletes and moves would wait for it while it counts as up. If they fill the volume, the node stops and is replaced.
//
// A member that refuses a record is one that has missed its commit. It must give no vote for it, and count no merge
// that lacks it as finished.
class RecordSpace {
 public:
  explicit RecordSpace(const NodeState& node) : node_(node) {}

  // Returns false if `record` must not be stored.
  bool try_add_record(std::string_view key, const Record& record, bool is_urgent) {
    if (is_urgent || !record.exists || !node_.disks.is_index_full()) return true;
    if (!free_bytes_) free_bytes_ = node_.storage.get_free_bytes();
    const std::uint64_t size = estimate_size(key.size(), record.metadata.size());
    if (*free_bytes_ < size + get_reserve_bytes()) {
      has_refused_ = true;
      return false;
    }
    *free_bytes_ -= size;
    return true;
  }

  // Whether `try_add_record` would refuse the largest record.
  [[nodiscard]] bool is_exhausted() const {
    return node_.disks.is_index_full() &&
           node_.storage.get_free_bytes() < estimate_size(kMaxStoredKeySize, kMaxMetadataSize) + get_reserve_bytes();
  }

  // Whether the node stores what only the detection of rollbacks needs. It leaves the last bytes to tombstones.
  [[nodiscard]] bool accepts_metadata() const {
    return !node_.disks.is_index_full() || node_.storage.get_free_bytes() >= get_reserve_bytes() / 2;
  }

  // An error if a record was refused.
  [[nodiscard]] Status get_status() const {
    return has_refused_ ? absl::OutOfRangeError("a member has too little free space for the record of a new key")
                        : absl::OkStatus();
  }

 private:
  [[nodiscard]] std::uint64_t get_reserve_bytes() const { return node_.disks.get_reserve_bytes(); }

  // The record, the listing index and the dirty-key queue each have the key.
  static std::uint64_t estimate_size(std::size_t key_size, std::size_t metadata_size) {
    return (3 * key_size) + metadata_size + sizeof(Record);
  }

  const NodeState& node_;
  std::optional<std::uint64_t> free_bytes_;
  bool has_refused_ = false;
};

}  // namespace tierq
