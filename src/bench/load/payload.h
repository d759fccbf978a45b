#pragma once

#include <optional>
#include <string_view>

#include "bench/history/attempt.h"

// Each stripe of an object starts with its value id, and its other bytes are a function of that id, the key, the stripe
// number and their offset. A reader can therefore verify every byte without knowing which write it should see.
namespace tierq::load {

struct StripeAddress {
  std::uint32_t key = 0;  // Numbered over all tenants.
  std::uint32_t stripe = 0;
};

constexpr history::ValueId get_preloaded_value_id(std::uint32_t key) { return history::ValueId{key} + 1; }

// Requires `size` of at least `scenario::kMinStripePayloadSize`.
Bytes make_payload(StripeAddress address, history::ValueId value_id, std::size_t size);

// Verifies one stripe, piece by piece, without keeping it.
class PayloadVerifier {
 public:
  PayloadVerifier(StripeAddress address, std::size_t size) : address_(address), size_(size) {}

  void consume_bytes(std::string_view data);
  [[nodiscard]] std::size_t get_remaining_size() const { return size_ - std::min(size_, offset_); }

  // No value unless the consumed bytes are a result of `make_payload` for the address and size.
  [[nodiscard]] std::optional<history::ValueId> get_value_id() const;

 private:
  StripeAddress address_;
  std::size_t size_;
  std::size_t offset_ = 0;
  history::ValueId value_id_ = history::kNoValue;
  bool has_mismatch_ = false;
};

std::optional<history::ValueId> verify_payload(StripeAddress address, std::size_t size, std::string_view data);

}  // namespace tierq::load
