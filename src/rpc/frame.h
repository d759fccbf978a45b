#pragma once

#include <cstdint>
#include <string>

#include "base/result.h"
#include "runtime/runtime.h"
#include "wire/codec.h"
#include "wire/message_type.h"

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

// From this size on, a system call of its own costs a body less than copying it into the connection's buffer.
inline constexpr std::size_t kMinGatheredSize = 32 * kKiB;

// Overwrites `buffer`.
template <typename Body>
void send_message(Connection& connection, Bytes& buffer, FrameHeader header, const Body& body) {
  if (wire::get_encoded_size(body) < kMinGatheredSize) {
    encode_frame(buffer, header, body);
    connection.send_frame(buffer);
    return;
  }
  buffer.clear();
  wire::append_encoded(buffer, header);
  connection.send_gathered_frame(wire::append_encoded_parts(buffer, body));
}

}  // namespace tierq::rpc
