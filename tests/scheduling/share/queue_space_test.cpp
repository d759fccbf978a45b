#include "scheduling/tierq_policy/queue_space.h"

#include <gtest/gtest.h>

#include <deque>

namespace tierq {
namespace {

constexpr Cost kPrice = 10ms;
constexpr std::size_t kCapacity = 900;

// One of four gateways of 100 disks, which serve 10,000 requests/s.
class QueueSpaceTest : public testing::Test {
 protected:
  struct Tenant : QueueSpace::Queue {
    qos::SequencerClient::FlowStatus status{.share = 1};
  };

  struct Request : QueueSpace::Request {
    Tenant* tenant = nullptr;
  };

  QueueSpaceTest() { space_.set_capacity(kCapacity); }

  Tenant& add_tenant(std::int64_t reserved_request_rate) {
    Tenant& tenant = tenants_.emplace_back();
    tenant.flow = &tenant.status;
    tenant.rates.reservation = {reserved_request_rate * kPrice.count()};
    cluster_.reservations[0] += qos::to_disk_count(tenant.rates.reservation);
    return tenant;
  }

  static void change_length(Tenant& tenant, int count) {
    tenant.status.queued_count += count;
    tenant.status.queued_price += count * kPrice;
  }

  void remove_request(QueueSpace::Request& request) {
    Tenant& tenant = *static_cast<Request&>(request).tenant;
    change_length(tenant, -1);
    space_.remove_request(tenant, request);
  }

  // Sends requests until one is refused, and returns the queue's length.
  std::size_t fill_queue(Tenant& tenant, Duration timeout, std::size_t max_count = 2 * kCapacity) {
    for (std::size_t count = 0; count < max_count && space_.has_space(tenant); ++count) {
      Request& request = requests_.emplace_back();
      request.tenant = &tenant;
      change_length(tenant, 1);
      space_.add_request(tenant, request, timeout);
      while (QueueSpace::Request* excess = space_.find_excess_request()) remove_request(*excess);
    }
    return tenant.status.queued_count;
  }

  qos::ClusterLoad cluster_{.disk_count = 100, .client_count = 4};
  std::deque<Request> requests_;
  std::deque<Tenant> tenants_;
  QueueSpace space_{cluster_, 100ms};
};

TEST_F(QueueSpaceTest, AQueueHoldsWhatItsReservationServesWithinTheTimeout) {
  const std::size_t weighted_count = fill_queue(add_tenant(0), 10s);
  EXPECT_NEAR(weighted_count, kCapacity / 9, 1);
  const std::size_t length = fill_queue(add_tenant(100), 5s);
  EXPECT_GE(length, 500);
  EXPECT_LE(length, 500 + weighted_count);
}

TEST_F(QueueSpaceTest, AReservedBurstDisplacesRequestsThatWouldExpire) {
  for (int index = 0; index < 40; ++index) fill_queue(add_tenant(1), 1s);
  ASSERT_EQ(space_.get_request_count(), kCapacity);
  EXPECT_GE(fill_queue(add_tenant(50), 10s), 500);
  EXPECT_EQ(space_.get_request_count(), kCapacity);
}

TEST_F(QueueSpaceTest, ReservationsObeyTheCapacityAndShareIt) {
  Tenant& first = add_tenant(1000);
  EXPECT_EQ(fill_queue(first, 10s), kCapacity);
  EXPECT_NEAR(fill_queue(add_tenant(1000), 10s), kCapacity / 2, 1);
  EXPECT_NEAR(first.status.queued_count, kCapacity / 2, 1);
  EXPECT_GT(fill_queue(add_tenant(0), 10s), 0);
  EXPECT_EQ(space_.get_request_count(), kCapacity);
}

TEST_F(QueueSpaceTest, AmongMoreTenantsThanPositionsThoseThatAreDueGetOne) {
  const auto send_request = [this](Duration release_time, bool is_under_reservation) {
    Tenant& tenant = add_tenant(1);
    tenant.release_time = TimePoint(release_time);
    tenant.status.is_under_reservation = is_under_reservation;
    return fill_queue(tenant, 10s, /*max_count=*/1) == 1;
  };
  for (std::size_t index = 0; index < kCapacity; ++index) ASSERT_TRUE(send_request(20s, false));
  EXPECT_FALSE(send_request(25s, false));
  EXPECT_TRUE(send_request(15s, false));
  EXPECT_TRUE(send_request(25s, true));
  EXPECT_EQ(space_.get_request_count(), kCapacity);
}

TEST_F(QueueSpaceTest, AnExpiredRequestLocksNoTenantOut) {
  Tenant& tenant = add_tenant(1000);
  ASSERT_EQ(fill_queue(tenant, -4s, /*max_count=*/1), 1);
  remove_request(tenant.requests.front());
  EXPECT_TRUE(space_.has_space(tenant));
}

}  // namespace
}  // namespace tierq
