#include "bench/load/key_names.h"

#include "net/http/text.h"

namespace tierq::load {
namespace {

// The key whose decimal name follows that of `index` in byte order.
std::optional<std::uint64_t> find_next_key(std::uint64_t index, std::uint64_t key_count) {
  if (index > 0 && index * 10 < key_count) return index * 10;
  while (index % 10 == 9 || index + 1 >= key_count) {
    index /= 10;
    if (index == 0) return std::nullopt;
  }
  return index + 1;
}

}  // namespace

bool verify_listing(const native::KeyPage& page, std::uint32_t key_index, std::uint32_t key_count, bool may_lack_keys) {
  std::optional<std::uint64_t> expected = find_next_key(key_index, key_count);
  for (const Bytes& name : page.keys) {
    const std::optional<std::uint64_t> listed = http::parse_unsigned(name);
    while (may_lack_keys && expected && expected != listed) expected = find_next_key(*expected, key_count);
    if (!expected || expected != listed) return false;
    expected = find_next_key(*expected, key_count);
  }
  return page.keys.size() <= native::kMaxListCount && (may_lack_keys || page.is_truncated || !expected);
}

}  // namespace tierq::load
