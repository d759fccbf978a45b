#include "runtime/tls/tls_record_layer.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "runtime/tls/tls_stream.h"

namespace tierq {
namespace {

using namespace std::string_literals;

Bytes generate_text(std::size_t size) {
  Bytes text;
  for (int number = 0; text.size() < size; ++number) text += std::to_string(number) + '\0';
  return text.substr(0, size);
}

// A `TlsStream`, and a peer that is OpenSSL alone. The parameters are the suite, and whether the stream is the server.
class OpenSslPeerTest : public testing::TestWithParam<std::tuple<const char*, bool>> {
 protected:
  void SetUp() override {
    if (!AesGcm::is_available()) GTEST_SKIP() << "this build or this CPU does not use the record layer";
    const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key(EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519"),
                                                                  &EVP_PKEY_free);
    const std::unique_ptr<X509, decltype(&X509_free)> certificate(X509_new(), &X509_free);
    X509_gmtime_adj(X509_getm_notBefore(certificate.get()), 0);
    X509_gmtime_adj(X509_getm_notAfter(certificate.get()), 1);
    X509_set_pubkey(certificate.get(), key.get());
    X509_sign(certificate.get(), key.get(), nullptr);
    for (SSL_CTX* context : {stream_context.get(), peer_context.get()}) {
      ASSERT_EQ(SSL_CTX_use_cert_and_key(context, certificate.get(), key.get(), nullptr, 1), 1);
      ASSERT_EQ(SSL_CTX_set_ciphersuites(context, std::get<0>(GetParam())), 1);
      SSL_CTX_set_cert_verify_callback(context, [](X509_STORE_CTX*, void*) { return 1; }, nullptr);
    }
    peer.reset(SSL_new(peer_context.get()));
    SSL_set_bio(peer.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    stream = std::make_unique<TlsStream>(*stream_context, output, /*max_records_per_key=*/7);
  }

  // The server sends its two session tickets.
  void run_handshake() {
    is_server() ? stream->start_server() : stream->start_client("host");
    (is_server() ? SSL_set_connect_state : SSL_set_accept_state)(peer.get());
    for (int round = 0; round < 3; ++round) {
      ASSERT_EQ(read_at_peer(), "");
      ASSERT_EQ(read_at_stream(), "");
    }
    ASSERT_TRUE(stream->is_established());
  }

  static bool is_server() { return std::get<1>(GetParam()); }

  void write_at_peer(std::string_view text) const {
    ASSERT_EQ(SSL_write(peer.get(), text.data(), std::ssize(text)), std::ssize(text));
  }

  Bytes read_at_peer() {
    BIO_write(SSL_get_rbio(peer.get()), output.data(), std::ssize(output));
    output.clear();
    Bytes text;
    std::array<char, 4096> buffer{};
    for (std::size_t size = 0; SSL_read_ex(peer.get(), buffer.data(), buffer.size(), &size) == 1;)
      text.append(buffer.data(), size);
    return text;
  }

  // Splits the input and the reads at random, from single bytes to several records.
  std::optional<Bytes> read_at_stream() {
    Bytes records(BIO_ctrl_pending(SSL_get_wbio(peer.get())), '\0');
    BIO_read(SSL_get_wbio(peer.get()), records.data(), std::ssize(records));
    Bytes text;
    for (std::string_view rest = records; !rest.empty();) {
      std::string_view input = rest.substr(0, draw_size());
      rest.remove_prefix(input.size());
      while (!input.empty() || stream->has_pending_result()) {
        Bytes buffer(draw_size(), '\0');
        const std::optional<std::size_t> size = stream->decrypt(input, buffer, 1 + (random() % 3));
        if (!size) return std::nullopt;
        text.append(buffer, 0, *size);
      }
    }
    EXPECT_FALSE(stream->has_buffered_input());
    return text;
  }

  std::size_t draw_size() { return 1 + (random() % (std::size_t{1} << (random() % 17))); }

  void expect_echoes(int count) {
    for (int index = 0; index < count; ++index) {
      const Bytes text = generate_text(draw_size());
      write_at_peer(text);
      ASSERT_TRUE(read_at_stream() == text) << text.size();
      ASSERT_TRUE(stream->encrypt({text, "", text}));
      ASSERT_TRUE(read_at_peer() == text + text) << text.size();
    }
  }

  std::mt19937 random{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test is deterministic.
  TlsContext stream_context = *load_tls_context({});
  TlsContext peer_context = *load_tls_context({});
  std::unique_ptr<SSL, decltype(&SSL_free)> peer{nullptr, &SSL_free};
  Bytes output;
  std::unique_ptr<TlsStream> stream;
};

TEST_P(OpenSslPeerTest, ExchangesDataWithoutASessionOfOpenSsl) {
  int free_count = 0;
  const auto count_free = [](void*, void*, CRYPTO_EX_DATA*, int, auto, void* count) { ++*static_cast<int*>(count); };
  const int index = SSL_get_ex_new_index(0, &free_count, nullptr, nullptr, count_free);
  run_handshake();
  CRYPTO_free_ex_index(CRYPTO_EX_INDEX_SSL, index);
  EXPECT_EQ(free_count, 1);
  expect_echoes(300);
}

TEST_P(OpenSslPeerTest, RemovesPadding) {
  SSL_set_block_padding(peer.get(), 4096);
  run_handshake();
  expect_echoes(50);
}

TEST_P(OpenSslPeerTest, KeepsTheNegotiatedFragmentLength) {
  if (!is_server()) GTEST_SKIP() << "only a client asks for it";
  SSL_set_tlsext_max_fragment_length(peer.get(), TLSEXT_max_fragment_length_2048);
  run_handshake();
  expect_echoes(50);
}

TEST_P(OpenSslPeerTest, AnswersARequestedKeyUpdateBeforeItsNextData) {
  run_handshake();
  for (const int type : {SSL_KEY_UPDATE_NOT_REQUESTED, SSL_KEY_UPDATE_REQUESTED}) {
    ASSERT_EQ(SSL_key_update(peer.get(), type), 1);
    write_at_peer("x");
    ASSERT_EQ(read_at_stream(), "x");
    ASSERT_TRUE(stream->encrypt({"y"}));
    EXPECT_EQ(output.size(), type == SSL_KEY_UPDATE_REQUESTED ? 50 : 23);
    ASSERT_EQ(read_at_peer(), "y");
  }
}

TEST_P(OpenSslPeerTest, ClosesEachDirectionByItself) {
  run_handshake();
  stream->close_output();
  EXPECT_FALSE(stream->encrypt({"x"}));
  EXPECT_EQ(read_at_peer(), "");
  EXPECT_EQ(SSL_get_shutdown(peer.get()), SSL_RECEIVED_SHUTDOWN);
  write_at_peer("x");
  EXPECT_EQ(read_at_stream(), "x");
  SSL_shutdown(peer.get());
  EXPECT_EQ(read_at_stream(), std::nullopt);
}

INSTANTIATE_TEST_SUITE_P(Suites, OpenSslPeerTest,
                         testing::Combine(testing::Values("TLS_AES_128_GCM_SHA256", "TLS_AES_256_GCM_SHA384"),
                                          testing::Bool()));

// A record layer whose peer has the keys, and sends any inner plaintext: the content, then its type.
struct RawSession {
  static const TrafficSecret& fill_secret(TrafficSecret& secret, unsigned char value) {
    secret.bytes.assign(32, value);
    return secret;
  }

  Bytes seal_record(const Bytes& inner) {
    const std::size_t size = inner.size() + AesGcm::kTagSize;
    Bytes record = "\x17\3\3"s + static_cast<char>(size >> 8U) + static_cast<char>(size) + inner;
    record.resize(record.size() + AesGcm::kTagSize);
    peer_send_key.encrypt_record(record);
    return record;
  }

  std::optional<Bytes> read_records(std::string_view input) {
    Bytes text(input.size(), '\0');
    const std::optional<std::size_t> size = layer.decrypt(input, text, SIZE_MAX);
    return size ? std::optional(text.substr(0, *size)) : std::nullopt;
  }

  // The description of the fatal alert that is all of the output, or -1.
  int read_alert() {
    Bytes inner(output.size(), '\0');
    const bool is_alert = output.size() == 24 && peer_receive_key.decrypt_record(output, inner.data()) &&
                          inner[0] == SSL3_AL_FATAL && inner[2] == SSL3_RT_ALERT;
    return is_alert ? inner[1] : -1;
  }

  bool is_server = true;
  Bytes output;
  TlsRecordGuard guard;
  TrafficSecret send_secret;
  TrafficSecret receive_secret;
  TrafficKey peer_receive_key{fill_secret(send_secret, 1)};
  TrafficKey peer_send_key{fill_secret(receive_secret, 2)};
  TlsRecordLayer layer{
      {is_server, TlsStream::kMaxRecordsPerKey, 16 * kKiB}, send_secret, receive_secret, output, guard};
};

class TlsRecordLayerTest : public testing::Test {
 protected:
  void SetUp() override {
    if (!AesGcm::is_available()) GTEST_SKIP() << "this build or this CPU does not use the record layer";
  }
};

TEST_F(TlsRecordLayerTest, AnswersEachInvalidContentWithItsAlert) {
  const std::vector<std::pair<std::vector<Bytes>, int>> cases{
      {{""}, SSL_AD_BAD_RECORD_MAC},
      {{"\0\0\0"s}, SSL_AD_UNEXPECTED_MESSAGE},
      {{Bytes((16 * kKiB) + 1, 'x') + "\x17"}, SSL_AD_RECORD_OVERFLOW},
      {{"\1\x14"}, SSL_AD_UNEXPECTED_MESSAGE},                 // ChangeCipherSpec.
      {{"\x16"}, SSL_AD_UNEXPECTED_MESSAGE},                   // An empty handshake fragment.
      {{"\x15"}, SSL_AD_UNEXPECTED_MESSAGE},                   // An empty alert.
      {{"\1\0\0\x15"s}, SSL_AD_DECODE_ERROR},                  // A long alert.
      {{"\4\0\0\1x\x16"s}, SSL_AD_UNEXPECTED_MESSAGE},         // A session ticket for a server.
      {{"\x18\0\0\2\0\0\x16"s}, SSL_AD_DECODE_ERROR},          // A long KeyUpdate.
      {{"\x18\0\0\1\2\x16"s}, SSL_AD_ILLEGAL_PARAMETER},       // Its request is neither 0 nor 1.
      {{"\x18\0\0\1\0\x18\x16"s}, SSL_AD_UNEXPECTED_MESSAGE},  // The next message starts under the old key.
      {{"\x18\0\x16"s, "x\x17"}, SSL_AD_UNEXPECTED_MESSAGE},   // Data within a handshake message.
      {std::vector<Bytes>(100, "\x17"), SSL_AD_UNEXPECTED_MESSAGE}};
  for (const auto& [contents, expected_alert] : cases) {
    SCOPED_TRACE(testing::PrintToString(contents.front().substr(0, 10)));
    RawSession session;
    Bytes records;
    for (const Bytes& inner : contents) records += session.seal_record(inner);
    EXPECT_EQ(session.read_records(records), std::nullopt);
    EXPECT_EQ(session.read_alert(), expected_alert);
    EXPECT_EQ(session.read_records(session.seal_record("x\x17")), std::nullopt);
    EXPECT_FALSE(session.layer.encrypt({"x"}));
  }
}

TEST_F(TlsRecordLayerTest, ReturnsNoDataOfARecordWithAnyChangedBit) {
  for (std::size_t bit = 0; bit < 8UL * 26; ++bit) {
    RawSession session;
    Bytes records = session.seal_record("data\x17");
    records.at(bit / 8) ^= static_cast<char>(1U << (bit % 8));
    records.resize(17 * kKiB);  // Completes a record whose length has grown.
    EXPECT_EQ(session.read_records(records), std::nullopt) << bit;
  }
}

TEST_F(TlsRecordLayerTest, RefusesARepeatedOrSkippedRecord) {
  for (const bool is_repeated : {true, false}) {
    RawSession session;
    const std::array records{session.seal_record("a\x17"), session.seal_record("b\x17"), session.seal_record("c\x17")};
    ASSERT_EQ(session.read_records(records[0]), "a");
    EXPECT_EQ(session.read_records(is_repeated ? records[0] : records[2]), std::nullopt);
    EXPECT_EQ(session.read_alert(), SSL_AD_BAD_RECORD_MAC);
  }
}

TEST_F(TlsRecordLayerTest, NeverRepeatsACiphertext) {
  RawSession session;
  std::set<Bytes> records;
  for (int count = 0; count < 1000; ++count) {
    ASSERT_TRUE(session.layer.encrypt({"the same text"}));
    EXPECT_TRUE(records.insert(std::exchange(session.output, {})).second);
  }
}

TEST_F(TlsRecordLayerTest, RefusesARecordOfZerosWithoutSpaceForATag) {
  for (char size = 0; std::cmp_less_equal(int{size}, AesGcm::kTagSize); ++size) {
    RawSession session;
    EXPECT_EQ(session.read_records("\x17\3\3\0"s + size + Bytes(size, '\0')), std::nullopt);
    EXPECT_EQ(session.read_alert(), SSL_AD_BAD_RECORD_MAC);
  }
}

TEST_F(TlsRecordLayerTest, AcceptsFragmentedAndCoalescedHandshakeMessages) {
  RawSession session{.is_server = false};
  Bytes records;
  for (const Bytes& fragment : {"\4\0"s, "\0\2a"s, "b\4\0\0\1c\x18"s, "\0\0\1\0"s})
    records += session.seal_record(fragment + "\x16");
  session.peer_send_key.update_key();
  records += session.seal_record("\1\x5a\x15");  // The alert user_canceled.
  records += session.seal_record("\x17");
  EXPECT_EQ(session.read_records(records + session.seal_record("x\x17")), "x");
  EXPECT_EQ(session.read_records(session.seal_record("\4\xff\xff\xff\x16")), std::nullopt);
  EXPECT_EQ(session.read_alert(), SSL_AD_DECODE_ERROR);
}

TEST_F(TlsRecordLayerTest, SendsNothingAfterAFatalAlert) {
  RawSession session;
  EXPECT_EQ(session.read_records(session.seal_record("\2\x50\x15")), std::nullopt);
  EXPECT_STREQ(session.layer.get_error(), "internal error");
  session.layer.close_output();
  EXPECT_EQ(session.output, "");
}

}  // namespace
}  // namespace tierq
