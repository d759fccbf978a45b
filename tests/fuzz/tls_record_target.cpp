// Records under the right key into `TlsRecordLayer`, which mutations of a TLS stream never reach.
#include <openssl/ssl.h>

#include <array>
#include <boost/endian/conversion.hpp>
#include <random>

#include "base/check.h"
#include "base/codec.h"
#include "fuzz/fuzz_target.h"
#include "runtime/tls/tls_record_layer.h"

namespace tierq::fuzz {
namespace {

using namespace std::string_literals;

struct RecordStream {
  Bytes records;
  Bytes application_data;
};

// `input` is a sequence of encoded inner plaintexts, in which an empty one updates the sender's key. What follows them
// is sent without protection.
RecordStream encrypt_records(const TrafficSecret& secret, std::string_view input) {
  RecordStream stream;
  TrafficKey key(secret);
  for (Bytes inner; wire::consume_encoded(input, inner);) {
    if (inner.empty()) {
      key.update_key();
      continue;
    }
    Bytes record = "\x17\3\3\0\0"s + inner + Bytes(AesGcm::kTagSize, '\0');
    boost::endian::store_big_u16(reinterpret_cast<unsigned char*>(&record[3]), inner.size() + AesGcm::kTagSize);
    key.encrypt_record(record);
    stream.records += record;
    inner.resize(inner.find_last_not_of('\0') + 1);
    if (inner.ends_with(char{SSL3_RT_APPLICATION_DATA})) stream.application_data.append(inner, 0, inner.size() - 1);
  }
  stream.records += input;
  return stream;
}

// Splits `records` and the reads at random. Returns false if the session has ended.
bool read_records(TlsRecordLayer& layer, std::string_view records, std::minstd_rand& random, Bytes& text) {
  const auto draw_size = [&] {
    const std::size_t max_size = std::size_t{1} << (random() % 14);
    return 1 + (random() % max_size);
  };
  while (!records.empty()) {
    // The sanitizer knows the exact bounds of these vectors.
    const std::string_view part = records.substr(0, draw_size());
    const std::vector<char> storage(part.begin(), part.end());
    records.remove_prefix(part.size());
    for (std::string_view input(storage.data(), storage.size()); !input.empty() || layer.has_pending_result();) {
      std::vector<char> buffer(draw_size());
      const std::optional<std::size_t> size = layer.decrypt(input, buffer, 1 + (random() % 3));
      if (!size) return false;
      text.append(buffer.data(), *size);
    }
  }
  return true;
}

// The first byte of `input` selects the role, the cipher suite and the splits.
void run_session(std::string_view input) {
  if (input.empty() || !AesGcm::is_available()) return;
  const auto selector = static_cast<unsigned char>(input.front());
  std::minstd_rand random(selector);
  std::array<TrafficSecret, 2> secrets;
  secrets[0].bytes.assign((selector & 2U) != 0 ? 48 : 32, 1);
  secrets[1].bytes.assign(secrets[0].bytes.size(), 2);
  const TlsRecordLayer::Config config{
      .is_server = (selector & 1U) != 0, .max_records_per_key = 32, .max_fragment_size = 512};
  std::array<Bytes, 2> outputs;
  std::array<TlsRecordGuard, 2> guards;
  TlsRecordLayer layer(config, secrets[0], secrets[1], outputs[0], guards[0]);

  const RecordStream stream = encrypt_records(secrets[1], input.substr(1));
  Bytes text;
  const bool is_open = read_records(layer, stream.records, random, text);
  check_invariant(is_open ? text == stream.application_data : stream.application_data.starts_with(text),
                  "the decrypted text differs from the application data that was sent");

  const bool is_sent = layer.encrypt({text, "reply"});
  check_invariant(is_sent || !is_open, "an open session refuses to encrypt");
  TlsRecordLayer peer(config, secrets[1], secrets[0], outputs[1], guards[1]);
  Bytes reply;
  check_invariant(read_records(peer, outputs[0], random, reply) || !is_sent, "the peer refuses the reply");
  check_invariant(reply == (is_sent ? text + "reply" : "") && outputs[1].empty(), "the layer's output is invalid");
}

Bytes encode_session(char selector, std::initializer_list<Bytes> inner_plaintexts) {
  Bytes input(1, selector);
  for (const Bytes& inner : inner_plaintexts) wire::append_encoded(input, inner);
  return input;
}

}  // namespace

Target make_tls_records_target() {
  return {{// Padded data, a key update, more data and close_notify.
           encode_session(1, {"data\x17\0\0"s, "\x18\0\0\1\1\x16"s, "", Bytes(600, 'x') + "\x17", "\1\0\x15"s}),
           // A session ticket and a key update in fragments, user_canceled, and a record without data.
           encode_session(2, {"\4\0\x16"s, "\0\2ab\x18\0\x16"s, "\0\1\0\x16"s, "", "\1\x5a\x15", "\x17", "x\x17"}),
           // A forged record.
           encode_session(3, {"x\x17"}) + "\x17\3\3\0\x12"s + Bytes(18, '\0')},
          run_session};
}

}  // namespace tierq::fuzz
