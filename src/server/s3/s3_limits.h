#pragma once

#include "base/types.h"

// The limits that docs/tenants/s3.md states.
namespace tierq::s3 {

inline constexpr std::size_t kMaxBucketNameSize = 63;
inline constexpr std::size_t kMaxObjectKeySize = 1024;
inline constexpr std::size_t kMaxFieldCount = 256;  // Header fields and query parameters together.
inline constexpr std::size_t kMaxUserMetadataSize = 2 * kKiB;
inline constexpr std::size_t kMaxStoredFieldsSize = 8 * kKiB;  // User metadata and fields such as Content-Type.
inline constexpr std::size_t kMaxXmlBodySize = 4 * kMiB;
inline constexpr std::uint64_t kMaxUploadSize = 5 * kGiB;  // Of one PUT, part or copy.
inline constexpr std::uint64_t kMinPartSize = 5 * kMiB;
inline constexpr std::uint32_t kMaxPartCount = 10'000;
inline constexpr std::uint32_t kMaxListSize = 1000;
inline constexpr std::size_t kMaxDeleteCount = 1000;

// Per transfer, beside the stripe that is being received from the client or sent to it. A large reservation
// raises both.
inline constexpr std::size_t kInitialStripesInFlight = 3;
inline constexpr std::size_t kMaxStripesInFlight = 8;

// A store operation that takes longer is being throttled, and a client that takes longer for a stripe is slow.
inline constexpr Duration kThrottledLatency = 1s;

// Of a request's first priced store operation, and so the longest delay before a busy reply.
inline constexpr Duration kAdmissionTimeout = 10s;

// Of each later store operation, and of all in a request that is not refused at once. The delay that the tenant's limit
// imposes is added.
inline constexpr Duration kStoreTimeout = 30s;

// A tenant at its limit with fewer queued operations has large ones, not too many. The AWS CLI runs ten transfers.
inline constexpr std::size_t kMaxShortQueueLength = 16;

// AWS clients give up after this long without a response byte.
inline constexpr Duration kClientReadTimeout = 60s;

}  // namespace tierq::s3
