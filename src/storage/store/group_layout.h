#pragma once

#include <string_view>
#include <vector>

#include "storage/store/key_location.h"

namespace tierq {

// How a map's groups descend from the initial ones. Records are stored under their initial group, so a split rewrites
// none. The default value stands for any map without a split.
class GroupLayout {
 public:
  GroupLayout() = default;
  explicit GroupLayout(const ClusterMap& map)
      : initial_count_(map.get_initial_group_count()), split_count_(map.split.count) {}

  [[nodiscard]] std::uint8_t get_split_count() const { return split_count_; }

  [[nodiscard]] GroupLayout make_next_layout() const {
    GroupLayout layout = *this;
    ++layout.split_count_;
    return layout;
  }

  [[nodiscard]] GroupId get_initial_group(GroupId group) const {
    return split_count_ == 0 ? group : static_cast<GroupId>(group % initial_count_);
  }

  // The group of `key`, which descends from the same initial group as `related_group`.
  [[nodiscard]] GroupId find_group(GroupId related_group, std::string_view key) const {
    return split_count_ == 0 ? related_group : KeyLocation(key, initial_count_ << split_count_).get_group();
  }

  [[nodiscard]] bool contains_key(GroupId group, std::string_view key) const { return find_group(group, key) == group; }

  [[nodiscard]] std::vector<GroupId> list_descendants(GroupId initial_group) const {
    std::vector<GroupId> groups(std::size_t{1} << split_count_);
    for (std::size_t index = 0; index < groups.size(); ++index)
      groups[index] = static_cast<GroupId>(initial_group + (index * initial_count_));
    return groups;
  }

  // The ids under which the state of `group` and of its ancestors is stored, its own first. A group has another id
  // after each split, so what one half stores later never applies to the other.
  [[nodiscard]] std::vector<GroupId> list_state_ids(GroupId group) const {
    std::vector<GroupId> ids;
    for (std::size_t count = initial_count_ << split_count_; count > initial_count_; count /= 2)
      ids.push_back(static_cast<GroupId>((group % count) + count - initial_count_));
    ids.push_back(get_initial_group(group));
    return ids;
  }

 private:
  std::size_t initial_count_ = 0;
  std::uint8_t split_count_ = 0;
};

}  // namespace tierq
