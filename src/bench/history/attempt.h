#pragma once

#include <cstdint>
#include <vector>

#include "base/types.h"

// What the clients saw. Every time is an offset from the start of the measured run, on a clock that all clients share.
namespace tierq::history {

// Names one write attempt or preloaded object. A retry has a new id.
using ValueId = std::uint64_t;
inline constexpr ValueId kNoValue = 0;

enum class Operation : std::uint8_t { kGet, kPut, kDelete, kList, kMaxValue = kList };

enum class Outcome : std::uint8_t {
  kOk,
  kNotFound,
  kBusy,
  kError,             // The gateway replied with an error, which includes an exceeded deadline.
  kTimeout,           // No reply by the deadline.
  kDisconnected,      // The connection failed or closed.
  kCancelled,         // The client stopped waiting before the deadline, because the run ended or it was killed.
  kCorrupt,           // A get or a listing succeeded, but its result failed verification.
  kBusyWithoutDelay,  // A busy reply with no retry delay.
  kMaxValue = kBusyWithoutDelay,
};

// One attempt of a request. A request has at most one successful attempt, which is its last.
struct Attempt {
  Duration scheduled{};  // The request's scheduled arrival, the same in all its attempts.
  Duration sent{};
  Duration completed{};             // When the reply arrived or the client stopped waiting.
  ValueId value_id = kNoValue;      // The value that a put sent or a get returned.
  std::uint64_t modeled_bytes = 0;  // The size of the object.
  float price_units = 0;            // Of all stripes. For a failed attempt, what a success would have cost.
  std::uint32_t tenant = 0;         // Index into `RunRecord::tenants`.
  std::uint32_t request = 0;        // The same in all attempts of a request, and unique within the tenant.
  std::uint32_t key = 0;            // Index into the tenant's `keys`.
  std::uint16_t gateway = 0;
  Operation operation = Operation::kGet;
  Outcome outcome = Outcome::kOk;
  bool is_retry = false;

  [[nodiscard]] bool is_write() const { return operation == Operation::kPut || operation == Operation::kDelete; }
  [[nodiscard]] bool is_success() const { return outcome == Outcome::kOk || outcome == Outcome::kNotFound; }
  [[nodiscard]] bool is_busy() const { return outcome == Outcome::kBusy || outcome == Outcome::kBusyWithoutDelay; }
};

// One completed stripe of an object that is larger than a stripe, whatever became of its attempt. A request is
// counted by these rows, and by the rest of its price when it succeeds.
struct StripeCompletion {
  Duration sent{};  // Of its attempt. A retry may be sent at the very time of `completed`.
  Duration completed{};
  float price_units = 0;
  std::uint32_t tenant = 0;
  std::uint32_t request = 0;
};

// Rows in any order. A client process sends its record in one or more such batches.
struct ClientRecord {
  std::vector<Attempt> attempts;
  std::vector<StripeCompletion> stripes;

  // Gets that were sent after the load stopped, at least one for every key that was written. They count for `saved`
  // alone.
  std::vector<Attempt> read_back;
};

}  // namespace tierq::history
