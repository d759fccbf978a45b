#include "server/gateway/native/native_session.h"

#include <fmt/format.h>
#include <openssl/crypto.h>

namespace tierq {
namespace {

constexpr Duration kRetryDelay = 100ms;

// Two monotonic clocks are assumed to differ in rate by at most one part in this many.
constexpr int kClockDriftDivisor = 1000;

// Keeps the arithmetic on a client's timestamps from overflowing.
constexpr Duration kMaxSendTime = 24h * 365 * 50;

}  // namespace

bool NativeSession::verify_proof(const std::string& secret_key, const native::Proof& proof) {
  const auto [entry, inserted] = proofs_.try_emplace(secret_key);
  if (inserted) entry->second = native::compute_proof(secret_key, nonce_);
  return CRYPTO_memcmp(entry->second.data(), proof.data(), proof.size()) == 0;
}

Duration NativeSession::measure_transit_delay(Duration send_time) {
  const TimePoint now = runtime_.now();
  const Duration offset = now.time_since_epoch() - std::clamp(send_time, Duration::zero(), kMaxSendTime);
  const Duration baseline = min_clock_offset_
                                ? std::min(offset, *min_clock_offset_ + (now - last_message_time_) / kClockDriftDivisor)
                                : offset;
  min_clock_offset_ = baseline;
  last_message_time_ = now;
  return offset - baseline;
}

Status NativeSession::begin_request() {
  if (request_count_ >= kMaxRequestCount) {
    return make_busy_status(fmt::format("the connection has {} requests in flight", request_count_), kRetryDelay);
  }
  ++request_count_;
  return absl::OkStatus();
}

Result<native::StreamId> NativeSession::add_stream(NativeStream stream) {
  if (streams_.size() >= kMaxStreamCount) {
    return make_busy_status(fmt::format("the connection has {} open streams", streams_.size()), kRetryDelay);
  }
  const native::StreamId id = runtime_.get_random().draw_bits() | 1U;
  auto expiry = std::make_unique<Timer>(runtime_.get_timers(), [this, id] { close_stream(id); });
  expiry->start_at(stream.deadline);
  streams_[id] = {.stream = std::make_shared<NativeStream>(std::move(stream)), .expiry = std::move(expiry)};
  return id;
}

std::shared_ptr<NativeStream> NativeSession::find_stream(native::StreamId id) const {
  const auto entry = streams_.find(id);
  return entry == streams_.end() ? nullptr : entry->second.stream;
}

}  // namespace tierq
