#include "control/metering/usage_meter.h"

namespace tierq {

void GatewayUsage::add_usage(const GatewayUsage& other) {
  std::ranges::transform(request_counts, other.request_counts, request_counts.begin(), std::plus());
  for (std::size_t tier = 0; tier < qos::kTierCount; ++tier) {
    service[tier] += other.service[tier];
    for (std::size_t kind = 0; kind < kOperationKindNames.size(); ++kind) {
      latencies[tier][kind].add_histogram(other.latencies[tier][kind]);
    }
  }
}

ClassUsage* UsageMeter::TenantMeter::find_class(qos::ClassIndex index) {
  if (index == 0) return nullptr;
  if (usage.classes.size() < index) usage.classes.resize(index);
  return &usage.classes[index - 1];
}

UsageMeter::Probe::Probe(UsageMeter& meter, const OperationLabels& labels)
    : meter_(&meter), tenant_(&meter.get_tenant_meter(labels.tenant)), labels_(labels), is_queued_(true) {
  ++tenant_->probe_count;
  if (ClassUsage* part = tenant_->find_class(labels.traffic_class)) ++part->queued_count;
  if (tenant_->usage.queued_count++ == 0) tenant_->backlog_stopwatch.set_running(true, meter.runtime_.now());
}

UsageMeter::Probe& UsageMeter::Probe::operator=(Probe&& other) noexcept {
  std::swap(meter_, other.meter_);
  std::swap(tenant_, other.tenant_);
  std::swap(labels_, other.labels_);
  std::swap(is_queued_, other.is_queued_);
  return *this;
}

UsageMeter::Probe::~Probe() {
  leave_queue();
  if (tenant_ == nullptr) return;
  --tenant_->probe_count;
  tenant_->usage.unserved_cost += labels_.price;
}

void UsageMeter::Probe::leave_queue() {
  if (!std::exchange(is_queued_, false)) return;
  if (ClassUsage* part = tenant_->find_class(labels_.traffic_class)) --part->queued_count;
  if (--tenant_->usage.queued_count > 0) return;
  const TimePoint now = meter_->runtime_.now();
  tenant_->backlog_stopwatch.set_running(false, now);
  tenant_->limit_stopwatch.set_running(false, now);
}

void UsageMeter::Probe::record_admission(const Status& status) {
  leave_queue();
  if (!is_busy(status)) return;
  ++tenant_->usage.busy_count;
  if (ClassUsage* part = tenant_->find_class(labels_.traffic_class)) ++part->busy_count;
}

void UsageMeter::Probe::record_completion() {
  if (tenant_ == nullptr) return;
  const Duration latency = meter_->runtime_.now() - labels_.start_time;
  TenantUsage& usage = tenant_->usage;
  ++usage.completed_count;
  usage.service += labels_.price;
  ++tenant_->latency_counts[LatencyHistogram::find_bucket(latency)];
  usage.latency_sum += latency;
  usage.max_latency = std::max(usage.max_latency, latency);
  if (ClassUsage* part = tenant_->find_class(labels_.traffic_class)) {
    ++part->completed_count;
    part->service += labels_.price;
    part->latency_sum += latency;
  }
  const auto tier = static_cast<std::size_t>(labels_.tier);
  meter_->period_.service[tier] += std::exchange(labels_.price, {});
  meter_->period_.latencies[tier][static_cast<std::size_t>(labels_.kind)].record_latency(latency);
}

void UsageMeter::record_refusal(TenantId tenant, qos::ClassIndex traffic_class) {
  TenantMeter& meter = get_tenant_meter(tenant);
  ++meter.usage.busy_count;
  ++meter.usage.unpriced_busy_count;
  if (ClassUsage* part = meter.find_class(traffic_class)) ++part->busy_count;
}

UsageMeter::TenantMeter& UsageMeter::get_tenant_meter(TenantId tenant) {
  TenantMeter*& meter = index_[tenant];
  if (meter == nullptr) meter = tenants_.emplace_back(std::make_unique<TenantMeter>(TenantMeter{{tenant}})).get();
  return *meter;
}

UsageReport UsageMeter::take_report() {
  const TimePoint now = runtime_.now();
  UsageReport report{.duration = now - std::exchange(period_start_, now), .total = std::exchange(period_, {})};
  report.reconstruction_cost = std::exchange(reconstruction_cost_, {});
  earlier_periods_.add_usage(report.total);
  for (std::unique_ptr<TenantMeter>& meter : tenants_) {
    TenantUsage usage = meter->usage;
    meter->usage = {.tenant = usage.tenant, .queued_count = usage.queued_count};
    for (const ClassUsage& part : usage.classes) meter->usage.classes.push_back({.queued_count = part.queued_count});
    usage.backlog_time = meter->backlog_stopwatch.take_total(now);
    usage.limit_time = meter->limit_stopwatch.take_total(now);
    for (std::uint8_t index = 0; index < LatencyHistogram::kBucketCount; ++index) {
      if (const std::uint32_t count = std::exchange(meter->latency_counts[index], 0); count > 0) {
        usage.latency_counts.push_back({index, count});
      }
    }
    if (usage.completed_count > 0 || usage.busy_count > 0 || usage.unserved_cost > 0ns || usage.backlog_time > 0ns ||
        meter->probe_count > 0 || std::ranges::max(usage.shortage_times) > 0ns) {
      report.tenants.push_back(std::move(usage));
    } else {
      index_.erase(usage.tenant);
      meter.reset();
    }
  }
  std::erase(tenants_, nullptr);
  return report;
}

GatewayUsage UsageMeter::get_total_usage() const {
  GatewayUsage usage = earlier_periods_;
  usage.add_usage(period_);
  return usage;
}

RequestOutcome classify_outcome(const Status& status) {
  using enum absl::StatusCode;
  switch (status.code()) {
    case kOk:
    case kNotFound:
      return RequestOutcome::kOk;
    case kResourceExhausted:
      return RequestOutcome::kBusy;
    case kCancelled:
    case kInvalidArgument:
    case kPermissionDenied:
    case kUnauthenticated:
      return RequestOutcome::kClientError;
    default:
      return RequestOutcome::kServerError;
  }
}

}  // namespace tierq
