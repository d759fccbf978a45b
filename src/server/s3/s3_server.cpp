#include "server/s3/s3_server.h"

#include "control/client/controller_link.h"
#include "net/http/server.h"
#include "runtime/real/real_runtime.h"
#include "server/gateway/gateway.h"
#include "server/gateway/object/object_store.h"
#include "server/s3/request/virtual_host.h"
#include "server/s3/service.h"

namespace tierq {
namespace {

constexpr Duration kClaimTimeout = 10s;

s3::ServiceOptions make_service_options(const S3Config& config, Gateway& gateway, TenantReporter* reporter) {
  s3::ServiceOptions options{.domains = {s3::normalize_host(config.listen_address)},
                             .jobs = s3::make_job_environment(gateway)};
  options.reporter = reporter;
  options.find_named_tenant = s3::make_named_tenant_lookup(gateway);
  for (const std::string& domain : config.domains) options.domains.push_back(s3::normalize_host(domain));
  return options;
}

class HttpS3Server final : public S3Server {
 public:
  HttpS3Server(const S3Config& config, Runtime& runtime, Gateway& gateway, TenantReporter* reporter)
      : service_(runtime, gateway.get_objects(), s3::make_tenant_lookup(gateway),
                 make_service_options(config, gateway, reporter)) {}

  Status listen(const S3Config& config, RealRuntime& runtime, ResourceScheduler& resources) {
    Result<std::unique_ptr<http::Server>> server = http::Server::start(config, runtime, service_, &resources);
    if (server.ok()) server_ = std::move(*server);
    return server.status();
  }

  [[nodiscard]] std::string get_address() const override { return server_->get_address(); }
  void start_drain() override { server_->start_drain(); }
  [[nodiscard]] bool has_connections() const override { return server_->has_connections(); }

 private:
  s3::Service service_;
  std::unique_ptr<http::Server> server_;
};

}  // namespace

s3::JobEnvironment s3::make_job_environment(Gateway& gateway) {
  return {.list_tenants = [&gateway] { return gateway.get_tenants().list_tenant_ids(); },
          .claim_jobs =
              [&gateway](control::ClaimJobs request) {
                return gateway.get_controller_link().call_controller(std::move(request), kClaimTimeout, kNever);
              }};
}

s3::TenantLookup s3::make_tenant_lookup(Gateway& gateway) {
  return [&gateway](std::string_view access_key) -> Result<const Tenant*> {
    if (!gateway.is_ready()) return make_unready_error();
    if (const Tenant* tenant = gateway.get_tenants().find_by_access_key(access_key)) return tenant;
    if (Status status = gateway.get_objects().check_keys_current(); !status.ok()) return status;
    return nullptr;
  };
}

s3::TenantLookup s3::make_named_tenant_lookup(const Gateway& gateway) {
  return [&gateway](std::string_view name) -> Result<const Tenant*> {
    if (!gateway.is_ready()) return make_unready_error();
    return gateway.get_tenants().find_by_name(name);
  };
}

Result<std::unique_ptr<S3Server>> S3Server::start(const S3Config& config, RealRuntime& runtime, Gateway& gateway,
                                                  TenantReporter* reporter) {
  auto server = std::make_unique<HttpS3Server>(config, runtime, gateway, reporter);
  if (Status status = server->listen(config, runtime, gateway.get_objects().get_resources()); !status.ok())
    return status;
  return server;
}

}  // namespace tierq
