#pragma once

#include <cstdint>
#include <string>

#include "base/codec.h"
#include "base/result.h"
#include "net/rpc/message_type.h"
#include "runtime/runtime.h"

namespace tierq::rpc {

// Pairs a reply with its request. A request with `kNoCall` gets no reply.
using CallId = std::uint64_t;
inline constexpr CallId kNoCall = 0;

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

// Replaces the contents of `buffer` with one frame.
template <typename Body>
void encode_frame(Bytes& buffer, FrameHeader header, const Body& body) {
  buffer.clear();
  wire::append_encoded(buffer, header);
  wire::append_encoded(buffer, body);
}

// A smaller payload costs less to copy than to pass to the kernel separately.
inline constexpr std::size_t kMinGatheredSize = 32 * kKiB;

// Overwrites `buffer`. A large `SharedView` in the field `data` of `body` is not copied into it.
template <typename Body>
void send_message(Connection& connection, Bytes& buffer, FrameHeader header, const Body& body) {
  if constexpr (requires { body.data.owner; }) {
    if (body.data.bytes.size() >= kMinGatheredSize) {
      buffer.clear();
      wire::append_encoded(buffer, header);
      const auto [offset, payload] = wire::append_encoded_without_view(buffer, body);
      const std::string_view encoded = buffer;
      connection.send_gathered_frame(encoded.substr(0, offset), payload, encoded.substr(offset));
      return;
    }
  }
  encode_frame(buffer, header, body);
  connection.send_frame(buffer);
}

}  // namespace tierq::rpc
