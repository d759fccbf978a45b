#include "base/result.h"

#include <absl/strings/cord.h>

#include <algorithm>
#include <array>
#include <bit>

namespace tierq {
namespace {

constexpr const char* kRetryDelayPayload = "tierq/retry_delay_ns";
using DelayBytes = std::array<char, sizeof(Duration)>;

}  // namespace

Status make_busy_status(const std::string& message, Duration retry_delay) {
  Status status = absl::ResourceExhaustedError(message);
  const auto bytes = std::bit_cast<DelayBytes>(retry_delay);
  status.SetPayload(kRetryDelayPayload, absl::Cord(absl::string_view(bytes.data(), bytes.size())));
  return status;
}

Duration get_retry_delay(const Status& status) {
  const auto payload = status.GetPayload(kRetryDelayPayload);
  DelayBytes bytes{};
  if (payload) std::copy(payload->char_begin(), payload->char_end(), bytes.begin());
  return std::bit_cast<Duration>(bytes);
}

}  // namespace tierq
