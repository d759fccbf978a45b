#include "server/s3/bucket/listing.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace tierq::s3 {
namespace {

// A page that the store has cut short is continued for this long, or until it has a result.
constexpr Duration kTargetListDuration = 5s;

// At most this much of a response belongs to one result, whichever way `name` is escaped.
std::uint64_t get_max_result_size(std::string_view name) {
  constexpr std::uint64_t kMarkupSize = 384;
  constexpr std::uint64_t kMaxEscapeSize = 6;
  const auto escaped_count = std::ranges::count_if(name, [](char byte) {
    return !absl::ascii_isalnum(byte) && byte != '/' && byte != '-' && byte != '_' && byte != '.';
  });
  return kMarkupSize + name.size() + ((kMaxEscapeSize - 1) * escaped_count);
}

// The least key that yields a result after `key`.
Bytes get_key_after(const ListRange& range, std::string_view key) {
  const std::string_view common_prefix = range.find_common_prefix(key);
  return common_prefix.empty() ? Bytes(key) + '\0' : get_prefix_end(common_prefix);
}

}  // namespace

Task<Result<Listing>> list_names(TenantStore& store, const ListQuery& query) {
  const TimePoint target_time = store.get_runtime().now() + kTargetListDuration;
  const Bytes prefix = query.key_prefix + query.prefix;
  ListRange range{prefix, get_prefix_end(prefix), query.delimiter, static_cast<std::uint32_t>(prefix.size())};
  range.begin = std::clamp(get_key_after(range, query.key_prefix + query.start_after), prefix, range.end);
  std::string last_result;
  Listing listing;
  std::uint64_t response_size = 0;
  do {
    // One more than needed tells whether the listing is truncated.
    Result<ListPage> page =
        co_await store.list_objects(range, static_cast<std::uint32_t>(query.max_count - listing.get_count() + 1));
    if (!page.ok()) co_return page.status();
    if (query.max_count == 0) break;
    for (KeyedRecord& object : page->objects) {
      response_size += get_max_result_size(std::string_view(object.key).substr(query.key_prefix.size()));
      // A page ends early if its response would not fit the tenant's share of the memory.
      if (listing.get_count() == query.max_count ||
          (listing.get_count() > 0 && !store.try_extend_buffer(response_size))) {
        listing.next_start_after = std::move(last_result);
        co_return listing;
      }
      const std::string_view common_prefix = range.find_common_prefix(object.key);
      last_result = (common_prefix.empty() ? object.key : common_prefix).substr(query.key_prefix.size());
      if (common_prefix.empty()) {
        listing.entries.push_back({last_result, std::move(object.record.metadata)});
      } else {
        listing.common_prefixes.push_back(last_result);
      }
    }
    range.begin = page->next_key.value_or(range.end);
    if (range.begin < range.end && listing.get_count() > 0 && store.get_runtime().now() >= target_time) {
      listing.next_start_after = last_result;
    }
  } while (range.begin < range.end && !listing.next_start_after);
  co_return listing;
}

}  // namespace tierq::s3
