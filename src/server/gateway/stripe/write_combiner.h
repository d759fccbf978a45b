#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <optional>
#include <vector>

#include "base/result.h"
#include "runtime/signal.h"
#include "storage/store/record.h"

namespace tierq {

// Lets one write of a key at a time use the disks, and absorbs the waiting writes that a committed one supersedes.
//
// A write whose version is below a committed one would be ignored by the members anyway. Skipping its shards and its
// commit therefore changes no history, and a hot key costs each gateway one write per round trip at any request rate.
class WriteCombiner {
 public:
  // One write. `key` outlives it.
  class Entry {
   public:
    Entry(WriteCombiner& combiner, const Bytes& key, Version version)
        : combiner_(combiner), key_(key), version_(version) {}
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    ~Entry() { finish_write(/*is_committed=*/false); }

    // Succeeds when the write has to go to the disks, or when it is superseded. Call at most once.
    // Reserved and spare writes take turns separately, because a spare one may stay at a disk for long.
    Task<Status> wait_for_turn(bool is_reserved, TimePoint deadline);

    // True once a higher version of the key is committed.
    [[nodiscard]] bool is_superseded() const { return state_ == State::kSuperseded; }

    // Ends the write's turn or its wait. The highest waiting version that is not superseded gets the next turn.
    void finish_write(bool is_committed);

   private:
    enum class State : std::uint8_t { kIdle, kWaiting, kActive, kSuperseded };

    void end_wait(State state);

    WriteCombiner& combiner_;
    const Bytes& key_;
    Version version_;
    State state_ = State::kIdle;
    bool is_reserved_ = false;
    std::optional<Signal> signal_;
  };

  explicit WriteCombiner(Runtime& runtime) : runtime_(runtime) {}

 private:
  Runtime& runtime_;

  // The waiting writes of each key that has an active one. They hold admission tickets, which bounds their number.
  std::array<absl::flat_hash_map<Bytes, std::vector<Entry*>>, 2> waiting_;  // Spare, then reserved.
};

}  // namespace tierq
