#pragma once

#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>
#include <compare>

#include "base/types.h"
#include "tierq/qos/sequencer_client.h"

namespace tierq {

// Divides one gateway's queue capacity among its tenants. A tenant may queue what its reservation serves within the
// timeout of its requests, plus a part of the capacity by weight. All queues together never exceed the capacity: a
// request that finds it used up displaces the newest request of the queue with the highest `Rank`, or is refused.
class QueueSpace {
 public:
  // A queued request that may still be refused.
  struct Request : boost::intrusive::list_base_hook<> {};

  // What the last position of a queue is needed for, the most important purpose first.
  enum class Purpose : std::uint8_t {
    kRate,         // Without it, the queue can run empty while the tenant is due for a release.
    kNextRelease,  // It holds the request for a release that is not due yet.
    kBurst,        // The tenant's rate serves it in time.
    kExcess,       // It is served in time only if other tenants leave capacity unused.
  };

  struct Rank {
    Purpose purpose = Purpose::kRate;
    double order = 0;  // For `kNextRelease` the release's time, and otherwise the queue's length relative to the rate.

    friend auto operator<=>(const Rank&, const Rank&) = default;
  };

  // One tenant's queue. The caller owns it, and keeps it at a fixed address until an update has found it empty.
  struct Queue : boost::intrusive::set_base_hook<> {
    qos::TenantRates rates;
    const qos::SequencerClient::FlowStatus* flow = nullptr;  // Counts continuations too.
    TimePoint release_time;                                  // Of the latest release at this gateway.

    // The fields below belong to the `QueueSpace`.
    boost::intrusive::list<Request> requests;
    Rank rank;
    Duration timeout{};         // The longest since the queue was empty.
    double counted_weight = 0;  // Its part of `waiting_weight_`.
    double mean_price = 0;      // In nanoseconds, when the queue was last not empty.

    friend bool operator<(const Queue& left, const Queue& right) { return left.rank < right.rank; }
  };

  // `cluster` outlives this object.
  QueueSpace(const qos::ClusterLoad& cluster, Duration latency_allowance)
      : cluster_(cluster), latency_allowance_(latency_allowance) {}

  void set_capacity(std::size_t request_count) { capacity_ = request_count; }
  void set_mean_weight(double weight) { mean_weight_ = weight; }  // Of all tenants, idle ones included.

  // Whether `queue` may take another request, if necessary in place of another queue's.
  [[nodiscard]] bool has_space(const Queue& queue) const;

  // Call one of these after each change of `queue.flow`'s length. `remove_request` accepts one that was never added.
  void add_request(Queue& queue, Request& request, Duration timeout);
  void remove_request(Queue& queue, Request& request);
  void update_queue(Queue& queue);

  // Returns the request to refuse next, or null if the queues fit the capacity.
  [[nodiscard]] Request* find_excess_request();

  [[nodiscard]] std::size_t get_request_count() const { return request_count_; }

 private:
  [[nodiscard]] double get_competing_weight(const Queue& queue) const;
  [[nodiscard]] Rank compute_rank(const Queue& queue, std::size_t length) const;

  const qos::ClusterLoad& cluster_;
  Duration latency_allowance_;
  std::size_t capacity_ = 0;
  std::size_t request_count_ = 0;
  double mean_weight_ = 1;
  double waiting_weight_ = 0;                 // Of the queues that are not empty.
  boost::intrusive::multiset<Queue> queues_;  // Those with `requests`.
};

}  // namespace tierq
