#include <gtest/gtest.h>
#include <malloc.h>

#include <algorithm>
#include <new>
#include <thread>
#include <utility>
#include <vector>

namespace tierq {
namespace {

constexpr std::size_t kMaxCachedSize = 8192;

std::vector<void*> allocate_blocks(std::size_t count, std::size_t size) {
  std::vector<void*> blocks(count);
  for (void*& block : blocks) block = ::operator new(size);
  return blocks;
}

void free_blocks(const std::vector<void*>& blocks, std::size_t size) {
  for (void* block : blocks) ::operator delete(block, size);
}

TEST(BlockCacheTest, ReturnsTheBlockThatWasFreedLast) {
  if (__has_feature(address_sanitizer)) GTEST_SKIP() << "the sanitizer has its own allocator";
  for (const std::size_t size : {1UL, 300UL, 2000UL, kMaxCachedSize}) {
    const std::vector<void*> blocks = allocate_blocks(20, size);
    free_blocks(std::vector(blocks.rbegin(), blocks.rend()), size);
    const std::vector<void*> new_blocks = allocate_blocks(20, size);
    EXPECT_EQ(new_blocks, blocks) << size;
    free_blocks(new_blocks, size);
  }
}

// Each block may be the one that was just freed with a smaller size.
TEST(BlockCacheTest, AReusedBlockIsLargeEnough) {
  for (std::size_t size = 0; size <= 2 * kMaxCachedSize; ++size) {
    ::operator delete(::operator new(size, std::nothrow), size);
    void* const block = ::operator new(size + 1);
    EXPECT_GT(malloc_usable_size(block), size);
    ::operator delete(block, size + 1);
  }
}

// Threads free more blocks than they can keep, and end with full stacks.
TEST(BlockCacheTest, HandsNoBlockOutTwiceAcrossThreads) {
  constexpr std::size_t kSize = 100;
  std::vector<void*> blocks;
  for (std::size_t round = 0; round < 20; ++round) {
    std::jthread([&] {
      const std::vector<void*> earlier_blocks = std::exchange(blocks, allocate_blocks(500, kSize));
      free_blocks(earlier_blocks, kSize);
      for (void* block : allocate_blocks(30, kSize)) blocks.push_back(block);
    }).join();
    std::ranges::sort(blocks);
    ASSERT_EQ(std::ranges::adjacent_find(blocks), blocks.end());
  }
  free_blocks(blocks, kSize);
}

}  // namespace
}  // namespace tierq
