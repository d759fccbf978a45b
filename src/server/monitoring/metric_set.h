#pragma once

#include <prometheus/metric_family.h>

#include <deque>
#include <string_view>

#include "control/metering/latency_histogram.h"

namespace tierq::monitoring {

using Labels = std::vector<prometheus::ClientMetric::Label>;

// The series of one name.
class MetricFamily {
 public:
  explicit MetricFamily(prometheus::MetricFamily& family) : family_(family) {}

  // For a counter or a gauge.
  template <typename Number>
  void add_value(Number value, Labels labels = {}) const {
    const auto number = static_cast<double>(value);
    family_.metric.push_back({.label = std::move(labels), .counter = {number}, .gauge = {number}});
  }

  void add_histogram(const LatencyHistogram& histogram, Labels labels) const;

 private:
  prometheus::MetricFamily& family_;
};

// The metrics of one scrape. The roles keep plain counters, which are converted here instead of being registered with
// prometheus-cpp, whose instruments would put atomics and locks on the request path.
class MetricSet {
 public:
  // Each prefixes `name` with "tierq_". The result is valid as long as this set.
  MetricFamily add_counter(std::string_view name, std::string help);
  MetricFamily add_gauge(std::string_view name, std::string help);
  MetricFamily add_histogram(std::string_view name, std::string help);

  // Adds the metrics that every process has.
  void describe_process(std::string role, bool is_ready);

  // Consumes the metrics, and returns them in Prometheus's text format.
  std::string take_text();

 private:
  MetricFamily add_family(std::string_view name, std::string help, prometheus::MetricType type);

  std::deque<prometheus::MetricFamily> families_;
};

inline Labels make_label(std::string name, std::string_view value) { return {{std::move(name), std::string(value)}}; }

}  // namespace tierq::monitoring
