#pragma once

#include "base/message_codec.h"
#include "control/placement/cluster_map.h"
#include "net/rpc/server.h"

// The handshake does not tell the releases before 0.7.0 from each other. Their requests do: 0.6.0 appended fields.
namespace tierq {

inline constexpr const char* kFinalizedReleaseError =
    "the cluster's upgrade is finalized, so it no longer accepts this release";
inline constexpr const char* kObsoleteReleaseError =
    "release 0.8.0 runs only beside 0.6.0 and 0.7.0: first upgrade every process to one of them";

// The earliest release that can run in a cluster, or on a node's storage, of `format_version`.
inline std::uint32_t get_min_release_number(std::uint32_t format_version) {
  if (format_version >= kCurrentFormatVersion) return 8;
  return format_version >= kAddedFieldsFormatVersion ? 7 : 0;
}

// Releases up to 0.6.0 send no number, and only that one is accepted.
inline std::string get_release_name(std::uint32_t release_number) {
  return "0." + std::to_string(release_number == 0 ? 6 : release_number) + ".0";
}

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
