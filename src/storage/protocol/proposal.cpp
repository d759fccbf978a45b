#include "storage/protocol/proposal.h"

#include <algorithm>
#include <limits>

#include "base/codec.h"

namespace tierq {
namespace {

// A proposer that falls further behind does not learn its outcome.
constexpr std::size_t kMaxHistorySize = 64;

// Marks the entry of a replaced record. No write has this position.
constexpr Position kReplacedPosition{.step = std::numeric_limits<std::uint64_t>::max()};

}  // namespace

Result<WriteProposal> WriteProposal::decode(const Record& ballot) {
  if (ballot.metadata.empty()) return WriteProposal{};
  std::optional<WriteProposal> proposal = wire::decode<WriteProposal>(ballot.metadata);
  if (!proposal) return absl::DataLossError("the stored proposal of a conditional write is malformed");
  return std::move(*proposal);
}

void WriteProposal::replace_record(const Record& successor, const Record& base) {
  // A record that ranks above `base` has expired without a commit, so it succeeds nothing.
  history.push_back({kReplacedPosition, record.get_rank() <= base.get_rank() ? record.version : Version{}});
  history.push_back(base.get_rank());
  if (history.size() > kMaxHistorySize) history.erase(history.begin(), history.end() - kMaxHistorySize);
  record = successor;
}

std::optional<Version> WriteProposal::find_committed_version(const Position& position) const {
  const auto entry = std::ranges::find(history, position, &Rank::position);
  return entry == history.end() ? std::nullopt : std::optional(entry->version);
}

std::optional<bool> WriteProposal::is_successor(const Record& proposed, bool is_retained) const {
  const Rank rank = proposed.get_rank();
  if (const std::optional<Version> version = find_committed_version(rank.position)) return *version == rank.version;
  if (record.get_rank().position == rank.position) return record.version == rank.version;
  std::size_t size = history.size();
  for (; size >= 2 && history[size - 2].position == kReplacedPosition; size -= 2) {
    if (history[size - 2].version == rank.version) return true;
    // Every record since this base was named. An absent key is no earlier base: it may have been deleted long after.
    const Rank& base = history[size - 1];
    if (base.version != Version{} && base.position < rank.position) return false;
  }
  if (is_retained && size == 0 && history.size() < kMaxHistorySize) return false;
  return std::nullopt;
}

}  // namespace tierq
