#include "server/controller/tenants/ledger_store.h"

#include "control/client/map_client.h"
#include "runtime/signal.h"
#include "server/controller/tenants/stored_ledger.h"

namespace tierq {
namespace {

constexpr Duration kSaveInterval = 250ms;
constexpr Duration kStoreTimeout = 2s;

// While the nodes supply no ledger of this age, or only one with frozen groups, another controller may have saved a
// newer one. The stored ledger is then read again at this interval.
constexpr Duration kReloadInterval = 2s;

}  // namespace

LedgerStore::LedgerStore(rpc::Client& client, ConsensusStore& store, const std::string& key_prefix, ControlState& state,
                         LedgerReader::ControllerFinder find_leader)
    : runtime_(client.get_runtime()),
      store_(store),
      key_(key_prefix + "usage"),
      state_(state),
      reader_(
          client, state.get_map(),
          [this, &client](NodeId node) -> rpc::Peer& {
            return client.get_peer(state_.get_map().nodes[node].address, get_server_name(node, incarnation_id_));
          },
          [](const UsageLedger& /*ledger*/) {}) {
  reader_.start_polling(std::move(find_leader));
  tasks_.spawn(maintain_stored_ledger());
}

std::uint64_t LedgerStore::get_incarnation_id() const {
  return state_.get_map_feed().get_history().lineage.incarnation_id;
}

bool LedgerStore::matches_state() const {
  return state_.get_map().cluster_id == cluster_id_ && get_incarnation_id() == incarnation_id_;
}

// After a failure, another controller or the failed transaction itself may have written the key.
Task<> LedgerStore::maintain_stored_ledger() {
  Result<Revision> revision = absl::UnknownError("not loaded");
  TimePoint load_time = runtime_.now();
  while (true) {
    const TimePoint min_time = runtime_.now() - kReloadInterval;
    const bool has_outage = !reader_.get_ledger().frozen.empty() || reader_.get_measurement_time() < min_time;
    if (!revision.ok() || (has_outage && load_time < min_time)) {
      load_time = runtime_.now();
      revision = co_await adopt_stored_ledger();
    }
    if (revision.ok() && reader_.get_version() > stored_version_ && !reader_.get_ledger().frozen.empty()) {
      stored_version_ = reader_.get_version();
      StoredLedger stored{cluster_id_, stored_version_, reader_.get_ledger()};
      revision = co_await save_ledger(store_, key_, *revision, std::move(stored), runtime_.now() + kStoreTimeout);
    }
    co_await sleep_for(runtime_, kSaveInterval);
  }
}

// The ledger of another cluster counts as none.
Task<Result<Revision>> LedgerStore::adopt_stored_ledger() {
  Result<LoadedLedger> loaded = co_await load_ledger(store_, key_, runtime_.now() + kStoreTimeout);
  if (!loaded.ok()) co_return loaded.status();
  stored_version_ = {};
  if (std::optional<StoredLedger>& stored = loaded->stored; stored && stored->cluster_id == cluster_id_) {
    stored_version_ = stored->version;
    const TimePoint time = runtime_.now() - kMaxUsageChangeAge;
    reader_.store_ledger({std::nullopt, stored->version, std::move(stored->ledger), time.time_since_epoch()});
  }
  co_return loaded->revision;
}

}  // namespace tierq
