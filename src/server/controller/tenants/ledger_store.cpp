#include "server/controller/tenants/ledger_store.h"

#include "base/checksum.h"
#include "base/codec.h"
#include "control/client/map_client.h"
#include "runtime/signal.h"

namespace tierq {
namespace {

constexpr Duration kSaveInterval = 250ms;
constexpr Duration kStoreTimeout = 2s;

struct StoredLedger {
  std::uint64_t cluster_id = 0;
  LedgerVersion version;
  UsageLedger ledger;
};

}  // namespace

LedgerStore::LedgerStore(rpc::Client& client, ConsensusStore& store, const std::string& key_prefix, ControlState& state)
    : runtime_(client.get_runtime()),
      store_(store),
      key_(key_prefix + "usage"),
      map_(state.get_map()),
      reader_(
          client, map_,
          [&client, &state](NodeId node) -> rpc::Peer& {
            const std::uint64_t incarnation_id = state.get_map_feed().get_history().lineage.incarnation_id;
            return client.get_peer(state.get_map().nodes[node].address, get_server_name(node, incarnation_id));
          },
          [](const UsageLedger& /*ledger*/) {}) {
  reader_.start_polling(nullptr);
  tasks_.spawn(maintain_stored_ledger());
}

// After a failure, an earlier leader or the failed transaction itself may have written the key.
Task<> LedgerStore::maintain_stored_ledger() {
  Result<Revision> revision = absl::UnknownError("not loaded");
  while (true) {
    if (!revision.ok()) revision = co_await load_ledger();
    if (revision.ok() && reader_.get_version() > stored_version_ && !reader_.get_ledger().frozen.empty())
      revision = co_await save_ledger(*revision);
    co_await sleep_for(runtime_, kSaveInterval);
  }
}

// A damaged value, or one of another cluster, counts as none.
Task<Result<Revision>> LedgerStore::load_ledger() {
  const auto entries = co_await store_.read_range(KeyRange::for_key(key_), 1, runtime_.now() + kStoreTimeout);
  if (!entries.ok()) co_return entries.status();
  stored_version_ = {};
  if (entries->empty()) co_return Revision{0};
  std::optional<StoredLedger> stored = wire::decode<StoredLedger>(entries->front().value);
  if (stored && stored->cluster_id == map_.cluster_id &&
      stored->version.checksum == compute_crc32c(wire::encode(stored->ledger))) {
    stored_version_ = stored->version;
    const TimePoint time = runtime_.now() - kMaxUsageChangeAge;
    reader_.store_ledger({std::nullopt, stored->version, std::move(stored->ledger), time.time_since_epoch()});
  }
  co_return entries->front().revision;
}

Task<Result<Revision>> LedgerStore::save_ledger(Revision revision) {
  stored_version_ = reader_.get_version();
  Transaction transaction{.guard_key = key_, .guard_revision = revision};
  transaction.writes.push_back(
      {key_, wire::encode(StoredLedger{map_.cluster_id, stored_version_, reader_.get_ledger()})});
  if ((2 * key_.size()) + transaction.writes.front().value.size() > kMaxTransactionSize) co_return revision;
  co_return co_await store_.commit_transaction(std::move(transaction), runtime_.now() + kStoreTimeout);
}

}  // namespace tierq
