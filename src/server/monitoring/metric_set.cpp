#include "server/monitoring/metric_set.h"

#include <prometheus/text_serializer.h>

#include <limits>

namespace tierq::monitoring {

// Exports one bucket per doubling, which keeps a gateway's series few.
void MetricFamily::add_histogram(const LatencyHistogram& histogram, Labels labels) const {
  prometheus::ClientMetric::Histogram output{.sample_sum = histogram.sum_seconds};
  for (std::size_t index = 0; index < LatencyHistogram::kBucketCount; ++index) {
    output.sample_count += histogram.counts[index];
    if ((index + 1) % LatencyHistogram::kBucketsPerDoubling != 0) continue;
    output.bucket.push_back({output.sample_count, to_seconds(LatencyHistogram::get_upper_bound(index))});
  }
  output.bucket.push_back({output.sample_count, std::numeric_limits<double>::infinity()});
  family_.metric.push_back({.label = std::move(labels), .histogram = std::move(output)});
}

MetricFamily MetricSet::add_family(std::string_view name, std::string help, prometheus::MetricType type) {
  families_.push_back({"tierq_" + std::string(name), std::move(help), type});
  return MetricFamily(families_.back());
}

MetricFamily MetricSet::add_counter(std::string_view name, std::string help) {
  return add_family(name, std::move(help), prometheus::MetricType::Counter);
}

MetricFamily MetricSet::add_gauge(std::string_view name, std::string help) {
  return add_family(name, std::move(help), prometheus::MetricType::Gauge);
}

MetricFamily MetricSet::add_histogram(std::string_view name, std::string help) {
  return add_family(name, std::move(help), prometheus::MetricType::Histogram);
}

void MetricSet::describe_process(std::string role, bool is_ready) {
  add_gauge("build_info", "The role and version of the process.")
      .add_value(1, {{"role", role}, {"version", TIERQ_VERSION}});
  add_gauge("ready", "1 if /readyz succeeds.").add_value(is_ready, {{"role", std::move(role)}});
}

std::string MetricSet::take_text() {
  return prometheus::TextSerializer().Serialize(
      {std::make_move_iterator(families_.begin()), std::make_move_iterator(families_.end())});
}

}  // namespace tierq::monitoring
