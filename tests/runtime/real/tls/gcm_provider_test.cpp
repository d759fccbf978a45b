#include "runtime/tls/gcm_provider.h"

#include <gtest/gtest.h>
#include <openssl/evp.h>

#include <array>
#include <memory>
#include <optional>
#include <random>
#include <vector>

namespace tierq {
namespace {

using Buffer = std::vector<unsigned char>;

constexpr int kIvSize = 12;
constexpr int kTagSize = 16;

struct Message {
  Buffer iv;
  Buffer additional_data;
  Buffer text;
  Buffer tag = Buffer(kTagSize);

  bool operator==(const Message&) const = default;
};

class Cipher {
 public:
  Cipher(const char* name, const char* query, const Buffer& key)
      : cipher_(EVP_CIPHER_fetch(nullptr, name, query), &EVP_CIPHER_free) {
    EXPECT_EQ(EVP_CipherInit_ex2(context_.get(), cipher_.get(), key.data(), nullptr, 1, nullptr), 1);
  }

  // Transforms `message` in place, as libssl does. An empty `iv` or `tag` is not passed to the cipher.
  bool transform_message(Message& message, bool is_encrypting) {
    EVP_CIPHER_CTX* context = context_.get();
    const auto transfer_tag = [&](int command) {
      return message.tag.empty() || EVP_CIPHER_CTX_ctrl(context, command, kTagSize, message.tag.data()) == 1;
    };
    const auto process_bytes = [&](unsigned char* output, const Buffer& input) {
      int size = 0;
      return input.empty() || EVP_CipherUpdate(context, output, &size, input.data(), std::ssize(input)) == 1;
    };
    std::array<unsigned char, 1> final_block{};
    int final_size = 0;
    return EVP_CipherInit_ex2(context, nullptr, nullptr, message.iv.empty() ? nullptr : message.iv.data(),
                              is_encrypting ? 1 : 0, nullptr) == 1 &&
           (is_encrypting || transfer_tag(EVP_CTRL_AEAD_SET_TAG)) && process_bytes(nullptr, message.additional_data) &&
           process_bytes(message.text.data(), message.text) &&
           EVP_CipherFinal_ex(context, final_block.data(), &final_size) == 1 &&
           (!is_encrypting || transfer_tag(EVP_CTRL_AEAD_GET_TAG));
  }

 private:
  std::unique_ptr<EVP_CIPHER, decltype(&EVP_CIPHER_free)> cipher_;
  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context_{EVP_CIPHER_CTX_new(), &EVP_CIPHER_CTX_free};
};

class GcmProviderTest : public testing::TestWithParam<const char*> {
 protected:
  void SetUp() override {
    if (!load_gcm_provider()) GTEST_SKIP() << "this build or this CPU does not use the provider";
    cipher.emplace(GetParam(), kGcmProviderQuery, key);
  }

  Buffer generate_bytes(std::size_t size) {
    Buffer result(size);
    for (unsigned char& byte : result) byte = static_cast<unsigned char>(random());
    return result;
  }

  Message generate_message(std::size_t size) {
    return {generate_bytes(kIvSize), generate_bytes(size % 21), generate_bytes(size)};
  }

  std::mt19937 random{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test is deterministic.
  Buffer key = generate_bytes(32);
  std::optional<Cipher> cipher;
};

// The library has separate code for each count of blocks up to 48, and for each size of a partial block.
TEST_P(GcmProviderTest, AgreesWithOpenSslAtEverySizeClass) {
  Cipher reference(GetParam(), "provider=default", key);
  for (std::size_t size = 0; size < 17'000; size += size < 2'000 ? 1 : 61) {
    const Message original = generate_message(size);
    Message actual = original;
    Message expected = original;
    ASSERT_TRUE(cipher->transform_message(actual, true) && reference.transform_message(expected, true)) << size;
    ASSERT_EQ(actual, expected) << size;
    ASSERT_TRUE(cipher->transform_message(actual, false)) << size;
    ASSERT_EQ(actual.text, original.text) << size;
  }
}

TEST_P(GcmProviderTest, RefusesAMessageWithAnyChangedByte) {
  Message sealed = generate_message(110);
  ASSERT_TRUE(cipher->transform_message(sealed, true));
  for (Buffer Message::* part : {&Message::iv, &Message::additional_data, &Message::text, &Message::tag}) {
    for (std::size_t index = 0; index < (sealed.*part).size(); ++index) {
      Message changed = sealed;
      (changed.*part)[index] ^= 1U;
      EXPECT_FALSE(cipher->transform_message(changed, false)) << index;
    }
  }
}

TEST_P(GcmProviderTest, RefusesToDecryptWithoutATag) {
  Message message = generate_message(100);
  ASSERT_TRUE(cipher->transform_message(message, true));
  message.tag.clear();
  EXPECT_FALSE(cipher->transform_message(message, false));
}

TEST_P(GcmProviderTest, RefusesToEncryptTwiceWithOneIv) {
  Message message = generate_message(100);
  ASSERT_TRUE(cipher->transform_message(message, true));
  message.iv.clear();
  EXPECT_FALSE(cipher->transform_message(message, true));
}

INSTANTIATE_TEST_SUITE_P(KeySizes, GcmProviderTest, testing::Values("AES-128-GCM", "AES-256-GCM"));

}  // namespace
}  // namespace tierq
