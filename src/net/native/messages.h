#pragma once

#include <array>
#include <string>
#include <string_view>
#include <vector>

#include "base/layout.h"
#include "net/rpc/message_type.h"

// The native object protocol. One connection carries concurrent requests of any number of tenants.
namespace tierq::native {

// The gateway stores a key behind this byte, apart from the keys of other protocols.
inline constexpr char kKeyPrefix = 'n';

inline constexpr std::size_t kMaxKeySize = 1024;
inline constexpr Duration kMaxTimeout = 1h;

// How many stripes of one object may be in flight.
inline constexpr std::uint32_t kStripeWindow = 8;

// Names an open object of several stripes until its request's deadline. Random, and valid on one connection only.
using StreamId = std::uint64_t;
inline constexpr StreamId kNoStream = 0;

// Shows knowledge of a tenant's secret key. It is valid on one connection only.
using Proof = std::array<std::uint8_t, 32>;

// HMAC-SHA256 of `nonce` under `secret_key`.
Proof compute_proof(std::string_view secret_key, std::string_view nonce);

struct Challenge {
  Bytes nonce;  // Constant for the connection.
};

struct GetChallenge {
  static constexpr MessageType kType = MessageType::kNativeGetChallenge;
  using Reply = Challenge;
  Duration send_time{};  // As in `RequestHeader`.
};

struct RequestHeader {
  std::string access_key;
  Proof proof{};
  Bytes key;
  Duration timeout{};

  // Since an origin that the client keeps for the connection. It lets the gateway deduct the time that the request
  // spent in socket buffers from `timeout`.
  Duration send_time{};

  bool preload = false;  // Skips admission and the disk model. Only in a test cluster.
};

struct GetReply {
  Layout layout;
  Bytes data;  // The first stripe.
  StreamId stream_id = kNoStream;
};

struct Get {
  static constexpr MessageType kType = MessageType::kNativeGet;
  using Reply = GetReply;
  RequestHeader header;
};

struct StripeData {
  Bytes data;
};

struct ReadStripe {
  static constexpr MessageType kType = MessageType::kNativeReadStripe;
  using Reply = StripeData;
  StreamId stream_id = kNoStream;
  std::uint32_t stripe = 0;
};

struct PutReply {
  StreamId stream_id = kNoStream;  // `kNoStream` means that the object has one stripe and is committed.
};

struct Put {
  static constexpr MessageType kType = MessageType::kNativePut;
  using Reply = PutReply;
  RequestHeader header;
  Layout layout;
  Bytes data;  // The first stripe.
};

// `stripe` must be less than `kStripeWindow` above the lowest stripe that is not written yet.
struct WriteStripe {
  static constexpr MessageType kType = MessageType::kNativeWriteStripe;
  using Reply = EmptyReply;
  StreamId stream_id = kNoStream;
  std::uint32_t stripe = 0;
  Bytes data;
};

// Requires that every stripe is written. Closes the stream.
struct Commit {
  static constexpr MessageType kType = MessageType::kNativeCommit;
  using Reply = EmptyReply;
  StreamId stream_id = kNoStream;
};

// One-way. An uncommitted write has no effect.
struct CloseStream {
  static constexpr MessageType kType = MessageType::kNativeCloseStream;
  using Reply = EmptyReply;
  StreamId stream_id = kNoStream;
};

struct Delete {
  static constexpr MessageType kType = MessageType::kNativeDelete;
  using Reply = EmptyReply;
  RequestHeader header;
};

inline constexpr std::uint32_t kMaxListCount = 1000;

struct KeyPage {
  std::vector<Bytes> keys;  // In order. May be empty although more keys follow.
  bool is_truncated = false;
};

// Lists up to `kMaxListCount` keys that are greater than the header's.
struct List {
  static constexpr MessageType kType = MessageType::kNativeList;
  using Reply = KeyPage;
  RequestHeader header;
};

}  // namespace tierq::native
