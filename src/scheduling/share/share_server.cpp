#include "scheduling/share/share_server.h"

#include <fmt/format.h>

#include "control/client/credit_messages.h"
#include "control/placement/price.h"
#include "runtime/signal.h"

namespace tierq {

ShareServer::ShareServer(NodeId self, MapClient& maps, const TenantTable& tenants, share::RaiseTracker& raises,
                         Storage& storage, rpc::Server& server, const std::function<bool(GroupId)>& is_synced)
    : maps_(maps), runtime_(maps.get_client().get_runtime()), tenants_(tenants), raises_(raises), pauses_(runtime_) {
  for (const GroupId group : share::select_claim_groups(maps.get_map())) {
    arbiters_.emplace_back(self, group, maps, storage, is_synced);
    sequencers_.try_emplace(group, maps.get_map().disk_profile.get_unit_cost(),
                            share::kHoldDuration + share::kRoundTimeout);
  }
  server.register_handler<share::ReportFlows>([this](const share::ReportFlows& request, auto responder) {
    if (drop_probability_ > 0 && runtime_.get_random().draw_bool(drop_probability_)) return;
    const auto sequencer = sequencers_.find(request.group);
    std::optional<qos::SequencerReply> reply;
    if (sequencer != sequencers_.end() && check_request_age().ok()) {
      reply =
          request.report ? sequencer->second.process_report(*request.report, runtime_.now()) : qos::SequencerReply{};
    }
    reply ? responder.send_reply(*reply) : responder.send_error(absl::AbortedError("the report is stale or invalid"));
  });
  server.register_handler<control::GetTenantCredit>(
      [this, &maps](const control::GetTenantCredit& request, auto responder) {
        control::GetTenantCredit::Reply reply;
        for (const auto& [group, sequencer] : sequencers_) {
          if (const std::optional<Cost> credit = sequencer.get_credit(request.tenant, runtime_.now()))
            reply.credit_units = to_io_units(maps.get_map().disk_profile, *credit);
        }
        responder.send_reply(reply);
      });
  server.register_handler<share::WriteClaims>(
      [this](const share::WriteClaims& request, auto responder) { write_claims(request, responder); });
  server.register_handler<share::ExchangeTokens>(
      [this](const share::ExchangeTokens& request, auto responder) { exchange_tokens(request, responder); });
  server.register_handler<share::CopyClaims>([this](const share::CopyClaims& request, auto responder) {
    const Result<share::RateLimitArbiter*> arbiter = find_arbiter(request.header.group);
    responder.send_result(arbiter.ok() ? (*arbiter)->copy_claims(request) : arbiter.status());
  });
  tasks_.spawn(run_maintenance());
}

Result<share::RateLimitArbiter*> ShareServer::find_arbiter(GroupId group) {
  const auto arbiter = std::ranges::find(arbiters_, group, &share::RateLimitArbiter::get_group);
  if (arbiter == arbiters_.end()) return absl::InvalidArgumentError(fmt::format("group {} holds no claims", group));
  return &*arbiter;
}

void ShareServer::write_claims(const share::WriteClaims& request, const rpc::Responder<share::WriteClaims>& responder) {
  const TimePoint now = runtime_.now();
  if (request.member_deadline && now.time_since_epoch() > *request.member_deadline) {
    responder.send_reply({.member_time = now.time_since_epoch(), .is_late = true});
    return;
  }
  const Status status = check_request_age();
  const Result<share::RateLimitArbiter*> arbiter = status.ok() ? find_arbiter(request.header.group) : status;
  Result<share::WriteClaims::Reply> reply = arbiter.ok() ? (*arbiter)->write_claims(request) : arbiter.status();
  if (!reply.ok()) {
    responder.send_error(reply.status());
    return;
  }
  raises_.update_limits(now);
  reply->member_policy_version = tenants_.get_version();
  if (request.list_raises) reply->raises = raises_.list_raises(now);
  reply->has_full_raise_history = raises_.has_full_history(now);
  reply->member_time = now.time_since_epoch();
  (*arbiter)->call_when_durable([responder, reply = *std::move(reply)](const Status& log_status) {
    log_status.ok() ? responder.send_reply(reply) : responder.send_error(log_status);
  });
}

void ShareServer::exchange_tokens(const share::ExchangeTokens& request,
                                  const rpc::Responder<share::ExchangeTokens>& responder) {
  Status status = check_request_age();
  if (status.ok()) status = find_arbiter(request.group).status();
  if (!status.ok() || request.session == 0) {
    status.ok() ? responder.send_reply({}) : responder.send_error(status);
    return;
  }
  brokers_.try_emplace(request.group, request.group, maps_, tenants_).first->second.exchange_tokens(request, responder);
}

// A write that waited in its socket through a pause would renew the lease of a gateway that has died since, and readers
// would count that gateway's claims for another window. A report or an exchange would take grants that nobody waits
// for.
Status ShareServer::check_request_age() const {
  if (pauses_.get_recent_pause() < share::kRoundTimeout) return absl::OkStatus();
  return absl::UnavailableError("the node was paused for longer than the request's timeout");
}

Task<> ShareServer::run_maintenance() {
  for (;;) {
    co_await sleep_until(runtime_, runtime_.get_next_tick(2 * share::kRenewalInterval));
    for (auto& [group, sequencer] : sequencers_) sequencer.expire_clients(runtime_.now());
    raises_.update_limits(runtime_.now());
    for (auto& [group, broker] : brokers_) broker.update_tenants();
    for (share::RateLimitArbiter& arbiter : arbiters_) arbiter.run_maintenance();
  }
}

}  // namespace tierq
