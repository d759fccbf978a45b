#include "scheduling/registry/policies.h"

#include <gmock/gmock.h>

#include <deque>
#include <map>

#include "runtime/sim/simulator.h"
#include "scheduling/baseline/dmclock.h"

namespace tierq {
namespace {

using testing::HasSubstr;

class PolicyTest : public testing::Test {
 protected:
  void create_scheduler(std::string_view name, const DiskProfile& profile = {}) {
    scheduler_ = make_policy(name).value()->make_io_scheduler(profile, simulator_.get_supervisor());
  }

  // The requests are closed-loop. Background requests count as tenant 0.
  void add_requests(int count, IoClass io_class, const qos::Feedback& feedback = {}) {
    for (int index = 0; index < count; ++index) {
      requests_.push_back({.io_class = io_class, .cost = 1ms, .feedback = feedback});
      scheduler_->enqueue(requests_.back(), {});
    }
  }

  // Returns each tenant's fraction of 100 s.
  std::map<TenantId, double> measure_shares() {
    std::map<TenantId, double> shares;
    for (TimePoint now; now < TimePoint(100s);) {
      if (qos::Request* request = scheduler_->dequeue(now)) {
        scheduler_->complete(*request, request->cost, now += request->cost);
        shares[request->feedback.tenant] += to_seconds(request->cost) / 100;
        scheduler_->enqueue(*request, now);
      } else {
        now = scheduler_->get_wakeup_time();
      }
    }
    return shares;
  }

  Simulator simulator_;
  std::deque<qos::Request> requests_;
  std::unique_ptr<IoScheduler> scheduler_;
};

TEST(MakePolicy, NamesTheInvalidPart) {
  const std::map<std::string, std::string> cases{
      {"mclock", "unknown policy \"mclock\"; expected one of tierq, fifo"},
      {"tierq:", "unknown parameter"},
      {"tierq:share=0.2", "\"share=0.2\": unknown parameter"},
      {"fifo:share=0.2", "expected slice"},
      {"dmclock:share=nan", "\"share=nan\": expected a number"},
      {"throttle:share=0", "expected a number from 0.001 to 1"},
      {"tierq:slice=256", "\"slice=256\""},
      {"tierq:slice=1B", "expected a size from 4KiB to 1GiB"},
      {"tierq:slice=1MiB,slice=2MiB", "repeated"},
      {"tierq:repair_ceiling=0.05", "repair_ceiling = 0.05 is below the repair floor of 0.15"},
      {"tierq:repair_ceiling=0.2,repair_rate=0.5", "repair_rate = 0.5"},
  };
  for (const auto& [name, message] : cases) EXPECT_THAT(get_message(make_policy(name).status()), HasSubstr(message));
}

TEST(MakePolicy, SelectsShardsByName) {
  EXPECT_EQ(make_policy("tierq").value()->get_shard_selection(), ShardSelection::kLeastLoaded);
  EXPECT_EQ(make_policy("dmclock").value()->get_shard_selection(), ShardSelection::kDataFirst);
  EXPECT_EQ(make_policy("dmclock-select").value()->get_shard_selection(), ShardSelection::kLeastLoaded);
}

TEST_F(PolicyTest, SliceSizeFollowsTheProfileUnlessGiven) {
  create_scheduler("tierq");
  EXPECT_EQ(scheduler_->get_slice_size(0s, /*is_io_expected=*/false), 256 * kKiB);
  EXPECT_NEAR(scheduler_->get_slice_size(100us, /*is_io_expected=*/false), (256 * kKiB) + 120'000, 1);
  EXPECT_EQ(scheduler_->get_slice_size(1h, /*is_io_expected=*/false), 768 * kKiB);
  EXPECT_NEAR(scheduler_->get_slice_size(1h, /*is_io_expected=*/true), (256 * kKiB) + 100'000, 1);
  create_scheduler("tierq:slice=128KiB");
  EXPECT_EQ(scheduler_->get_slice_size(1ms, /*is_io_expected=*/false), 128 * kKiB);
  create_scheduler("dmclock");
  EXPECT_EQ(scheduler_->get_slice_size(1ms, /*is_io_expected=*/false), 512 * kKiB);
  create_scheduler("throttle", {.io_time = 8ms});
  EXPECT_EQ(scheduler_->get_slice_size(1ms, /*is_io_expected=*/false), 1'600'000);
  create_scheduler("dmclock:slice=4MiB,share=0.2");
  EXPECT_EQ(scheduler_->get_slice_size(1ms, /*is_io_expected=*/false), 4 * kMiB);
}

TEST_F(PolicyTest, RepairTakesWhatThePolicyGivesItOnAnIdleDisk) {
  const std::map<std::string, double> cases{{"tierq", 1},
                                            {"tierq:repair_ceiling=0.3", 0.3},
                                            {"fifo", 1},
                                            {"dmclock-select", 1},
                                            {"throttle:share=0.05", 0.05},
                                            {"dmclock", 0.16 * 1.01}};  // With one second of burst allowance in 100.
  for (const auto& [name, expected] : cases) {
    create_scheduler(name);
    add_requests(1, IoClass::kRepair);
    EXPECT_NEAR(measure_shares()[0], expected, 0.001) << name;
  }
}

TEST_F(PolicyTest, DmClockSelectCountsIdleTimeTowardsTheRepairFloor) {
  for (const auto& [name, expected] :
       {std::pair("dmclock:ceiling=1", IoClass::kRepair), {"dmclock-select", IoClass::kGold}}) {
    create_scheduler(name);
    add_requests(1, IoClass::kRepair);
    measure_shares();
    add_requests(1, IoClass::kGold, {.tenant = 1});
    EXPECT_EQ(scheduler_->dequeue(TimePoint(100s + 100ms))->io_class, expected) << name;
  }
  create_scheduler("dmclock-select");
  add_requests(1, IoClass::kRepair);
  add_requests(4, IoClass::kGold, {.tenant = 1});
  EXPECT_NEAR(measure_shares()[0], 0.16, 0.001);
}

TEST_F(PolicyTest, FifoSharesByQueueDepth) {
  create_scheduler("fifo");
  add_requests(3, IoClass::kRepair);
  add_requests(1, IoClass::kGold, {.tenant = 1});
  EXPECT_NEAR(measure_shares()[1], 0.25, 0.001);
}

TEST_F(PolicyTest, DmClockEnforcesReservationWeightAndLimitOnOneDisk) {
  create_scheduler("dmclock:share=0.15");
  add_requests(1, IoClass::kRepair);
  add_requests(4, IoClass::kSilver,
               {.tenant = 1, .weight = 0.01F, .dmclock = qos::DmClockFeedback{.reservation = {400'000'000}}});
  add_requests(4, IoClass::kSilver,
               {.tenant = 2, .weight = 100, .dmclock = qos::DmClockFeedback{.limit = {50'000'000}}});
  add_requests(4, IoClass::kSilver, {.tenant = 3, .weight = 1});
  add_requests(4, IoClass::kSilver, {.tenant = 4, .weight = 3});
  std::map<TenantId, double> shares = measure_shares();
  EXPECT_NEAR(shares[0], 0.15, 0.002);
  EXPECT_NEAR(shares[1], 0.4, 0.005);
  EXPECT_NEAR(shares[2], 0.05, 0.002);
  EXPECT_NEAR(shares[3], 0.1, 0.005);
  EXPECT_NEAR(shares[4], 0.3, 0.005);
}

TEST_F(PolicyTest, DmClockCountsServiceReceivedElsewhere) {
  create_scheduler("dmclock");
  add_requests(4, IoClass::kSilver, {.tenant = 1, .dmclock = qos::DmClockFeedback{.total_service = 2ms}});
  add_requests(4, IoClass::kSilver, {.tenant = 2});
  EXPECT_NEAR(measure_shares()[1], 0.25, 0.005);
}

TEST_F(PolicyTest, DmClockDividesRatesAmongTheGatewaysOfATenant) {
  create_scheduler("dmclock");
  for (std::uint64_t gateway = 0; gateway < 4; ++gateway) {
    add_requests(2, IoClass::kSilver,
                 {.tenant = 1,
                  .weight = 0.01F,
                  .dmclock = qos::DmClockFeedback{.client = gateway, .reservation = {400'000'000}}});
    add_requests(
        2, IoClass::kSilver,
        {.tenant = 2, .weight = 100, .dmclock = qos::DmClockFeedback{.client = gateway, .limit = {100'000'000}}});
    add_requests(2, IoClass::kSilver, {.tenant = 3, .dmclock = qos::DmClockFeedback{.client = gateway}});
  }
  add_requests(2, IoClass::kSilver, {.tenant = 4});
  std::map<TenantId, double> shares = measure_shares();
  EXPECT_NEAR(shares[1], 0.4, 0.005);
  EXPECT_NEAR(shares[2], 0.1, 0.005);
  EXPECT_NEAR(shares[3], 0.25, 0.005);
  EXPECT_NEAR(shares[4], 0.25, 0.005);
}

// Each of four gateways reports 20 s of service at an eighth of the limit, so the tenant uses half of it.
TEST_F(PolicyTest, DmClockDoesNotDelayATenantBelowItsLimitWhoseGatewaysReportTogether) {
  create_scheduler("dmclock");
  for (TimePoint now; now < TimePoint(100s); now += 20s) {
    for (std::uint64_t gateway = 0; gateway < 4; ++gateway) {
      qos::Request request{.cost = 1ms,
                           .feedback = {.dmclock = qos::DmClockFeedback{
                                            .client = gateway, .limit = {800'000'000}, .total_service = 2s}}};
      scheduler_->enqueue(request, now);
      ASSERT_EQ(scheduler_->dequeue(now), &request);
    }
  }
}

TEST_F(PolicyTest, EveryPolicyForgetsACancelledRequest) {
  for (const std::string_view name : {"tierq", "fifo", "throttle", "dmclock"}) {
    create_scheduler(name);
    for (const IoClass io_class : {IoClass::kGold, IoClass::kRepair}) {
      add_requests(1, io_class);
      scheduler_->cancel(requests_.back());
    }
    EXPECT_EQ(scheduler_->dequeue(TimePoint(1s)), nullptr) << name;
    EXPECT_EQ(scheduler_->estimate_backlog(IoClass::kGold, TimePoint(1s)), Cost{}) << name;
  }
}

TEST_F(PolicyTest, DmClockReportsEachCompletionOnceToEveryOtherDisk) {
  baseline::DmClockAdmission admission(simulator_.get_supervisor(), {}, 7);
  admission.set_tenant(1, {.reservation = 100});
  const std::unique_ptr<Ticket> ticket = simulator_.run_task(admission.admit_request({.tenant = 1})).value();
  const DiskId first{.node = 1};
  const DiskId second{.node = 2};
  for (const DiskId disk : {first, second})
    EXPECT_EQ(ticket->get_feedback(disk, 1ms).dmclock.value().total_service, 0ms);
  ticket->record_receipt(first, 1ms, {.is_reserved = true});
  ticket->record_receipt(first, 2ms, {});

  const qos::Feedback feedback = ticket->get_feedback(second, 1ms);
  EXPECT_EQ(feedback.dmclock.value().client, 7);
  EXPECT_EQ(feedback.dmclock.value().reserved_service, 1ms);
  EXPECT_EQ(feedback.dmclock.value().total_service, 3ms);
  for (const DiskId disk : {first, second})
    EXPECT_EQ(ticket->get_feedback(disk, 1ms).dmclock.value().total_service, 0ms);
}

TEST_F(PolicyTest, AGatewayOfDmClockSelectAdmitsItsPartOfTheLimit) {
  const DiskProfile profile;
  baseline::DmClockAdmission admission(simulator_.get_supervisor(), profile, 7, 4);
  admission.set_tenant(1, {.limit = 400});
  const TimePoint start_time = simulator_.now();
  for (int count = 0; count < 500; ++count) {
    const auto ticket =
        simulator_.run_task(admission.admit_request({1, profile.get_unit_cost(), simulator_.now() + 1s}));
    ASSERT_TRUE(ticket.ok()) << ticket.status();
    EXPECT_EQ((*ticket)->get_feedback({}, 1ms).dmclock.value().limit, qos::Rate{});
  }
  EXPECT_NEAR(to_seconds(simulator_.now() - start_time), 5, 0.01);
  EXPECT_TRUE(is_busy(
      simulator_.run_task(admission.admit_request({1, profile.get_unit_cost(), simulator_.now() + 1ms})).status()));
  EXPECT_EQ(add_gateway_count("dmclock-select:slice=1MiB", 4), "dmclock-select:slice=1MiB,gateways=4");
  EXPECT_EQ(add_gateway_count("dmclock", 4), "dmclock");
}

}  // namespace
}  // namespace tierq
