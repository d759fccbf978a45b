#include "runtime/tls/tls_context.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/pem.h>

#include <algorithm>
#include <array>

#include "base/check.h"

namespace tierq {
namespace {

Status make_load_error(std::string_view description, const std::string& file) {
  return absl::InvalidArgumentError(
      fmt::format("cannot load the TLS {} \"{}\": {}", description, file, take_tls_error()));
}

// Whether a revocation list that the issuer has signed names the current certificate of `context`.
bool is_revoked(X509_STORE_CTX* context) {
  X509* certificate = X509_STORE_CTX_get_current_cert(context);
  STACK_OF(X509)* chain = X509_STORE_CTX_get0_chain(context);
  const X509* issuer =
      sk_X509_value(chain, std::min(X509_STORE_CTX_get_error_depth(context) + 1, sk_X509_num(chain) - 1));
  STACK_OF(X509_CRL)* lists = X509_STORE_CTX_get1_crls(context, X509_get_issuer_name(certificate));
  bool is_listed = false;
  ERR_set_mark();  // The list of another authority with the same name fails the verification.
  for (int index = 0; !is_listed && index < sk_X509_CRL_num(lists); ++index) {
    X509_CRL* list = sk_X509_CRL_value(lists, index);
    is_listed =
        X509_CRL_get0_by_cert(list, nullptr, certificate) == 1 && X509_CRL_verify(list, X509_get0_pubkey(issuer)) == 1;
  }
  ERR_pop_to_mark();
  sk_X509_CRL_pop_free(lists, X509_CRL_free);
  return is_listed;
}

// X509_V_FLAG_CRL_CHECK would require a current list of each authority, and would apply only one list per issuer name.
int reject_revoked_certificate(int is_valid, X509_STORE_CTX* context) {
  if (is_valid != 1 || !is_revoked(context)) return is_valid;
  X509_STORE_CTX_set_error(context, X509_V_ERR_CERT_REVOKED);
  return 0;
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
  SSL_set_verify(&session, SSL_VERIFY_PEER, reject_revoked_certificate);
  if (host.empty() || SSL_set1_host(&session, host.c_str()) != 1) SSL_set1_host(&session, "?");
}

std::string take_tls_error() {
  std::array<char, 256> reason{};
  ERR_error_string_n(ERR_get_error(), reason.data(), reason.size());
  ERR_clear_error();
  return reason.data();
}

}  // namespace tierq
