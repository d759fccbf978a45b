#pragma once

#include "server/s3/tenant_store.h"

namespace tierq::s3 {

// A *name* is a stored key without `key_prefix`. The delimiter is searched in it up to the first NUL.
struct ListQuery {
  Bytes key_prefix;
  std::string prefix;
  std::string delimiter;
  std::string start_after;  // A name or a common prefix.
  std::size_t max_count = 0;
};

struct ListEntry {
  std::string name;
  Bytes metadata;
};

struct Listing {
  std::vector<ListEntry> entries;
  std::vector<std::string> common_prefixes;
  std::optional<std::string> next_start_after;  // Set if the listing is truncated.

  [[nodiscard]] std::size_t get_count() const { return entries.size() + common_prefixes.size(); }
};

// Lists names in order, with those that contain the delimiter after the prefix rolled up into common prefixes.
Task<Result<Listing>> list_names(TenantStore& store, const ListQuery& query);

}  // namespace tierq::s3
