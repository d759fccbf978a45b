#include "storage/engine/row_cache.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <map>

#include "base/random.h"

namespace tierq {
namespace {

const RowCache::Config kConfig{.read_spaces = "CR", .written_spaces = "C"};

using Store = std::map<Bytes, Bytes>;

void apply_batch(Store& store, const WriteBatch& batch) {
  for (const auto& [kind, key, value, bulk] : batch.mutations) {
    if (kind == WriteBatch::Kind::kPut) store[key] = value;
    if (kind == WriteBatch::Kind::kErase) store.erase(key);
    if (kind == WriteBatch::Kind::kEraseRange && key < value)
      store.erase(store.lower_bound(key), store.lower_bound(value));
  }
}

void commit_batch(RowCache& cache, const WriteBatch& batch) {
  cache.start_batch(batch);
  cache.finish_batch(batch);
  cache.finish_group();
}

// The store shows a group at a random moment of its commit. A failed group is shown in part.
class RowCacheModelTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  Bytes draw_key() { return fmt::format("{}{}", "CCRRW"[random_.draw_below(5)], draw_skewed(3000)); }
  std::uint64_t draw_skewed(std::uint64_t bound) { return random_.draw_below(1 + random_.draw_below(bound)) / 8; }

  WriteBatch draw_batch() {
    WriteBatch batch;
    for (std::uint64_t count = random_.draw_below(6); count > 0; --count) {
      if (random_.draw_bool(0.0005)) {
        batch.erase_range(draw_key(), draw_key());
      } else if (random_.draw_bool(0.2)) {
        batch.erase(draw_key());
      } else {
        batch.put(draw_key(), Bytes(random_.draw_below(1200), static_cast<char>(random_.draw_bits())));
      }
    }
    return batch;
  }

  void read_keys() {
    for (int count = 0; count < 8; ++count) {
      const Bytes key = draw_key();
      const auto stored = store_.find(key);
      const RowCache::Row expected = stored == store_.end() ? RowCache::Row{} : RowCache::Row{stored->second};
      const std::optional<RowCache::Row> row = cache_.find_row(key);
      ASSERT_EQ(row.value_or(expected).value, expected.value) << key;
      hit_count_ += row ? 1 : 0;
      if (!row) cache_.fill_row(key, expected);
    }
  }

  void commit_group() {
    const std::array group{draw_batch(), draw_batch(), draw_batch()};
    const bool has_failed = random_.draw_bool(0.1);
    for (const WriteBatch& batch : group) cache_.start_batch(batch);
    read_keys();
    for (const WriteBatch& batch : std::span(group).first(has_failed ? random_.draw_below(4) : group.size()))
      apply_batch(store_, batch);
    read_keys();
    for (const WriteBatch& batch : group) {
      if (!has_failed) cache_.finish_batch(batch);
    }
    cache_.finish_group();
    if (random_.draw_bool(0.0005)) cache_.reserve_capacity(random_.draw_below(kMiB));
    read_keys();
  }

  Random random_{GetParam()};
  Store store_;
  RowCache cache_{kConfig, (64 * kKiB) << GetParam()};
  std::size_t hit_count_ = 0;
};

TEST_P(RowCacheModelTest, HitEqualsTheStoredValue) {
  for (int count = 0; count < 5000 && !HasFailure(); ++count) commit_group();
  EXPECT_GT(hit_count_, 10'000);
}

INSTANTIATE_TEST_SUITE_P(Seed, RowCacheModelTest, testing::Range<std::uint64_t>(0, 5));

TEST(RowCacheTest, StoresWrittenRowsOnlyForTheWrittenSpaces) {
  RowCache cache(kConfig, kMiB);
  WriteBatch batch;
  for (const char* key : {"C1", "R1", "W1"}) batch.put(key, "value");
  commit_batch(cache, batch);
  EXPECT_EQ(cache.find_row("C1").value_or(RowCache::Row{}).value, "value");
  EXPECT_FALSE(cache.find_row("R1") || cache.find_row("W1"));
}

TEST(RowCacheTest, RangeErasureKeepsTheRowsOfOtherSpaces) {
  RowCache cache(kConfig, kMiB);
  cache.fill_row("C1", {"value"});
  cache.fill_row("R1", {});
  WriteBatch batch;
  batch.erase_range("C", "D");
  commit_batch(cache, batch);
  EXPECT_FALSE(cache.find_row("C1"));
  EXPECT_TRUE(cache.find_row("R1"));
}

TEST(RowCacheTest, HotRowsSurviveAStreamOfColdRows) {
  RowCache cache(kConfig, 64 * kKiB);
  int miss_count = 0;
  for (int index = 0; index < 20'000; ++index) {
    cache.fill_row(fmt::format("Ccold{}", index), {Bytes(200, 'x')});
    const Bytes hot_key = fmt::format("Chot{}", index % 20);
    miss_count += cache.find_row(hot_key) ? 0 : 1;
    cache.fill_row(hot_key, {"value"});
  }
  EXPECT_LT(miss_count, 100);  // A first-in, first-out cache misses 1,400 times.
  EXPECT_FALSE(cache.find_row("Ccold0"));
}

}  // namespace
}  // namespace tierq
