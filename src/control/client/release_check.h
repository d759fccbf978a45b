#pragma once

#include "base/message_codec.h"
#include "net/rpc/server.h"

// The handshake tells earlier releases from this one, but not from each other. Their requests do: 0.6.0 appended
// fields.
namespace tierq {

inline constexpr const char* kFinalizedReleaseError =
    "the cluster's upgrade is finalized, so it accepts no earlier release than 0.7.0";
inline constexpr const char* kObsoleteReleaseError =
    "release 0.7.0 runs only beside 0.6.0: first upgrade every process to 0.6.0";

// Whether `request` is a `Request` that ends before the field `flag`. The decoder leaves such a field unchanged.
template <typename Request>
bool lacks_field(const rpc::EarlierReleaseRequest& request, bool Request::* flag) {
  const auto keeps_value = [&](bool value) {
    Request decoded{};
    decoded.*flag = value;
    return wire::decode_message(request.body, decoded) == wire::DecodeResult::kOk && decoded.*flag == value;
  };
  return request.type == Request::kType && keeps_value(true) && keeps_value(false);
}

}  // namespace tierq
