#include "server/s3/listing.h"

namespace tierq::s3 {
namespace {

// Each large common prefix takes a page of its own, so a listing may be truncated early to answer in time.
constexpr Duration kTargetListDuration = 5s;

// With a delimiter, many keys may collapse into one result.
constexpr std::size_t kMinDelimitedPageSize = 100;

// Returns an empty view if `name` is not rolled up.
std::string_view get_common_prefix(const ListQuery& query, std::string_view name) {
  if (query.delimiter.empty() || !name.starts_with(query.prefix)) return {};
  const std::size_t position = name.substr(0, name.find('\0')).find(query.delimiter, query.prefix.size());
  return position == std::string_view::npos ? std::string_view() : name.substr(0, position + query.delimiter.size());
}

// The least key that yields a result after `name`.
Bytes get_key_after(const ListQuery& query, std::string_view name) {
  const std::string_view common_prefix = get_common_prefix(query, name);
  if (common_prefix.empty()) return query.key_prefix + Bytes(name) + '\0';
  return get_prefix_end(query.key_prefix + Bytes(common_prefix));
}

}  // namespace

Task<Result<Listing>> list_names(TenantStore& store, const ListQuery& query) {
  const TimePoint target_time = store.get_runtime().now() + kTargetListDuration;
  const Bytes end = get_prefix_end(query.key_prefix + query.prefix);
  Bytes begin = std::clamp(get_key_after(query, query.start_after), query.key_prefix + query.prefix, end);
  std::string last_result;
  Listing listing;
  do {
    // One more than needed tells whether the listing is truncated.
    const std::size_t page_size =
        std::max(query.max_count - listing.get_count() + 1, query.delimiter.empty() ? 0 : kMinDelimitedPageSize);
    Result<ListPage> page = co_await store.list_objects(begin, end, static_cast<std::uint32_t>(page_size));
    if (!page.ok()) co_return page.status();
    if (query.max_count == 0) break;
    for (KeyedRecord& object : page->objects) {
      if (object.key < begin) continue;
      if (listing.get_count() == query.max_count) {
        listing.next_start_after = std::move(last_result);
        co_return listing;
      }
      const std::string_view name = std::string_view(object.key).substr(query.key_prefix.size());
      const std::string_view common_prefix = get_common_prefix(query, name);
      last_result = common_prefix.empty() ? name : common_prefix;
      if (common_prefix.empty()) {
        listing.entries.push_back({last_result, std::move(object.record.metadata)});
      } else {
        listing.common_prefixes.push_back(last_result);
        begin = get_key_after(query, name);
      }
    }
    begin = std::max(begin, page->next_key.value_or(end));
    if (begin < end && listing.get_count() > 0 && store.get_runtime().now() >= target_time) {
      listing.next_start_after = last_result;
    }
  } while (begin < end && !listing.next_start_after);
  co_return listing;
}

}  // namespace tierq::s3
