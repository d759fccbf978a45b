#pragma once

#include "server/node/node_state.h"

namespace tierq {

// The space for one batch's records of keys of which the node has none. A full node keeps the lower half of
// `min_free_bytes` for deletes and urgent records, and the lowest quarter for the keys that it has.
//
// A member that refuses a record is one that has missed its commit. It must give no vote for it, and count no merge
// that lacks it as finished.
class RecordSpace {
 public:
  explicit RecordSpace(const NodeState& node) : node_(node) {}

  // Returns false if `record` must not be stored.
  bool try_add_record(std::string_view key, const Record& record, bool is_urgent) {
    if (!node_.disks.is_full()) return true;
    if (!free_bytes_) free_bytes_ = node_.storage.get_free_bytes();
    // The record, the listing index and the review queue each have the key.
    const std::uint64_t size = (3 * key.size()) + record.metadata.size() + sizeof(Record);
    if (*free_bytes_ < size + (node_.config.min_free_bytes / (is_urgent || !record.exists ? 4 : 2))) {
      has_refused_ = true;
      return false;
    }
    *free_bytes_ -= size;
    return true;
  }

  // An error if a record was refused.
  [[nodiscard]] Status get_status() const {
    return has_refused_ ? absl::UnavailableError("a member has too little free space for the record of a new key")
                        : absl::OkStatus();
  }

 private:
  const NodeState& node_;
  std::optional<std::uint64_t> free_bytes_;
  bool has_refused_ = false;
};

}  // namespace tierq
