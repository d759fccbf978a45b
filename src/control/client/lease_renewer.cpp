#include "control/client/lease_renewer.h"

#include "control/client/controller_link.h"
#include "control/placement/salvage.h"

namespace tierq {
namespace {

// The rest of a lease outlasts an election.
constexpr Duration kRenewalInterval = kLeaseDuration / 5;

constexpr Duration kRetryDelay = 250ms;

}  // namespace

LeaseRenewer::LeaseRenewer(MapClient& maps)
    : maps_(maps), runtime_(maps.get_client().get_runtime()), leader_signal_(runtime_), map_signal_(runtime_) {
  maps.require_own_lease();
  maps.get_controller_link().add_listener([this] { leader_signal_.notify(); });
  maps.add_listener([this] { map_signal_.notify(); });
  scope_.spawn(run_renewals());
}

Task<> LeaseRenewer::run_renewals() {
  while (true) {
    const TimePoint start_time = runtime_.now();
    rpc::Peer* peer = maps_.get_controller_link().get_peer();
    const bool is_renewed = peer != nullptr && co_await renew_lease(*peer);
    co_await leader_signal_.wait_until(start_time + (is_renewed ? kRenewalInterval : kRetryDelay));
  }
}

Task<bool> LeaseRenewer::renew_lease(rpc::Peer& leader) {
  const TimePoint send_time = runtime_.now();
  const TimePoint deadline = send_time + maps_.get_retry_budget().extend_timeout(kRenewalInterval);
  const auto reply = co_await rpc::call(leader, control::RenewLease{}, deadline);
  if (!reply.ok()) co_return false;
  while (maps_.get_map().epoch < reply->epoch) {
    if (!co_await map_signal_.wait_until(deadline)) co_return false;
  }
  maps_.extend_lease(send_time + kLeaseDuration);
  co_return true;
}

}  // namespace tierq
