#include "runtime/tls/aes_gcm.h"

#include <openssl/crypto.h>

tierq::AesGcm::~AesGcm() { OPENSSL_cleanse(expanded_key_.data(), expanded_key_.size()); }

#ifdef TIERQ_HAS_IPSEC_MB

#include <intel-ipsec-mb.h>
#include <openssl/evp.h>
#include <openssl/provider.h>

#include <memory>
#include <optional>

namespace tierq {
namespace {

struct Functions {
  aes_gcm_pre_t expand_key;
  aes_gcm_enc_dec_t encrypt;
  aes_gcm_enc_dec_t decrypt;
};

// For keys of 16 and of 32 bytes.
using Library = std::array<Functions, 2>;

std::optional<Library> load_library() {
  // The library asks only the CPU, while the compiler's check includes whether the kernel has enabled the registers.
  const auto has_features = [](std::uint64_t features) { return (imb_get_feature_flags() & features) == features; };
  if (!__builtin_cpu_supports("avx2") || !has_features(IMB_CPUFLAGS_AVX2) ||
      OSSL_PROVIDER_available(nullptr, "default") != 1 || EVP_default_properties_is_fips_enabled(nullptr) == 1) {
    return std::nullopt;
  }
  const std::unique_ptr<IMB_MGR, decltype(&free_mb_mgr)> manager(alloc_mb_mgr(0), &free_mb_mgr);
  if (!manager) return std::nullopt;
  const bool has_vaes = __builtin_cpu_supports("avx512f") &&
                        has_features(IMB_CPUFLAGS_AVX512 | IMB_FEATURE_VAES | IMB_FEATURE_VPCLMULQDQ);
  (has_vaes ? init_mb_mgr_avx512 : init_mb_mgr_avx2)(manager.get());
  if (imb_get_errno(manager.get()) != 0) return std::nullopt;  // Includes the library's known-answer tests.
  return Library{{{manager->gcm128_pre, manager->gcm128_enc, manager->gcm128_dec},
                  {manager->gcm256_pre, manager->gcm256_enc, manager->gcm256_dec}}};
}

const std::optional<Library>& get_library() {
  static const std::optional<Library> kLibrary = load_library();
  return kLibrary;
}

// NOLINTNEXTLINE(bugprone-unchecked-optional-access): `AesGcm::is_available` is a precondition.
const Functions& get_functions(bool is_long_key) {
  return is_long_key ? get_library()->back() : get_library()->front();
}

const std::uint8_t* to_bytes(std::string_view text) { return reinterpret_cast<const std::uint8_t*>(text.data()); }

}  // namespace

bool AesGcm::is_available() { return get_library().has_value(); }

void AesGcm::set_key(std::span<const unsigned char> key) {
  static_assert(sizeof(gcm_key_data) == sizeof(expanded_key_) && alignof(gcm_key_data) <= alignof(AesGcm));
  is_long_key_ = key.size() == IMB_KEY_256_BYTES;
  get_functions(is_long_key_).expand_key(key.data(), reinterpret_cast<gcm_key_data*>(expanded_key_.data()));
}

void AesGcm::encrypt_message(const Nonce& nonce, std::string_view additional_data, std::span<char> message) const {
  gcm_context_data context;
  auto* const text = reinterpret_cast<std::uint8_t*>(message.data());
  const std::size_t size = message.size() - kTagSize;
  get_functions(is_long_key_)
      .encrypt(reinterpret_cast<const gcm_key_data*>(expanded_key_.data()), &context, text, text, size, nonce.data(),
               to_bytes(additional_data), additional_data.size(), text + size, kTagSize);
}

bool AesGcm::decrypt_message(const Nonce& nonce, std::string_view additional_data, std::string_view message,
                             char* output) const {
  if (message.size() < kTagSize) return false;
  gcm_context_data context;
  std::array<std::uint8_t, kTagSize> tag{};
  const std::size_t size = message.size() - kTagSize;
  get_functions(is_long_key_)
      .decrypt(reinterpret_cast<const gcm_key_data*>(expanded_key_.data()), &context,
               reinterpret_cast<std::uint8_t*>(output), to_bytes(message), size, nonce.data(),
               to_bytes(additional_data), additional_data.size(), tag.data(), kTagSize);
  return CRYPTO_memcmp(tag.data(), &message[size], kTagSize) == 0;
}

}  // namespace tierq

#else

#include <cstdlib>

namespace tierq {

bool AesGcm::is_available() { return false; }
void AesGcm::set_key(std::span<const unsigned char>) { std::abort(); }
void AesGcm::encrypt_message(const Nonce&, std::string_view, std::span<char>) const { std::abort(); }
bool AesGcm::decrypt_message(const Nonce&, std::string_view, std::string_view, char*) const { std::abort(); }

}  // namespace tierq

#endif
