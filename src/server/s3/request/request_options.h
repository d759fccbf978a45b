#pragma once

#include <optional>
#include <vector>

#include "server/s3/request/request.h"

namespace tierq::s3 {

// The client abandons the request after this many milliseconds, so the gateway answers by then.
inline constexpr std::string_view kTimeoutField = "x-tierq-timeout-ms";

// For a test cluster: the size that the disks and prices use for an uploaded object.
inline constexpr std::string_view kModeledSizeField = "x-tierq-modeled-size";

// For a test cluster: the request skips admission and the disk model.
inline constexpr std::string_view kPreloadField = "x-tierq-preload";

// In the response to an upload with `kModeledSizeField`: INDEX=AGE for each written stripe, separated by commas. AGE is
// the microseconds since the write. The promises count stripes, and HTTP does not acknowledge them.
inline constexpr std::string_view kStripeAgesField = "x-tierq-stripe-ages";

// What a request asks for through tierq's own header fields. The object service refuses a scaled object and a preload
// outside a test cluster.
struct RequestOptions {
  TimePoint deadline = kNever;
  std::optional<std::uint64_t> modeled_size;
  bool preload = false;
};

// `arrival_time` is the earliest time at which the request may have reached this process.
Result<RequestOptions> parse_request_options(const Request& request, TimePoint arrival_time);

struct StripeTime {
  std::uint32_t stripe = 0;
  TimePoint written_time;
};

// Adds `kStripeAgesField`, unless `stripe_times` is empty.
void add_stripe_ages(http::ResponseHead& head, const std::vector<StripeTime>& stripe_times, TimePoint now);

}  // namespace tierq::s3
