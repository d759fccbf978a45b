#pragma once

#include <memory>
#include <string>

#include "base/result.h"
#include "server/s3/auth/authenticator.h"
#include "server/s3/job_claimer.h"
#include "server/s3/s3_config.h"

namespace tierq {

class Gateway;
class RealRuntime;
class TenantReporter;

namespace s3 {

// These find a tenant by an access key, and by its name. `gateway` outlives the result.
TenantLookup make_tenant_lookup(Gateway& gateway);
TenantLookup make_named_tenant_lookup(const Gateway& gateway);
JobEnvironment make_job_environment(Gateway& gateway);

}  // namespace s3

// Serves the S3 API until it is destroyed. Destruction cancels the requests in progress.
class S3Server {
 public:
  // `runtime`, `gateway` and `reporter` outlive the server. Fails if the address cannot be bound or a TLS file cannot
  // be loaded.
  static Result<std::unique_ptr<S3Server>> start(const S3Config& config, RealRuntime& runtime, Gateway& gateway,
                                                 TenantReporter* reporter = nullptr);

  virtual ~S3Server() = default;

  // The bound "host:port".
  [[nodiscard]] virtual std::string get_address() const = 0;

  // Stops accepting, and closes each connection after its current request.
  virtual void start_drain() = 0;
  [[nodiscard]] virtual bool has_connections() const = 0;
};

}  // namespace tierq
