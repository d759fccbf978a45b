#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/types.h"

namespace tierq {

// A tournament tree over one wakeup time per member. Of equal times, the one with the lower index comes first.
class WakeupTree {
 public:
  struct Wakeup {
    TimePoint time = kNever;
    std::uint32_t index = 0;
  };

  // Returns the index of the new member, whose time is `kNever`.
  std::uint32_t add_member() {
    if (member_count_ == get_leaf_count()) {
      const std::vector<Wakeup> leaves(nodes_.begin() + member_count_, nodes_.end());
      nodes_.assign(2 * nodes_.size(), {});
      for (std::uint32_t index = 0; index < member_count_; ++index) set_time(index, leaves[index].time);
    }
    return member_count_++;
  }

  void set_time(std::uint32_t index, TimePoint time) {
    std::size_t node = get_leaf_count() + index;
    nodes_[node] = {.time = time, .index = index};
    for (node /= 2; node > 0; node /= 2) {
      nodes_[node] = nodes_[(2 * node) + (nodes_[(2 * node) + 1].time < nodes_[2 * node].time ? 1 : 0)];
    }
  }

  [[nodiscard]] TimePoint get_time(std::uint32_t index) const { return nodes_[get_leaf_count() + index].time; }
  [[nodiscard]] Wakeup get_first() const { return nodes_[1]; }

 private:
  [[nodiscard]] std::size_t get_leaf_count() const { return nodes_.size() / 2; }

  std::vector<Wakeup> nodes_{2};  // The root is at index 1, and the second half holds the leaves.
  std::uint32_t member_count_ = 0;
};

}  // namespace tierq
