#pragma once

#include <functional>

#include "control/placement/tenant.h"
#include "server/s3/auth/signature_v4.h"

namespace tierq::s3 {

// Returns the owner of an access key, null if there is none, or an error if the tenants are not known yet.
using TenantLookup = std::function<Result<const Tenant*>(std::string_view access_key)>;

struct Identity {
  TenantId tenant = 0;
  std::string tenant_name;
  std::optional<ChunkVerifier> chunk_verifier;  // Set if the body has signed chunks.
  KeyScope scope;
  ClassIndex traffic_class = 0;
  std::string_view secret_key;  // Empty for an unsigned request. It is valid only until the next suspension.
};

// For a request whose signature `key` has verified. Fails if the key has expired.
Result<Identity> make_identity(const Tenant& tenant, KeyView key, WallTime now);

// Of the policy in a form.
struct PolicySignature {
  bool is_v4 = false;
  std::string_view credential;  // The access key. In SigV4, its scope follows.
  std::string_view signature;
};

// Whether `request` has a signature in its header or its query.
bool is_signed(const Request& request);

// Finds the tenant that signed a request.
class Authenticator {
 public:
  Authenticator(const DigestFactory& digests, TenantLookup find_tenant)
      : digests_(digests), find_tenant_(std::move(find_tenant)), verifier_(digests) {}

  Result<Identity> authenticate_request(const Request& request, WallTime now);
  Result<Identity> authenticate_policy(std::string_view policy, const PolicySignature& signature, WallTime now);

  // The tenant of the access key in a presigned URL, or null. It verifies nothing.
  Result<const Tenant*> find_presigning_tenant(const Request& request);

 private:
  Result<Identity> authenticate_v2(const Request& request, WallTime now);
  Result<Identity> authenticate_v4(const Request& request, WallTime now);
  Result<const Tenant*> get_tenant(std::string_view access_key);

  const DigestFactory& digests_;
  TenantLookup find_tenant_;
  SignatureV4Verifier verifier_;
};

}  // namespace tierq::s3
