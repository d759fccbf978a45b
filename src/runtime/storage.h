#pragma once

#include <absl/functional/any_invocable.h>
#include <absl/functional/function_ref.h>

#include <optional>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace tierq {

// Mutations that are applied atomically and in order.
struct WriteBatch {
  enum class Kind : std::uint8_t { kPut, kErase, kEraseRange };

  struct Mutation {
    Kind kind;
    Bytes key;
    Bytes value;                            // For kEraseRange, the exclusive end key.
    std::optional<std::uint32_t> checksum;  // The CRC32C of `value`, if the writer knows it without a pass.
  };

  void put(Bytes key, Bytes value) { mutations.push_back({Kind::kPut, std::move(key), std::move(value)}); }
  void erase(Bytes key) { mutations.push_back({Kind::kErase, std::move(key), {}}); }
  void erase_range(Bytes begin, Bytes end) {
    mutations.push_back({Kind::kEraseRange, std::move(begin), std::move(end)});
  }

  std::vector<Mutation> mutations;
};

// A node's ordered key-value store. Reads see a batch only once it is durable, which may be before its callback runs.
class Storage {
 public:
  using WriteCallback = absl::AnyInvocable<void(const Status&)>;

  // Returns false to end the scan. The views are valid during the call only.
  using ScanVisitor = absl::FunctionRef<bool(std::string_view key, std::string_view value)>;

  // Callbacks of unfinished writes are dropped without being called.
  virtual ~Storage() = default;

  // Yields no value if `key` is absent.
  virtual Result<std::optional<Bytes>> get(std::string_view key) = 0;

  // Visits the keys in [begin, end) in bytewise order.
  virtual Status scan(std::string_view begin, std::string_view end, ScanVisitor visitor) = 0;

  // Batches become durable in the order of these calls, and their callbacks run in that order from the event loop.
  // After one write fails, every later write fails.
  virtual void write(WriteBatch batch, WriteCallback on_durable) = 0;

  // Bytes that the file system can still take.
  virtual std::uint64_t get_free_bytes() = 0;
};

}  // namespace tierq
