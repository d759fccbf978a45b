#pragma once

#include <optional>
#include <vector>

#include "tierq/qos/request.h"
#include "tierq/qos/token_pool.h"

namespace tierq::qos {

// A backlogged tenant gets at least this multiple of its reservation. Service beyond it counts against its weight.
inline constexpr double kReservationMargin = 1.03;

// A tenant is small if its reservation takes longer than this to accrue one request. Half of the margin covers less.
inline constexpr Duration kSmallRequestTime = std::chrono::milliseconds(150);

// What a client whose spare level is congested tells a tenant's ledger.
struct SpareReport {
  VirtualTime virtual_time = 0;  // On the scale that the clients share.
  VirtualTime horizon = 0;       // The advance in a second. It scales the bounds of credit and debt.
  float weight = 1;
  std::uint64_t service_nanoseconds = 0;  // All spare service that the client admitted without a permit, modulo 2^64.
  Cost permit_price{};                    // If positive, the client asks for a permit to admit one operation.
};

struct SpareReply {
  bool has_permit = false;
  Cost lead{};              // The tenant's service beyond its share, at the report's virtual time.
  bool is_unified = false;  // The reservation also reduces `lead`, as time passes.

  // With a permit that counts towards a small tenant's reservation: when its operation would have had tokens.
  std::optional<Duration> token_delay;
};

struct LedgerConfig {
  Rate reservation;     // Without any margin.
  Cost largest_cost{};  // Of the tenant's recent requests.
  Duration jitter{};    // The most by which the latencies of two admitted requests differ.
  bool has_limit = false;
};

// The service of one tenant over all clients, kept beside its reservation's `TokenPool`. It makes two promises exact to
// about one request, which matters to a tenant that gets only a few requests per window:
//
// - Weights. It holds the tenant's one finish tag, and serializes the spare admissions of all clients with permits.
// - The reservation. A window that starts just after a request lacks that request's price. The ledger then grants
//   tokens early, which costs far less than a rate that would cover the largest request in every window.
//
// Every method takes the same pool. Any input is accepted.
class ServiceLedger {
 public:
  void set_config(const LedgerConfig& config) { config_ = config; }

  // Whether one request is a significant part of the reservation's window.
  [[nodiscard]] bool is_small() const;

  // Replaces `TokenPool::grant_tokens`.
  TokenGrant grant_tokens(TokenPool& pool, Cost required, Cost desired, double fraction, TimePoint now);

  // Counts tokens that a client used without a grant, or returned if `amount` is negative.
  void record_service(Cost amount, TimePoint time);

  // `new_service` is the increase of `report.service_nanoseconds`. `reserved_grant` is what the client has just been
  // granted from the pool.
  SpareReply process_report(TokenPool& pool, const SpareReport& report, Cost new_service, Cost reserved_grant,
                            TimePoint now);

 private:
  // By the end of the window that starts at `time`, the tenant must have had a whole window's service after `service`.
  struct Checkpoint {
    TimePoint time;
    Cost service{};
  };

  [[nodiscard]] TimePoint find_due_time(TimePoint now) const;
  [[nodiscard]] Duration get_token_delay(const TokenPool& pool, TimePoint now) const;
  [[nodiscard]] bool is_unified(const TokenPool& pool) const;

  LedgerConfig config_;
  std::vector<Checkpoint> checkpoints_;  // Oldest first, and at least `kCheckpointInterval` apart.
  Cost service_{};                       // All grants and permits since `checkpoints_` was last empty.
  Cost forgiven_{};                      // Early grants that the pool was not charged for, since the last report.
  VirtualTime finish_tag_ = 0;
  TimePoint report_time_ = TimePoint::min();
};

}  // namespace tierq::qos
