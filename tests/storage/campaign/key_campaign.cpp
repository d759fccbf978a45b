#include "storage/campaign/key_campaign.h"

#include <array>
#include <deque>

#include "scheduling/registry/policies.h"
#include "storage/campaign/configuration_campaign.h"
#include "storage/campaign/fault_schedule.h"
#include "storage/campaign/s3_connection.h"

namespace tierq::campaign {
namespace {

constexpr int kFaultCount = 20;
constexpr int kAdministratorCount = 3;
constexpr int kClientCount = 12;
constexpr std::size_t kRecentKeyCount = 8;  // The clients prefer this many of the latest keys.
constexpr Duration kRequestTimeout = 7s;    // Exceeds a gateway's wait for the confirmation of its table.
constexpr Duration kConvergenceTimeout = 120s;
constexpr Duration kPromisedLag = 1s;

// The key that a write gets if it must be refused.
constexpr const char* kForbiddenPath = "/bucket/inside/forbidden";

// The times are those of the simulator.
struct KeyHistory {
  s3::Credentials credentials;
  KeyScope scope;
  TimePoint addition_time;                // Of its acknowledgement.
  TimePoint removal_start_time = kNever;  // Of the first command that may have revoked the key.
  TimePoint removal_end_time = kNever;    // Of an acknowledgement.
};

enum class Access : std::uint8_t { kRead, kWrite, kReadOtherPrefix, kReadOtherBucket, kCopyFromOtherPrefix };
constexpr std::array kAccesses = {Access::kRead, Access::kWrite, Access::kReadOtherPrefix, Access::kReadOtherBucket,
                                  Access::kCopyFromOtherPrefix};

bool is_in_scope(const KeyScope& scope, Access access) {
  if (scope.is_read_only && (access == Access::kWrite || access == Access::kCopyFromOtherPrefix)) return false;
  if (access == Access::kReadOtherBucket) return scope.bucket.empty();
  return access == Access::kRead || access == Access::kWrite || scope.prefix.empty();
}

S3Request make_request(Access access, bool is_forbidden) {
  const char* written_path = is_forbidden ? kForbiddenPath : "/bucket/inside/written";
  if (access == Access::kWrite) return {"PUT", written_path, "data"};
  if (access == Access::kCopyFromOtherPrefix)
    return {"PUT", written_path, "", {{"x-amz-copy-source", "/bucket/outside/object"}}};
  if (access == Access::kReadOtherBucket) return {"GET", "/other/inside/object"};
  return {"GET", access == Access::kRead ? "/bucket/inside/object" : "/bucket/outside/object"};
}

class KeyRun {
 public:
  KeyRun(SimCluster& cluster, const SimClusterConfig& config, const Tenant& tenant, Random& random)
      : cluster_(cluster),
        simulator_(cluster.get_simulator()),
        supervisor_(simulator_.get_supervisor()),
        tenant_name_(tenant.name),
        random_(random),
        checker_(cluster, config, tenant.id),
        faults_(cluster, config, checker_, random.draw_bits(),
                {.on_stop = [](std::size_t /*gateway*/) {}, .on_start = [](std::size_t /*gateway*/) {}}),
        primary_key_(
            &keys_.emplace_back(s3::Credentials{tenant.access_key, tenant.secret_key}, KeyScope(), simulator_.now())) {}

  CampaignResult run_and_summarize() {
    result_.add_failure(run_faults());
    if (result_.status.ok()) check_all_keys();
    workers_.cancel_all();
    simulator_.cancel_all_tasks();
    result_.trace_hash = simulator_.get_trace_hash();
    return result_;
  }

 private:
  Status run_faults() {
    for (const char* path :
         {"/bucket", "/other", "/bucket/inside/object", "/bucket/outside/object", "/other/inside/object"}) {
      if (!simulator_.run_task(send_request({"PUT", path}, 0, *primary_key_)).is_success())
        return absl::InternalError(fmt::format("{} could not be created", path));
    }
    for (int index = 0; index < kAdministratorCount; ++index) workers_.spawn(repeat_step(&KeyRun::add_and_revoke_key));
    for (int index = 0; index < kClientCount; ++index) workers_.spawn(repeat_step(&KeyRun::use_random_key));
    workers_.spawn(repeat_step(&KeyRun::rotate_primary_key));
    for (int index = 0; index < kFaultCount; ++index) {
      simulator_.run_for(random_.draw_duration(0ms, 2s));
      apply_fault();
      if (random_.draw_bool(0.15)) result_.add_failure(faults_.end_all_faults());
    }
    if (Status status = faults_.end_all_faults(); !status.ok()) return status;
    for (std::size_t gateway = 0; gateway < cluster_.get_gateway_count(); ++gateway)
      cluster_.get_gateway_process(gateway).set_wall_clock_skew(0s);
    is_running_ = false;
    if (!simulator_.run_until([&] { return workers_.is_empty(); }, kConvergenceTimeout))
      return absl::DeadlineExceededError("a worker did not end");
    return cluster_.wait_until_settled(kConvergenceTimeout);
  }

  void apply_fault() {
    switch (random_.draw_below(10)) {
      case 0:
        faults_.cut_off_gateways_from_controllers();
        break;
      case 1:
        faults_.kill_controllers();
        break;
      case 2:
        faults_.restart_gateways();
        break;
      case 3:
        faults_.interrupt_gateway();
        break;
      case 4:
        isolate_gateway();
        break;
      default:
        faults_.apply_random_fault();
        break;
    }
  }

  // Only the clients still reach it, so it cannot learn of any change.
  void isolate_gateway() {
    std::vector<SimProcess*> others;
    others.reserve(cluster_.get_node_count() + cluster_.get_controller_count());
    for (NodeId node = 0; node < cluster_.get_node_count(); ++node) others.push_back(&cluster_.get_node_process(node));
    if (random_.draw_bool(0.5)) others.resize(2 + random_.draw_below(others.size() - 2));
    for (std::size_t index = 0; index < cluster_.get_controller_count(); ++index)
      others.push_back(&cluster_.get_controller_process(index));
    simulator_.get_network().add_partition(
        {&cluster_.get_gateway_process(random_.draw_below(cluster_.get_gateway_count()))}, others);
  }

  Task<> repeat_step(Task<> (KeyRun::*run_step)()) {
    while (is_running_) {
      co_await (this->*run_step)();
      co_await sleep_for(supervisor_, random_.draw_duration(1ms, 200ms));
    }
  }

  KeyScope draw_scope() {
    KeyScope scope{.is_read_only = random_.draw_bool(0.4)};
    if (random_.draw_bool(0.6)) scope.bucket = "bucket";
    if (!scope.bucket.empty() && random_.draw_bool(0.6)) scope.prefix = "inside/";
    if (random_.draw_bool(0.4))
      scope.expiry_time = supervisor_.get_wall_time().time_since_epoch() + random_.draw_duration(2s, 8s);
    return scope;
  }

  // A key whose addition fails is never used, since its secret is unknown.
  Task<> add_and_revoke_key() {
    TenantChange change{.action = TenantAction::kAddKey,
                        .name = tenant_name_,
                        .key_scope = draw_scope(),
                        .key_nonce = random_.draw_bits()};
    const Result<std::vector<Tenant>> added = co_await cluster_.get_admin().change_tenants({change});
    if (!added.ok()) co_return;
    const std::string access_key = make_access_key(added->front().id, change.key_nonce);
    KeyHistory& key = keys_.emplace_back(s3::Credentials{access_key, added->front().get_key(access_key).secret_key},
                                         change.key_scope, simulator_.now());
    co_await sleep_for(supervisor_, random_.draw_duration(0s, 5s));
    if (random_.draw_bool(0.3)) co_return;

    key.removal_start_time = simulator_.now();
    change = {.action = TenantAction::kRemoveKey, .name = tenant_name_, .access_key = access_key};
    // The manual tells operators to repeat the command. It reports a missing key only once the nodes have stored that.
    while (true) {
      const Status status = (co_await cluster_.get_admin().change_tenants({change})).status();
      if (status.ok() || absl::IsNotFound(status)) break;
      co_await sleep_for(supervisor_, 100ms);
    }
    key.removal_end_time = simulator_.now();
  }

  // A rotation that has failed may apply at any later time, so no later primary key is known to be valid.
  Task<> rotate_primary_key() {
    co_await sleep_for(supervisor_, random_.draw_duration(2s, 10s));
    primary_key_->removal_start_time = std::min(primary_key_->removal_start_time, simulator_.now());
    const TenantChange change{.action = TenantAction::kRotateKeys, .name = tenant_name_};
    const Result<std::vector<Tenant>> rotated = co_await cluster_.get_admin().change_tenants({change});
    has_failed_rotation_ |= !rotated.ok();
    if (!rotated.ok()) co_return;
    primary_key_->removal_end_time = simulator_.now();
    primary_key_ = &keys_.emplace_back(s3::Credentials{rotated->front().access_key, rotated->front().secret_key},
                                       KeyScope(), simulator_.now(), has_failed_rotation_ ? simulator_.now() : kNever);
  }

  Task<> use_random_key() {
    const std::size_t age =
        random_.draw_below(random_.draw_bool(0.8) ? std::min(kRecentKeyCount, keys_.size()) : keys_.size());
    co_await check_access(keys_[keys_.size() - 1 - age], kAccesses.at(random_.draw_below(kAccesses.size())),
                          random_.draw_below(cluster_.get_gateway_count()));
  }

  // Yields whether the response was definite.
  Task<bool> check_access(const KeyHistory& key, Access access, std::size_t gateway) {
    const SimProcess& process = cluster_.get_gateway_process(gateway);
    const TimePoint start_time = simulator_.now();
    const bool is_forbidden = !is_in_scope(key.scope, access) || start_time - kPromisedLag > key.removal_end_time;
    const bool was_expired = key.scope.is_expired(process.get_wall_time());
    const S3Request request = make_request(access, is_forbidden);
    const S3Response response = co_await send_request(request, gateway, key);
    // A fault may have set the gateway's clock meanwhile.
    const bool is_expired = key.scope.is_expired(process.get_wall_time());
    const bool is_allowed = !is_forbidden && !was_expired && !is_expired &&
                            start_time - kPromisedLag > key.addition_time && simulator_.now() < key.removal_start_time;
    const bool is_refused = response.status == 403 && response.find_element("Code") != "RequestTimeTooSkewed";
    const bool is_served = response.is_success() || response.status == 404;
    if (is_served ? is_forbidden || (was_expired && is_expired) : is_refused && is_allowed) {
      result_.add_failure(absl::InternalError(fmt::format(
          "at {:.3f} s, {} {} got {} from gateway {} with a key that was added at {:.3f} s{}: {}",
          to_seconds(start_time.time_since_epoch()), request.method, request.target, response.status, gateway,
          to_seconds(key.addition_time.time_since_epoch()),
          key.removal_end_time == kNever
              ? ""
              : fmt::format(" and revoked at {:.3f} s", to_seconds(key.removal_end_time.time_since_epoch())),
          response.body)));
    }
    if (is_served || is_refused) ++result_.write_check_count;
    co_return is_served || is_refused;
  }

  // Every gateway must now give a definite response. It may still use a connection that a fault has broken.
  void check_all_keys() {
    simulator_.run_for(2 * kPromisedLag);
    for (const KeyHistory& key : keys_) {
      for (std::size_t gateway = 0; gateway < cluster_.get_gateway_count(); ++gateway) {
        const Access access = kAccesses.at(random_.draw_below(kAccesses.size()));
        for (const Access checked_access : {Access::kRead, access}) {
          int attempt_count = 1;
          while (!simulator_.run_task(check_access(key, checked_access, gateway)) && attempt_count < 5) ++attempt_count;
          if (attempt_count == 5) result_.add_failure(absl::InternalError("a key gets errors after the faults"));
        }
      }
    }
    const Result<Tenant> tenant = simulator_.run_task(cluster_.get_admin().get_tenant(tenant_name_));
    result_.add_failure(tenant.status());
    if (!tenant.ok()) return;
    const KeyHistory key{{tenant->access_key, tenant->secret_key}};
    if (const int status = simulator_.run_task(send_request({"GET", kForbiddenPath}, 0, key)).status; status != 404)
      result_.add_failure(absl::InternalError(fmt::format("GET {} got {} instead of 404", kForbiddenPath, status)));
  }

  Task<S3Response> send_request(S3Request request, std::size_t gateway, const KeyHistory& key) {
    S3Response response = co_await send_s3_request(supervisor_, digests_, cluster_.get_s3_address(gateway),
                                                   key.credentials, std::move(request), kRequestTimeout);
    ++result_.attempt_count;
    if (response.is_success()) ++result_.success_count;
    co_return response;
  }

  SimCluster& cluster_;
  Simulator& simulator_;
  SimProcess& supervisor_;
  std::string tenant_name_;
  Random& random_;
  DurabilityChecker checker_;
  FaultSchedule faults_;
  s3::DigestFactory digests_;
  std::deque<KeyHistory> keys_;
  KeyHistory* primary_key_;
  bool has_failed_rotation_ = false;
  bool is_running_ = true;
  CampaignResult result_;
  TaskScope workers_;
};

}  // namespace

CampaignResult run_key_campaign(std::uint64_t seed) {
  Random random(seed);
  const std::unique_ptr<Policy> policy = make_policy("tierq").value();
  const SimClusterConfig config = draw_s3_cluster_config(random);
  SimCluster cluster(config, *policy);
  if (Status status = cluster.start(); !status.ok()) return {status};
  const Result<Tenant> tenant = cluster.add_tenant("campaign");
  if (!tenant.ok()) return {tenant.status()};
  return KeyRun(cluster, config, *tenant, random).run_and_summarize();
}

}  // namespace tierq::campaign
