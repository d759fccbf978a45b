#include "server/node/startup/control_replicas.h"

#include <fmt/format.h>

#include "base/codec.h"
#include "runtime/storage_keys.h"
#include "server/node/disks/monitored_storage.h"
#include "server/node/startup/predecessor_tracker.h"
#include "server/node/startup/store_succession.h"

namespace tierq {
namespace {

using control::FeedKind;

Bytes make_prepared_key() { return make_storage_key(KeySpace::kNodeMetadata, std::string_view("prepared")); }

std::vector<PreparedIncarnation> load_prepared_incarnations(Storage& storage) {
  const Bytes value = storage.get(make_prepared_key()).value_or(std::nullopt).value_or(Bytes());
  return wire::decode<std::vector<PreparedIncarnation>>(value).value_or(std::vector<PreparedIncarnation>());
}

bool is_same_version(const FeedCursor& left, const FeedCursor& right) {
  return left.version == right.version && left.term_id == right.term_id;
}

// A binary search, because a storage scans forwards only.
TenantId find_max_tenant_id(Storage& storage) {
  TenantId max_id = 0;
  for (TenantId step = kEndTenantId / 2; step > 0; step /= 2) {
    const auto raise_id = [&](std::string_view /*key*/, std::string_view /*value*/) {
      max_id += step;
      return false;
    };
    storage
        .scan(make_storage_key(KeySpace::kKeyIndex, max_id + step), make_storage_key(KeySpace::kKeyIndex, kEndTenantId),
              raise_id)
        .IgnoreError();
  }
  return max_id;
}

// The newest membership interval in which the node has caught up.
Epoch find_max_join_epoch(Storage& storage) {
  Epoch epoch = 0;
  const Bytes prefix = make_storage_key(KeySpace::kSyncMarker);
  storage
      .scan(prefix, get_prefix_end(prefix),
            [&](std::string_view /*key*/, std::string_view value) {
              epoch = std::max(epoch, wire::decode<Epoch>(value).value_or(0));
              return true;
            })
      .IgnoreError();
  return epoch;
}

std::vector<StoreState::MembershipInterval> list_membership_intervals(const ClusterMap& map,
                                                                      const NodeMetadata& metadata) {
  std::vector<StoreState::MembershipInterval> membership_intervals;
  for (GroupId id = 0; id < map.groups.size(); ++id) {
    const std::optional<std::size_t> slot = map.groups[id].find_slot(metadata.node_id);
    if (!slot) continue;
    const DiskId disk = map.groups[id].disks[*slot];
    if (disk.index < metadata.store_ids.size() &&
        map.nodes[disk.node].disks[disk.index].store_id == metadata.store_ids[disk.index]) {
      membership_intervals.push_back({id, disk, map.groups[id].join_epochs[*slot]});
    }
  }
  return membership_intervals;
}

}  // namespace

ControlReplicas::ControlReplicas(const NodeConfig& config, const NodeMetadata& metadata, Storage& storage,
                                 MapClient& maps, std::function<void()> on_tenants_stored)
    : node_id_(config.id),
      has_other_lock_(load_ended_process_id(storage, config.lock_id) == 0),
      storage_(storage),
      maps_(maps),
      on_tenants_stored_(std::move(on_tenants_stored)),
      tenants_(maps.get_controller_link(), [this] { save_copies(); }),
      raises_(tenants_.get_table(), storage),
      map_journal_(FeedKind::kMap, config.access, maps.get_client().get_runtime(), storage),
      tenant_journal_(FeedKind::kTenants, config.access, maps.get_client().get_runtime(), storage),
      prepared_(load_prepared_incarnations(storage)) {
  const Status map_status = map_journal_.load_updates([&](const FeedUpdate& update) { maps.apply_update(update); });
  Status status = tenant_journal_.load_updates([&](const FeedUpdate& update) { tenants_.apply_update(update); });
  status.Update(map_status);
  if (!status.ok()) {
    maps.get_client().get_runtime().get_logger().warn("cannot load the stored copy of the controllers' state: {}",
                                                      get_message(status));
  }
  restrict_readers();
  raises_.load_limits(maps.get_client().get_runtime().now());
  maps.add_listener([this] { save_copies(); });
  // A gateway can write for a tenant that this node's table lacks, and the next leader may lack it too.
  maps.get_controller_link().add_listener([this, &storage] { store_.max_tenant_id = find_max_tenant_id(storage); });

  loaded_epoch_ = maps.get_map().epoch;
  store_ = {.is_declared_empty = config.is_declared_empty,
            .map_cursor = maps.get_feed().get_history().get_cursor(),
            .tenant_cursor = tenants_.get_feed().get_history().get_cursor(),
            .max_tenant_id = find_max_tenant_id(storage),
            .membership_intervals = list_membership_intervals(maps.get_map(), metadata),
            .is_superseded = is_store_superseded(maps.get_map(), metadata),
            .write_count = load_write_count(storage),
            .store_id = metadata.store_ids.front(),
            .is_declared_moved = config.is_declared_moved};
  store_.map_lineage = maps.get_feed().get_history().lineage;
  loaded_tenant_version_ = store_.tenant_cursor.version;
  if (const std::optional<FeedCursor> cursor = tenant_journal_.load_cursor();
      cursor && cursor->version > loaded_tenant_version_) {
    store_.tenant_cursor = *cursor;
  }
  stored_tenant_cursor_ = store_.tenant_cursor;
  // Version 0.3.0 stored no map, and its epochs have no term id. Those of a damaged copy have an unknown one.
  if (loaded_epoch_ == 0) {
    store_.map_cursor = {.cluster_id = metadata.cluster_id,
                         .version = map_status.ok() ? find_max_join_epoch(storage) : 0};
  }
}

void ControlReplicas::register_handlers(rpc::Server& server) {
  const auto update_name = [this, &server] {
    server.set_alternate_name(get_server_name(node_id_, maps_.get_feed().get_history().lineage.incarnation_id));
  };
  update_name();
  maps_.add_listener(update_name);
  server.register_handler<control::DescribeReplicas>([this](const auto& /*request*/, const auto& responder) {
    if (const Status status = check_unchanged(store_.map_cursor); !status.ok()) {
      responder.send_error(status);
    } else {
      responder.send_reply(
          {maps_.get_feed().get_history(), tenants_.get_feed().get_history(), store_, prepared_, has_other_lock_});
    }
  });
  server.register_handler<control::PrepareIncarnation>(
      [this](const auto& request, const auto& responder) { prepare_incarnation(request, responder); });
  server.register_handler<control::ReadReplica>([this](const control::ReadReplica& request, const auto& responder) {
    FeedSource& feed = request.kind == FeedKind::kMap ? maps_.get_feed() : tenants_.get_feed();
    responder.send_result(is_saving_ || request.is_recovery
                              ? feed.read_update(request.cursor, request.attachment_version)
                              : absl::UnavailableError("the node is starting"));
  });
}

// A recovery must not rely on a node that still serves, or on versions that it has not used.
Status ControlReplicas::check_unchanged(const FeedCursor& map_cursor) {
  if (has_advanced()) return absl::UnavailableError("the node has not stopped yet");
  if (is_same_version(map_cursor, store_.map_cursor)) return absl::OkStatus();
  return absl::UnavailableError(fmt::format("the node no longer has the map of epoch {}", map_cursor.version));
}

void ControlReplicas::restrict_readers() {
  maps_.set_prepared_incarnation(get_prepared_incarnation());
  tenants_.set_prepared_incarnation(get_prepared_incarnation());
}

void ControlReplicas::prepare_incarnation(const control::PrepareIncarnation& request,
                                          const rpc::Responder<control::PrepareIncarnation>& responder) {
  const PreparedIncarnation last = get_prepared_incarnation();
  Status refusal = check_unchanged(request.map_cursor);
  if (!is_same_version(request.tenant_cursor, store_.tenant_cursor))
    refusal = absl::UnavailableError("the node's tenant table has changed");
  if (last.id != request.incarnation.id && last.first_version >= request.incarnation.first_version)
    refusal = absl::UnavailableError(fmt::format("the node has prepared the later incarnation {:016x}", last.id));
  if (!refusal.ok()) {
    responder.send_error(refusal);
    return;
  }
  // Any incarnation that this node has not entered may have been committed, and another node may have entered it.
  std::erase_if(prepared_, [&](const PreparedIncarnation& prepared) {
    return prepared.id == request.incarnation.id ||
           (!store_.map_cursor.precedes(prepared) && !store_.tenant_cursor.precedes(prepared));
  });
  prepared_.push_back(request.incarnation);
  restrict_readers();
  WriteBatch batch;
  batch.put(make_prepared_key(), wire::encode(prepared_));
  storage_.write(std::move(batch), [responder](const Status& status) {
    status.ok() ? responder.send_reply({}) : responder.send_error(status);
  });
}

void ControlReplicas::start_saving() {
  is_saving_ = true;
  save_copies();
}

bool ControlReplicas::has_advanced() {
  return maps_.get_map().epoch != loaded_epoch_ || tenants_.get_feed().get_version() != loaded_tenant_version_;
}

void ControlReplicas::save_copies() {
  if (!is_saving_) return;
  map_journal_.save_updates(
      maps_.get_feed(), [this](const FeedCursor& cursor) { stored_map_epoch_ = static_cast<Epoch>(cursor.version); });
  // An unreadable copy is replaced only by one that is as new.
  if (tenants_.get_feed().get_version() < store_.tenant_cursor.version) return;
  tenant_journal_.save_updates(
      tenants_.get_feed(),
      [this](const FeedCursor& cursor) {
        stored_tenant_cursor_ = cursor;
        on_tenants_stored_();
      },
      [this](WriteBatch& batch) { raises_.stage_limits(batch, maps_.get_client().get_runtime().now()); });
}

}  // namespace tierq
