#pragma once

#include <functional>
#include <memory>

#include "control/client/messages.h"
#include "server/controller/controller_config.h"
#include "server/controller/log/control_state.h"
#include "storage/protocol/record_writer.h"

namespace tierq {

// The leader's access to tenants' data, for one term. It checks that a tenant has no objects before its removal, and
// deletes the keys of `ControlState::get_removed_tenants` as any client would. It keeps no durable state, so the next
// leader starts over with the keys that are left.
class TenantRemover {
 public:
  // `on_collected` runs once no key of a removed tenant exists or can still be committed.
  TenantRemover(const ControllerConfig& config, rpc::Client& client, const ControlState& state,
                std::function<void(TenantId)> on_collected);

  // Fails with kFailedPrecondition if one of `tenants` has an object, or if that cannot be ruled out.
  Task<Status> check_no_objects(const std::vector<Tenant>& tenants);

 private:
  struct Store {
    Store(rpc::Client& client, const ClusterAccess& access) : maps(client, access) {}

    MapClient maps;
    RecordWriter records{maps};
  };

  // Connects on first use. Fails if the map has not arrived by `deadline`.
  Task<Status> open_store(TimePoint deadline);

  Task<Result<bool>> find_object(TenantId tenant, TimePoint deadline);
  Task<> run_collections();
  Task<Result<std::size_t>> delete_keys(TenantId tenant);  // Yields their number.
  Task<Status> delete_key(const KeyedRecord& entry);

  const ControllerConfig& config_;
  rpc::Client& client_;
  Runtime& runtime_;
  const ControlState& state_;
  std::function<void(TenantId)> on_collected_;
  std::unique_ptr<Store> store_;
  TaskScope tasks_;
};

}  // namespace tierq
