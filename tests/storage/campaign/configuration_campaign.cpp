#include "storage/campaign/configuration_campaign.h"

#include "scheduling/registry/policies.h"
#include "storage/campaign/fault_schedule.h"
#include "storage/campaign/s3_connection.h"

namespace tierq::campaign {
namespace {

constexpr int kFaultCount = 16;
constexpr int kObjectWorkerCount = 6;
constexpr Duration kRequestTimeout = 2s;
constexpr Duration kConvergenceTimeout = 120s;
constexpr Duration kPassTimeout = 10s;

constexpr const char* kExpiringTag = "state=old";
constexpr const char* kRules =
    "<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter><Tag><Key>state</Key><Value>old</Value></Tag>"
    "</Filter><Expiration><Date>2000-01-01T00:00:00Z</Date></Expiration></Rule></LifecycleConfiguration>";
constexpr const char* kOtherTags = "<Tagging><TagSet><Tag><Key>state</Key><Value>kept</Value></Tag></TagSet></Tagging>";
constexpr const char* kCorsRules =
    "<CORSConfiguration><CORSRule><AllowedOrigin>*</AllowedOrigin><AllowedMethod>GET</AllowedMethod></CORSRule>"
    "</CORSConfiguration>";

// A request without a definite outcome may apply at any later time. So a worker then abandons its key or bucket, and
// every other one has a known state.
class ConfigurationRun {
 public:
  ConfigurationRun(SimCluster& cluster, const SimClusterConfig& config, Tenant tenant, Random& random)
      : cluster_(cluster),
        simulator_(cluster.get_simulator()),
        tenant_(std::move(tenant)),
        random_(random),
        checker_(cluster, config, tenant_.id),
        faults_(cluster, config, checker_, random.draw_bits(),
                {.on_stop = [](std::size_t /*gateway*/) {}, .on_start = [](std::size_t /*gateway*/) {}}) {}

  CampaignResult run_and_summarize() {
    result_.add_failure(run_faults());
    if (result_.status.ok()) check_objects();
    workers_.cancel_all();
    simulator_.cancel_all_tasks();
    result_.trace_hash = simulator_.get_trace_hash();
    return result_;
  }

 private:
  Status run_faults() {
    if (!simulator_.run_task(send_request({"PUT", "/bucket"})).is_success())
      return absl::InternalError("the bucket could not be created");
    for (int index = 0; index < kObjectWorkerCount; ++index)
      workers_.spawn(repeat_step(&ConfigurationRun::race_expiry));
    workers_.spawn(repeat_step(&ConfigurationRun::start_pass));
    workers_.spawn(repeat_step(&ConfigurationRun::change_access));
    for (int index = 0; index < kFaultCount; ++index) {
      simulator_.run_for(random_.draw_duration(0ms, 1s));
      random_.draw_bool(0.3) ? faults_.interrupt_gateway() : faults_.apply_random_fault();
    }
    if (Status status = faults_.end_all_faults(); !status.ok()) return status;
    // A gateway with a skewed clock refuses every signature.
    for (std::size_t gateway = 0; gateway < cluster_.get_gateway_count(); ++gateway)
      cluster_.get_gateway_process(gateway).set_wall_clock_skew(0s);
    simulator_.run_for(2s);
    is_running_ = false;
    if (!simulator_.run_until([&] { return workers_.is_empty(); }, kConvergenceTimeout))
      return absl::DeadlineExceededError("a worker did not end");
    return cluster_.wait_until_settled(kConvergenceTimeout);
  }

  Task<> repeat_step(Task<> (ConfigurationRun::*run_step)()) {
    while (is_running_) {
      co_await (this->*run_step)();
      co_await sleep_for(simulator_.get_supervisor(), random_.draw_duration(1ms, 100ms));
    }
  }

  // Storing the rules starts a pass on the request's gateway, and ends the previous one.
  Task<> start_pass() {
    co_await send_request({"PUT", "/bucket?lifecycle=", kRules});
    co_await sleep_for(simulator_.get_supervisor(), random_.draw_duration(100ms, 600ms));
  }

  // Writes an object that the rule selects. It then leaves it, replaces it, or changes its tags.
  Task<> race_expiry() {
    const std::string path = fmt::format("/bucket/{}", name_count_++);
    Bytes body = draw_body();
    if (!co_await write_expiring_object(path, body)) co_return;
    co_await sleep_for(simulator_.get_supervisor(), random_.draw_duration(0ms, 300ms));
    const double choice = random_.draw_fraction();
    if (choice < 0.2) {
      expected_bodies_[path] = std::nullopt;
    } else if (choice < 0.6) {
      body = draw_body();
      const S3Request request{"PUT", path, body};
      if ((co_await send_request(request)).is_success()) expected_bodies_[path] = body;
    } else {
      const S3Request request =
          choice < 0.8 ? S3Request{"PUT", path + "?tagging=", kOtherTags} : S3Request{"DELETE", path + "?tagging="};
      const S3Response response = co_await send_request(request);
      if (response.is_success()) expected_bodies_[path] = body;
      if (response.status == 404) expected_bodies_[path] = std::nullopt;
    }
  }

  Task<bool> write_expiring_object(std::string path, Bytes body) {
    S3Request request{"PUT", path, body};
    request.fields["x-amz-tagging"] = kExpiringTag;
    if (random_.draw_bool(0.7)) co_return (co_await send_request(request)).is_success();
    request = {"POST", path + "?uploads=", "", request.fields};
    const std::string upload_id = (co_await send_request(request)).find_element("UploadId");
    if (upload_id.empty()) co_return false;
    request = {"PUT", fmt::format("{}?partNumber=1&uploadId={}", path, upload_id), body};
    const S3Response part = co_await send_request(request);
    if (!part.is_success()) co_return false;
    request = {"POST", fmt::format("{}?uploadId={}", path, upload_id),
               fmt::format("<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>{}</ETag></Part>"
                           "</CompleteMultipartUpload>",
                           part.etag)};
    co_return !(co_await send_request(request)).find_element("ETag").empty();
  }

  // Makes a new bucket public, or gives it CORS rules, and undoes that.
  Task<> change_access() {
    const std::string bucket = fmt::format("site-{}", name_count_++);
    const S3Request creation{"PUT", "/" + bucket};
    if (!(co_await send_request(creation)).is_success()) co_return;
    const bool is_acl = random_.draw_bool(0.5);
    S3Request probe{is_acl ? "GET" : "OPTIONS", fmt::format("/{}:{}", tenant_.name, bucket)};
    if (!is_acl) probe.fields = {{"origin", "https://example.org"}, {"access-control-request-method", "GET"}};
    for (const bool is_allowed : {true, false}) {
      S3Request change{"PUT", creation.target + (is_acl ? "?acl=" : "?cors=")};
      if (is_acl) {
        change.fields["x-amz-acl"] = is_allowed ? "public-read" : "private";
      } else if (is_allowed) {
        change.body = kCorsRules;
      } else {
        change.method = "DELETE";
      }
      if (!(co_await send_request(change)).is_success()) co_return;
      for (std::size_t gateway = 0; gateway < cluster_.get_gateway_count(); ++gateway) {
        const int status = (co_await send_to_gateway(probe, gateway, {})).status;
        if (status == (is_allowed ? 403 : 200))
          add_violation(fmt::format("{} {} got {} after {}", probe.method, probe.target, status, change.target));
      }
    }
  }

  void check_objects() {
    if (!repeat_request({"PUT", "/bucket?lifecycle=", kRules}).is_success()) add_violation("the rules were refused");
    simulator_.run_for(kPassTimeout);
    for (const auto& [path, body] : expected_bodies_) {
      const S3Response response = repeat_request({"GET", path});
      ++result_.write_check_count;
      if (body && (response.status != 200 || response.body != *body))
        add_violation(fmt::format("{} got {} or other bytes, but no rule selects it", path, response.status));
      if (!body && response.status != 404)
        add_violation(fmt::format("{} has expired, but got {}", path, response.status));
    }
  }

  // A gateway may still use a connection that a fault has broken.
  S3Response repeat_request(const S3Request& request) {
    S3Response response;
    for (int attempt = 0; attempt < 5 && (response.status == 0 || response.status == 503); ++attempt)
      response = simulator_.run_task(send_request(request));
    return response;
  }

  Bytes draw_body() {
    const std::uint64_t size = random_.draw_bool(0.05) ? kStripeSize + 1 : random_.draw_below(64 * kKiB);
    return fmt::format("{:x}", random_.draw_bits()) + Bytes(size, 'x');
  }

  Task<S3Response> send_request(S3Request request) {
    return send_to_gateway(std::move(request), random_.draw_below(cluster_.get_gateway_count()),
                           {tenant_.access_key, tenant_.secret_key});
  }

  Task<S3Response> send_to_gateway(S3Request request, std::size_t gateway, s3::Credentials credentials) {
    S3Response response =
        co_await send_s3_request(simulator_.get_supervisor(), digests_, cluster_.get_s3_address(gateway),
                                 std::move(credentials), std::move(request), kRequestTimeout);
    ++result_.attempt_count;
    if (response.is_success()) ++result_.success_count;
    co_return response;
  }

  void add_violation(const std::string& description) { result_.add_failure(absl::InternalError(description)); }

  SimCluster& cluster_;
  Simulator& simulator_;
  Tenant tenant_;
  Random& random_;
  DurabilityChecker checker_;
  FaultSchedule faults_;
  s3::DigestFactory digests_;
  std::map<std::string, std::optional<Bytes>> expected_bodies_;  // By path. No value if the object must expire.
  int name_count_ = 0;
  bool is_running_ = true;
  CampaignResult result_;
  TaskScope workers_;
};

}  // namespace

SimClusterConfig draw_s3_cluster_config(Random& random) {
  SimClusterConfig config{.simulator = {.seed = random.draw_bits()},
                          .node_count = 10 + random.draw_below(4),
                          .gateway_count = 2 + random.draw_below(2),
                          .serves_s3 = true};
  config.node.disk_count = 1;
  config.controller.groups_per_disk = static_cast<std::uint32_t>(1 + random.draw_below(4));
  config.controller.out_timeout = random.draw_duration(500ms, 3s);
  config.controller.mass_failure_timeout = random.draw_duration(3s, 10s);
  config.storage.maximum_sync_latency = random.draw_duration(200us, 20ms);
  return config;
}

CampaignResult run_configuration_campaign(std::uint64_t seed) {
  Random random(seed);
  const SimClusterConfig config = draw_s3_cluster_config(random);
  const std::unique_ptr<Policy> policy = make_policy("tierq").value();
  SimCluster cluster(config, *policy);
  if (Status status = cluster.start(); !status.ok()) return {status};
  Result<Tenant> tenant = cluster.add_tenant("campaign");
  if (!tenant.ok()) return {tenant.status()};
  const TenantChange change{.action = TenantAction::kSetClass,
                            .name = tenant->name,
                            .traffic_class = {.name = std::string(kAnonymousClassName), .limit = ClassRate{1000}}};
  const auto changed = cluster.get_simulator().run_task(cluster.get_admin().change_tenants({change}));
  if (!changed.ok()) return {changed.status()};
  cluster.get_simulator().run_for(1s);
  return ConfigurationRun(cluster, config, std::move(*tenant), random).run_and_summarize();
}

}  // namespace tierq::campaign
