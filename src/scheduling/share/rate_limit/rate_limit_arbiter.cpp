#include "scheduling/share/rate_limit/rate_limit_arbiter.h"

#include <fmt/format.h>

#include <bitset>

#include "net/rpc/call.h"

namespace tierq::share {
namespace {

constexpr Duration kCopyTimeout = 1s;

// A claim is durable on a majority, so this many stores include one that has it even if two were rolled back.
constexpr std::size_t kRecoveryQuorum = kGroupSize - kMajority + 2 + 1;

}  // namespace

RateLimitArbiter::RateLimitArbiter(NodeId self, GroupId group, MapClient& maps, Storage& storage,
                                   std::function<bool(GroupId)> is_synced)
    : self_(self),
      group_(group),
      maps_(maps),
      runtime_(maps.get_client().get_runtime()),
      is_synced_(std::move(is_synced)),
      max_lease_(get_max_lease(maps.get_map())),
      log_(storage, group) {
  update_membership_interval();
}

void RateLimitArbiter::update_membership_interval() {
  const ClusterMap& map = maps_.get_map();
  const Group& group = map.groups[group_];
  std::optional<Epoch> join_epoch;
  if (const std::optional<std::size_t> slot = group.find_slot(self_)) join_epoch = group.join_epochs[*slot];
  if (join_epoch == join_epoch_) return;
  join_epoch_ = join_epoch;
  catch_up_task_.reset();
  is_voting_ = false;
  table_ = {};
  history_start_ = TimePoint::min();
  stored_table_.reset();
  if (!join_epoch) {
    log_.erase_table();
  } else if (std::max(*join_epoch, map.nodes[self_].boot_epoch) <= map.creation_epoch) {
    start_voting();  // A process that has been a member since the group was created has missed nothing.
  } else {
    stored_table_ = log_.load_table(*join_epoch, runtime_.now(), max_lease_);
    catch_up_task_.emplace().spawn(catch_up());
  }
}

void RateLimitArbiter::start_voting() {
  is_voting_ = true;
  stored_table_.reset();
  // No membership interval has epoch 0, so a restart does not load a table that may lack claims.
  log_.store_table(history_start_ == TimePoint::min() ? join_epoch_.value_or(0) : 0, table_);
}

Status RateLimitArbiter::check_epoch(Epoch epoch) {
  update_membership_interval();
  const Epoch own_epoch = maps_.get_map().get_group_epoch(group_);
  if (epoch == own_epoch) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format("group {} has epoch {}, not {}", group_, own_epoch, epoch));
}

Status RateLimitArbiter::make_not_voting_error() const {
  return absl::UnavailableError(fmt::format("node {} has not caught up on the claims of group {}", self_, group_));
}

std::optional<Duration> RateLimitArbiter::get_history_duration() const {
  const TimePoint now = runtime_.now();
  return history_start_ > now - qos::kPromiseWindow ? std::optional(now - history_start_) : std::nullopt;
}

Result<WriteClaims::Reply> RateLimitArbiter::write_claims(const WriteClaims& request) {
  Status status = check_epoch(request.header.epoch);
  if (status.ok() && !is_voting_) status = make_not_voting_error();
  const TimePoint now = runtime_.now();
  const Result<bool> has_changed = status.ok()
                                       ? table_.write_claims(request.header.gateway, request.changes, now,
                                                             std::clamp(request.lease, kLeaseDuration, max_lease_))
                                       : status;
  if (!has_changed.ok()) return has_changed.status();
  table_.set_policy_version(request.header.gateway, request.policy_version);
  if (*has_changed) log_.append_changes(request.header.gateway, request.changes, table_);
  WriteClaims::Reply reply = table_.read_claims(request, now);
  reply.history_duration = get_history_duration();
  reply.lacks_lease = maps_.lacks_lease(now);
  if (reply.gateway_count > 0 && reply.sequence >= request.changes.sequence)
    activity_.exchange_list(request, reply, now);
  return reply;
}

Result<CopyClaims::Reply> RateLimitArbiter::copy_claims(const CopyClaims& request) {
  if (Status status = check_epoch(request.header.epoch); !status.ok()) return status;
  if (!is_voting_ && !stored_table_) {
    if (!maps_.get_map().has_format4()) return make_not_voting_error();
    return CopyClaims::Reply{.has_table = false};
  }
  const ClaimTable& table = stored_table_ ? *stored_table_ : table_;
  return CopyClaims::Reply{is_voting_, table.copy_claims(request.header.gateway, runtime_.now()),
                           get_history_duration()};
}

void RateLimitArbiter::run_maintenance() {
  update_membership_interval();
  activity_.expire_lists(runtime_.now());
  if (!is_voting_) return;
  if (history_start_ != TimePoint::min() && !get_history_duration()) {
    history_start_ = TimePoint::min();
    start_voting();
  }
  for (const GatewayId gateway : table_.expire_gateways(runtime_.now())) log_.erase_gateway(gateway);
}

Task<> RateLimitArbiter::catch_up() {
  TimePoint synced_time = kNever;
  // The first pass runs from the event loop, because `is_synced_` may use objects that are still under construction.
  for (Duration delay{};; delay = 5 * kRetryDelay) {
    co_await sleep_for(runtime_, delay);
    const TimePoint now = runtime_.now();
    if (synced_time == kNever && is_synced_(group_)) synced_time = now;
    if (co_await copy_from_members()) break;
    // The gateways get no limit share for two steps after `history_start_`, so the other members have one more to
    // return.
    const Duration timeout = maps_.get_map().has_format4() ? kHoldDuration + qos::kProfileStep : kClaimLifetime;
    if (synced_time < runtime_.now() - timeout) {
      history_start_ = std::max(history_start_, synced_time + get_hold_duration(max_lease_));
      break;
    }
  }
  start_voting();
}

Task<bool> RateLimitArbiter::copy_from_members() {
  const Group group = maps_.get_map().groups[group_];
  const Epoch epoch = maps_.get_map().get_group_epoch(group_);
  rpc::CallSet<CopyClaims> calls(maps_.get_client());
  const auto request_page = [&](std::uint32_t slot, GatewayId last_gateway) {
    rpc::Peer& peer = maps_.get_node_peer(group.disks[slot].node);
    if (peer.check_responsive(kCopyTimeout)) calls.start_call(slot, peer, {.header = {group_, epoch, last_gateway}});
  };
  for (std::uint32_t slot = 0; slot < kGroupSize; ++slot) {
    if (group.disks[slot].node != self_) request_page(slot, 0);
  }

  // Stored claims have renewed leases, and may be those of gateways that ended long ago. They are the last resort.
  ClaimTable recovered = stored_table_.value_or(ClaimTable());
  std::bitset<kGroupSize> complete;
  std::bitset<kGroupSize> not_voting;
  std::bitset<kGroupSize> without_table;
  while ((complete & ~not_voting).count() < kMajority) {
    const auto outcome = co_await calls.wait_for_outcome(runtime_.now() + kCopyTimeout);
    if (maps_.get_map().get_group_epoch(group_) != epoch) co_return false;
    if (!outcome) break;
    const auto& [slot, page] = *outcome;
    if (absl::IsFailedPrecondition(page.status())) maps_.synchronize_with(group.disks[slot].node);
    if (!page.ok()) continue;
    if (const std::optional<Duration> duration = page->history_duration)
      history_start_ = std::max(history_start_, runtime_.now() - *duration);
    if (!page->has_table) without_table.set(slot);
    if (!page->is_voting) not_voting.set(slot);
    (page->is_voting ? table_ : recovered).merge_claims(page->gateways, runtime_.now());
    if (page->gateways.empty()) {
      complete.set(slot);
    } else {
      request_page(slot, page->gateways.back().gateway);
    }
  }
  if ((complete & ~not_voting).count() >= kMajority) co_return true;
  // An absent member may hold the only copy of a claim. Before an upgrade is finalized, waiting would take a window.
  if (maps_.get_map().has_format4() && complete.count() < kGroupSize - 1) co_return false;
  if ((complete & ~without_table).count() + (stored_table_ ? 1 : 0) < kRecoveryQuorum) co_return false;
  const TimePoint now = runtime_.now();
  for (ClaimList page = recovered.copy_claims(0, now); !page.empty();
       page = recovered.copy_claims(page.back().gateway, now)) {
    table_.merge_claims(page, now);
  }
  co_return true;
}

}  // namespace tierq::share
