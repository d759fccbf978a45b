#include "server/node/index_prefetch.h"

#include "runtime/concurrent_loop.h"
#include "runtime/range_read.h"

namespace tierq {
namespace {

constexpr std::size_t kMaxPrefetchCount = 16;

void add_catalog_key(const NodeState& node, const Membership& membership, const Bytes& key, const Record& record,
                     std::vector<Bytes>& storage_keys) {
  const std::uint8_t shard_index = node.memberships.locate_key(key).get_shard_index(membership.slot);
  if (!record.has_shard(shard_index)) return;
  const ShardCatalog& catalog = node.disks.get_shards(membership.disk_index).get_catalog();
  storage_keys.push_back(catalog.make_catalog_key({key, record.version, 0, shard_index}));
}

const Membership* find_key_membership(const NodeState& node, const Bytes& key) {
  return node.memberships.find_membership(node.memberships.locate_key(key).get_group());
}

}  // namespace

Task<> prefetch_index_keys(NodeState node, std::vector<Bytes> storage_keys) {
  std::erase_if(storage_keys, [&](const Bytes& key) { return node.storage.is_cached(key); });
  if (storage_keys.empty()) co_return;
  const auto read_key = [&](std::size_t index) -> Task<Status> {
    co_return (co_await await_callback<Result<std::optional<StoredValue>>>(node.runtime, [&](const auto& callback) {
      node.storage.read(storage_keys[index], /*allows_file_range=*/false, callback);
    })).status();
  };
  (co_await run_concurrently(node.runtime, storage_keys.size(), kMaxPrefetchCount, read_key)).IgnoreError();
}

std::vector<Bytes> list_record_keys(const NodeState& node, MembershipInterval membership_interval,
                                    std::span<const Bytes> keys) {
  std::vector<Bytes> storage_keys;
  for (const Bytes& key : keys) {
    if (std::optional<Bytes> storage_key = node.records.find_uncached_key(membership_interval, key))
      storage_keys.push_back(std::move(*storage_key));
  }
  return storage_keys;
}

Task<> prefetch_records(NodeState node, std::vector<Bytes> keys) {
  std::vector<Bytes> storage_keys;
  for (const Bytes& key : keys) {
    const Membership* membership = find_key_membership(node, key);
    if (membership == nullptr) continue;
    if (std::optional<Bytes> storage_key = node.records.find_uncached_key(membership->membership_interval, key))
      storage_keys.push_back(std::move(*storage_key));
  }
  co_await prefetch_index_keys(node, std::move(storage_keys));
}

Task<> prefetch_key_checks(NodeState node, std::vector<Bytes> keys) {
  co_await prefetch_records(node, keys);
  std::vector<Bytes> storage_keys;
  for (const Bytes& key : keys) {
    const Membership* membership = find_key_membership(node, key);
    if (membership == nullptr) continue;
    if (const Result<Record> record = node.records.get_record(membership->membership_interval, key); record.ok())
      add_catalog_key(node, *membership, key, *record, storage_keys);
  }
  co_await prefetch_index_keys(node, std::move(storage_keys));
}

Task<> prefetch_record_page(NodeState node, MembershipInterval membership_interval, const Bytes& begin,
                            std::size_t max_count) {
  return prefetch_range(node.runtime, node.storage, node.records.get_scan_range(membership_interval, begin, max_count));
}

Task<> prefetch_page_checks(NodeState node, const Membership& membership, Bytes begin) {
  co_await prefetch_record_page(node, membership.membership_interval, begin, kStepSize);
  if (!membership.is_current) co_return;
  const Result<RecordPage> page = node.records.scan_records(membership.membership_interval, begin, kStepSize);
  if (!page.ok()) co_return;
  std::vector<Bytes> storage_keys;
  for (const auto& [key, record] : page->records) add_catalog_key(node, membership, key, record, storage_keys);
  co_await prefetch_index_keys(node, std::move(storage_keys));
}

}  // namespace tierq
