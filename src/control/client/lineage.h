#pragma once

#include <cstdint>
#include <vector>

#include "base/plain_codec.h"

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

  // An incarnation is the history that follows one recovery, and its id is that of its first term. Returns 0 for the
  // history before any recovery. Requires a whole lineage, not a suffix.
  [[nodiscard]] std::uint64_t get_incarnation_id() const;

  // Stores the id of an incarnation that only the first term names, before that term is trimmed. Requires format 4.
  void retain_incarnation_id();

  // True if `id` names this incarnation, or one that its recoveries have replaced.
  [[nodiscard]] bool has_incarnation(std::uint64_t id) const;

  std::vector<Term> terms;                // The most recent ones, oldest first. A recovery starts the list anew.
  std::uint64_t replaced_cluster_id = 0;  // Only version 0.6.0 uses it.

  wire::Format4Marker format4_marker;
  std::uint64_t incarnation_id = 0;  // Outlasts the first term. 0 if the recovery preceded format 4.
  std::vector<std::uint64_t> earlier_incarnation_ids;
  std::vector<Term> earlier_terms;   // Of the histories that the recoveries have selected. A suffix omits them.
  std::uint64_t served_version = 0;  // A majority of every group has stored it, and has then voted.
  std::uint64_t retained_incarnation_id = 0;  // Of a recovery that preceded format 4.
};

// A recovery that a node has taken part in. Both feeds start at `first_version`.
struct PreparedIncarnation {
  std::uint64_t id = 0;
  std::uint64_t first_version = 0;
};

}  // namespace tierq
