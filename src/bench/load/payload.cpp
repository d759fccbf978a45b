#include "bench/load/payload.h"

#include <algorithm>
#include <cstring>

#include "base/random.h"

namespace tierq::load {

Bytes make_payload(StripeAddress address, history::ValueId value_id, std::size_t size) {
  Random random(mix_bits(value_id) ^ ((std::uint64_t{address.key} << 32U) | address.stripe));
  std::uint64_t word = value_id;
  Bytes data(divide_rounding_up(size, sizeof(word)) * sizeof(word), '\0');
  for (std::size_t offset = 0; offset < data.size(); offset += sizeof(word), word = random.draw_bits()) {
    std::memcpy(&data[offset], &word, sizeof(word));
  }
  data.resize(size);
  return data;
}

std::optional<history::ValueId> verify_payload(StripeAddress address, std::size_t size, std::string_view data) {
  history::ValueId value_id = history::kNoValue;
  if (data.size() < sizeof(value_id)) return std::nullopt;
  std::memcpy(&value_id, data.data(), sizeof(value_id));
  if (data != make_payload(address, value_id, size)) return std::nullopt;
  return value_id;
}

}  // namespace tierq::load
