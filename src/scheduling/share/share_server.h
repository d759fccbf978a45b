#pragma once

#include <deque>
#include <functional>
#include <map>

#include "control/client/map_client.h"
#include "net/rpc/server.h"
#include "runtime/pause_detector.h"
#include "scheduling/share/rate_limit/limit_broker.h"
#include "scheduling/share/rate_limit/raise_tracker.h"
#include "scheduling/share/rate_limit/rate_limit_arbiter.h"
#include "tierq/qos/sequencer.h"

namespace tierq {

// A node's side of the tenant shares (docs/developers/scheduling.md): it runs sequencers and brokers, and records the
// limit share claims.
class ShareServer {
 public:
  // `maps` holds a map that has groups and includes the registration of this process. After this object is destroyed,
  // `server` must dispatch no request and `storage` must call no callback.
  ShareServer(NodeId self, MapClient& maps, const TenantTable& tenants, share::RaiseTracker& raises, Storage& storage,
              rpc::Server& server, const std::function<bool(GroupId)>& is_synced);
  ShareServer(const ShareServer&) = delete;
  ShareServer& operator=(const ShareServer&) = delete;

  // Fault injection: discards reports to the sequencers with this probability, and with them every grant and share.
  // Limit share claims grant no rate and are not affected.
  void set_drop_probability(double probability) { drop_probability_ = probability; }

 private:
  Result<share::RateLimitArbiter*> find_arbiter(GroupId group);
  void write_claims(const share::WriteClaims& request, const rpc::Responder<share::WriteClaims>& responder);
  void exchange_tokens(const share::ExchangeTokens& request, const rpc::Responder<share::ExchangeTokens>& responder);
  [[nodiscard]] Status check_request_age() const;
  Task<> run_maintenance();

  MapClient& maps_;
  Runtime& runtime_;
  const TenantTable& tenants_;
  share::RaiseTracker& raises_;
  PauseDetector pauses_;
  double drop_probability_ = 0;
  std::map<GroupId, qos::Sequencer> sequencers_;

  std::deque<share::RateLimitArbiter> arbiters_;
  std::map<GroupId, share::LimitBroker> brokers_;  // Each from its first request on.
  TaskScope tasks_;
};

}  // namespace tierq
