#pragma once

#include <optional>
#include <vector>

#include "tierq/qos/request.h"
#include "tierq/qos/token_pool.h"

namespace tierq::qos {

// A backlogged tenant gets at least this multiple of its reservation. Service beyond it counts against its weight.
inline constexpr double kLedgerMargin = 1.03;

// A tenant is small if its reservation takes longer than this to accrue one request. Half of the margin covers less.
inline constexpr Duration kSmallRequestTime = std::chrono::milliseconds(150);

struct LedgerConfig {
  Rate reservation;     // Without any margin.
  Cost largest_cost{};  // Of the tenant's recent requests.
  Duration jitter{};    // The most by which the latencies of two admitted requests differ.
  bool has_limit = false;
};

// The reserved service of one tenant over all clients, kept beside its reservation's `TokenPool`. A window that starts
// just after a request lacks that request's price. The ledger then grants tokens early, which costs far less than a
// rate that would cover the largest request in every window.
//
// Every method takes the same pool. Any input is accepted.
class ServiceLedger {
 public:
  void set_config(const LedgerConfig& config) { config_ = config; }
  [[nodiscard]] const LedgerConfig& get_config() const { return config_; }

  // Whether one request is a significant part of the reservation's window.
  [[nodiscard]] bool is_small() const;

  // Replaces `TokenPool::grant_tokens`.
  TokenGrant grant_tokens(TokenPool& pool, Cost required, Cost desired, double fraction, TimePoint now);

  // Counts tokens that a client used without a grant, or returned if `amount` is negative.
  void record_service(Cost amount, TimePoint time);

  // Whether the pool pays for operations with a permit.
  [[nodiscard]] bool is_unified(const TokenPool& pool) const;

  // A client has reported that its spare level is congested.
  void record_congestion(TimePoint now) { report_time_ = now; }

  // Counts an operation that the `SpareLedger` has permitted. Returns `SpareReply::token_delay`.
  std::optional<Duration> charge_permit(TokenPool& pool, Cost price, TimePoint now);

 private:
  // By the end of the window that starts at `time`, the tenant must have had a whole window's service after `service`.
  struct Checkpoint {
    TimePoint time;
    Cost service{};
  };

  [[nodiscard]] TimePoint find_due_time(TimePoint now) const;
  [[nodiscard]] Duration get_token_delay(const TokenPool& pool, TimePoint now) const;

  LedgerConfig config_;
  std::vector<Checkpoint> checkpoints_;  // Oldest first, and at least `kCheckpointInterval` apart.
  Cost service_{};                       // All grants and permits since `checkpoints_` was last empty.
  TimePoint report_time_ = TimePoint::min();
};

}  // namespace tierq::qos
