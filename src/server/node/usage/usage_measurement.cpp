#include "server/node/usage/usage_measurement.h"

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <map>
#include <tuple>

#include "base/checksum.h"
#include "base/codec.h"
#include "control/placement/group_quorum.h"
#include "net/rpc/call.h"

namespace tierq {
namespace {

constexpr Duration kRoundTimeout = 2s;
constexpr Duration kSilenceTimeout = 500ms;  // A round does not wait for a node that also ignores pings.

// A large cluster's replies are spread over time, so that the keeper goes on serving requests between them.
constexpr std::size_t kCallBatchSize = 16;
constexpr Duration kCallBatchInterval = 5ms;

// A ledger that counts other groups outranks the next few that follow its predecessor elsewhere. So two keepers that
// only gateways connect take turns, and each adds its own groups.
constexpr std::uint64_t kSequenceJump = 16;

struct MemberBytes {
  std::int64_t byte_count = 0;
  std::uint64_t checksum = 0;
  std::int64_t change = 0;
  NodeId node = 0;

  friend auto operator<=>(const MemberBytes&, const MemberBytes&) = default;
};

using GroupMembers = absl::InlinedVector<MemberBytes, kGroupMajority>;

std::pair<std::int64_t, std::uint64_t> get_counters(const MemberBytes& member) {
  return {member.byte_count, member.checksum};
}

// Selects the member whose counters stand for the group. At most two members miss a write, so the median of five
// `voters` has it. Without five, `restarted` members count too. Two of those may also be rolled back, so five must then
// agree. Among the agreeing members, the median change excludes those that have only now merged an old write.
std::optional<NodeId> select_counting_node(GroupMembers voters, const GroupMembers& restarted) {
  const bool has_majority = voters.size() >= kGroupMajority;
  GroupMembers members = std::move(voters);
  if (!has_majority) members.insert(members.end(), restarted.begin(), restarted.end());
  if (members.empty()) return std::nullopt;
  std::ranges::sort(members);
  const auto agreeing = std::ranges::equal_range(members, get_counters(members[members.size() / 2]), {}, get_counters);
  if (!has_majority && agreeing.size() < kGroupMajority) return std::nullopt;
  return agreeing[std::ssize(agreeing) / 2].node;
}

class Measurement {
 public:
  Measurement(NodeId self, MapClient& maps, LedgerVersion version, UsageLedger ledger)
      : self_(self),
        maps_(maps),
        runtime_(maps.get_client().get_runtime()),
        groups_(maps.get_map().groups.size()),
        split_count_(maps.get_map().split.count),
        version_(version),
        ledger_(std::move(ledger)) {}

  Task<Status> run_rounds() {
    co_await survey_groups();
    Status status = co_await load_newest_ledger();
    if (status.ok()) status = co_await sum_groups();
    if (status.ok()) co_await send_ledger();
    co_return status;
  }

 private:
  // A node that stores ledgers.
  struct Holder {
    NodeId node = 0;
    control::LedgerState state;
    TimePoint reply_time;
  };

  template <typename Request>
  using Calls = std::vector<std::pair<NodeId, Request>>;

  // Passes each reply to `accept_reply(call_index, reply)`. Fails if one is missing.
  template <typename Request, typename AcceptReply>
  Task<Status> run_calls(const Calls<Request>& requests, AcceptReply accept_reply) {
    rpc::CallSet<Request> calls(maps_.get_client());
    absl::btree_set<std::uint32_t> pending_indexes;
    const auto is_responsive = [&](std::uint32_t index) {
      return maps_.get_node_peer(requests[index].first).check_responsive(kSilenceTimeout);
    };
    std::size_t reply_count = 0;
    const TimePoint deadline = runtime_.now() + kRoundTimeout;
    for (std::uint32_t index = 0; runtime_.now() < deadline;) {
      for (const std::size_t end = std::min(requests.size(), index + kCallBatchSize); index < end; ++index) {
        pending_indexes.insert(index);
        calls.start_call(index, maps_.get_node_peer(requests[index].first), requests[index].second);
      }
      const bool has_started_all = index == requests.size();
      const TimePoint step_end = runtime_.now() + (has_started_all ? kSilenceTimeout / 10 : kCallBatchInterval);
      while (auto outcome = co_await calls.wait_for_outcome(step_end)) {
        pending_indexes.erase(outcome->tag);
        if (!outcome->result.ok()) continue;
        accept_reply(outcome->tag, *outcome->result);
        ++reply_count;
      }
      if (has_started_all && std::ranges::count_if(pending_indexes, is_responsive) == 0) break;
    }
    co_return reply_count == requests.size() ? absl::OkStatus() : absl::UnavailableError("a node has not answered");
  }

  // Keeps the first `kGroupMajority` voters of each group. `NodeInfo::up` is outdated without a leading controller,
  // so all nodes are asked. One that is marked down may have missed the loss of a slot.
  Task<> survey_groups() {
    const ClusterMap& map = maps_.get_map();
    Calls<control::ListGroupBytes> calls;
    for (std::size_t node = 0; node < map.nodes.size(); ++node) {
      if (!map.nodes[node].address.empty()) calls.emplace_back(node, control::ListGroupBytes());
    }
    const auto add_members = [&](std::size_t index, const control::ListGroupBytes::Reply& reply) {
      const NodeId node = calls[index].first;
      if (reply.ledger) holders_.push_back({node, *reply.ledger, runtime_.now()});
      if (reply.split_count != split_count_) {
        maps_.synchronize_with(node);
        return;
      }
      const auto is_member = [&](GroupId group) {
        return group < groups_.size() && (map.nodes[node].up || map.groups[group].find_slot(node));
      };
      for (const auto& [group, byte_count, checksum, change] : reply.groups) {
        if (is_member(group) && groups_[group].size() < kGroupMajority)
          groups_[group].push_back({byte_count, checksum, change, node});
      }
      for (const auto& [group, byte_count, checksum, change] : reply.restarted_groups) {
        if (is_member(group)) restarted_members_[group].push_back({byte_count, checksum, change, node});
      }
    };
    (co_await run_calls(calls, add_members)).IgnoreError();
  }

  Task<Status> load_newest_ledger() {
    const auto newest =
        std::ranges::max_element(holders_, {}, [](const Holder& holder) { return holder.state.version; });
    if (newest == holders_.end() || newest->state.version <= version_) co_return absl::OkStatus();
    const Calls<control::GetUsageLedger> calls = {{newest->node, {}}};
    const auto adopt_ledger = [&](std::size_t /*index*/, control::GetUsageLedger::Reply& reply) {
      *newest = {newest->node, reply.state, runtime_.now()};
      version_ = reply.state.version;
      ledger_ = std::move(reply.ledger).value_or(UsageLedger());
    };
    co_return co_await run_calls(calls, adopt_ledger);
  }

  // `kMaxUsageChangeAge` stands for an unknown age, as after a restart of all holders of the ledger.
  [[nodiscard]] Duration get_ledger_age() const {
    Duration age = kMaxUsageChangeAge;
    for (const auto& [node, state, reply_time] : holders_) {
      if (state.version == version_ && state.age) age = std::min(age, *state.age + (runtime_.now() - reply_time));
    }
    return age;
  }

  Task<Status> sum_groups() {
    if (maps_.get_map().split.count != split_count_) co_return absl::AbortedError("the groups have split");
    UsageLedger previous = ledger_;
    previous.apply_splits(maps_.get_map());
    LedgerUpdate update(std::move(previous), version_ != LedgerVersion{}, groups_.size());
    std::map<std::pair<NodeId, std::uint8_t>, control::SumTenantBytes> assignments;  // By node and class.
    bool has_missing_group = false;
    for (GroupId group = 0; group < groups_.size(); ++group) {
      const bool needs_restarted = groups_[group].size() < kGroupMajority;
      const std::optional<NodeId> node =
          select_counting_node(std::move(groups_[group]), needs_restarted ? restarted_members_[group] : GroupMembers());
      if (!node) {
        update.add_missing_group(group);
        has_missing_group = true;
        continue;
      }
      control::SumTenantBytes& request = assignments[{*node, update.get_group_class(group)}];
      request.groups.push_back(group);
      if (needs_restarted) request.restarted_groups.push_back(group);
    }
    if (assignments.empty()) co_return absl::UnavailableError("no group has a majority of voting members that answer");

    sum_time_ = runtime_.now();
    const Duration change_window = has_missing_group ? get_ledger_age() : Duration::zero();
    Calls<control::SumTenantBytes> calls;
    for (auto& [key, request] : assignments) {
      request.change_window = change_window;
      request.split_count = split_count_;
      calls.emplace_back(key.first, std::move(request));
    }
    const auto add_sum = [&](std::size_t index, const control::SumTenantBytes::Reply& reply) {
      update.add_sum(update.get_group_class(calls[index].second.groups.front()), reply.tenants, reply.changes);
    };
    if (Status status = co_await run_calls(calls, add_sum); !status.ok()) co_return status;
    UsageLedger ledger = update.make_ledger();
    ledger.split_count = split_count_;
    if (!maps_.get_map().is_upgrade_finalized()) ledger.negative_counts.reset();
    if (ledger != ledger_ || version_ == LedgerVersion{}) {
      version_ = {version_.sequence + (ledger.frozen == ledger_.frozen ? 1 : kSequenceJump),
                  compute_crc32c(wire::encode(ledger))};
      ledger_ = std::move(ledger);
    }
    co_return absl::OkStatus();
  }

  Task<> send_ledger() {
    control::StoreUsageLedger confirmation{self_, version_};
    control::StoreUsageLedger replacement{self_, version_, std::move(ledger_)};
    for (std::size_t sent_count = 0; const auto& [node, state, reply_time] : holders_) {
      control::StoreUsageLedger& request = state.version == version_ ? confirmation : replacement;
      request.node_time = state.node_time + (sum_time_ - reply_time);
      maps_.get_node_peer(node).send_one_way(request);
      if (++sent_count % kCallBatchSize == 0) co_await sleep_for(runtime_, kCallBatchInterval);
    }
  }

  NodeId self_;
  MapClient& maps_;
  Runtime& runtime_;
  std::vector<GroupMembers> groups_;
  absl::flat_hash_map<GroupId, GroupMembers> restarted_members_;
  std::uint8_t split_count_;
  std::vector<Holder> holders_;
  LedgerVersion version_;
  UsageLedger ledger_;
  TimePoint sum_time_;
};

}  // namespace

Task<Status> update_usage_ledger(NodeId self, MapClient& maps, LedgerVersion version, UsageLedger ledger) {
  Measurement measurement(self, maps, version, std::move(ledger));
  co_return co_await measurement.run_rounds();
}

}  // namespace tierq
