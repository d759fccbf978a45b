#include "storage/campaign/multipart_run.h"

#include "runtime/storage_keys.h"
#include "scheduling/registry/policies.h"

namespace tierq::campaign {

CampaignResult MultipartRun::run_simulation(std::uint64_t seed, std::optional<std::size_t> node_count,
                                            const Function& run) {
  Random random(seed);
  SimClusterConfig config{.simulator = {.seed = random.draw_bits()},
                          .gateway_count = 2,
                          .controller_count = 1,
                          .serves_s3 = true,
                          .reports_usage = true};
  config.node_count = node_count.value_or(config.node_count);
  config.node.disk_count = 1;
  config.controller.groups_per_disk = 4;
  const std::unique_ptr<Policy> policy = make_policy("tierq").value();
  SimCluster cluster(config, *policy);
  if (Status status = cluster.start(); !status.ok()) return {status};
  Result<Tenant> tenant = cluster.add_tenant("tenant");
  if (!tenant.ok()) return {tenant.status()};
  return run(cluster, std::move(*tenant), random);
}

Bytes MultipartRun::make_completion(std::uint64_t part_number, std::string_view etag) {
  return fmt::format(
      "<CompleteMultipartUpload><Part><PartNumber>{}</PartNumber><ETag>{}</ETag></Part></CompleteMultipartUpload>",
      part_number, etag);
}

Task<S3Response> MultipartRun::start_request(S3Request request, std::size_t gateway) {
  S3Response response =
      co_await send_s3_request(simulator_.get_supervisor(), digests_, cluster_.get_s3_address(gateway),
                               {tenant_.access_key, tenant_.secret_key}, std::move(request), 10s);
  ++result_.attempt_count;
  if (response.is_success()) ++result_.success_count;
  co_return response;
}

Status MultipartRun::change_tenant(TenantChange change) {
  change.action = TenantAction::kSet;
  change.name = tenant_.name;
  return simulator_.run_task(cluster_.get_admin().change_tenants({change})).status();
}

void MultipartRun::check_prefix_empty(const Bytes& prefix, const std::string& violation) {
  const RequestContext context{.tenant = tenant_.id, .deadline = cluster_.get_gateway_process(0).now() + 10s};
  const Result<ListPage> page = simulator_.run_task(
      cluster_.get_gateway(0).get_objects().list_objects(context, {prefix, get_prefix_end(prefix)}, 100));
  result_.add_failure(page.status());
  if (page.ok() && !page->objects.empty()) add_violation(violation);
}

}  // namespace tierq::campaign
