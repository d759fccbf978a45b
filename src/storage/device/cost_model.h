#pragma once

#include <array>

#include "control/placement/cluster_map.h"
#include "storage/device/io_kind.h"

namespace tierq {

// A device's service time as a time per operation plus a time per byte, for reads and for writes. The four coefficients
// start from a profile and follow the completions. journal/1631-cost-model.md compares the estimators.
class CostModel {
 public:
  CostModel(const DiskProfile& profile, TimePoint now) : lines_{Line(profile, now), Line(profile, now)} {}

  // Always positive.
  [[nodiscard]] Duration predict_time(IoKind kind, std::uint64_t byte_count) const {
    return get_line(kind).predict_time(byte_count);
  }

  void add_sample(IoKind kind, std::uint64_t byte_count, Duration service_time, TimePoint now) {
    lines_[static_cast<std::size_t>(kind)].add_sample(byte_count, service_time, now);
  }

  [[nodiscard]] std::uint64_t get_sample_count(IoKind kind) const { return get_line(kind).get_sample_count(); }

  // Of the last sample, or of the model's creation.
  [[nodiscard]] TimePoint get_sample_time(IoKind kind) const { return get_line(kind).get_sample_time(); }

 private:
  // A Kalman filter on the two coefficients of one kind. It expects both to change by the same factor, as when a device
  // slows down, and their ratio to change only slowly. So a load of one size leaves that ratio alone.
  class Line {
   public:
    Line(const DiskProfile& profile, TimePoint now);

    [[nodiscard]] Duration predict_time(std::uint64_t byte_count) const;
    void add_sample(std::uint64_t byte_count, Duration service_time, TimePoint now);
    [[nodiscard]] std::uint64_t get_sample_count() const { return sample_count_; }
    [[nodiscard]] TimePoint get_sample_time() const { return sample_time_; }

   private:
    using Vector = std::array<double, 2>;

    void add_drift(Duration elapsed);

    Vector seconds_{};  // Per operation, and per `kReferenceSize` bytes.
    std::array<Vector, 2> covariance_{};
    double mean_error_ = 0;  // Of recent samples, relative to their predictions.
    std::uint64_t sample_count_ = 0;
    TimePoint sample_time_;
  };

  [[nodiscard]] const Line& get_line(IoKind kind) const { return lines_[static_cast<std::size_t>(kind)]; }

  std::array<Line, 2> lines_;  // By `IoKind`.
};

}  // namespace tierq
