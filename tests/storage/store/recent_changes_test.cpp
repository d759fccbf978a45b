#include "storage/store/recent_changes.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <set>

namespace tierq {
namespace {

constexpr MembershipInterval kFirst{.group = 1, .join_epoch = 1};
constexpr MembershipInterval kSecond{.group = 2, .join_epoch = 1};
constexpr std::size_t kMaxTruncatedCount = RecentChanges::kMinKeyCount + (2 * RecentChanges::kChunkKeyCount);

Bytes make_key(std::size_t index) { return fmt::format("{:06}", index); }

void add_keys(RecentChanges& changes, MembershipInterval membership_interval, std::size_t begin, std::size_t end) {
  for (std::size_t index = begin; index < end; ++index) changes.add_key(membership_interval, make_key(index));
}

TEST(RecentChangesTest, ListsDistinctKeysNewestFirstAndHotKeysDisplaceNone) {
  RecentChanges changes;
  add_keys(changes, kFirst, 0, 3);
  for (int round = 0; round < 10'000; ++round) add_keys(changes, kFirst, 1, 3);
  changes.expire_entries(TimePoint() + 1h);
  EXPECT_THAT(changes.list_keys(kFirst, 10), testing::ElementsAre(make_key(2), make_key(1), make_key(0)));
  EXPECT_THAT(changes.list_keys(kFirst, 1), testing::ElementsAre(make_key(2)));
  EXPECT_THAT(changes.list_keys(kSecond, 1), testing::IsEmpty());
}

TEST(RecentChangesTest, ChunksCoverTheLogWhileItGrows) {
  RecentChanges changes;
  add_keys(changes, kFirst, 0, 3000);
  std::set<Bytes> keys;
  for (RecentChanges::Chunk chunk = changes.read_chunk(kFirst, std::nullopt);;
       chunk = changes.read_chunk(kFirst, chunk.next_cursor)) {
    EXPECT_TRUE(std::ranges::is_sorted(chunk.keys));
    keys.insert(chunk.keys.begin(), chunk.keys.end());
    if (!chunk.next_cursor) break;
    add_keys(changes, kFirst, 5000, 5300);
  }
  EXPECT_EQ(keys.size(), 3000);
  EXPECT_EQ(*keys.rbegin(), make_key(2999));
}

TEST(RecentChangesTest, EntriesExpireUnlessTheyAreYoungOrRetained) {
  RecentChanges changes;
  add_keys(changes, kFirst, 0, 5000);
  add_keys(changes, kSecond, 0, 5000);
  changes.expire_entries(TimePoint() + RecentChanges::kMinAge / 2);
  changes.set_retention(kFirst, 1);
  changes.expire_entries(TimePoint() + 1h);
  EXPECT_EQ(changes.get_entry_count(kFirst), 5000);
  EXPECT_GE(changes.get_entry_count(kSecond), RecentChanges::kMinKeyCount);
  EXPECT_LT(changes.get_entry_count(kSecond), kMaxTruncatedCount);

  changes.set_retention(kFirst, 0);
  changes.expire_entries(TimePoint() + 1h);
  EXPECT_LT(changes.get_entry_count(kFirst), kMaxTruncatedCount);
}

TEST(RecentChangesTest, LackOfMemoryTruncatesTheLowestPriority) {
  RecentChanges changes(/*max_byte_count=*/100'000);
  changes.set_retention(kFirst, 1);
  changes.set_retention(kSecond, 2);
  add_keys(changes, kFirst, 0, 7000);
  add_keys(changes, kSecond, 0, 7000);
  EXPECT_LT(changes.get_entry_count(kFirst), kMaxTruncatedCount);
  EXPECT_EQ(changes.get_entry_count(kSecond), 7000);

  changes.clear_membership_interval(kSecond);
  add_keys(changes, kFirst, 7000, 14'000);
  EXPECT_GT(changes.get_entry_count(kFirst), 7000);
}

}  // namespace
}  // namespace tierq
