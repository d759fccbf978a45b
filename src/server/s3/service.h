#pragma once

#include "server/gateway/tenant_reporter.h"
#include "server/s3/auth/authenticator.h"
#include "server/s3/browser/access_cache.h"
#include "server/s3/bucket/bucket_cache.h"
#include "server/s3/bucket/lifecycle_runner.h"
#include "server/s3/multipart/manifest_verifier.h"
#include "server/s3/multipart/part_collector.h"
#include "server/s3/request/md5_batcher.h"

namespace tierq::s3 {

class FormUpload;
struct Response;
class ResponseHeartbeat;

struct ServiceOptions {
  std::vector<std::string> domains;  // Normalized; see `find_host_bucket`.
  JobEnvironment jobs;
  TenantReporter* reporter = nullptr;  // Outlives the service.
  TenantLookup find_named_tenant;      // Takes a tenant's name instead of an access key.
};

// The S3 API over an object service. It does no I/O of its own, so it runs on either runtime.
class Service final : public http::Handler {
 public:
  // `runtime` and `objects` outlive the service.
  Service(Runtime& runtime, ObjectService& objects, TenantLookup find_tenant, ServiceOptions options = {})
      : runtime_(runtime),
        objects_(objects),
        domains_(std::move(options.domains)),
        reporter_(options.reporter),
        authenticator_(digests_, std::move(find_tenant)),
        collector_(runtime, objects, buckets_, options.jobs),
        access_(runtime, objects, buckets_, std::move(options.find_named_tenant)),
        lifecycle_(runtime, objects, buckets_, collector_, std::move(options.jobs)) {}

  Task<> handle_exchange(http::Exchange& exchange) override;
  [[nodiscard]] std::string_view get_eviction_response() const override;

 private:
  // After an error, nothing but the heartbeat has been sent, unless it `has_started_body`.
  Task<Status> run_operation(http::Exchange& exchange, ResponseHeartbeat& heartbeat, RequestWait& wait,
                             std::string_view request_id);

  // Adds the CORS fields to `common_head`. Unless `form` is null, it replaces `request` by the form's PutObject.
  Task<Status> prepare_browser_request(Request& request, const Identity& identity, FormUpload* form,
                                       http::ResponseHead& common_head, TimePoint deadline);
  Task<Status> send_response(http::Exchange& exchange, ResponseHeartbeat& heartbeat, Response response,
                             const RequestWait& wait, std::string_view request_id);

  Runtime& runtime_;
  ObjectService& objects_;
  std::vector<std::string> domains_;
  TenantReporter* reporter_;
  DigestFactory digests_;
  Md5Batcher md5_batcher_{runtime_};
  Authenticator authenticator_;
  BucketCache buckets_;
  ManifestVerifier manifests_{buckets_};
  PartCollector collector_;
  AccessCache access_;
  LifecycleRunner lifecycle_;
};

}  // namespace tierq::s3
