#include "tierq/qos/load_meter.h"

#include <algorithm>
#include <utility>

namespace tierq::qos {
namespace {

// The target of the mean queue length per disk rises from the first to the second as queues drain more often, and
// reaches the second at `kMaxDrainFraction`, the idle time that saturated disks may have.
constexpr double kMinQueueLength = 3;
constexpr double kMaxQueueLength = 12;
constexpr double kMaxDrainFraction = 0.05;

// Work that waits longer than this for CPU time shows that more work in flight would only wait too. A shorter wait
// forms the batches that make requests cheap.
constexpr Duration kMaxLateness = std::chrono::milliseconds(25);

// Lateness may have a cause that less work does not cure, and loops with fewer I/Os than this lose their batching.
constexpr double kMinLoopIoCount = 1024;

// The load of reconstructions is an average over about this time.
constexpr Duration kReconstructionSpan = std::chrono::seconds(1);

}  // namespace

void ReceiptTotals::add_receipt(Cost io_cost, const Receipt& receipt, Duration client_lateness) {
  count += 1;
  drain_count += receipt.queue_length == 0 ? 1 : 0;
  queue_length += std::min<double>(receipt.queue_length, 2 * kMaxDeadlineIoCount);
  cost += to_double(io_cost);
  service_time +=
      to_double(io_cost) / (receipt.relative_speed > 0 ? std::clamp(receipt.relative_speed, 1e-3F, 1e3F) : 1);
  lateness += to_double(std::clamp(std::max(receipt.lateness, client_lateness), Duration{}, 2 * kMaxLateness));
}

double LoadMeter::record_receipts(const ReceiptTotals& previous, const ReceiptTotals& current, double in_flight,
                                  double disk_count, TimePoint now) {
  const double count = current.count - previous.count;
  const double cost = current.cost - previous.cost;
  const double service_time = current.service_time - previous.service_time;
  if (count < 1 || cost <= 0 || service_time <= 0) return 0;

  // The averages span the longest queue, which is the delay of the loop. They stand still while no I/O completes.
  const double gain = count / (count + (kMaxDeadlineIoCount * disk_count));
  const auto add_sample = [gain](double& mean, double sample) { mean += gain * (sample - mean); };
  // Work that a stall has held up is no measure of what the disks need.
  add_sample(in_flight_, std::min(in_flight, in_flight_ + (kMaxQueueLength * disk_count * io_cost_)));
  add_sample(io_cost_, cost / count);
  add_sample(shared_cost_, std::max(0.0, current.shared_cost - previous.shared_cost) / count);
  const double elapsed = to_double(now - std::exchange(receipt_time_, now));
  reconstruction_load_ =
      (reconstruction_load_ * std::max(0.0, 1 - (elapsed / to_double(kReconstructionSpan)))) +
      (std::max(0.0, current.reconstruction_cost - previous.reconstruction_cost) / to_double(kReconstructionSpan));
  if (interval_ == 0) interval_ = io_cost_ / disk_count;
  add_sample(interval_, std::min(elapsed, kMaxQueueLength * io_cost_) / count);
  add_sample(queue_length_, (current.queue_length - previous.queue_length) / count);
  add_sample(drain_fraction_, (current.drain_count - previous.drain_count) / count);
  add_sample(lateness_, (current.lateness - previous.lateness) / count);

  // Reserved work overloads slower disks until this notices, so it spans only the shortest queue.
  const double speed_gain = service_time / (service_time + (kMinQueueLength * disk_count * io_cost_));
  relative_speed_ += speed_gain * ((cost / service_time) - relative_speed_);
  return gain;
}

double LoadMeter::get_window(double disk_count) const {
  // The cost that completes, over the capacity. It exceeds 1 if requests share I/Os, and those wait in no queue.
  const double utilization = interval_ > 0 ? (io_cost_ + shared_cost_) / (relative_speed_ * disk_count * interval_) : 1;
  const double queue_length = ((queue_length_ + 1) * std::max(utilization, 1.0)) - 1;
  // Receipts come only from the disks that have work. If few have, their queues must not keep work from the others.
  // Even busy disks spend up to a third of their time on background work and on I/O whose receipt nobody awaits.
  const double busy_fraction = std::min(1.0, 1.5 * utilization);
  const double io_window = disk_count * io_cost_;
  // Work arrives in bursts if it spends most of its time on the network, and the queues have to bridge the gaps.
  const double max_length = std::clamp(in_flight_ / std::max(utilization, 1.0) / io_window / kMinQueueLength,
                                       kMaxQueueLength, 2 * kMaxQueueLength);
  const double target_length = std::clamp((drain_fraction_ + 1 - busy_fraction) * kMaxQueueLength / kMaxDrainFraction,
                                          kMinQueueLength, max_length);
  // Most of the cost in flight may be on a slow network, and that part grows with the utilization.
  const double network_room = in_flight_ * std::min(drain_fraction_, 1 - std::min(utilization, 1.0)) / 2;
  const double disk_window =
      std::max(in_flight_ + network_room + ((target_length - (busy_fraction * queue_length)) * io_window), io_window);
  const double load = lateness_ / to_double(kMaxLateness);
  // The room shrinks as the loops get later, and is negative beyond `kMaxLateness`.
  const double loop_window = in_flight_ + ((1 - load) * (load < 1 ? disk_window : in_flight_ / 2));
  return std::min(disk_window, std::max(loop_window, kMinLoopIoCount * io_cost_));
}

}  // namespace tierq::qos
