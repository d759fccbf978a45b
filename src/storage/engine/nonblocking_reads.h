#pragma once

#include <utility>

namespace rocksdb {
class Env;
}

namespace tierq {

// RocksDB's default environment, except that its reads of tables and blob files obey `NonblockingReadScope`.
rocksdb::Env& get_storage_environment();

// While one exists, a read of its thread that the page cache cannot answer fails with Busy, and so does opening a file.
// RocksDB's own `kBlockCacheTier` would also refuse the blocks that are in the page cache, which costs a thread switch.
class NonblockingReadScope {
 public:
  NonblockingReadScope() : was_active_(std::exchange(get_flag(), true)) {}
  NonblockingReadScope(const NonblockingReadScope&) = delete;
  NonblockingReadScope& operator=(const NonblockingReadScope&) = delete;
  ~NonblockingReadScope() { get_flag() = was_active_; }

  [[nodiscard]] static bool is_active() { return get_flag(); }

 private:
  // Thread-local, because RocksDB 7.8 does not pass a get's options to all of its reads.
  static bool& get_flag();

  bool was_active_;
};

}  // namespace tierq
