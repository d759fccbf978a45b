#include "net/rpc/frame.h"

#include "base/checksum.h"

namespace tierq::rpc {
namespace {

// The last bytes of a frame. The checksum covers all before it, except the skipped range.
struct Trailer {
  std::uint32_t skipped_offset = 0;
  std::uint32_t skipped_size = 0;
  std::uint32_t checksum = 0;
};
static_assert(sizeof(Trailer) == kTrailerSize);

// The checksum of `bytes` with `removed_size` bytes at `offset` replaced by `inserted`.
std::uint32_t compute_checksum(std::string_view bytes, std::size_t offset, std::size_t removed_size,
                               std::string_view inserted) {
  const std::uint32_t seed = offset == 0 ? 0 : compute_crc32c(inserted, compute_crc32c(bytes.substr(0, offset)));
  return compute_crc32c(bytes.substr(offset + removed_size), seed);
}

// Overwrites the last bytes of `buffer` with `trailer` and the checksum, which covers `inserted` at `offset`.
void store_trailer(Bytes& buffer, Trailer trailer, std::size_t offset, std::string_view inserted) {
  std::memcpy(&buffer[buffer.size() - sizeof(trailer)], &trailer, sizeof(trailer));
  const std::size_t covered_size = buffer.size() - sizeof(trailer.checksum);
  trailer.checksum = compute_checksum({buffer.data(), covered_size}, offset, 0, inserted);
  std::memcpy(&buffer[covered_size], &trailer.checksum, sizeof(trailer.checksum));
}

}  // namespace

void write_trailer(Bytes& buffer) { store_trailer(buffer, {}, 0, {}); }

void append_trailer(Bytes& buffer, std::size_t payload_offset, const SharedView& payload, bool covers_payload) {
  Trailer trailer;
  if (!covers_payload)
    trailer = {static_cast<std::uint32_t>(payload_offset), static_cast<std::uint32_t>(payload.get_size())};
  buffer.resize(buffer.size() + sizeof(trailer));
  store_trailer(buffer, trailer, payload_offset, covers_payload ? payload.bytes : "");
}

std::optional<Frame> parse_frame(std::string_view bytes) {
  if (bytes.size() < sizeof(Trailer)) return std::nullopt;
  Frame frame{.body = bytes.substr(0, bytes.size() - sizeof(Trailer))};
  Trailer trailer;
  std::memcpy(&trailer, &bytes[frame.body.size()], sizeof(trailer));
  bytes.remove_suffix(sizeof(trailer.checksum));
  const bool is_valid = std::uint64_t{trailer.skipped_offset} + trailer.skipped_size <= frame.body.size() &&
                        compute_checksum(bytes, trailer.skipped_offset, trailer.skipped_size, {}) == trailer.checksum &&
                        wire::consume_encoded(frame.body, frame.header);
  return is_valid ? std::optional(frame) : std::nullopt;
}

Status make_unknown_value_error() {
  return absl::UnimplementedError("the message has an enum value that its receiver's version of tierq does not know");
}

ErrorReply to_error_reply(const Status& status) {
  return {.code = static_cast<std::uint8_t>(status.code()),
          .message = get_message(status),
          .retry_delay = get_retry_delay(status)};
}

Status to_status(const ErrorReply& reply) {
  const auto code = static_cast<absl::StatusCode>(reply.code);
  if (code == absl::StatusCode::kResourceExhausted) return make_busy_status(reply.message, reply.retry_delay);
  return {code == absl::StatusCode::kOk ? absl::StatusCode::kUnknown : code, reply.message};
}

}  // namespace tierq::rpc
