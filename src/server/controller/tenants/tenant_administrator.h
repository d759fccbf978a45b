#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "server/controller/leader.h"
#include "server/controller/recovery/rollback_detector.h"
#include "server/controller/tenants/tenant_remover.h"

namespace tierq {

// Answers the requests to change tenants, for one term. A change starts only from a state that the nodes have
// confirmed, and succeeds only once enough of them have stored it; see docs/developers/control-plane.md, "Tenants".
class TenantAdministrator {
 public:
  // `signal` is notified when `take_proposal` may have a value.
  TenantAdministrator(Runtime& runtime, const ControlState& state, const RollbackDetector& detector, Leader& leader,
                      TenantRemover& remover, Signal& signal)
      : runtime_(runtime), state_(state), detector_(detector), leader_(leader), remover_(remover), signal_(signal) {}

  // If the term ends first, the request gets no reply and its client repeats it.
  void start_change(control::ChangeTenants request, rpc::Responder<control::ChangeTenants> responder);

  // Returns no value if nothing is due.
  std::optional<Proposal> take_proposal();

 private:
  using CommitCallback = std::function<void(Result<control::TenantList>)>;

  Task<> answer_request(control::ChangeTenants request, rpc::Responder<control::ChangeTenants> responder);
  Task<Result<control::TenantList>> commit_change(const control::ChangeTenants& request);

  // Whether `request` only repeats additions and removals of `unconfirmed_changes_` that are still in effect.
  [[nodiscard]] bool is_repetition(const control::ChangeTenants& request) const;
  void record_outcome(const control::ChangeTenants& request, bool is_stored);

  // The tenants that `request` would remove without `deletes_objects`.
  [[nodiscard]] std::vector<Tenant> list_guarded_tenants(const control::ChangeTenants& request) const;

  // Requires `tenants` to be in `fence_counts_`. After success, they have no object and can get none.
  Task<Status> check_empty_behind_fence(const std::vector<Tenant>& tenants);

  // Waits until `quorum` members of every group have stored the current version of the table.
  Task<Status> wait_until_stored(std::size_t quorum);

  std::optional<Proposal> propose_change(const control::ChangeTenants& request,
                                         const std::vector<Tenant>& empty_tenants, const CommitCallback& on_done);
  [[nodiscard]] std::optional<Proposal> propose_fences() const;

  // Fences those changed tenants of `delta` that are in `fence_counts_`.
  [[nodiscard]] StateChange make_change(TenantDelta delta, SettingsChange settings) const;

  Runtime& runtime_;
  const ControlState& state_;
  const RollbackDetector& detector_;
  Leader& leader_;
  TenantRemover& remover_;
  Signal& signal_;
  std::size_t request_count_ = 0;

  // The number of running requests that need each tenant's fence. Any other fence is lifted, an earlier term's too.
  std::map<TenantId, std::size_t> fence_counts_;

  // By name, the encoded additions and removals that were committed, but whose request failed for lack of nodes.
  std::map<std::string, Bytes> unconfirmed_changes_;

  std::deque<absl::AnyInvocable<std::optional<Proposal>()>> commits_;
  TaskScope tasks_;
};

}  // namespace tierq
