#include "bench/load/payload.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "base/random.h"

namespace tierq::load {
namespace {

constexpr std::size_t kWordSize = sizeof(history::ValueId);

// The words after the value id are an arithmetic sequence with a random start and a random odd step. No word repeats,
// so a misplaced byte range is detected, and the compiler vectorizes the loop.
class WordSequence {
 public:
  WordSequence(StripeAddress address, history::ValueId value_id)
      : start_(mix_bits(mix_bits(value_id) ^ ((std::uint64_t{address.key} << 32U) | address.stripe))),
        step_(mix_bits(start_) | 1U) {}

  // Returns 1 to `max_size` bytes from `offset` on, valid until the next call.
  std::string_view generate_bytes(std::size_t offset, std::size_t max_size) {
    const std::size_t skipped = offset % kWordSize;
    const std::size_t word_count =
        std::min<std::size_t>(words_.size(), divide_rounding_up(skipped + max_size, kWordSize));
    const std::uint64_t step = step_;
    std::uint64_t word = start_ + (step * (offset / kWordSize));
    for (std::size_t index = 0; index < word_count; ++index, word += step) words_[index] = word;
    return std::string_view(reinterpret_cast<const char*>(words_.data()), word_count * kWordSize)
        .substr(skipped, max_size);
  }

 private:
  std::uint64_t start_;
  std::uint64_t step_;
  std::array<std::uint64_t, 1024> words_;  // NOLINT(cppcoreguidelines-pro-type-member-init): written before each use.
};

}  // namespace

Bytes make_payload(StripeAddress address, history::ValueId value_id, std::size_t size) {
  Bytes data;
  data.reserve(size);
  data.append(reinterpret_cast<const char*>(&value_id), kWordSize);
  WordSequence sequence(address, value_id);
  while (data.size() < size) data.append(sequence.generate_bytes(data.size(), size - data.size()));
  return data;
}

void PayloadVerifier::consume_bytes(std::string_view data) {
  if (offset_ < kWordSize) {
    const std::size_t count = data.copy(reinterpret_cast<char*>(&value_id_) + offset_, kWordSize - offset_);
    data.remove_prefix(count);
    offset_ += count;
  }
  WordSequence sequence(address_, value_id_);
  while (!data.empty()) {
    const std::string_view expected = sequence.generate_bytes(offset_, data.size());
    has_mismatch_ = has_mismatch_ || !data.starts_with(expected);
    data.remove_prefix(expected.size());
    offset_ += expected.size();
  }
}

std::optional<history::ValueId> PayloadVerifier::get_value_id() const {
  if (has_mismatch_ || offset_ != size_ || size_ < kWordSize) return std::nullopt;
  return value_id_;
}

std::optional<history::ValueId> verify_payload(StripeAddress address, std::size_t size, std::string_view data) {
  PayloadVerifier verifier(address, size);
  verifier.consume_bytes(data);
  return verifier.get_value_id();
}

}  // namespace tierq::load
