#include "server/controller/test_cluster.h"

namespace tierq {
namespace {

ClusterAccess make_access(std::size_t controller_count) {
  ClusterAccess access{.cluster_secret = "secret", .admin_token = "token"};
  for (std::size_t index = 0; index < controller_count; ++index) {
    access.controller_addresses.push_back("controller" + std::to_string(index) + ":7000");
  }
  return access;
}

}  // namespace

FakeNode::FakeNode(SimProcess& process, const ClusterAccess& access, NodeIdentity identity, const NodeReport& report,
                   const Duration& copy_time)
    : process_(process),
      id_(identity.id),
      report_(report),
      copy_time_(copy_time),
      client_(process, access.cluster_secret),
      server_(process, access.cluster_secret, get_server_name(identity.id)),
      maps_(client_, access),
      heartbeats_(maps_, access, start_server(std::move(identity)), [this] { return make_report(); }) {
  maps_.register_handlers(server_);
  maps_.add_listener([this] { track_joins(); });
}

NodeIdentity FakeNode::start_server(NodeIdentity identity) {
  check_invariant(server_.listen("127.0.0.1:7000").ok(), "the fake node cannot listen");
  if (identity.address.empty()) identity.address = server_.get_address();
  return identity;
}

void FakeNode::track_joins() {
  const auto track_group = [&](GroupId id) {
    const Group& group = maps_.get_map().groups[id];
    const std::size_t slot = std::ranges::find(group.disks, id_, &DiskId::node) - group.disks.begin();
    if (slot == kGroupSize || !group.has_backfill(slot)) {
      joins_.erase(id);
    } else if (joins_[id].first != group.join_epochs[slot]) {
      joins_[id] = {group.join_epochs[slot], process_.now()};
    }
  };
  std::ranges::for_each(maps_.get_changes().groups, track_group);
  for (GroupId id = 0; maps_.get_changes().is_replaced && id < maps_.get_map().groups.size(); ++id) track_group(id);
}

NodeReport FakeNode::make_report() const {
  NodeReport report = report_;
  report.map_epoch = maps_.get_map().epoch;
  for (const auto& [id, join] : joins_) {
    if (process_.now() - join.second < 100ms) report.unsynced_groups.push_back(id);
    if (process_.now() - join.second < copy_time_) report.incomplete_groups.push_back(id);
  }
  return report;
}

ControllerTest::ControllerTest(std::uint64_t seed)
    : simulator_({.seed = seed}),
      config_{.listen_address = "127.0.0.1:7000",
              .cluster_secret = "secret",
              .admin_token = "token",
              .groups_per_disk = 20,
              .out_timeout = 2s},
      access_(make_access(kControllerCount)),
      admin_(simulator_.get_supervisor(), access_) {}

void ControllerTest::start_cluster(std::size_t node_count, std::size_t disk_count) {
  config_.initial_node_count = static_cast<std::uint32_t>(node_count);
  for (std::size_t index = 0; index < kControllerCount; ++index) {
    controllers_.push_back({&simulator_.add_process("controller" + std::to_string(index))});
    start_controller(index);
  }
  for (std::size_t id = 0; id < node_count; ++id) add_node(static_cast<NodeId>(id), disk_count);
  ASSERT_TRUE(wait_until_settled(5s));
}

ControllerTest::NodeHost& ControllerTest::add_node(NodeId id, std::size_t disk_count) {
  SimProcess& process = simulator_.add_process("node" + std::to_string(nodes_.size()));
  NodeHost& host = nodes_.emplace_back(NodeHost{&process, {.id = id}});
  host.report.disks.resize(disk_count);
  for (DiskReport& disk : host.report.disks) disk.info.store_id = process.get_random().draw_bits();
  start_node(host);
  return host;
}

void ControllerTest::start_node(NodeHost& host) {
  if (host.process->is_crashed()) host.process->restart();
  host.node = std::make_unique<FakeNode>(*host.process, access_, host.identity, host.report, copy_time_);
}

void ControllerTest::kill_node(NodeHost& host, CrashKind kind) {
  host.process->crash(kind);
  host.node.reset();
}

void ControllerTest::start_controller(std::size_t index) {
  ControllerHost& host = controllers_[index];
  if (host.process->is_crashed()) host.process->restart();
  consensus_.set_member_running(index, true);
  host.store = consensus_.connect(*host.process, [&host] { return host.reaches_store; });
  host.controller = *Controller::start(config_, *host.process, *host.store);
}

void ControllerTest::kill_controller(std::size_t index) {
  controllers_[index].process->crash();
  controllers_[index].controller.reset();
  consensus_.set_member_running(index, false);
}

std::optional<std::size_t> ControllerTest::find_leader() const {
  std::optional<std::size_t> leader;
  for (std::size_t index = 0; index < controllers_.size(); ++index) {
    const ControllerHost& host = controllers_[index];
    if (!host.controller || host.process->is_paused() || !host.controller->is_leader()) continue;
    if (!leader || host.controller->get_map().epoch > controllers_[*leader].controller->get_map().epoch) leader = index;
  }
  return leader;
}

std::size_t ControllerTest::wait_for_leader() {
  check_invariant(wait_until([&] { return find_leader().has_value(); }, 30s), "no controller leads after 30 s");
  return *find_leader();
}

bool ControllerTest::wait_until(absl::FunctionRef<bool()> condition, Duration timeout) {
  for (const TimePoint deadline = simulator_.now() + timeout; simulator_.now() < deadline; simulator_.run_for(10ms)) {
    if (condition()) return true;
  }
  return condition();
}

bool ControllerTest::wait_until_settled(Duration timeout) {
  for (const TimePoint deadline = simulator_.now() + timeout; simulator_.now() < deadline;) {
    simulator_.run_for(500ms);
    if (get_status().is_settled) return true;
  }
  return false;
}

bool ControllerTest::has_initial_placement() {
  const ClusterMap& map = get_map();
  return std::ranges::all_of(
      map.groups, [&](const Group& group) { return std::ranges::max(group.join_epochs) == map.creation_epoch; });
}

}  // namespace tierq
