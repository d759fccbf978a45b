#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <utility>
#include <vector>

#include "tierq/qos/request.h"

namespace tierq::qos {

// The state of the tenants that have spare requests queued at one disk. A hash table with linear probing.
class TenantTable {
 public:
  struct Entry {
    TenantId tenant = 0;
    std::uint32_t request_count = 0;  // Zero marks a free slot.

    VirtualTime finish_tag = 0;
  };

  // Allocates later only beyond `capacity` tenants.
  explicit TenantTable(std::size_t capacity) : slots_(std::bit_ceil(std::max<std::size_t>(2 * capacity, 2))) {}

  // Counts one more request of `tenant`. If the result has a `request_count` of 1, the caller sets its other fields.
  Entry& add_request(TenantId tenant) {
    if (2 * tenant_count_ > slots_.size() - 1) grow_table();
    Entry& entry = slots_[find_slot(tenant)];
    entry.tenant = tenant;
    if (entry.request_count++ == 0) ++tenant_count_;
    return entry;
  }

  // Undoes one `add_request`.
  void remove_request(TenantId tenant) {
    std::size_t hole = find_slot(tenant);
    if (--slots_[hole].request_count > 0) return;
    --tenant_count_;
    for (std::size_t index = wrap_index(hole + 1); slots_[index].request_count > 0; index = wrap_index(index + 1)) {
      if (wrap_index(index - get_home_slot(slots_[index].tenant)) < wrap_index(index - hole)) continue;
      slots_[hole] = std::exchange(slots_[index], {});
      hole = index;
    }
  }

  [[nodiscard]] std::size_t size() const { return tenant_count_; }

 private:
  [[nodiscard]] std::size_t wrap_index(std::size_t index) const { return index & (slots_.size() - 1); }

  [[nodiscard]] std::size_t get_home_slot(TenantId tenant) const {
    return (tenant * 0x9e3779b97f4a7c15ULL) >> (std::countl_zero(std::uint64_t{slots_.size()}) + 1U);
  }

  [[nodiscard]] std::size_t find_slot(TenantId tenant) const {
    std::size_t index = get_home_slot(tenant);
    while (slots_[index].request_count > 0 && slots_[index].tenant != tenant) index = wrap_index(index + 1);
    return index;
  }

  void grow_table() {
    for (const Entry& entry : std::exchange(slots_, std::vector<Entry>(2 * slots_.size()))) {
      if (entry.request_count > 0) slots_[find_slot(entry.tenant)] = entry;
    }
  }

  std::vector<Entry> slots_;
  std::size_t tenant_count_ = 0;
};

}  // namespace tierq::qos
