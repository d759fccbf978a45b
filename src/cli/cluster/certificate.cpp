#include "cli/cluster/certificate.h"

#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include "base/config/files.h"
#include "runtime/tls/tls_context.h"

namespace tierq {
namespace {

template <typename T>
using Handle = std::unique_ptr<T, void (*)(T*)>;

bool add_extension(X509* certificate, int identifier, const char* value) {
  const Handle<X509_EXTENSION> extension(X509V3_EXT_conf_nid(nullptr, nullptr, identifier, value), X509_EXTENSION_free);
  return extension && X509_add_ext(certificate, extension.get(), -1) == 1;
}

bool sign_certificate(X509* certificate, EVP_PKEY* key) {
  X509_NAME* name = X509_get_subject_name(certificate);
  const auto* common_name = reinterpret_cast<const unsigned char*>("tierq local cluster");
  return X509_set_version(certificate, X509_VERSION_3) == 1 &&
         ASN1_INTEGER_set(X509_get_serialNumber(certificate), 1) == 1 &&
         X509_NAME_add_entry_by_txt(name, "CN", MBSTRING_ASC, common_name, -1, -1, 0) == 1 &&
         X509_set_issuer_name(certificate, name) == 1 &&
         ASN1_TIME_set_string_X509(X509_getm_notBefore(certificate), "19700101000000Z") == 1 &&
         ASN1_TIME_set_string_X509(X509_getm_notAfter(certificate), "99991231235959Z") == 1 &&
         add_extension(certificate, NID_basic_constraints, "critical,CA:TRUE") &&
         add_extension(certificate, NID_subject_alt_name, "IP:127.0.0.1") && X509_set_pubkey(certificate, key) == 1 &&
         X509_sign(certificate, key, EVP_sha256()) > 0;
}

Status write_pem_file(const std::string& path, const Handle<BIO>& text) {
  char* data = nullptr;
  const auto size = static_cast<std::size_t>(BIO_get_mem_data(text.get(), &data));
  return config::write_private_file(path, {data, size}, /*sync=*/true);
}

}  // namespace

Status write_loopback_certificate(const TlsFiles& files) {
  const Handle<EVP_PKEY> key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), EVP_PKEY_free);
  const Handle<X509> certificate(X509_new(), X509_free);
  const Handle<BIO> key_text(BIO_new(BIO_s_mem()), BIO_free_all);
  const Handle<BIO> certificate_text(BIO_new(BIO_s_mem()), BIO_free_all);
  if (!key || !sign_certificate(certificate.get(), key.get()) ||
      PEM_write_bio_PrivateKey(key_text.get(), key.get(), nullptr, nullptr, 0, nullptr, nullptr) != 1 ||
      PEM_write_bio_X509(certificate_text.get(), certificate.get()) != 1) {
    return absl::InternalError("cannot create a certificate: " + take_tls_error());
  }
  const Status status = write_pem_file(files.key_file, key_text);
  return status.ok() ? write_pem_file(files.certificate_file, certificate_text) : status;
}

}  // namespace tierq
