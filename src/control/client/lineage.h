#pragma once

#include <cstdint>
#include <vector>

namespace tierq {

// Records which leader's term wrote each version of a feed. A term draws a random id and writes each version once, so a
// version with its term id names one value, also after the consensus store has been rolled back.
struct Lineage {
  // Counts only terms that changed the feed. A shorter list has never been trimmed.
  static constexpr std::size_t kMinRetainedTermCount = 256;

  struct Term {
    std::uint64_t first_version = 0;
    std::uint64_t id = 0;  // 0 for all terms of version 0.3.0, which drew none.
  };

  // Records that the term `term_id` wrote `version`, which follows all recorded versions.
  void add_version(std::uint64_t version, std::uint64_t term_id);

  // Forgets old terms. No reader with an older or another version than `common_version` may hold anything that this
  // history lacks, because such a reader is no longer checked.
  void trim_terms(std::uint64_t common_version);

  // Returns 0 for a version before the first term.
  [[nodiscard]] std::uint64_t get_term_id(std::uint64_t version) const;

  // True if a term other than `term_id` wrote `version`. Versions before the first term conflict with nothing.
  [[nodiscard]] bool has_conflict(std::uint64_t version, std::uint64_t term_id) const;

  // Returns the part that describes `version` and all later versions.
  [[nodiscard]] Lineage get_suffix(std::uint64_t version) const;

  // Adds the versions up to `last_version` from `suffix`, which has no conflict with the recorded ones.
  void extend(const Lineage& suffix, std::uint64_t last_version);

  std::vector<Term> terms;  // The most recent ones, oldest first. A recovery starts the list anew.

  // The cluster that the controllers had created in an empty consensus store before a recovery, or 0. Its readers
  // change over to the recovered cluster.
  std::uint64_t replaced_cluster_id = 0;
};

}  // namespace tierq
