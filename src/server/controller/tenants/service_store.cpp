#include "server/controller/tenants/service_store.h"

#include <fmt/format.h>
#include <zstd.h>

#include "base/codec.h"

namespace tierq {
namespace {

// A row holds the tenants of one shard, which keeps it within one transaction.
constexpr std::uint32_t kShardCount = 8;

// With more tenants the rings shrink in proportion, so that the record cannot fill the consensus store.
constexpr std::int64_t kFullRetentionTenantCount = 4096;

// Beyond this many ranges in a row, the gaps are merged.
constexpr std::size_t kMaxRangeCount = 256;

constexpr std::size_t kMaxRowSize = 64 * kMiB;
constexpr std::size_t kPageSize = 16;
constexpr Duration kTimeout = 2s;

struct TenantEntry {
  TenantId id = 0;
  TenantService service;
};

struct Row {
  std::uint8_t format_version = 1;
  Duration begin{};
  std::vector<TimeRange> covered_ranges;
  std::vector<TimeRange> lost_ranges;
  std::vector<TenantEntry> tenants;  // In order of id.
};

Bytes encode_row(const Row& row) {
  const Bytes plain = wire::encode(row);
  Bytes value(ZSTD_compressBound(plain.size()), '\0');
  value.resize(ZSTD_compress(value.data(), value.size(), plain.data(), plain.size(), /*compressionLevel=*/1));
  return value;
}

std::optional<Row> decode_row(std::string_view value) {
  const auto size = ZSTD_getFrameContentSize(value.data(), value.size());
  if (size > kMaxRowSize) return std::nullopt;
  Bytes plain(size, '\0');
  if (ZSTD_decompress(plain.data(), plain.size(), value.data(), value.size()) != size) return std::nullopt;
  return wire::decode<Row>(plain);
}

void add_entries(Row& row, std::uint32_t shard, const ServiceBatch& batch) {
  for (const TimeRange range : batch.covered_ranges) insert_range(row.covered_ranges, range);
  row.covered_ranges.resize(std::min(row.covered_ranges.size(), kMaxRangeCount));
  for (const TimeRange range : batch.lost_ranges) insert_range(row.lost_ranges, range);
  if (row.lost_ranges.size() > kMaxRangeCount)
    row.lost_ranges = {{row.lost_ranges.front().begin, row.lost_ranges.back().end}};
  auto position = row.tenants.begin();
  for (const auto& [id, service] : batch.tenants) {
    if (id % kShardCount != shard) continue;
    position = std::ranges::lower_bound(position, row.tenants.end(), id, {}, &TenantEntry::id);
    if (position == row.tenants.end() || position->id != id) position = row.tenants.insert(position, {.id = id});
    position->service.add_service(service);
  }
}

}  // namespace

std::int64_t ServiceStore::get_ring_size(const Resolution& resolution) const {
  return resolution.ring_size * kFullRetentionTenantCount /
         std::max(kFullRetentionTenantCount, std::ssize(tenants_.get_tenants()));
}

std::string ServiceStore::make_ring_prefix(const Resolution& resolution, std::uint32_t shard) const {
  return fmt::format("{}{}/{}/", key_prefix_, resolution.name, shard);
}

Task<Status> ServiceStore::add_batch(ServiceBatch batch) {
  for (const Resolution& resolution : kResolutions) {
    for (std::uint32_t shard = 0; shard < kShardCount; ++shard) {
      if (const Status status = co_await add_to_row(resolution, shard, batch); !status.ok()) co_return status;
    }
  }
  co_return absl::OkStatus();
}

Task<Status> ServiceStore::add_to_row(const Resolution& resolution, std::uint32_t shard, const ServiceBatch& batch) {
  const std::int64_t number = batch.begin / resolution.period;
  const std::string key =
      fmt::format("{}{:03}", make_ring_prefix(resolution, shard), number % get_ring_size(resolution));
  const auto stored = co_await store_.read_range(KeyRange::for_key(key), 1, runtime_.now() + kTimeout);
  if (!stored.ok()) co_return stored.status();
  std::optional<Row> row = stored->empty() ? std::nullopt : decode_row(stored->front().value);
  if (!row || row->begin != number * resolution.period) row = Row{.begin = number * resolution.period};
  add_entries(*row, shard, batch);
  Transaction transaction{.guard_key = key,
                          .guard_revision = stored->empty() ? 0 : stored->front().revision,
                          .writes = {{.key = key, .value = encode_row(*row)}}};
  co_return (co_await store_.commit_transaction(std::move(transaction), runtime_.now() + kTimeout)).status();
}

Task<Result<ServiceHistory>> ServiceStore::read_history(TenantId tenant, TimeRange range) {
  const Duration now = std::chrono::floor<std::chrono::seconds>(runtime_.get_wall_time().time_since_epoch());
  const auto* resolution = std::find_if(kResolutions.begin(), kResolutions.end() - 1, [&](const Resolution& candidate) {
    return (now / candidate.period) - (range.begin / candidate.period) < get_ring_size(candidate);
  });
  const Duration period = resolution->period;
  const Duration end = period * divide_rounding_up(std::min(range.end, now).count(), period.count());
  ServiceHistory history{.range = {range.begin / period * period, std::min(end, now)}};

  const std::string prefix = make_ring_prefix(*resolution, tenant % kShardCount);
  for (KeyRange keys{prefix, prefix + '\xff'};;) {
    const auto page = co_await store_.read_range(keys, kPageSize, runtime_.now() + kTimeout);
    if (!page.ok()) co_return page.status();
    if (page->empty()) break;
    for (const KeyValue& stored : *page) {
      std::optional<Row> row = decode_row(stored.value);
      if (!row) continue;
      for (const TimeRange lost : row->lost_ranges) insert_range(history.lost_ranges, lost);
      if (row->begin < history.range.begin || row->begin >= history.range.end) continue;
      const auto entry = std::ranges::find(row->tenants, tenant, &TenantEntry::id);
      history.periods.push_back({{row->begin, row->begin + period},
                                 std::move(row->covered_ranges),
                                 entry == row->tenants.end() ? TenantService{} : entry->service});
    }
    keys.begin = page->back().key + '\0';
  }
  std::ranges::sort(history.periods, {}, [](const ServicePeriod& entry) { return entry.range.begin; });
  co_return history;
}

}  // namespace tierq
