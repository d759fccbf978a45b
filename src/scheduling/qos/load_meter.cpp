#include "tierq/qos/load_meter.h"

#include <algorithm>

namespace tierq::qos {
namespace {

// The target of the mean queue length per disk rises from the first to the second as queues drain more often, and
// reaches the second when one I/O in `kMaxQueueLength` drains its queue.
constexpr double kMinQueueLength = 3;
constexpr double kMaxQueueLength = 16;

// Event loops that are later than this lack CPU time, and more work in flight would only wait for them.
constexpr Duration kMaxLateness = std::chrono::milliseconds(10);

}  // namespace

void ReceiptTotals::add_receipt(Cost io_cost, const Receipt& receipt, Duration client_lateness) {
  count += 1;
  drain_count += receipt.queue_length == 0 ? 1 : 0;
  queue_length += std::min<double>(receipt.queue_length, 2 * kMaxQueueLength);
  cost += to_double(io_cost);
  service_time +=
      to_double(io_cost) / (receipt.relative_speed > 0 ? std::clamp(receipt.relative_speed, 1e-3F, 1e3F) : 1);
  lateness += to_double(std::clamp(std::max(receipt.lateness, client_lateness), Duration{}, 2 * kMaxLateness));
}

double LoadMeter::record_receipts(const ReceiptTotals& previous, const ReceiptTotals& current, double in_flight,
                                  double disk_count) {
  const double count = current.count - previous.count;
  const double cost = current.cost - previous.cost;
  const double service_time = current.service_time - previous.service_time;
  if (count < 1 || cost <= 0 || service_time <= 0) return 0;

  // The averages span the longest queue, which is the delay of the loop. They stand still while no I/O completes.
  const double gain = count / (count + (kMaxQueueLength * disk_count));
  const auto add_sample = [gain](double& mean, double sample) { mean += gain * (sample - mean); };
  add_sample(in_flight_, in_flight);
  add_sample(io_cost_, cost / count);
  add_sample(queue_length_, (current.queue_length - previous.queue_length) / count);
  add_sample(drain_fraction_, (current.drain_count - previous.drain_count) / count);
  add_sample(lateness_, (current.lateness - previous.lateness) / count);

  // Reserved work overloads slower disks until this notices, so it spans only the shortest queue.
  const double speed_gain = service_time / (service_time + (kMinQueueLength * disk_count * io_cost_));
  relative_speed_ += speed_gain * ((cost / service_time) - relative_speed_);
  return gain;
}

double LoadMeter::get_window(double disk_count) const {
  const double target_length =
      std::clamp(drain_fraction_ * kMaxQueueLength * kMaxQueueLength, kMinQueueLength, kMaxQueueLength);
  const double disk_window =
      in_flight_ +
      (std::max(target_length - queue_length_, 1 - (in_flight_ / disk_count / io_cost_)) * disk_count * io_cost_);
  const double load = lateness_ / to_double(kMaxLateness);
  // The room shrinks as the loops get later, and is negative beyond `kMaxLateness`.
  const double loop_window = in_flight_ + ((1 - load) * (load < 1 ? disk_window : in_flight_ / 2));
  return std::max(std::min(disk_window, loop_window), kMaxQueueLength * unit_cost_);
}

}  // namespace tierq::qos
