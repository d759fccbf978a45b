#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/codec.h"
#include "base/result.h"
#include "net/rpc/message_type.h"
#include "runtime/runtime.h"

namespace tierq::rpc {

using wire::append_message;
using wire::decode_message;
using wire::DecodeResult;

// Pairs a reply with its request. A request with `kNoCall` gets no reply.
using CallId = std::uint64_t;
inline constexpr CallId kNoCall = 0;

// Of a reply that only tells that a request is still arriving at the server. No call has this id.
inline constexpr CallId kProgressNotice = ~CallId{0};

struct FrameHeader {
  MessageType type = MessageType::kHello;
  CallId call_id = kNoCall;
};

// Answered by the receiving `Server` itself.
struct Ping {
  static constexpr MessageType kType = MessageType::kPing;
};

struct ErrorReply {
  std::uint8_t code = 0;
  std::string message;
  Duration retry_delay{};
};

ErrorReply to_error_reply(const Status& status);
Status to_status(const ErrorReply& reply);

// The outcome of a call whose request or reply decodes as `DecodeResult::kUnknownEnumValue`.
Status make_unknown_value_error();

struct Frame {
  FrameHeader header;
  std::string_view body;
};

// Returns no value if `bytes` is too short or fails its checksum.
std::optional<Frame> parse_frame(std::string_view bytes);

inline constexpr std::size_t kTrailerSize = 12;

// Stores the checksum of the frame in `buffer` in its last `kTrailerSize` bytes.
void write_trailer(Bytes& buffer);

// Ends the frame in `buffer` with its checksum. `payload` belongs at `payload_offset` of `buffer`, and is left out of
// the checksum unless `covers_payload` is set.
void append_trailer(Bytes& buffer, std::size_t payload_offset = 0, const SharedView& payload = {},
                    bool covers_payload = true);

// Replaces the contents of `buffer` with one frame.
template <typename Body>
void encode_frame(Bytes& buffer, FrameHeader header, const Body& body) {
  buffer.resize(wire::get_encoded_size(header) + wire::get_message_size(body) + kTrailerSize);
  wire::write_message(wire::write_plain(buffer.data(), header), body);
  write_trailer(buffer);
}

// Overwrites `buffer`. A large `SharedView` in the field `data` of `body` is not copied into it. If `Body` declares
// `kHasDataChecksum`, the frame's checksum may skip `data`, and the receiver must verify it.
template <typename Body>
void send_message(Connection& connection, Bytes& buffer, FrameHeader header, const Body& body) {
  if constexpr (requires { body.data.owner; }) {
    if (body.data.file || body.data.bytes.size() >= kMinGatheredSize) {
      buffer.clear();
      wire::append_encoded(buffer, header);
      const std::size_t offset = append_message(buffer, body, &body.data);
      append_trailer(buffer, offset, body.data, !requires { requires Body::kHasDataChecksum; });
      const std::string_view encoded = buffer;
      connection.send_gathered_frame(encoded.substr(0, offset), body.data, encoded.substr(offset));
      return;
    }
  }
  encode_frame(buffer, header, body);
  connection.send_frame(buffer);
}

}  // namespace tierq::rpc
