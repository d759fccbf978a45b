#include "server/s3/auth/authenticator.h"

#include "net/http/text.h"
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
  return make_error(kAccessDenied, "the request is not signed");
}

bool is_signed(const Request& request) {
  return request.find_field("authorization") || request.find_parameter("X-Amz-Algorithm") ||
         request.find_parameter("AWSAccessKeyId");
}

Result<const Tenant*> Authenticator::find_presigning_tenant(const Request& request) {
  std::string_view credential =
      request.find_parameter("X-Amz-Credential").value_or(request.find_parameter("AWSAccessKeyId").value_or(""));
  if (credential.empty()) return nullptr;
  return find_tenant_(http::consume_token(credential, '/'));
}

Result<Identity> Authenticator::authenticate_policy(std::string_view policy, const PolicySignature& signature,
                                                    WallTime now) {
  std::string_view scope = signature.credential;
  const std::string_view access_key = http::consume_token(scope, '/');
  if (signature.is_v4 && (std::ranges::count(scope, '/') != 3 || !scope.ends_with("/s3/aws4_request")))
    return make_error(kInvalidArgument, "x-amz-credential must be KEY/DATE/REGION/s3/aws4_request");
  const Result<const Tenant*> tenant = get_tenant(access_key);
  if (!tenant.ok()) return tenant.status();
  const KeyView key = (*tenant)->get_key(access_key);
  const std::string expected =
      signature.is_v4 ? encode_hex(verifier_.derive_key(key.secret_key, scope)->compute(policy))
                      : encode_base64(digests_.create_hmac(Algorithm::kSha1, key.secret_key).compute(policy));
  if (!are_signatures_equal(expected, signature.signature))
    return make_error(kSignatureDoesNotMatch, "the signature does not match the policy and the secret key");
  return make_identity(**tenant, key, now);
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
