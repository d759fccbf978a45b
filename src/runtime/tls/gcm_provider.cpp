#include "runtime/tls/gcm_provider.h"

#ifdef TIERQ_HAS_IPSEC_MB

#include <intel-ipsec-mb.h>
#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/params.h>
#include <openssl/provider.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <memory>
#include <vector>

namespace tierq {
namespace {

constexpr std::size_t kIvSize = 12;
constexpr std::size_t kTagSize = 16;

bool has_name(const OSSL_PARAM& parameter, const char* name) { return std::strcmp(parameter.key, name) == 0; }

// One direction of a connection: see provider-cipher(7). Each operation needs a new IV, and is the additional data, the
// text, and `finish`. IVs and tags of other sizes than TLS uses are refused.
//
// TLS 1.2 leaves the layout of a record to the cipher, so such a context forwards all calls to OpenSSL's own cipher.
template <std::size_t KeySize>
class GcmContext {
 public:
  explicit GcmContext(const IMB_MGR& library) : library_(library) {}
  GcmContext(const GcmContext&) = delete;
  GcmContext& operator=(const GcmContext&) = delete;
  ~GcmContext() {
    OPENSSL_cleanse(&expanded_key_, sizeof(expanded_key_));
    OPENSSL_cleanse(&state_, sizeof(state_));
    OPENSSL_cleanse(key_.data(), key_.size());
  }

  // A null `key` or `iv` keeps the previous one.
  bool initialize(bool is_encrypting, const unsigned char* key, std::size_t key_size, const unsigned char* iv,
                  std::size_t iv_size, const OSSL_PARAM* parameters) {
    if ((key != nullptr && key_size != KeySize) || (iv != nullptr && iv_size != kIvSize)) return false;
    if (delegate_) return EVP_CipherInit_ex2(delegate_.get(), nullptr, key, iv, is_encrypting, parameters) == 1;
    is_encrypting_ = is_encrypting;
    is_started_ = has_tag_ = false;
    additional_data_.clear();
    if (key != nullptr) {
      std::copy_n(key, KeySize, key_.begin());
      (kIsShortKey ? library_.gcm128_pre : library_.gcm256_pre)(key, &expanded_key_);
      has_key_ = true;
    }
    if (iv != nullptr) {
      std::copy_n(iv, kIvSize, iv_.begin());
      has_unused_iv_ = true;
    }
    return set_parameters(parameters);
  }

  // With a null `output`, `input` is additional data.
  bool update(unsigned char* output, std::size_t& output_size, std::size_t capacity, const unsigned char* input,
              std::size_t input_size) {
    output_size = input_size;
    if (capacity < input_size) return false;
    if (delegate_) {
      int size = 0;
      const bool is_ok = EVP_CipherUpdate(delegate_.get(), output, &size, input, static_cast<int>(input_size)) == 1;
      output_size = size;
      return is_ok;
    }
    if (output == nullptr) {
      additional_data_.insert(additional_data_.end(), input, input + input_size);
      return !is_started_;
    }
    if (!start_operation()) return false;
    const auto encrypt = kIsShortKey ? library_.gcm128_enc_update : library_.gcm256_enc_update;
    const auto decrypt = kIsShortKey ? library_.gcm128_dec_update : library_.gcm256_dec_update;
    (is_encrypting_ ? encrypt : decrypt)(&expanded_key_, &state_, output, input, input_size);
    return true;
  }

  // Computes the tag. A decryption fails unless it equals the one that was set.
  bool finish() {
    if (delegate_ || !start_operation()) return false;
    is_started_ = false;
    if (is_encrypting_) {
      (kIsShortKey ? library_.gcm128_enc_finalize : library_.gcm256_enc_finalize)(&expanded_key_, &state_, tag_.data(),
                                                                                  kTagSize);
      has_tag_ = true;
      return true;
    }
    std::array<unsigned char, kTagSize> tag{};
    (kIsShortKey ? library_.gcm128_dec_finalize : library_.gcm256_dec_finalize)(&expanded_key_, &state_, tag.data(),
                                                                                kTagSize);
    return has_tag_ && CRYPTO_memcmp(tag.data(), tag_.data(), kTagSize) == 0;
  }

  bool get_parameters(OSSL_PARAM* parameters) const {
    if (delegate_) return EVP_CIPHER_CTX_get_params(delegate_.get(), parameters) == 1;
    for (OSSL_PARAM* entry = parameters; entry != nullptr && entry->key != nullptr; ++entry) {
      if (!get_parameter(*entry)) return false;
    }
    return true;
  }

  bool set_parameters(const OSSL_PARAM* parameters) {
    for (const OSSL_PARAM* entry = parameters; !delegate_ && entry != nullptr && entry->key != nullptr; ++entry) {
      if (!set_parameter(*entry)) return false;
    }
    return !delegate_ || EVP_CIPHER_CTX_set_params(delegate_.get(), parameters) == 1;
  }

 private:
  static constexpr bool kIsShortKey = KeySize == 16;

  bool start_operation() {
    if (is_started_) return true;
    if (!has_key_ || !has_unused_iv_) return false;
    (kIsShortKey ? library_.gcm128_init : library_.gcm256_init)(&expanded_key_, &state_, iv_.data(),
                                                                additional_data_.data(), additional_data_.size());
    has_unused_iv_ = false;
    is_started_ = true;
    return true;
  }

  bool get_parameter(OSSL_PARAM& entry) const {
    if (has_name(entry, OSSL_CIPHER_PARAM_IVLEN)) return OSSL_PARAM_set_size_t(&entry, kIvSize) == 1;
    if (has_name(entry, OSSL_CIPHER_PARAM_AEAD_TAG)) {
      return is_encrypting_ && has_tag_ && OSSL_PARAM_set_octet_string(&entry, tag_.data(), kTagSize) == 1;
    }
    if (has_name(entry, OSSL_CIPHER_PARAM_KEYLEN)) return OSSL_PARAM_set_size_t(&entry, KeySize) == 1;
    return has_name(entry, OSSL_CIPHER_PARAM_AEAD_TAGLEN) && OSSL_PARAM_set_size_t(&entry, kTagSize) == 1;
  }

  bool set_parameter(const OSSL_PARAM& entry) {
    if (has_name(entry, OSSL_CIPHER_PARAM_AEAD_TAG)) {
      if (is_encrypting_ || entry.data == nullptr || entry.data_size != kTagSize) return false;
      std::memcpy(tag_.data(), entry.data, kTagSize);
      has_tag_ = true;
      return true;
    }
    if (has_name(entry, OSSL_CIPHER_PARAM_AEAD_TLS1_IV_FIXED)) return create_delegate();
    std::size_t size = 0;
    return has_name(entry, OSSL_CIPHER_PARAM_IVLEN) && OSSL_PARAM_get_size_t(&entry, &size) == 1 && size == kIvSize;
  }

  bool create_delegate() {
    const std::unique_ptr<EVP_CIPHER, decltype(&EVP_CIPHER_free)> cipher(
        EVP_CIPHER_fetch(nullptr, kIsShortKey ? "AES-128-GCM" : "AES-256-GCM", "provider=default"), &EVP_CIPHER_free);
    delegate_.reset(EVP_CIPHER_CTX_new());
    return has_key_ && cipher && delegate_ &&
           EVP_CipherInit_ex2(delegate_.get(), cipher.get(), key_.data(), nullptr, is_encrypting_, nullptr) == 1;
  }

  gcm_key_data expanded_key_{};
  gcm_context_data state_{};
  const IMB_MGR& library_;
  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> delegate_{nullptr, &EVP_CIPHER_CTX_free};
  std::vector<unsigned char> additional_data_;
  std::array<unsigned char, kIvSize> iv_{};
  std::array<unsigned char, kTagSize> tag_{};
  bool is_encrypting_ = false;
  bool is_started_ = false;
  bool has_key_ = false;
  bool has_unused_iv_ = false;
  bool has_tag_ = false;
  std::array<unsigned char, KeySize> key_{};  // For `delegate_`.
};

// `function` is a lambda without captures, of the type that OpenSSL declares for `id`.
template <typename Signature>
OSSL_DISPATCH make_entry(int id, Signature* function) {
  return {id, reinterpret_cast<void (*)()>(function)};
}

template <std::size_t KeySize>
int get_cipher_parameters(OSSL_PARAM* parameters) {
  const std::array<std::pair<const char*, std::size_t>, 6> values{{{OSSL_CIPHER_PARAM_MODE, EVP_CIPH_GCM_MODE},
                                                                   {OSSL_CIPHER_PARAM_KEYLEN, KeySize},
                                                                   {OSSL_CIPHER_PARAM_IVLEN, kIvSize},
                                                                   {OSSL_CIPHER_PARAM_BLOCK_SIZE, 1},
                                                                   {OSSL_CIPHER_PARAM_AEAD, 1},
                                                                   {OSSL_CIPHER_PARAM_CUSTOM_IV, 1}}};
  return std::ranges::all_of(values, [&](const auto& value) {
    OSSL_PARAM* entry = OSSL_PARAM_locate(parameters, value.first);
    return entry == nullptr || OSSL_PARAM_set_size_t(entry, value.second) == 1;
  });
}

template <std::size_t KeySize, bool IsEncrypting>
int initialize_context(void* context, const unsigned char* key, std::size_t key_size, const unsigned char* iv,
                       std::size_t iv_size, const OSSL_PARAM* parameters) {
  return static_cast<GcmContext<KeySize>*>(context)->initialize(IsEncrypting, key, key_size, iv, iv_size, parameters);
}

template <std::size_t KeySize>
const OSSL_DISPATCH* get_cipher_functions() {
  using Context = GcmContext<KeySize>;
  static const std::array kFunctions{
      make_entry<OSSL_FUNC_cipher_newctx_fn>(
          OSSL_FUNC_CIPHER_NEWCTX,
          [](void* library) -> void* { return std::make_unique<Context>(*static_cast<IMB_MGR*>(library)).release(); }),
      make_entry<OSSL_FUNC_cipher_freectx_fn>(
          OSSL_FUNC_CIPHER_FREECTX,
          [](void* context) { std::default_delete<Context>()(static_cast<Context*>(context)); }),
      make_entry<OSSL_FUNC_cipher_encrypt_init_fn>(OSSL_FUNC_CIPHER_ENCRYPT_INIT, &initialize_context<KeySize, true>),
      make_entry<OSSL_FUNC_cipher_decrypt_init_fn>(OSSL_FUNC_CIPHER_DECRYPT_INIT, &initialize_context<KeySize, false>),
      make_entry<OSSL_FUNC_cipher_update_fn>(
          OSSL_FUNC_CIPHER_UPDATE,
          [](void* context, unsigned char* output, std::size_t* output_size, std::size_t capacity,
             const unsigned char* input, std::size_t input_size) -> int {
            return static_cast<Context*>(context)->update(output, *output_size, capacity, input, input_size);
          }),
      make_entry<OSSL_FUNC_cipher_final_fn>(
          OSSL_FUNC_CIPHER_FINAL,
          [](void* context, unsigned char* /*output*/, std::size_t* output_size, std::size_t /*capacity*/) -> int {
            *output_size = 0;
            return static_cast<Context*>(context)->finish();
          }),
      make_entry<OSSL_FUNC_cipher_get_params_fn>(OSSL_FUNC_CIPHER_GET_PARAMS, &get_cipher_parameters<KeySize>),
      make_entry<OSSL_FUNC_cipher_get_ctx_params_fn>(
          OSSL_FUNC_CIPHER_GET_CTX_PARAMS,
          [](void* context, OSSL_PARAM* list) -> int { return static_cast<Context*>(context)->get_parameters(list); }),
      make_entry<OSSL_FUNC_cipher_set_ctx_params_fn>(OSSL_FUNC_CIPHER_SET_CTX_PARAMS,
                                                     [](void* context, const OSSL_PARAM* list) -> int {
                                                       return static_cast<Context*>(context)->set_parameters(list);
                                                     }),
      OSSL_DISPATCH{}};
  return kFunctions.data();
}

const OSSL_ALGORITHM* list_algorithms(void* /*library*/, int operation, int* is_uncacheable) {
  static const std::array kCiphers{OSSL_ALGORITHM{"AES-128-GCM", kGcmProviderQuery, get_cipher_functions<16>()},
                                   OSSL_ALGORITHM{"AES-256-GCM", kGcmProviderQuery, get_cipher_functions<32>()},
                                   OSSL_ALGORITHM{}};
  *is_uncacheable = 0;
  return operation == OSSL_OP_CIPHER ? kCiphers.data() : nullptr;
}

// The provider's context is the library's table of functions for this CPU.
int initialize_provider(const OSSL_CORE_HANDLE* /*handle*/, const OSSL_DISPATCH* /*core_functions*/,
                        const OSSL_DISPATCH** functions, void** context) {
  static const std::array kFunctions{
      make_entry<OSSL_FUNC_provider_query_operation_fn>(OSSL_FUNC_PROVIDER_QUERY_OPERATION, &list_algorithms),
      make_entry<OSSL_FUNC_provider_teardown_fn>(OSSL_FUNC_PROVIDER_TEARDOWN,
                                                 [](void* library) { free_mb_mgr(static_cast<IMB_MGR*>(library)); }),
      OSSL_DISPATCH{}};
  std::unique_ptr<IMB_MGR, decltype(&free_mb_mgr)> library(alloc_mb_mgr(0), &free_mb_mgr);
  if (!library) return 0;
  init_mb_mgr_avx512(library.get());
  if (imb_get_errno(library.get()) != 0) return 0;  // Includes the library's known-answer tests.
  *functions = kFunctions.data();
  *context = library.release();
  return 1;
}

const OSSL_PROVIDER* try_load_provider() {
  constexpr std::uint64_t kRequiredFeatures = IMB_CPUFLAGS_AVX512 | IMB_FEATURE_VAES | IMB_FEATURE_VPCLMULQDQ;
  // The library asks only the CPU, while the compiler's check includes whether the kernel has enabled AVX-512.
  if (!__builtin_cpu_supports("avx512f") || (imb_get_feature_flags() & kRequiredFeatures) != kRequiredFeatures ||
      OPENSSL_version_major() != 3 || OPENSSL_version_minor() != 0 ||
      OSSL_PROVIDER_available(nullptr, "default") != 1 ||
      OSSL_PROVIDER_add_builtin(nullptr, "tierq", &initialize_provider) != 1) {
    return nullptr;
  }
  return OSSL_PROVIDER_try_load(nullptr, "tierq", /*retain_fallbacks=*/1);
}

}  // namespace

bool load_gcm_provider() {
  static const OSSL_PROVIDER* const volatile kProvider = try_load_provider();  // Volatile keeps it reachable.
  return kProvider != nullptr;
}

}  // namespace tierq

#else

bool tierq::load_gcm_provider() { return false; }

#endif
