#include "server/s3/browser/unsigned_requests.h"

#include <algorithm>
#include <array>

#include "server/s3/handlers.h"
#include "server/s3/object/stored_fields.h"

namespace tierq::s3 {
namespace {

constexpr auto kPublicHandlers =
    std::to_array<OperationHandler*>({get_object, get_object_part, head_bucket, list_objects_v1, list_objects_v2});

Status make_private_bucket_error() {
  return make_error(kAccessDenied, "the request is not signed, and the bucket is not public");
}

}  // namespace

Task<Status> check_preflight(const Request& request, Authenticator& authenticator, AccessCache& access,
                             http::ResponseHead& head, TimePoint arrival_time) {
  constexpr ErrorType kAccessForbidden{403, "AccessForbidden"};
  if (!request.find_field("origin") || !request.find_field("access-control-request-method"))
    co_return make_error({400, "BadRequest"}, "OPTIONS needs Origin and Access-Control-Request-Method");
  const Result<RequestOptions> options = parse_request_options(request, arrival_time);
  if (!options.ok()) co_return options.status();
  const Result<const Tenant*> tenant = request.get_owner_name().empty() ? authenticator.find_presigning_tenant(request)
                                                                        : access.find_tenant(request.get_owner_name());
  if (!tenant.ok()) co_return tenant.status();
  if (*tenant == nullptr)
    co_return make_error(kAccessForbidden, "a preflight must name a tenant, by a presigned URL or as /TENANT:BUCKET");
  const auto bucket =
      co_await access.find_access((*tenant)->id, request.get_name().bucket, /*is_trusted=*/false, options->deadline);
  if (!bucket.ok()) co_return bucket.status();
  if (add_cors_fields(head, (*bucket)->cors_rules, request)) co_return absl::OkStatus();
  co_return make_error(kAccessForbidden, "no CORS rule of the bucket allows this origin, method and header fields");
}

// The request may wait for admission while the bucket becomes private and gets new objects. Its errors would show their
// names too.
Task<Result<Response>> run_anonymous_operation(Operation& operation, OperationHandler* handler) {
  if (std::ranges::count(kPublicHandlers, handler) == 0 ||
      std::ranges::any_of(operation.request.get_parameters(), is_override_parameter, &Parameter::name)) {
    co_return make_error(kAccessDenied,
                         "an unsigned request may only read and list objects, without response-* parameters");
  }
  const std::string& bucket = operation.get_name().bucket;
  const auto access = co_await operation.access.find_access(operation.identity.tenant, bucket, /*is_trusted=*/false,
                                                            operation.store.make_deadline());
  if (!access.ok()) co_return access.status();
  if (!(*access)->is_public) co_return make_private_bucket_error();
  Result<Response> response = co_await handler(operation);
  if (is_busy(response.status())) co_return response;
  // The first stripe of a multipart object waits for admission only when it is read. A read of 0 bytes consumes
  // nothing.
  if (response.ok() && response->stream) {
    if (Status status = (co_await response->stream->read_some(0)).status(); !status.ok()) response = status;
  }
  const Result<bool> is_public = co_await operation.access.check_bucket_public(operation.store, bucket);
  if (!is_public.ok()) co_return is_public.status();
  if (!*is_public) co_return make_private_bucket_error();
  co_return response;
}

}  // namespace tierq::s3
