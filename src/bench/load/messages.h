#pragma once

#include <vector>

#include "bench/history/attempt.h"
#include "bench/scenario/scenario.h"
#include "net/native/client.h"

// How the benchmark runner controls a load generator. Every request may be repeated.
namespace tierq::load {

struct TenantAssignment {
  native::Credentials credentials;
  std::uint16_t client = 0;                // The generator that sends the tenant's requests.
  std::uint32_t first_request = 0;         // Above the request numbers of that generator's earlier processes.
  std::vector<std::uint32_t> key_numbers;  // The names of its keys. Empty if they count from `first_key_number`.
  std::uint32_t first_key_number = 0;      // The classes of a tenant have consecutive ranges.

  [[nodiscard]] std::uint32_t get_key_number(std::uint32_t key_index) const {
    return key_index < key_numbers.size() ? key_numbers[key_index] : first_key_number + key_index;
  }
};

struct GetGeneratorState {
  static constexpr MessageType kType = MessageType::kGetGeneratorState;
  struct Reply {
    Duration time{};  // A reading of the generator's monotonic clock.
    bool is_configured = false;
  };
};

// Only the first one has an effect.
struct ConfigureLoad {
  static constexpr MessageType kType = MessageType::kConfigureLoad;
  using Reply = EmptyReply;

  scenario::Scenario scenario;
  std::vector<TenantAssignment> tenants;  // In the order of `scenario::plan_tenants`.
  std::vector<std::string> gateway_addresses;
  std::vector<std::string> s3_addresses;  // By gateway, if the scenario uses S3.
  std::uint16_t client = 0;
  std::uint32_t process_number = 0;  // Unique in the run and above 0. It makes value ids unique.
};

enum class Phase : std::uint8_t {
  kIdle,
  kPreload,   // Writes the generator's part of all keys.
  kMeasure,   // Sends its tenants' requests. Finished when the last one has ended.
  kReadBack,  // Reads its part of all keys.
  kMaxValue = kReadBack,
};

// Cancels the current phase, unless it is the same, and records its unanswered attempts.
struct StartLoadPhase {
  static constexpr MessageType kType = MessageType::kStartLoadPhase;
  using Reply = EmptyReply;

  Phase phase = Phase::kIdle;
  Duration origin{};  // Time zero of the measured run, as a reading of the generator's monotonic clock.
};

struct LoadRecordBatch {
  history::ClientRecord record;
  std::uint64_t finished_key_count = 0;  // Of the current preload or read-back.
  bool has_more_rows = false;
  bool finished = false;  // The phase has ended, and no rows follow.
  std::string error;      // Why the preload failed.
};

// The generator keeps a batch until the next one is requested, so a lost reply loses no rows.
struct CollectLoadRecord {
  static constexpr MessageType kType = MessageType::kCollectLoadRecord;
  using Reply = LoadRecordBatch;

  std::uint64_t batch_number = 0;  // Counts from 1.
};

}  // namespace tierq::load
