#include "storage/engine/hashed_memtable.h"

#include <absl/hash/hash.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <memory>
#include <mutex>
#include <new>
#include <string_view>
#include <utility>
#include <vector>

#include "base/check.h"

namespace tierq {
namespace {

// A full memtable has about 20,000 distinct keys.
constexpr std::size_t kBucketCount = 32'768;

// The writer sorts a key space once it has this many unsorted keys, which bounds the work of an iterator.
constexpr std::size_t kMaxUnsortedCount = 2048;

constexpr std::size_t kSpaceCount = 256;

// An internal key is a user key and 8 bytes of sequence number and type.
std::string_view get_user_key(rocksdb::Slice internal_key) { return {internal_key.data(), internal_key.size() - 8}; }

std::size_t get_key_space(std::string_view key) { return key.empty() ? 0 : static_cast<std::uint8_t>(key.front()); }

// One mutation of a key. RocksDB's encoding of it follows, which starts with the internal key.
struct Entry {
  [[nodiscard]] const char* get_data() const { return reinterpret_cast<const char*>(this + 1); }
  [[nodiscard]] std::string_view get_key() const { return get_user_key(rocksdb::GetLengthPrefixedSlice(get_data())); }

  const Entry* older = nullptr;
};

// Entries arrive in the order of their sequence numbers, so those of a key are in RocksDB's order from `newest` on.
// Only `newest` changes once other threads can reach the node.
struct KeyNode {
  std::string_view key;
  std::atomic<const Entry*> newest;
  const Entry* oldest;
  KeyNode* next_in_bucket;
  const KeyNode* previous_in_space;
};

using SortedKeys = std::shared_ptr<const std::vector<const KeyNode*>>;

auto get_node_key(const KeyNode* node) { return node->key; }

// The keys with one first byte. Scans of one key space leave the others unsorted.
class KeySpaceIndex {
 public:
  // For the writer.
  void add_node(KeyNode& node) {
    node.previous_in_space = last_node_.load(std::memory_order_relaxed);
    last_node_.store(&node, std::memory_order_release);
    if (++node_count_ % kMaxUnsortedCount == 0) sort_keys();
  }

  // Has at least the keys that were added before this call. Null if there is none.
  SortedKeys sort_keys() {
    if (last_node_.load(std::memory_order_relaxed) == nullptr) return nullptr;
    const std::scoped_lock lock(mutex_);
    std::vector<const KeyNode*> added;
    for (const KeyNode* node = last_node_.load(std::memory_order_acquire); node != last_sorted_node_;
         node = node->previous_in_space) {
      added.push_back(node);
    }
    if (added.empty()) return sorted_;
    last_sorted_node_ = added.front();
    std::ranges::sort(added, {}, get_node_key);
    sorted_ = std::make_shared<const std::vector<const KeyNode*>>(sorted_ ? merge_keys(*sorted_, added) : added);
    return sorted_;
  }

 private:
  // A linear merge would read every key of `sorted` for the few that are added between two scans.
  static std::vector<const KeyNode*> merge_keys(const std::vector<const KeyNode*>& sorted,
                                                const std::vector<const KeyNode*>& added) {
    std::vector<const KeyNode*> merged;
    merged.reserve(sorted.size() + added.size());
    auto rest = sorted.begin();
    for (const KeyNode* node : added) {
      const auto position = std::ranges::lower_bound(rest, sorted.end(), node->key, {}, get_node_key);
      merged.insert(merged.end(), std::exchange(rest, position), position);
      merged.push_back(node);
    }
    merged.insert(merged.end(), rest, sorted.end());
    return merged;
  }

  std::atomic<const KeyNode*> last_node_ = nullptr;
  std::size_t node_count_ = 0;  // For the writer.
  std::mutex mutex_;            // Guards the members below.
  const KeyNode* last_sorted_node_ = nullptr;
  SortedKeys sorted_;
};

class HashedMemtable final : public rocksdb::MemTableRep {
 public:
  HashedMemtable(const KeyComparator& compare, rocksdb::Allocator* allocator)
      : MemTableRep(allocator), compare_(compare) {}

  rocksdb::KeyHandle Allocate(std::size_t size, char** data) override {
    auto* entry = new (allocate_aligned(sizeof(Entry) + size)) Entry;
    *data = reinterpret_cast<char*>(entry + 1);
    return entry;
  }

  void Insert(rocksdb::KeyHandle handle) override {
    auto* entry = static_cast<Entry*>(handle);
    const std::string_view key = entry->get_key();
    std::atomic<KeyNode*>& bucket = buckets_[get_bucket_index(key)];
    if (KeyNode* node = find_node(bucket, key)) {
      entry->older = node->newest.load(std::memory_order_relaxed);
      node->newest.store(entry, std::memory_order_release);
      return;
    }
    auto* node = new (allocate_aligned(sizeof(KeyNode))) KeyNode{key, entry, entry, bucket.load(), nullptr};
    spaces_[get_key_space(key)].add_node(*node);
    bucket.store(node, std::memory_order_release);
  }

  bool Contains(const char* key) const override {
    const rocksdb::Slice internal_key = rocksdb::GetLengthPrefixedSlice(key);
    const Entry* entry = find_entry(internal_key);
    return entry != nullptr && compare_(entry->get_data(), internal_key) == 0;
  }

  void Get(const rocksdb::LookupKey& key, void* argument, bool (*visit_entry)(void*, const char*)) override;
  Iterator* GetIterator(rocksdb::Arena* arena) override;
  Iterator* GetDynamicPrefixIterator(rocksdb::Arena* arena) override;

  // What is not in RocksDB's arena.
  std::size_t ApproximateMemoryUsage() override { return sizeof(*this); }

  // The first entry of the same user key that is not before `internal_key`, or null.
  [[nodiscard]] const Entry* find_entry(rocksdb::Slice internal_key) const {
    const std::string_view key = get_user_key(internal_key);
    const KeyNode* node = find_node(buckets_[get_bucket_index(key)], key);
    return node == nullptr ? nullptr : find_entry(*node, internal_key);
  }

  // RocksDB skips the entries of a hot key by seeking past the oldest, which must not visit them all.
  [[nodiscard]] const Entry* find_entry(const KeyNode& node, rocksdb::Slice internal_key) const {
    if (compare_(node.oldest->get_data(), internal_key) < 0) return nullptr;
    const Entry* entry = node.newest.load(std::memory_order_acquire);
    while (compare_(entry->get_data(), internal_key) < 0) entry = entry->older;
    return entry;
  }

  SortedKeys sort_keys(std::size_t space) { return spaces_[space].sort_keys(); }

 private:
  static std::size_t get_bucket_index(std::string_view key) { return absl::HashOf(key) % kBucketCount; }

  static KeyNode* find_node(const std::atomic<KeyNode*>& bucket, std::string_view key) {
    KeyNode* node = bucket.load(std::memory_order_acquire);
    while (node != nullptr && node->key != key) node = node->next_in_bucket;
    return node;
  }

  void* allocate_aligned(std::size_t size) {
    std::size_t space = size + alignof(KeyNode) - 1;
    char* data = nullptr;
    void* memory = MemTableRep::Allocate(space, &data);
    return std::align(alignof(KeyNode), size, memory, space);
  }

  const KeyComparator& compare_;
  std::array<std::atomic<KeyNode*>, kBucketCount> buckets_{};
  std::array<KeySpaceIndex, kSpaceCount> spaces_;
};

class ForwardIterator : public rocksdb::MemTableRep::Iterator {
 public:
  [[nodiscard]] bool Valid() const final { return entry_ != nullptr; }
  [[nodiscard]] const char* key() const final { return entry_->get_data(); }
  void Prev() final { refuse_move(); }
  void SeekForPrev(const rocksdb::Slice& /*internal_key*/, const char* /*memtable_key*/) final { refuse_move(); }
  void SeekToLast() final { refuse_move(); }

 protected:
  static void refuse_move() { check_invariant(false, "a memtable's iterator does not support this move"); }

  const Entry* entry_ = nullptr;
};

// Ends after the entries of the user key that it was sought to.
class SingleKeyIterator final : public ForwardIterator {
 public:
  explicit SingleKeyIterator(const HashedMemtable& table) : table_(table) {}

  void Seek(const rocksdb::Slice& internal_key, const char* /*memtable_key*/) override {
    entry_ = table_.find_entry(internal_key);
  }
  void SeekToFirst() override { refuse_move(); }
  void Next() override { entry_ = entry_->older; }

 private:
  const HashedMemtable& table_;
};

// RocksDB expects an iterator to be in its `Arena`, whose header is not public, and then only calls the destructor. So
// the destructor hands the memory to a list of its thread, which cannot reuse it before the destructor has returned.
class OrderedIterator final : public ForwardIterator {
 public:
  explicit OrderedIterator(HashedMemtable& table) : table_(table) {}
  OrderedIterator(const OrderedIterator&) = delete;
  OrderedIterator& operator=(const OrderedIterator&) = delete;
  ~OrderedIterator() override { get_unused_memory().emplace_back(this); }

  static void* operator new(std::size_t size) {
    get_unused_memory().clear();
    return ::operator new(size);
  }
  static void operator delete(void* /*memory*/) {}

  void Seek(const rocksdb::Slice& internal_key, const char* /*memtable_key*/) override {
    const std::string_view key = get_user_key(internal_key);
    enter_space(get_key_space(key));
    if (keys_) index_ = std::ranges::lower_bound(*keys_, key, {}, get_node_key) - keys_->begin();
    entry_ = has_key() ? table_.find_entry(*(*keys_)[index_], internal_key) : nullptr;
    if (entry_ == nullptr) move_to_key(index_ + 1);
  }

  void SeekToFirst() override {
    enter_space(0);
    move_to_key(0);
  }

  void Next() override {
    entry_ = entry_->older;
    if (entry_ == nullptr) move_to_key(index_ + 1);
  }

 private:
  struct MemoryDeleter {
    void operator()(void* memory) const { ::operator delete(memory); }
  };

  static std::vector<std::unique_ptr<void, MemoryDeleter>>& get_unused_memory() {
    static thread_local std::vector<std::unique_ptr<void, MemoryDeleter>> memory;
    return memory;
  }

  [[nodiscard]] bool has_key() const { return keys_ && index_ < keys_->size(); }

  void enter_space(std::size_t space) {
    space_ = space;
    keys_ = table_.sort_keys(space);
    index_ = 0;
  }

  // Keys that were added since the iterator's creation have sequence numbers that RocksDB ignores.
  void move_to_key(std::size_t index) {
    index_ = index;
    while (!has_key() && space_ + 1 < kSpaceCount) enter_space(space_ + 1);
    entry_ = has_key() ? (*keys_)[index_]->newest.load(std::memory_order_acquire) : nullptr;
  }

  HashedMemtable& table_;
  std::size_t space_ = 0;
  SortedKeys keys_;
  std::size_t index_ = 0;
};

SingleKeyIterator*& get_lent_iterator() {
  static thread_local SingleKeyIterator* iterator = nullptr;
  return iterator;
}

// `LookupKey` has no public header. The base class passes its content to the result of `GetDynamicPrefixIterator`, and
// does not destroy that.
void HashedMemtable::Get(const rocksdb::LookupKey& key, void* argument, bool (*visit_entry)(void*, const char*)) {
  SingleKeyIterator iterator(*this);
  get_lent_iterator() = &iterator;
  MemTableRep::Get(key, argument, visit_entry);
  get_lent_iterator() = nullptr;
}

HashedMemtable::Iterator* HashedMemtable::GetDynamicPrefixIterator(rocksdb::Arena* arena) {
  return get_lent_iterator() != nullptr ? get_lent_iterator() : GetIterator(arena);
}

HashedMemtable::Iterator* HashedMemtable::GetIterator(rocksdb::Arena* /*arena*/) { return new OrderedIterator(*this); }

class HashedMemtableFactory final : public rocksdb::MemTableRepFactory {
 public:
  using MemTableRepFactory::CreateMemTableRep;
  rocksdb::MemTableRep* CreateMemTableRep(const rocksdb::MemTableRep::KeyComparator& compare,
                                          rocksdb::Allocator* allocator, const rocksdb::SliceTransform* /*transform*/,
                                          rocksdb::Logger* /*logger*/) override {
    return new HashedMemtable(compare, allocator);
  }

  [[nodiscard]] const char* Name() const override { return "TierqHashedMemtable"; }
};

}  // namespace

std::shared_ptr<rocksdb::MemTableRepFactory> make_hashed_memtable_factory() {
  return std::make_shared<HashedMemtableFactory>();
}

}  // namespace tierq
