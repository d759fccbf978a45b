#pragma once

#include <rocksdb/memtablerep.h>

#include <memory>

namespace tierq {

// A memtable that inserts and gets through a hash table, and sorts its distinct keys only when an iterator needs them.
// RocksDB's skip list misses the CPU's cache about ten times for each insertion, and most insertions replace a key.
// RocksDB's own hash memtables copy all entries for each ordered iterator.
//
// Requires the bytewise comparator and `allow_concurrent_memtable_write = false`. Its iterators move only forward.
std::shared_ptr<rocksdb::MemTableRepFactory> make_hashed_memtable_factory();

}  // namespace tierq
