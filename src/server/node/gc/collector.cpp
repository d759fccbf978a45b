#include "server/node/gc/collector.h"

#include "storage/protocol/shard_reader.h"
#include "storage/store/tail_stripe.h"

namespace tierq {
namespace {

// Further releases are dropped, and their shards wait for the next sweep.
constexpr std::size_t kMaxPendingCount = 500'000;

// Releases run in small batches, so that they do not hold the event loop.
constexpr std::size_t kMaxBatchSize = 32;
constexpr Duration kBatchInterval = 2ms;
constexpr std::size_t kMaxShardsPerRelease = 4096;

std::vector<CatalogEntry> list_known_shards(const Bytes& key, const KnownShard& shard) {
  std::vector<CatalogEntry> entries;
  for (std::uint32_t index = 0; index < std::min<std::size_t>(shard.stripe_count, kMaxShardsPerRelease); ++index)
    entries.push_back({{key, shard.version, shard.first_stripe + index, shard.shard_index}});
  return entries;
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

void Collector::delay_release(Release release) {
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
    co_await release_signal_.wait_until(releases_.front().due_time);
    co_await sleep_for(node_.runtime, kBatchInterval);
    rotate_pins();
    const TimePoint now = node_.runtime.now();
    for (std::size_t count = 0; count < kMaxBatchSize && !releases_.empty() && releases_.front().due_time <= now;
         ++count) {
      Release release = std::move(releases_.front().release);
      releases_.pop_front();
      if (!erase_shards(release)) delay_release(std::move(release));
    }
  }
}

bool Collector::erase_shards(const Release& release) {
  ShardStore& shards = node_.disks.get_shards(release.disk_index);
  const Result<std::vector<CatalogEntry>> entries =
      release.shard ? list_known_shards(release.key, *release.shard)
                    : shards.get_catalog().find_older_shards(release.key, release.version, kMaxShardsPerRelease);
  if (!entries.ok()) return true;
  bool is_finished = release.shard || entries->size() < kMaxShardsPerRelease;
  for (const CatalogEntry& entry : *entries) {
    if (is_pinned(entry.id.version)) {
      is_finished = false;
    } else {
      shards.erase_shard(entry.id);
    }
  }
  return is_finished;
}

}  // namespace tierq
