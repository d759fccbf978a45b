#include "server/controller/control_state.h"

#include <numeric>

#include "base/codec.h"

namespace tierq {
namespace {

// A repetition arrives within an administrative client's timeout, so it finds its id among these.
constexpr std::size_t kMaxRequestIdCount = 16'384;

struct Snapshot {
  Bytes map;
  TenantDelta tenants;
  ClusterFlags flags;
  std::deque<std::uint64_t> request_ids;
  std::optional<MaintenanceTable> maintenance;
};

// Version 0.1.0 stored entries and snapshots without their last field, `maintenance`. A zero byte encodes its absence.
template <typename T>
std::optional<T> decode_stored(std::string_view input) {
  std::optional<T> value = wire::decode<T>(input);
  if (!value) value = wire::decode<T>(Bytes(input) + '\0');
  return value;
}

}  // namespace

ControlState::ControlState(Runtime& runtime)
    : runtime_(runtime),
      map_feed_(runtime, [this] { return encode_map(map_); }),
      tenant_feed_(runtime, [this] { return wire::encode(tenants_.make_snapshot()); }) {}

bool ControlState::apply_entry(std::string_view entry) {
  const std::optional<StateChange> change = decode_stored<StateChange>(entry);
  if (!change) return false;
  if (change->map) {
    if (!apply_delta(map_, *change->map)) return false;
    // The compact snapshot is less than half the size of the delta that creates the groups.
    if (map_.creation_epoch == map_.epoch) {
      map_feed_.reset_to_version(map_.cluster_id, map_.epoch);
    } else {
      map_feed_.append_delta(map_.cluster_id, map_.epoch, wire::encode(*change->map));
    }
    update_down_times();
  }
  if (change->tenants) {
    tenants_.apply_delta(*change->tenants);
    tenant_feed_.append_delta(map_.cluster_id, tenants_.get_version(), wire::encode(*change->tenants));
    update_reservations();
  }
  if (change->flags) flags_ = *change->flags;
  if (change->maintenance) maintenance_ = *change->maintenance;
  if (change->request_id) request_ids_.push_back(*change->request_id);
  if (request_ids_.size() > kMaxRequestIdCount) request_ids_.pop_front();
  return true;
}

bool ControlState::apply_snapshot(std::string_view snapshot) {
  std::optional<Snapshot> decoded = decode_stored<Snapshot>(snapshot);
  std::optional<ClusterMap> map = decoded ? decode_map(decoded->map) : std::nullopt;
  if (!map) return false;
  map_ = std::move(*map);
  tenants_ = {};
  tenants_.apply_delta(decoded->tenants);
  flags_ = decoded->flags;
  maintenance_ = decoded->maintenance.value_or(MaintenanceTable());
  request_ids_ = std::move(decoded->request_ids);
  map_feed_.reset_to_version(map_.cluster_id, map_.epoch);
  tenant_feed_.reset_to_version(map_.cluster_id, tenants_.get_version());
  down_times_.clear();
  update_down_times();
  update_reservations();
  return true;
}

Bytes ControlState::encode_snapshot() const {
  return wire::encode(Snapshot{encode_map(map_), tenants_.make_snapshot(), flags_, request_ids_, maintenance_});
}

double ControlState::get_total_reservation() const {
  return std::accumulate(tier_reservations_.begin(), tier_reservations_.end(), 0.0);
}

bool ControlState::has_applied(std::uint64_t request_id) const {
  return std::ranges::find(request_ids_, request_id) != request_ids_.end();
}

void ControlState::update_down_times() {
  const TimePoint now = runtime_.now();
  down_times_.resize(map_.nodes.size(), kNever);
  for (std::size_t id = 0; id < map_.nodes.size(); ++id) {
    down_times_[id] = map_.nodes[id].up ? kNever : std::min(down_times_[id], now);
  }
}

void ControlState::update_reservations() {
  tier_reservations_ = {};
  for (const auto& [id, tenant] : tenants_.get_tenants()) {
    tier_reservations_[static_cast<std::size_t>(tenant.policy.tier)] += tenant.policy.reservation;
  }
}

}  // namespace tierq
