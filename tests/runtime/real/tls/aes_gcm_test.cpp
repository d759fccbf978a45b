#include "runtime/tls/aes_gcm.h"

#include <gtest/gtest.h>
#include <openssl/evp.h>

#include <memory>
#include <random>
#include <string>

namespace tierq {
namespace {

unsigned char* to_bytes(std::string& text) { return reinterpret_cast<unsigned char*>(text.data()); }

// The parameter is the key size.
class AesGcmTest : public testing::TestWithParam<std::size_t> {
 protected:
  void SetUp() override {
    if (!AesGcm::is_available()) GTEST_SKIP() << "this build or this CPU does not use the library";
    cipher.set_key({to_bytes(key), key.size()});
  }

  std::string generate_bytes(std::size_t size) {
    std::string result(size, '\0');
    for (char& byte : result) byte = static_cast<char>(random());
    return result;
  }

  std::string encrypt_text(const std::string& text) {
    std::string message = text + std::string(AesGcm::kTagSize, '\0');
    cipher.encrypt_message(nonce, additional_data, message);
    return message;
  }

  std::string encrypt_with_openssl(std::string text) {
    const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context(EVP_CIPHER_CTX_new(),
                                                                                  &EVP_CIPHER_CTX_free);
    std::string tag(AesGcm::kTagSize, '\0');
    int size = 0;
    EXPECT_TRUE(
        EVP_EncryptInit(context.get(), key.size() == 16 ? EVP_aes_128_gcm() : EVP_aes_256_gcm(), to_bytes(key),
                        nonce.data()) == 1 &&
        EVP_EncryptUpdate(context.get(), nullptr, &size, to_bytes(additional_data), std::ssize(additional_data)) == 1 &&
        EVP_EncryptUpdate(context.get(), to_bytes(text), &size, to_bytes(text), std::ssize(text)) == 1 &&
        EVP_EncryptFinal(context.get(), to_bytes(tag), &size) == 1 &&
        EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_AEAD_GET_TAG, AesGcm::kTagSize, tag.data()) == 1);
    return text + tag;
  }

  std::mt19937 random{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test is deterministic.
  std::string key = generate_bytes(GetParam());
  std::string additional_data = generate_bytes(5);
  AesGcm::Nonce nonce{};
  AesGcm cipher;
};

// The library has separate code for each count of blocks up to 48, and for each size of a partial block.
TEST_P(AesGcmTest, AgreesWithOpenSslAtEverySizeClass) {
  for (std::size_t size = 0; size < 17'000; size += size < 2'000 ? 1 : 61) {
    for (unsigned char& byte : nonce) byte = static_cast<unsigned char>(random());
    additional_data = generate_bytes(size % 21);
    const std::string text = generate_bytes(size);
    std::string message = encrypt_text(text);
    ASSERT_EQ(message, encrypt_with_openssl(text)) << size;
    std::string output(size, '\0');
    ASSERT_TRUE(cipher.decrypt_message(nonce, additional_data, message, output.data())) << size;
    ASSERT_EQ(output, text) << size;
    ASSERT_TRUE(cipher.decrypt_message(nonce, additional_data, message, message.data())) << size;
    ASSERT_EQ(message.substr(0, size), text) << size;
  }
}

TEST_P(AesGcmTest, RefusesAMessageWithAnyChangedByte) {
  std::string output = generate_bytes(110);
  std::string message = encrypt_text(output);
  const auto expect_refusals = [&](auto& part) {
    for (auto& byte : part) {
      byte ^= 1;
      EXPECT_FALSE(cipher.decrypt_message(nonce, additional_data, message, output.data()));
      byte ^= 1;
    }
  };
  expect_refusals(nonce);
  expect_refusals(additional_data);
  expect_refusals(message);
  EXPECT_TRUE(cipher.decrypt_message(nonce, additional_data, message, output.data()));
}

// The library computes no tag for an invalid length, so zeros around the message would equal its result.
TEST_P(AesGcmTest, RefusesAMessageWithoutAWholeTag) {
  const std::string zeros(2 * AesGcm::kTagSize, '\0');
  std::string output = zeros;
  for (std::size_t size = 0; size < AesGcm::kTagSize; ++size) {
    const std::string_view message = std::string_view(zeros).substr(AesGcm::kTagSize, size);
    EXPECT_FALSE(cipher.decrypt_message(nonce, additional_data, message, output.data())) << size;
  }
}

INSTANTIATE_TEST_SUITE_P(KeySizes, AesGcmTest, testing::Values(16, 32));

}  // namespace
}  // namespace tierq
