#include "scheduling/tierq_policy/queue_space.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace tierq {
namespace {

// This part of the capacity is divided in proportion to the tenants' rates, for `Purpose::kRate`.
constexpr double kRateFraction = 1.0 / 8;

// The division by weight leaves space for this many further tenants of the mean weight.
constexpr double kAbsentTenantCount = 8;

// In nanoseconds of disk time. A window of the promise is owed no more, however long the timeout is.
double get_reserved_service(const QueueSpace::Queue& queue) {
  return qos::to_disk_count(queue.rates.reservation) * qos::to_double(std::min(queue.timeout, qos::kPromiseWindow));
}

}  // namespace

double QueueSpace::get_competing_weight(const Queue& queue) const {
  return std::max(waiting_weight_ - queue.counted_weight, 0.0) + queue.rates.weight;
}

QueueSpace::Rank QueueSpace::compute_rank(const Queue& queue, std::size_t length) const {
  // Rates are this gateway's parts, in disks. Shedding keeps the reservations from taking all of the capacity.
  const double total_rate = static_cast<double>(cluster_.disk_count) / cluster_.client_count;
  const double reserved_fraction =
      std::reduce(cluster_.reservations.begin(), cluster_.reservations.end()) / cluster_.disk_count;
  const double reserved_rate = queue.flow->share * qos::to_disk_count(queue.rates.reservation);
  const double spare_rate = total_rate * (1 - std::min(reserved_fraction, qos::kMaxReservedFraction)) *
                            queue.rates.weight / get_competing_weight(queue);
  const double rate = std::min(reserved_rate + spare_rate, total_rate);

  const auto count = static_cast<double>(length);
  const double rate_count = kRateFraction * static_cast<double>(capacity_) * rate / total_rate;
  const double relative_length = count / (rate_count + 1);
  if (relative_length <= 1) {
    if (count <= rate_count || queue.flow->is_under_reservation) return {Purpose::kRate, relative_length};
    return {Purpose::kNextRelease, qos::to_double(queue.release_time.time_since_epoch()) + (queue.mean_price / rate)};
  }
  const double timely_service =
      (queue.flow->share * get_reserved_service(queue)) + (spare_rate * qos::to_double(latency_allowance_));
  return {(count - 1) * queue.mean_price < timely_service ? Purpose::kBurst : Purpose::kExcess, relative_length};
}

bool QueueSpace::has_space(const Queue& queue) const {
  const std::size_t length = queue.flow->queued_count;
  const double weighted_count = static_cast<double>(capacity_) * queue.rates.weight /
                                (get_competing_weight(queue) + (kAbsentTenantCount * mean_weight_));
  // A burst at one gateway gets the whole reservation, whatever the gateway's share has been.
  if ((static_cast<double>(length) - weighted_count) * queue.mean_price > get_reserved_service(queue)) return false;
  return request_count_ < capacity_ || (!queues_.empty() && compute_rank(queue, length + 1) < queues_.rbegin()->rank);
}

void QueueSpace::add_request(Queue& queue, Request& request, Duration timeout) {
  queue.timeout = std::max(queue.requests.empty() ? Duration{} : queue.timeout, timeout);
  queue.requests.push_back(request);
  ++request_count_;
  update_queue(queue);
}

void QueueSpace::remove_request(Queue& queue, Request& request) {
  if (request.is_linked()) {
    queue.requests.erase(queue.requests.iterator_to(request));
    --request_count_;
  }
  update_queue(queue);
}

void QueueSpace::update_queue(Queue& queue) {
  const std::size_t length = queue.flow->queued_count;
  const double weight = length > 0 ? queue.rates.weight : 0;
  waiting_weight_ += weight - std::exchange(queue.counted_weight, weight);
  if (length > 0) queue.mean_price = qos::to_double(queue.flow->queued_price) / static_cast<double>(length);
  if (queue.is_linked()) queues_.erase(queues_.iterator_to(queue));
  if (queue.requests.empty()) return;
  queue.rank = compute_rank(queue, length);
  queues_.insert(queue);
}

QueueSpace::Request* QueueSpace::find_excess_request() {
  return request_count_ > capacity_ ? &queues_.rbegin()->requests.back() : nullptr;
}

}  // namespace tierq
