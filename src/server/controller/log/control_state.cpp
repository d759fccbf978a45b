#include "server/controller/log/control_state.h"

#include <numeric>

#include "base/codec.h"

namespace tierq {
namespace {

// A repetition arrives within an administrative client's timeout, so it finds its id among these.
constexpr std::size_t kMaxRequestIdCount = 16'384;

// Entries and snapshots grow by optional fields at their end. A zero byte encodes the absence of each.
template <typename T>
std::optional<T> decode_stored(std::string_view input) {
  std::optional<T> value = wire::decode<T>(input);
  for (std::size_t count = 1; !value && count < boost::pfr::tuple_size_v<T>; ++count) {
    value = wire::decode<T>(Bytes(input) + Bytes(count, '\0'));
  }
  return value;
}

}  // namespace

StateHistory StateSnapshot::get_history() const {
  const Lineage unnamed_terms{.terms = {{.first_version = 1}}};
  return history.value_or(StateHistory{unnamed_terms, unnamed_terms});
}

std::optional<StateSnapshot> decode_snapshot(std::string_view input) { return decode_stored<StateSnapshot>(input); }

ControlState::ControlState(Runtime& runtime)
    : runtime_(runtime),
      map_feed_(runtime, [this] { return encode_map(map_); }),
      tenant_feed_(runtime, [this] { return wire::encode(tenants_.make_snapshot()); }) {}

bool ControlState::apply_entry(std::string_view entry) {
  const std::optional<StateChange> change = decode_stored<StateChange>(entry);
  if (!change) return false;
  const HistoryChange history = change->history.value_or(HistoryChange());
  if (history.recovered_snapshot && !apply_snapshot(*history.recovered_snapshot)) return false;
  if (history.rollback_evidence) history_.rollback_evidence = history.rollback_evidence;
  std::uint64_t& served_version = history_.map_lineage.served_version;
  served_version = std::max<std::uint64_t>(served_version, history.served_epoch);
  if (change->map) {
    if (!apply_delta(map_, *change->map)) return false;
    if (map_.has_format4()) {
      history_.map_lineage.retain_incarnation_id();
      history_.tenant_lineage.retain_incarnation_id();
    }
    history_.map_lineage.add_version(map_.epoch, history.term_id);
    history_.map_lineage.trim_terms(map_.tombstone_epoch);  // Every member of every group has reported that epoch.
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
    for (const TenantId id : change->tenants->removed) terms_.erase(id);
    history_.tenant_lineage.add_version(tenants_.get_version(), history.term_id);
    history_.tenant_lineage.trim_terms(tenants_.get_version());  // Only a confirmed state changes the table.
    tenant_feed_.append_delta(map_.cluster_id, tenants_.get_version(), wire::encode(*change->tenants));
    update_reservations();
  }
  if (change->flags) flags_ = *change->flags;
  if (change->maintenance) maintenance_ = *change->maintenance;
  maintenance_.erase_drain_entries();
  if (change->removed_tenants) removed_tenants_ = *change->removed_tenants;
  if (change->settings) apply_settings(*change->settings);
  if (change->tenants) update_quotas();
  if (change->request_id) request_ids_.push_back(*change->request_id);
  if (request_ids_.size() > kMaxRequestIdCount) request_ids_.pop_front();
  update_feeds();
  return true;
}

bool ControlState::apply_snapshot(std::string_view snapshot) {
  std::optional<StateSnapshot> decoded = decode_snapshot(snapshot);
  std::optional<ClusterMap> map = decoded ? decode_map(decoded->map) : std::nullopt;
  if (!map) return false;
  map_ = std::move(*map);
  tenants_ = {};
  tenants_.apply_delta(decoded->tenants);
  flags_ = decoded->flags;
  maintenance_ = decoded->maintenance.value_or(MaintenanceTable());
  maintenance_.erase_drain_entries();
  request_ids_ = std::move(decoded->request_ids);
  repair_overrides_ = {};
  placement_settings_.reset();
  terms_.clear();
  if (decoded->settings) apply_settings(*decoded->settings);
  map_feed_.reset_to_version(map_.cluster_id, map_.epoch);
  tenant_feed_.reset_to_version(map_.cluster_id, tenants_.get_version());
  tenant_feed_.set_attachment({});
  update_quotas();
  removed_tenants_ = decoded->removed_tenants.value_or(RemovedTenants());
  history_ = decoded->get_history();
  update_feeds();
  down_times_.clear();
  update_down_times();
  update_reservations();
  return true;
}

void ControlState::reset_state() {
  apply_snapshot(wire::encode(StateSnapshot{.map = encode_map({}), .history = StateHistory()}));
}

Status ControlState::check_no_rollback() const {
  if (!history_.rollback_evidence) return absl::OkStatus();
  return absl::DataLossError("the controllers' state in etcd was rolled back or lost: " + *history_.rollback_evidence +
                             ". Nothing is served or erased until `tierq recover` has rebuilt it from the nodes");
}

void ControlState::apply_settings(const SettingsChange& change) {
  if (change.repair) repair_overrides_ = *change.repair;
  if (change.placement) placement_settings_ = change.placement;
  for (const auto& [tenant, terms] : change.terms) {
    terms_.erase(tenant);
    if (terms != TenantTerms{} && tenants_.find_by_id(tenant) != nullptr) terms_[tenant] = terms;
  }
}

TenantTerms ControlState::get_terms(TenantId tenant) const {
  const auto entry = terms_.find(tenant);
  return entry == terms_.end() ? TenantTerms{} : entry->second;
}

std::vector<TenantTermsEntry> ControlState::list_terms() const {
  std::vector<TenantTermsEntry> entries;
  entries.reserve(terms_.size());
  for (const auto& [tenant, terms] : terms_) entries.push_back({tenant, terms});
  return entries;
}

void ControlState::update_feeds() {
  map_feed_.set_lineage(history_.map_lineage);
  tenant_feed_.set_lineage(history_.tenant_lineage);
  for (FeedSource* feed : {&map_feed_, &tenant_feed_}) feed->set_error(check_no_rollback());
}

// Every entry that changes terms also advances the tenant table.
void ControlState::update_quotas() {
  quotas_.clear();
  for (const auto& [tenant, terms] : terms_) {
    if (terms.quota_bytes) quotas_.push_back({tenant, *terms.quota_bytes});
  }
  const FeedAttachment& attachment = tenant_feed_.get_attachment();
  if (Bytes data = wire::encode(quotas_); attachment.version == 0 || data != attachment.data)
    tenant_feed_.set_attachment({tenants_.get_version(), std::move(data)});
}

Bytes ControlState::encode_snapshot(std::vector<Epoch> stored_epochs) const {
  StateHistory history = history_;
  history.stored_epochs = std::move(stored_epochs);
  return wire::encode(StateSnapshot{encode_map(map_), tenants_.make_snapshot(), flags_, request_ids_, maintenance_,
                                    std::move(history), removed_tenants_,
                                    SettingsChange{repair_overrides_, placement_settings_, list_terms()}});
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
