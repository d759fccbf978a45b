#include "control/client/map_client.h"

#include <set>
#include "control/client/release_check.h"

#include "control/client/feed_watcher.h"
#include "control/placement/map_delta.h"

namespace tierq {
namespace {

constexpr Duration kExchangeTimeout = 500ms;

// After a large change, hundreds of peers notice at once that a process lags. It asks one of them for the update, and
// another only if that has not arrived within this time.
constexpr Duration kTransferTimeout = 100ms;

}  // namespace

// Applies updates from the controllers and from peers, and keeps the recent deltas for peers.
class MapClient::Updater final : private FeedSink {
 public:
  Updater(MapClient& owner, const ClusterAccess& access, bool requires_groups)
      : owner_(owner),
        runtime_(owner.client_.get_runtime()),
        link_(owner.client_, access),
        reader_(runtime_, *this),
        source_(runtime_, [this] { return encode_map(owner_.map_); }),
        watcher_(link_, reader_, [this](const FeedUpdate& update) { return apply_update(update); }, requires_groups) {}

  ControllerLink& get_link() { return link_; }
  FeedSource& get_feed() { return source_; }
  FeedReader& get_reader() { return reader_; }
  [[nodiscard]] const Status& get_refusal() const { return watcher_.get_refusal(); }

  void start_exchange(NodeId node) {
    if (exchanging_nodes_.insert(node).second) scope_.spawn(run_exchange(node));
  }

  Result<control::ExchangeMap> answer_exchange(const control::ExchangeMap& request) {
    apply_update(request.update);
    Result<FeedUpdate> update = request.declines_update ? FeedUpdate{} : source_.read_update(request.cursor);
    if (!update.ok()) return update.status();
    const bool is_behind = reader_.get_cursor().version < request.cursor.version;
    return control::ExchangeMap{reader_.get_cursor(), std::move(*update), is_behind && !try_start_transfer()};
  }

  bool apply_update(const FeedUpdate& update) {
    const Epoch epoch = owner_.map_.epoch;
    const bool has_advanced = reader_.apply_update(update);
    if (has_advanced) transfer_expiry_ = TimePoint::min();
    if (owner_.map_.epoch != epoch) {
      link_.set_cluster_id(owner_.map_.cluster_id);
      source_.set_lineage(reader_.get_lineage());
      owner_.client_.get_runtime().set_io_time(owner_.map_.disk_profile.io_time);
      if (!owner_.map_.groups.empty())
        owner_.client_.refuse_earlier_releases(get_min_release_number(owner_.map_.format_version));
      owner_.peers_.resize(owner_.map_.nodes.size());
      // A listener may add further ones.
      for (const auto& listener : std::vector(owner_.listeners_)) listener();
      owner_.changes_ = {};
    }
    return has_advanced;
  }

 private:
  bool try_start_transfer() {
    if (runtime_.now() < transfer_expiry_) return false;
    transfer_expiry_ = runtime_.now() + kTransferTimeout;
    return true;
  }

  // Ends when the epochs are equal, or after a round in which neither side advanced.
  Task<> run_exchange(NodeId node) {
    FeedUpdate update;
    std::optional<FeedCursor> remote;
    while (true) {
      const bool may_lag = !remote || remote->version > reader_.get_cursor().version;
      const bool expects_update = may_lag && try_start_transfer();
      control::ExchangeMap request{reader_.get_cursor(), std::exchange(update, {}), !expects_update};
      const auto reply =
          co_await rpc::call(owner_.get_node_peer(node), std::move(request),
                             runtime_.now() + owner_.get_retry_budget().extend_timeout(kExchangeTimeout));
      if (expects_update) transfer_expiry_ = TimePoint::min();
      if (!reply.ok()) break;
      const bool has_advanced = apply_update(reply->update) || !remote || reply->cursor.version != remote->version ||
                                reply->cursor.snapshot_offset != remote->snapshot_offset;
      remote = reply->cursor;
      if (!has_advanced || remote->version == reader_.get_cursor().version) break;
      if (remote->version > reader_.get_cursor().version ? !expects_update : reply->declines_update) {
        co_await sleep_for(runtime_, kTransferTimeout / 4);
        remote.reset();
        continue;
      }
      Result<FeedUpdate> next_update = source_.read_update(*remote);
      if (!next_update.ok()) break;
      update = std::move(*next_update);
    }
    exchanging_nodes_.erase(node);
  }

  bool apply_delta(std::string_view encoded) override {
    const std::optional<MapDelta> delta = wire::decode<MapDelta>(encoded);
    if (!delta || !tierq::apply_delta(owner_.map_, *delta)) return false;
    source_.append_delta(delta->cluster_id, delta->epoch, Bytes(encoded));
    for (const NodeUpdate& update : delta->nodes) {
      owner_.changes_.nodes.push_back(update.id);
      if (update.id < owner_.peers_.size()) owner_.peers_[update.id] = nullptr;
    }
    for (const GroupUpdate& update : delta->groups) owner_.changes_.groups.push_back(update.id);
    return true;
  }

  bool apply_snapshot(std::string_view snapshot) override {
    std::optional<ClusterMap> map = decode_map(snapshot);
    if (!map || map->epoch <= owner_.map_.epoch) return false;
    owner_.map_ = std::move(*map);
    source_.reset_to_version(owner_.map_.cluster_id, owner_.map_.epoch);
    owner_.changes_.is_replaced = true;
    owner_.peers_.clear();
    return true;
  }

  [[nodiscard]] std::uint64_t get_common_version() const override { return owner_.map_.tombstone_epoch; }

  MapClient& owner_;
  Runtime& runtime_;
  ControllerLink link_;
  FeedReader reader_;
  FeedSource source_;
  FeedWatcher<control::WatchMap> watcher_;
  std::set<NodeId> exchanging_nodes_;
  TimePoint transfer_expiry_ = TimePoint::min();
  TaskScope scope_;
};

MapClient::MapClient(rpc::Client& client, const ClusterAccess& access, bool requires_groups)
    : client_(client), updater_(std::make_unique<Updater>(*this, access, requires_groups)) {}

MapClient::~MapClient() = default;

void MapClient::add_listener(std::function<void()> listener) { listeners_.push_back(std::move(listener)); }

rpc::Peer& MapClient::get_node_peer(NodeId node) {
  rpc::Peer*& peer = peers_[node];
  if (peer == nullptr) {
    peer = &client_.get_peer(map_.nodes[node].address, get_server_name(node, get_incarnation_id()));
    if (map_.nodes[node].up) peer->reset_backoff();
  }
  return *peer;
}

std::uint64_t MapClient::get_incarnation_id() const { return updater_->get_reader().get_lineage().incarnation_id; }

std::vector<NodeId> MapClient::list_failing_nodes() {
  std::vector<NodeId> nodes;
  for (std::size_t id = 0; id < peers_.size(); ++id) {
    if (peers_[id] == nullptr || !peers_[id]->is_failing(kExchangeTimeout) || !map_.nodes[id].up) continue;
    peers_[id]->check_responsive(kExchangeTimeout);
    nodes.push_back(static_cast<NodeId>(id));
  }
  return nodes;
}

void MapClient::record_node_time(NodeId node, std::optional<Duration> node_time) {
  if (!node_time || node >= map_.nodes.size()) return;
  Runtime& runtime = client_.get_runtime();
  const TimePoint now = runtime.now();
  const ClockComparison result = clock_monitor_.compare_clocks(node, map_.nodes[node].boot_epoch, *node_time, now);
  if (result != ClockComparison::kConsistent) runtime.record_clock_stall();
  if (result == ClockComparison::kStalled) stall_time_ = now;
}

TimePoint MapClient::get_lease_revocation_time(TenantId tenant) const {
  const auto entry = lease_revocation_times_.find(tenant);
  return entry == lease_revocation_times_.end() ? TimePoint::min() : entry->second;
}

ControllerLink& MapClient::get_controller_link() const { return updater_->get_link(); }

FeedSource& MapClient::get_feed() { return updater_->get_feed(); }

void MapClient::apply_update(const FeedUpdate& update) { updater_->apply_update(update); }

void MapClient::set_prepared_incarnation(const PreparedIncarnation& prepared) {
  updater_->get_reader().set_prepared_incarnation(prepared);
}

const Status& MapClient::get_refusal() const { return updater_->get_refusal(); }

void MapClient::synchronize_with(NodeId node) {
  if (node < map_.nodes.size()) updater_->start_exchange(node);
}

void MapClient::register_handlers(rpc::Server& server) {
  server.register_handler<control::ExchangeMap>(
      [this](const control::ExchangeMap& request, const rpc::Responder<control::ExchangeMap>& responder) {
        responder.send_result(updater_->answer_exchange(request));
      });
}

}  // namespace tierq
