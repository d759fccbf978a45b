#include "control/client/lineage.h"

#include <algorithm>

namespace tierq {
namespace {

// Keeps an update within a frame.
constexpr std::size_t kMaxTermCount = 65'536;

auto find_later_term(const std::vector<Lineage::Term>& terms, std::uint64_t version) {
  return std::ranges::upper_bound(terms, version, {}, &Lineage::Term::first_version);
}

// Returns 0 unless `terms` is known to start with a recovery.
std::uint64_t find_recovery_term_id(const std::vector<Lineage::Term>& terms) {
  const bool starts_with_recovery =
      !terms.empty() && terms.size() < Lineage::kMinRetainedTermCount && terms.front().first_version > 1;
  return starts_with_recovery ? terms.front().id : 0;
}

}  // namespace

void Lineage::add_version(std::uint64_t version, std::uint64_t term_id) {
  if (!terms.empty() && terms.back().id == term_id) return;
  terms.push_back({version, term_id});
}

void Lineage::trim_terms(std::uint64_t common_version) {
  std::size_t count = terms.size() - std::min(terms.size(), kMaxTermCount);
  while (terms.size() - count > kMinRetainedTermCount && terms[count + 1].first_version <= common_version) ++count;
  terms.erase(terms.begin(), terms.begin() + static_cast<std::ptrdiff_t>(count));
}

std::uint64_t Lineage::get_term_id(std::uint64_t version) const {
  const auto later = find_later_term(terms, version);
  return later == terms.begin() ? 0 : std::prev(later)->id;
}

bool Lineage::has_conflict(std::uint64_t version, std::uint64_t term_id) const {
  return !terms.empty() && version >= terms.front().first_version && get_term_id(version) != term_id;
}

Lineage Lineage::get_suffix(std::uint64_t version) const {
  const auto later = find_later_term(terms, version);
  return {.terms = {later == terms.begin() ? later : std::prev(later), terms.end()},
          .incarnation_id = incarnation_id,
          .earlier_incarnation_ids = earlier_incarnation_ids,
          .served_version = served_version,
          .retained_incarnation_id = retained_incarnation_id};
}

std::uint64_t Lineage::get_incarnation_id() const {
  if (incarnation_id != 0) return incarnation_id;
  return retained_incarnation_id != 0 ? retained_incarnation_id : find_recovery_term_id(terms);
}

void Lineage::retain_incarnation_id() {
  if (incarnation_id == 0) retained_incarnation_id = get_incarnation_id();
}

bool Lineage::has_incarnation(std::uint64_t id) const {
  // A recovery before format 4 could not record what it replaced.
  if (incarnation_id == 0 && find_recovery_term_id(terms) != 0) return true;
  return id == incarnation_id || id == get_incarnation_id() || std::ranges::count(earlier_incarnation_ids, id) > 0;
}

void Lineage::extend(const Lineage& suffix, std::uint64_t last_version) {
  incarnation_id = suffix.incarnation_id;
  earlier_incarnation_ids = suffix.earlier_incarnation_ids;
  if (suffix.retained_incarnation_id != 0) retained_incarnation_id = suffix.retained_incarnation_id;
  if (!suffix.earlier_terms.empty()) earlier_terms = suffix.earlier_terms;
  if (suffix.served_version <= last_version) served_version = suffix.served_version;
  for (const Term& term : suffix.terms) {
    const bool is_new = terms.empty() || term.first_version > terms.back().first_version;
    if (is_new && term.first_version <= last_version) add_version(term.first_version, term.id);
  }
}

}  // namespace tierq
