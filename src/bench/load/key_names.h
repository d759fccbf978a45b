#pragma once

#include "net/native/messages.h"

namespace tierq::load {

inline Bytes make_key_name(std::uint32_t key_number) { return std::to_string(key_number); }

// Whether `page` is a correct listing of the names after that of `key_index`, for a tenant with `key_count` keys.
// With `may_lack_keys`, any key may have been deleted.
bool verify_listing(const native::KeyPage& page, std::uint32_t key_index, std::uint32_t key_count, bool may_lack_keys);

}  // namespace tierq::load
