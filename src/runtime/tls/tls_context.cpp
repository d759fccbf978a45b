#include "runtime/tls/tls_context.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/pem.h>

#include <array>

#include "base/check.h"

namespace tierq {
namespace {

Status make_load_error(std::string_view description, const std::string& file) {
  return absl::InvalidArgumentError(
      fmt::format("cannot load the TLS {} \"{}\": {}", description, file, take_tls_error()));
}

// An authority needs no revocation list, and an outdated one still revokes what it names. Otherwise its expiry would
// end all new connections of the cluster.
int tolerate_missing_revocation_list(int is_valid, X509_STORE_CTX* context) {
  const int error = X509_STORE_CTX_get_error(context);
  if (error != X509_V_ERR_UNABLE_TO_GET_CRL && error != X509_V_ERR_CRL_HAS_EXPIRED &&
      error != X509_V_ERR_CRL_NOT_YET_VALID)
    return is_valid;
  X509_STORE_CTX_set_error(context, X509_V_OK);
  return 1;
}

}  // namespace

Result<TlsContext> load_tls_context(const TlsFiles& files) {
  TlsContext context(SSL_CTX_new(TLS_method()), &SSL_CTX_free);
  check_invariant(context != nullptr, "SSL_CTX_new failed");
  SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION);
  SSL_CTX_set_options(context.get(), SSL_OP_NO_RENEGOTIATION);
  // The default callback would prompt on the terminal for the password of an encrypted key.
  SSL_CTX_set_default_passwd_cb(context.get(), [](char*, int, int, void*) { return -1; });
  if (!files.ca_file.empty() && SSL_CTX_load_verify_file(context.get(), files.ca_file.c_str()) != 1) {
    return make_load_error("CA file", files.ca_file);
  }
  X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(context.get()), X509_V_FLAG_CRL_CHECK | X509_V_FLAG_CRL_CHECK_ALL);
  if (files.certificate_file.empty() && files.key_file.empty()) return context;
  if (SSL_CTX_use_certificate_chain_file(context.get(), files.certificate_file.c_str()) != 1) {
    return make_load_error("certificate file", files.certificate_file);
  }
  if (SSL_CTX_use_PrivateKey_file(context.get(), files.key_file.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context.get()) != 1) {
    return make_load_error("key file", files.key_file);
  }
  return context;
}

Status check_certificate_period(const std::string& file) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> input(BIO_new_file(file.c_str(), "r"), &BIO_free);
  const std::unique_ptr<X509, decltype(&X509_free)> certificate(
      input ? PEM_read_bio_X509_AUX(input.get(), nullptr, nullptr, nullptr) : nullptr, &X509_free);
  if (!certificate) return make_load_error("certificate file", file);
  const int order =
      X509_cmp_timeframe(nullptr, X509_get0_notBefore(certificate.get()), X509_get0_notAfter(certificate.get()));
  if (order == 0) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("the TLS certificate \"{}\" {}", file,
                  order > 0 ? "has expired: renew it" : "is not valid yet: check this machine's clock"));
}

// An empty `host` would turn the comparison off, and no certificate is issued for "?".
void expect_tls_host(SSL& session, const std::string& host) {
  SSL_set_verify(&session, SSL_VERIFY_PEER, tolerate_missing_revocation_list);
  if (host.empty() || SSL_set1_host(&session, host.c_str()) != 1) SSL_set1_host(&session, "?");
}

std::string take_tls_error() {
  std::array<char, 256> reason{};
  ERR_error_string_n(ERR_get_error(), reason.data(), reason.size());
  ERR_clear_error();
  return reason.data();
}

}  // namespace tierq
