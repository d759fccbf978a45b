#pragma once

#include <optional>
#include <string_view>

#include "bench/history/attempt.h"

// Each stripe of an object starts with its value id, and its other bytes are a function of that id, the key and the
// stripe number. A reader can therefore verify every byte without knowing which write it should see.
namespace tierq::load {

struct StripeAddress {
  std::uint32_t key = 0;  // Numbered over all tenants.
  std::uint32_t stripe = 0;
};

constexpr history::ValueId get_preloaded_value_id(std::uint32_t key) { return history::ValueId{key} + 1; }

// Requires `size` of at least `scenario::kMinStripePayloadSize`.
Bytes make_payload(StripeAddress address, history::ValueId value_id, std::size_t size);

// Returns the value id, or no value unless `data` is a result of `make_payload` for `address` and `size`.
std::optional<history::ValueId> verify_payload(StripeAddress address, std::size_t size, std::string_view data);

}  // namespace tierq::load
