#include "server/s3/auth/authenticator.h"

#include "server/s3/auth/signature_v2.h"
#include "server/s3/request/error.h"

namespace tierq::s3 {

Result<Identity> make_identity(const Tenant& tenant, KeyView key, WallTime now) {
  if (key.scope.is_expired(now)) return make_error(kAccessDenied, "the access key has expired");
  return Identity{.tenant = tenant.id,
                  .tenant_name = tenant.name,
                  .scope = key.scope,
                  .traffic_class = tenant.policy.find_class_index(key.scope.class_name).value_or(0),
                  .secret_key = key.secret_key};
}

Result<Identity> Authenticator::authenticate_request(const Request& request, WallTime now) {
  if (const auto authorization = request.find_field("authorization")) {
    return authorization->starts_with("AWS ") ? authenticate_v2(request, now) : authenticate_v4(request, now);
  }
  if (request.find_parameter("X-Amz-Algorithm")) return authenticate_v4(request, now);
  if (request.find_parameter("AWSAccessKeyId")) return authenticate_v2(request, now);
  // The credentials of a form upload are in its body.
  if (request.get_head().method == "POST" &&
      request.find_field("content-type").value_or("").starts_with("multipart/form-data")) {
    return make_error(kNotImplemented, "POST with multipart/form-data is not supported; use a presigned PUT");
  }
  return make_error(kAccessDenied, "the request is not signed");
}

Result<Identity> Authenticator::authenticate_v2(const Request& request, WallTime now) {
  const Result<SignatureV2> signature = parse_signature_v2(request, now);
  if (!signature.ok()) return signature.status();
  const Result<const Tenant*> tenant = get_tenant(signature->access_key);
  if (!tenant.ok()) return tenant.status();
  const KeyView key = (*tenant)->get_key(signature->access_key);
  if (Status status = verify_signature_v2(digests_, request, *signature, key.secret_key); !status.ok()) return status;
  return make_identity(**tenant, key, now);
}

Result<Identity> Authenticator::authenticate_v4(const Request& request, WallTime now) {
  const Result<SignatureV4> signature = parse_signature_v4(request, now);
  if (!signature.ok()) return signature.status();
  const Result<const Tenant*> tenant = get_tenant(signature->access_key);
  if (!tenant.ok()) return tenant.status();
  const KeyView key = (*tenant)->get_key(signature->access_key);
  Result<std::shared_ptr<Hmac>> signing_key = verifier_.verify_request(request, *signature, key.secret_key);
  if (!signing_key.ok()) return signing_key.status();
  Result<Identity> identity = make_identity(**tenant, key, now);
  if (identity.ok() &&
      request.find_field("x-amz-content-sha256").value_or("").starts_with("STREAMING-AWS4-HMAC-SHA256-")) {
    identity->chunk_verifier.emplace(std::move(*signing_key), *signature);
  }
  return identity;
}

Result<const Tenant*> Authenticator::get_tenant(std::string_view access_key) {
  Result<const Tenant*> tenant = find_tenant_(access_key);
  if (tenant.ok() && *tenant == nullptr) return make_error(kInvalidAccessKeyId, "no tenant has this access key");
  return tenant;
}

}  // namespace tierq::s3
