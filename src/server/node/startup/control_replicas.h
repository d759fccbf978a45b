#pragma once

#include <functional>

#include "control/client/map_client.h"
#include "control/client/node_report.h"
#include "control/client/recovery_messages.h"
#include "control/client/store_state.h"
#include "control/client/tenant_replica.h"
#include "scheduling/share/rate_limit/raise_tracker.h"
#include "server/node/node_config.h"
#include "server/node/startup/feed_journal.h"
#include "storage/store/node_metadata.h"

namespace tierq {

// A node's durable copies of the map and the tenant table. They show the controllers a rollback of their state, and a
// recovery rebuilds it from them.
class ControlReplicas {
 public:
  // Loads the stored map into `maps`, which must have no listener yet: a map is saved before anything acts on it.
  // `on_tenants_stored` runs whenever a new version of the tenant table has become durable.
  ControlReplicas(const NodeConfig& config, const NodeMetadata& metadata, Storage& storage, MapClient& maps,
                  std::function<void()> on_tenants_stored);

  void register_handlers(rpc::Server& server);

  // Call before the node serves. Until then its storage keeps the last map under which it was used.
  void start_saving();

  [[nodiscard]] const StoreState& get_store_state() const { return store_; }
  [[nodiscard]] StoredTenants get_stored_tenants() const { return {stored_tenant_cursor_, store_.max_tenant_id}; }

  // The last epoch that this process has made durable, or 0.
  [[nodiscard]] Epoch get_stored_map_epoch() const { return stored_map_epoch_; }

  [[nodiscard]] PreparedIncarnation get_prepared_incarnation() const {
    return prepared_.empty() ? PreparedIncarnation() : prepared_.back();
  }

  // Fails unless this process has stored nothing, and has loaded the map at `map_cursor`.
  [[nodiscard]] Status check_unchanged(const FeedCursor& map_cursor);

  // True if the copies in memory have advanced since they were loaded.
  [[nodiscard]] bool has_advanced();

  TenantReplica& get_tenants() { return tenants_; }
  share::RaiseTracker& get_raises() { return raises_; }

 private:
  void save_copies();
  void prepare_incarnation(const control::PrepareIncarnation& request,
                           const rpc::Responder<control::PrepareIncarnation>& responder);
  void restrict_readers();

  NodeId node_id_;
  bool has_other_lock_;
  Storage& storage_;
  MapClient& maps_;
  std::function<void()> on_tenants_stored_;
  TenantReplica tenants_;
  share::RaiseTracker raises_;
  FeedJournal map_journal_;
  FeedJournal tenant_journal_;
  StoreState store_;
  std::vector<PreparedIncarnation> prepared_;  // Oldest first.
  FeedCursor stored_tenant_cursor_;
  Epoch stored_map_epoch_ = 0;
  Epoch loaded_epoch_ = 0;
  std::uint64_t loaded_tenant_version_ = 0;  // Below that of `store_` if the copy was unreadable.
  bool is_saving_ = false;
};

}  // namespace tierq
