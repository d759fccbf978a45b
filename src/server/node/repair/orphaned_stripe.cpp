#include "server/node/repair/orphaned_stripe.h"

#include <algorithm>
#include <optional>
#include <string_view>

#include "server/node/startup/import_filter.h"
#include "storage/store/tail_stripe.h"

namespace tierq {
namespace {

constexpr Duration kCheckTimeout = 10s;  // For the lookups of a whole segment, and the read of a manifest.

bool is_part(const KeyedRecord& entry) {
  return get_import_stage(entry.key, entry.record) == ImportStage::kPart &&
         s3::parse_part_key(std::string_view(entry.key).substr(sizeof(TenantId))).ok() &&
         s3::decode_stored<s3::PartMetadata>(entry.record.metadata).ok();
}

}  // namespace

Task<Result<bool>> check_orphaned_stripe(MapClient& maps, const KeyedRecord& entry) {
  const auto is_later = [&](const Group& group) { return group.abandonment_epoch > entry.record.version.epoch; };
  if (!entry.record.exists || std::ranges::none_of(maps.get_map().groups, is_later)) co_return false;
  const TimePoint deadline = maps.get_client().get_runtime().now() + kCheckTimeout;
  Result<std::optional<KeyedRecord>> found = std::optional(entry);
  if (is_tail_stripe_key(entry.key)) found = co_await look_up_head(maps, entry, deadline);
  if (!found.ok()) co_return found.status();
  const std::optional<KeyedRecord>& head = *found;
  if (!head) co_return true;
  if (!is_part(*head)) co_return false;
  ReferenceChecker references(maps);
  const Result<bool> is_referenced = co_await references.check_referenced(*head, deadline);
  if (!is_referenced.ok()) co_return is_referenced.status();
  co_return !*is_referenced;
}

}  // namespace tierq
