#include "server/controller/tenants/stored_ledger.h"

#include <fmt/format.h>

#include <map>
#include <span>

#include "base/checksum.h"
#include "base/codec.h"

namespace tierq {
namespace {

// Leaves room in a transaction for its keys.
constexpr std::size_t kChunkSize = kMaxTransactionSize / 2;
constexpr std::size_t kMaxKeyCount = 1000;

// '0' follows '/'.
std::string get_directory_end(const std::string& directory) { return directory + '0'; }

std::optional<StoredLedger> decode_ledger(std::string_view encoded) {
  std::optional<StoredLedger> stored = wire::decode<StoredLedger>(encoded);
  if (stored && stored->version.checksum != compute_crc32c(wire::encode(stored->ledger))) return std::nullopt;
  return stored;
}

}  // namespace

// One read returns the key and its chunks at one revision. Interrupted saves may have left the chunks of other
// versions, which fail the checksum.
Task<Result<LoadedLedger>> load_ledger(ConsensusStore& store, std::string key, TimePoint deadline) {
  const auto entries = co_await store.read_range({key, get_directory_end(key)}, kMaxKeyCount, deadline);
  if (!entries.ok()) co_return entries.status();
  if (entries->empty() || entries->front().key != key) co_return LoadedLedger{};
  std::map<std::string, Bytes> candidates;  // By the directory of their chunks.
  for (const KeyValue& chunk : std::span(*entries).subspan(1)) {
    const std::string directory = chunk.key.substr(0, chunk.key.rfind('/'));
    candidates.try_emplace(directory, entries->front().value).first->second += chunk.value;
  }
  LoadedLedger loaded{entries->front().revision, decode_ledger(entries->front().value)};
  for (const auto& [directory, encoded] : candidates) {
    if (!loaded.stored) loaded.stored = decode_ledger(encoded);
  }
  co_return loaded;
}

Task<Result<Revision>> save_ledger(ConsensusStore& store, std::string key, Revision revision, StoredLedger stored,
                                   TimePoint deadline) {
  const Bytes encoded = wire::encode(stored);
  const std::string directory = fmt::format("{}/{}-{}", key, stored.version.sequence, stored.version.checksum);
  for (std::size_t offset = kChunkSize; offset < encoded.size(); offset += kChunkSize) {
    Transaction transaction{.guard_key = key, .guard_revision = revision};
    transaction.writes.push_back({fmt::format("{}/{:010}", directory, offset), encoded.substr(offset, kChunkSize)});
    const Result<Revision> result = co_await store.commit_transaction(std::move(transaction), deadline);
    if (!result.ok()) co_return result;
  }
  Transaction transaction{.guard_key = key, .guard_revision = revision};
  transaction.writes.push_back({key, encoded.substr(0, kChunkSize)});
  transaction.deletions.push_back({key + '/', directory + '/'});
  transaction.deletions.push_back({get_directory_end(directory), get_directory_end(key)});
  co_return co_await store.commit_transaction(std::move(transaction), deadline);
}

}  // namespace tierq
