#pragma once

#include <set>

#include "storage/store/record.h"

namespace tierq::s3 {

// For a request without a precondition that rewrites an object by conditional writes, which plain writes can starve.
// A plain write replaces all that the request would change, so the request can count as applied directly before one.
class OverwriteDetector {
 public:
  // Call with the record that each attempt finds. Returns true if it is a plain write that supersedes the previous
  // attempt.
  [[nodiscard]] bool observe_record(const Rank& rank) {
    if (!plain_bases_.empty() && rank.position.base != rank.version) return false;
    return plain_bases_.insert(rank.position.base).second && plain_bases_.size() > kSupersedingWriteCount;
  }

 private:
  // The first plain write during the request may be that of a gateway that has died long before, and must not undo it.
  static constexpr std::size_t kSupersedingWriteCount = 2;

  std::set<Version> plain_bases_;
};

}  // namespace tierq::s3
