// Replaces `operator new` with per-thread stacks of freed blocks, in front of mimalloc. That reuses a freed block only
// after all other free blocks of its page, so nearly every allocation of a large heap misses the CPU's caches
// (journal/2383-reusing-freed-blocks.md).
#ifdef TIERQ_USE_MIMALLOC

#include <mimalloc.h>

#include <array>
#include <bit>
#include <cstdint>
#include <new>
#include <utility>

namespace tierq {
namespace {

constexpr std::size_t kMaxBlockSize = 8192;

struct SizeClass {
  std::size_t index;
  std::size_t block_size;
};

// mimalloc's own classes: steps of 16 bytes up to 128, and then four for each doubling.
constexpr SizeClass get_size_class(std::size_t size) {
  const std::size_t last_offset = size - (size > 0 ? 1 : 0);
  const std::size_t shift = std::bit_width(last_offset | 64U) - 3;
  const std::size_t step_count = last_offset >> shift;
  return {(4 * (shift - 4)) + step_count, (step_count + 1) << shift};
}

constexpr std::size_t kMaxBlockCount = 63;

// Outside the blocks, so that neither operation touches one.
struct Stack {
  std::uint32_t count = 0;
  std::uint32_t capacity = 0;  // Zero outside the lifetime of `StackOwner`.
  std::array<void*, kMaxBlockCount> blocks{};
};

// NOLINTNEXTLINE(cppcoreguidelines-avoid-non-const-global-variables): `operator new` has no other state.
constinit thread_local std::array<Stack, get_size_class(kMaxBlockSize).index + 1> stacks;

// Apart from `stacks`, so that the fast paths need no check of an initialization.
struct StackOwner {
  StackOwner() { stacks.fill({.capacity = kMaxBlockCount}); }
  StackOwner(const StackOwner&) = delete;
  StackOwner& operator=(const StackOwner&) = delete;
  ~StackOwner() {
    for (Stack& stack : stacks) {
      stack.capacity = 0;
      while (stack.count > 0) mi_free(stack.blocks[--stack.count]);
    }
  }
};

[[gnu::noinline]] void* allocate_block(std::size_t size) {
  thread_local const StackOwner kOwner;
  return mi_new(size);
}

}  // namespace
}  // namespace tierq

// NOLINTBEGIN(misc-new-delete-overloads,cert-dcl54-cpp): mimalloc's other forms accept these blocks.
void* operator new(std::size_t size) {
  if (size > tierq::kMaxBlockSize) return mi_new(size);
  const auto [index, block_size] = tierq::get_size_class(size);
  tierq::Stack& stack = tierq::stacks[index];
  return stack.count > 0 ? stack.blocks[--stack.count] : tierq::allocate_block(block_size);
}

// The sized `operator delete` may get these blocks too, so they have the size of their class.
void* operator new(std::size_t size, const std::nothrow_t& /*tag*/) noexcept {
  return mi_new_nothrow(size > tierq::kMaxBlockSize ? size : tierq::get_size_class(size).block_size);
}

void operator delete(void* block, std::size_t size) noexcept {
  if (size <= tierq::kMaxBlockSize && block != nullptr) {
    if (tierq::Stack& stack = tierq::stacks[tierq::get_size_class(size).index]; stack.count < stack.capacity) {
      stack.blocks[stack.count++] = block;
      return;
    }
  }
  mi_free(block);
}
// NOLINTEND(misc-new-delete-overloads,cert-dcl54-cpp)

#endif
