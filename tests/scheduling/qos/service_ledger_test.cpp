#include "tierq/qos/service_ledger.h"

#include <gtest/gtest.h>

#include <vector>

#include "base/random.h"
#include "tierq/qos/spare_ledger.h"
#include "tierq/qos/tags.h"

namespace tierq::qos {
namespace {

// A tenant that reserves 2 units per second, with requests of 1 unit (1 ms) and of 10.
class ServiceLedgerTest : public testing::Test {
 protected:
  struct Admission {
    TimePoint time;
    Cost price{};
  };

  ServiceLedgerTest() {
    pool_.set_config({.rate = {2'060'000}, .depth = kLargestCost}, kStart);
    pool_.inherit_debt(kStart, kStart);
    ledger_.set_config({.reservation = {2'000'000}, .largest_cost = kLargestCost, .jitter = 250ms});
  }

  // Four clients with one request each poll every 10 ms. Virtual time gives weight 1 `spare_rate`.
  void run_clients(Rate spare_rate) {
    Random random(1);
    const auto draw_price = [&] { return random.draw_bool(0.2) ? kLargestCost : Cost(1ms); };
    std::array<Cost, 4> prices{draw_price(), draw_price(), draw_price(), draw_price()};
    for (TimePoint now = kStart; now < kStart + kDuration; now += 10ms) {
      for (Cost& price : prices) {
        const TokenGrant grant = ledger_.grant_tokens(pool_, price, price, 0.25, now);
        const SpareReport report{.virtual_time = get_virtual_duration(get_accrued_service(spare_rate, now - kStart), 1),
                                 .permit_price = spare_rate > Rate{} ? price : Cost{}};
        spare_ledger_.record_service(grant.amount);
        const bool has_permit =
            spare_ledger_.process_report(report, grant.amount > Cost{}, ledger_, pool_, now).has_permit;
        if (grant.amount == Cost{} && !has_permit) continue;
        admissions_.push_back({now + grant.delay, std::exchange(price, draw_price())});
      }
    }
  }

  // The least and the most service in the windows of `length` that start just before or just after an admission.
  [[nodiscard]] std::pair<Cost, Cost> find_service_range(Duration length) const {
    std::pair range(Cost::max(), Cost{});
    for (const Admission& first : admissions_) {
      for (const TimePoint begin : {first.time, first.time + 1ns}) {
        if (begin + length > kStart + kDuration) continue;
        Cost service{};
        for (const auto& [time, price] : admissions_) service += time >= begin && time < begin + length ? price : 0ms;
        range = {std::min(range.first, service), std::max(range.second, service)};
      }
    }
    return range;
  }

  // Returns the tenant's lead.
  Cost report_service(const SpareReport& report, Cost service) {
    spare_ledger_.record_service(service);
    return spare_ledger_.process_report(report, /*has_grant=*/false, ledger_, pool_, kStart).lead;
  }

  static constexpr Cost kLargestCost = 10ms;
  static constexpr TimePoint kStart{1h};
  static constexpr Duration kDuration = 300s;
  TokenPool pool_;
  ServiceLedger ledger_;
  SpareLedger spare_ledger_;
  std::vector<Admission> admissions_;
};

TEST_F(ServiceLedgerTest, EveryWindowHasTheReservationForLessThanOneLargestRequestMore) {
  run_clients({});
  EXPECT_GE(find_service_range(9800ms).first, 20ms);
  Cost total{};
  for (const Admission& admission : admissions_) total += admission.price;
  EXPECT_LT(total / (kDuration / 10s), 20600us + (kLargestCost * 3 / 4));
}

TEST_F(ServiceLedgerTest, FourClientsTogetherStayWithinTwoRequestsOfTheShare) {
  run_clients({2'000'000});
  const auto [least, most] = find_service_range(30s);
  const Cost expected = 30 * 4060us;
  EXPECT_GT(least, expected - (2 * kLargestCost));
  EXPECT_LT(most, expected + (2 * kLargestCost));
  EXPECT_GE(find_service_range(9800ms).first, 20ms);
}

TEST_F(ServiceLedgerTest, ReportedServiceBecomesALeadThatVirtualTimeRemoves) {
  ledger_.set_config({.largest_cost = 1ms});
  SpareReport report{.horizon = get_virtual_duration(1s, 1), .weight = 4};
  EXPECT_EQ(report_service(report, {}) / 1us, 0);
  EXPECT_EQ(report_service(report, 100ms) / 1us, 100'000);
  report.virtual_time = get_virtual_duration(10ms, 1);
  EXPECT_EQ(report_service(report, {}) / 1us, 60'000);
}

}  // namespace
}  // namespace tierq::qos
