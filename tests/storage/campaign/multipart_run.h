#pragma once

#include <functional>
#include <string>

#include "storage/campaign/campaign.h"
#include "storage/campaign/s3_connection.h"

namespace tierq::campaign {

// The base of the simulations in which one tenant with a quota uses multipart uploads.
class MultipartRun {
 public:
  using Function = std::function<CampaignResult(SimCluster&, Tenant, Random&)>;

  MultipartRun(SimCluster& cluster, Tenant tenant, Random& random)
      : cluster_(cluster), simulator_(cluster.get_simulator()), tenant_(std::move(tenant)), random_(random) {}

  // Starts a cluster with two gateways, adds the tenant, and calls `run`.
  static CampaignResult run_simulation(std::uint64_t seed, std::optional<std::size_t> node_count, const Function& run);

 protected:
  static Bytes make_completion(std::uint64_t part_number, std::string_view etag);

  Task<S3Response> start_request(S3Request request, std::size_t gateway);
  S3Response send_request(const S3Request& request, std::size_t gateway) {
    return simulator_.run_task(start_request(request, gateway));
  }

  // Sets the action and the name of `change`.
  Status change_tenant(TenantChange change);
  Status set_quota(std::uint64_t byte_count) { return change_tenant({.terms = {.quota_bytes = byte_count}}); }

  // Adds `violation` if a key of the tenant starts with `prefix`.
  void check_prefix_empty(const Bytes& prefix, const std::string& violation);
  void add_violation(const std::string& description) { result_.add_failure(absl::InternalError(description)); }

  SimCluster& cluster_;
  Simulator& simulator_;
  Tenant tenant_;
  Random& random_;
  CampaignResult result_;

 private:
  s3::DigestFactory digests_;
};

}  // namespace tierq::campaign
