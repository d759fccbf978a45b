// Sequences of requests to a simulated cluster. An input is a series of message types, each followed by a body. One
// cluster serves all inputs, because starting it takes a hundred times as long as a request.
#include <concepts>

#include "base/check.h"
#include "bench/sim_cluster/sim_cluster.h"
#include "control/client/messages.h"
#include "fuzz/fuzz_target.h"
#include "net/native/messages.h"
#include "net/rpc/call.h"
#include "scheduling/registry/policies.h"

namespace tierq::fuzz {
namespace {

template <typename... Requests>
Bytes encode_series(const Requests&... requests) {
  return ((wire::encode(Requests::kType) + wire::encode(requests)) + ...);
}

// Calls `send` with each request of `input`, up to the first that is malformed or not one of `Requests`.
template <typename... Requests>
void visit_series(std::string_view input, auto send) {
  constexpr int kMaxRequestCount = 8;
  MessageType type{};
  const auto try_request = [&]<typename Request>(Request request) {
    if (type != Request::kType || !wire::consume_encoded(input, request)) return false;
    send(std::move(request));
    return true;
  };
  for (int count = 0; count < kMaxRequestCount && wire::consume_encoded(input, type); ++count) {
    if (!(try_request(Requests{}) || ...)) return;
  }
}

class ClusterClient {
 public:
  ClusterClient() {
    check_invariant(cluster_.start().ok(), "the cluster does not start");
    tenant_ = *cluster_.add_tenant("first");
  }

  // Fills in the credentials and the stream id, which the fuzzer cannot guess.
  void send_native_series(std::string_view input) {
    rpc::Client client(cluster_.get_simulator().get_supervisor(), "");
    rpc::Peer& gateway = client.get_peer(cluster_.get_gateway_address(0));
    const auto challenge = call_peer(gateway, native::GetChallenge{});
    check_invariant(challenge.ok(), "the gateway no longer answers");
    native::StreamId stream_id = native::kNoStream;
    visit_series<native::GetChallenge, native::Get, native::ReadStripe, native::Put, native::WriteStripe,
                 native::Commit, native::Delete>(input, [&](auto request) {
      if constexpr (requires { request.header; }) {
        request.header.access_key = tenant_.access_key;
        request.header.proof = native::compute_proof(tenant_.secret_key, challenge->nonce);
      }
      if constexpr (requires { request.stream_id; }) request.stream_id = stream_id;
      const auto reply = call_peer(gateway, std::move(request));
      if constexpr (requires { reply->stream_id; }) stream_id = reply.ok() ? reply->stream_id : stream_id;
    });
  }

  void send_admin_series(std::string_view input) {
    rpc::Client admin_client(cluster_.get_simulator().get_supervisor(), cluster_.get_access().admin_token);
    rpc::Peer& leader = admin_client.get_peer(cluster_.get_controller(0).get_address());
    rpc::Peer& leader_as_member = cluster_.get_rpc_client().get_peer(cluster_.get_controller(0).get_address());
    bool has_sent_cursor = false;
    visit_series<control::ChangeTenants, control::ListTenants, control::ChangeNode, control::SetMaintenance,
                 control::PauseRebalance, control::WatchMap>(input, [&](auto request) {
      if constexpr (requires { request.request_id; }) request.request_id = ++request_count_;
      constexpr bool kIsFromMember = std::same_as<decltype(request), control::WatchMap>;
      if constexpr (kIsFromMember) has_sent_cursor = true;
      std::ignore = call_peer(kIsFromMember ? leader_as_member : leader, std::move(request));
    });
    // A member's cursor beyond the controllers' state is evidence of a rollback, which stops the cluster once the
    // leader has committed it.
    if (has_sent_cursor) cluster_.get_simulator().run_for(500ms);
    if (has_sent_cursor && absl::IsDataLoss(call_peer(leader, control::GetStatus{}).status())) {
      const auto recovery = cluster_.get_simulator().run_task(cluster_.get_admin().recover_state({}, false));
      check_invariant(recovery.ok() && cluster_.wait_until_serving().ok(), "the cluster does not recover");
    }
    check_invariant(call_peer(leader, control::GetStatus{}).ok(), "the controller no longer answers");
  }

 private:
  template <typename Request>
  Result<typename Request::Reply> call_peer(rpc::Peer& peer, Request request) {
    Simulator& simulator = cluster_.get_simulator();
    return simulator.run_task(rpc::call(peer, std::move(request), simulator.now() + 500ms));
  }

  std::unique_ptr<Policy> policy_ = *make_policy("tierq");
  SimCluster cluster_{{.node_count = 10,
                       .controller_count = 1,
                       .node = {.disk_count = 1, .test_mode = true},
                       .controller = {.groups_per_disk = 4}},
                      *policy_};
  Tenant tenant_;
  std::uint64_t request_count_ = 0;
};

}  // namespace

// The gateway is in test mode, in which an object of three stripes may have three bytes.
Target make_native_protocol_target() {
  const native::RequestHeader header{.key = "key", .timeout = 1s};
  return {{encode_series(native::Put{header, Layout::for_size(3), "abc"}, native::Get{header}, native::Delete{header}),
           encode_series(native::Put{header, {.size = 3, .modeled_size = 3 * kStripeSize}, "a"},
                         native::WriteStripe{.stripe = 2, .data = "c"}, native::WriteStripe{.stripe = 1, .data = "b"},
                         native::Commit{}, native::Get{header}, native::ReadStripe{.stripe = 2})},
          [client = std::make_shared<ClusterClient>()](std::string_view input) { client->send_native_series(input); }};
}

Target make_admin_protocol_target() {
  const TenantChange change =
      TenantChange::for_policy(TenantAction::kAddOrSet, "first", {.reservation = 1, .limit = 9});
  return {{encode_series(control::ChangeTenants{.changes = {change, {TenantAction::kRemove, "first"}}},
                         control::ListTenants{.name = "first"}),
           encode_series(control::ChangeNode{.node = 1}, control::SetMaintenance{.node = 1, .max_downtime = 1s},
                         control::PauseRebalance{}, control::WatchMap{})},
          [client = std::make_shared<ClusterClient>()](std::string_view input) { client->send_admin_series(input); }};
}

}  // namespace tierq::fuzz
