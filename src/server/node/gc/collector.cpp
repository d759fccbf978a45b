#include "server/node/gc/collector.h"

#include <ranges>

#include "base/random.h"
#include "server/node/index_prefetch.h"
#include "storage/protocol/shard_reader.h"
#include "storage/store/tail_stripe.h"

namespace tierq {
namespace {

// Further releases are dropped, and their shards wait for the next sweep.
constexpr std::size_t kMaxPendingCount = 500'000;

// Releases run in small batches, so that they do not hold the event loop. A release and each of its shards count as
// one.
constexpr std::size_t kMaxBatchSize = 64;
constexpr Duration kBatchInterval = 2ms;
constexpr std::uint32_t kMaxKnownStripeCount = 4096;

// The releases that become due within this time share a wake-up.
constexpr Duration kWakeUpDelay = 25ms;

// A key's search starts over after a pause of one to two times this length.
constexpr Duration kCursorLifetime = 5s;

std::uint64_t hash_known_shard(std::uint8_t disk_index, const KnownShard& shard) {
  return shard.version.write_id ^
         mix_bits((std::uint64_t{shard.first_stripe} << 16U) | (std::uint64_t{shard.shard_index} << 8U) | disk_index);
}

}  // namespace

Collector::Collector(NodeState node)
    : node_(node),
      start_time_(node.runtime.now()),
      pin_rotation_time_(node.runtime.now()),
      release_signal_(node.runtime) {
  tasks_.spawn(run_releases());
  tasks_.spawn(clear_last_uses());
}

void Collector::enqueue_release(Release release) {
  if (releases_.size() >= kMaxPendingCount || release.disk_index >= node_.disks.get_disk_count()) return;
  // A tail stripe is deleted only after its head has passed the delay.
  if (is_tail_stripe_key(release.key)) {
    releases_.push_front({node_.runtime.now(), std::move(release)});
    release_signal_.notify();
  } else {
    delay_release(std::move(release));
  }
}

bool Collector::has_delayed_release(std::uint8_t disk_index, const KnownShard& shard) const {
  return delayed_shards_.contains(hash_known_shard(disk_index, shard));
}

void Collector::delay_release(Release release) {
  if (release.shard) delayed_shards_.insert(hash_known_shard(release.disk_index, *release.shard));
  if (releases_.empty()) release_signal_.notify();
  releases_.push_back({node_.runtime.now() + node_.config.collection_delay, std::move(release)});
}

void Collector::pin_version(Version version) {
  rotate_pins();
  recent_pins_.insert(version.write_id);
  last_uses_.record_use(version);
}

bool Collector::is_pinned(Version version) {
  rotate_pins();
  return recent_pins_.contains(version.write_id) || older_pins_.contains(version.write_id);
}

Task<bool> Collector::is_delay_over(const ShardId& id) {
  if (node_.runtime.now() - start_time_ >= node_.config.collection_delay || is_tail_stripe_key(id.key)) co_return false;
  const Record record{.version = id.version, .layout = Layout::for_size(kStripeSize)};
  ShardReader reader(node_.maps);
  const ShardSurvey survey = co_await reader.survey_shards({id.key, record, id.stripe});
  const bool is_unpinned = survey.is_exhaustive && !survey.is_pinned && !is_pinned(id.version);
  // Fewer than any write stores: this node, and one other that restarts as often.
  const bool is_collected_elsewhere = survey.holders.size() < kSmallObjectCopyCount - 1;
  const bool is_over = is_unpinned && (is_collected_elsewhere || last_uses_.has_delay_passed(id.version));
  is_over ? last_uses_.erase_version(id.version) : last_uses_.add_version(id.version);
  co_return is_over;
}

// By then, the releases of the versions that got an entry during the first `collection_delay` have been due.
Task<> Collector::clear_last_uses() {
  co_await sleep_for(node_.runtime, 3 * node_.config.collection_delay);
  last_uses_.clear_entries();
}

void Collector::rotate_pins() {
  const TimePoint now = node_.runtime.now();
  if (now < pin_rotation_time_) return;
  older_pins_ = std::exchange(recent_pins_, {});
  // The pins were all made before the missed rotation.
  if (now >= pin_rotation_time_ + node_.config.collection_delay) older_pins_.clear();
  pin_rotation_time_ = now + node_.config.collection_delay;
}

Task<> Collector::run_releases() {
  while (true) {
    while (releases_.empty()) co_await release_signal_.wait();
    if (releases_.front().due_time > node_.runtime.now()) {
      co_await release_signal_.wait_until(releases_.front().due_time + kWakeUpDelay);
    } else {
      co_await sleep_for(node_.runtime, kBatchInterval);
    }
    const TimePoint now = node_.runtime.now();
    co_await prefetch_index_keys(node_, list_due_catalog_keys(now));
    expire_search_cursors(now);
    for (std::size_t count = 0; count < kMaxBatchSize && !releases_.empty() && releases_.front().due_time <= now;) {
      Release release = std::move(releases_.front().release);
      releases_.pop_front();
      if (release.shard) {
        count += 1 + erase_known_shards(std::move(release));
      } else {
        count += 1 + co_await erase_older_shards(std::move(release));
      }
    }
  }
}

// A release of a known shard counts as at least two of a batch.
std::vector<Bytes> Collector::list_due_catalog_keys(TimePoint now) const {
  std::vector<Bytes> storage_keys;
  for (const auto& [due_time, release] : releases_ | std::views::take(kMaxBatchSize / 2)) {
    if (due_time > now) break;
    if (const std::optional<KnownShard>& shard = release.shard) {
      const ShardCatalog& catalog = node_.disks.get_shards(release.disk_index).get_catalog();
      storage_keys.push_back(
          catalog.make_catalog_key({release.key, shard->version, shard->first_stripe, shard->shard_index}));
    }
  }
  return storage_keys;
}

void Collector::expire_search_cursors(TimePoint now) {
  if (now < cursor_expiry_time_) return;
  absl::erase_if(search_cursors_, [](auto& entry) { return !std::exchange(entry.second.is_recent, false); });
  cursor_expiry_time_ = now + kCursorLifetime;
}

std::size_t Collector::erase_known_shards(Release release) {
  const KnownShard shard = release.shard.value_or(KnownShard{});
  delayed_shards_.erase(hash_known_shard(release.disk_index, shard));
  if (is_pinned(shard.version)) {
    delay_release(std::move(release));
    return 0;
  }
  const auto stripe_count = std::min(shard.stripe_count, kMaxKnownStripeCount);
  ShardId id{std::move(release.key), shard.version, shard.first_stripe, shard.shard_index};
  for (std::uint32_t count = 0; count < stripe_count; ++count, ++id.stripe)
    node_.disks.get_shards(release.disk_index).erase_shard(id);
  return stripe_count;
}

// Only `run_releases` changes `search_cursors_`.
Task<std::size_t> Collector::erase_older_shards(Release release) {
  SearchCursor& cursor = search_cursors_[std::pair(release.disk_index, release.key)];
  cursor.is_recent = true;
  const ShardCatalog catalog(node_.storage, release.disk_index);
  const auto entries =
      co_await catalog.read_older_shards(node_.runtime, release.key, release.version, cursor.last_id, kMaxBatchSize);
  if (!entries.ok() || entries->empty()) co_return 0;
  std::vector<Bytes> storage_keys;
  for (const CatalogEntry& entry : *entries) storage_keys.push_back(catalog.make_catalog_key(entry.id));
  co_await prefetch_index_keys(node_, std::move(storage_keys));
  ShardStore& shards = node_.disks.get_shards(release.disk_index);
  for (const CatalogEntry& entry : *entries) {
    const ShardId& id = entry.id;
    if (is_pinned(id.version)) {
      enqueue_pinned_shard(release.disk_index, id);
    } else {
      shards.erase_shard(id);
    }
  }
  cursor.last_id = entries->back().id;
  if (entries->size() == kMaxBatchSize) releases_.push_front({node_.runtime.now(), std::move(release)});
  co_return entries->size();
}

// The stripes of one version share a release.
void Collector::enqueue_pinned_shard(std::uint8_t disk_index, const ShardId& id) {
  if (!releases_.empty()) {
    Release& last = releases_.back().release;
    if (last.shard && last.disk_index == disk_index && last.shard->stripe_count < kMaxKnownStripeCount &&
        id == ShardId{last.key, last.shard->version, last.shard->first_stripe + last.shard->stripe_count,
                      last.shard->shard_index}) {
      ++last.shard->stripe_count;
      return;
    }
  }
  if (releases_.size() < kMaxPendingCount)
    delay_release({.key = id.key, .disk_index = disk_index, .shard = {{id.version, id.shard_index, id.stripe}}});
}

}  // namespace tierq
