#include "scheduling/campaign/timeline.h"

#include <fmt/format.h>

#include <map>

#include "bench/check/repair_usage.h"

namespace tierq::campaign {
namespace {

// Of one tenant group in one step.
struct GroupService {
  double reserved_units = 0;
  double completed_units = 0;
  double completed_count = 0;
  Duration latency_sum{};
  double queued_seconds = 0;  // At the disks, at the step's start.
  int busy_count = 0;
  int failed_count = 0;
};

std::map<std::string, std::vector<GroupService>> sum_group_service(const check::RunView& view, Duration step) {
  const history::RunRecord& record = view.get_record();
  std::map<std::string, std::vector<GroupService>> groups;
  for (std::size_t tenant_index = 0; tenant_index < record.tenants.size(); ++tenant_index) {
    const history::TenantRecord& tenant = record.tenants[tenant_index];
    const std::vector<history::Attempt> attempts = view.copy_attempts(tenant_index);
    if (attempts.empty()) continue;
    std::vector<GroupService>& steps = groups[tenant.name.substr(0, tenant.name.rfind('-'))];
    steps.resize((record.duration / step) + 1);  // The last one takes what ends after the run.
    const auto find_step = [&](Duration time) -> GroupService& {
      return steps[std::clamp(time, Duration{}, record.duration) / step];
    };
    for (Duration time{}; time < record.duration; time += step) {
      find_step(time).reserved_units += check::get_policy(tenant, time).reservation * to_seconds(step);
      find_step(time).queued_seconds +=
          check::get_tenant_sample(record, tenant.id, check::get_tick_index(time)).queued_seconds;
    }
    for (const check::WorkItem& item : view.build_work_items(tenant_index)) {
      if (!item.served) continue;
      GroupService& service = find_step(item.finished);
      service.completed_units += item.price_units;
      service.completed_count += 1;
      service.latency_sum += item.finished - item.scheduled;
    }
    for (const history::Attempt& attempt : attempts) {
      GroupService& service = find_step(attempt.completed);
      if (!attempt.is_success()) ++(attempt.is_busy() ? service.busy_count : service.failed_count);
    }
  }
  return groups;
}

std::string format_cluster(const check::RunView& view, const check::DiskUsage& usage, history::Interval interval) {
  const std::vector<history::StatusSample>& samples = view.get_record().samples.status;
  const auto sample = std::ranges::lower_bound(samples, interval.begin, {}, &history::StatusSample::time);
  const history::StatusSample status = sample == samples.end() ? history::StatusSample{} : *sample;
  std::string text =
      fmt::format("{:5.1f} {:6.0f} {:6.0f} {} {:5.0f} |", to_seconds(interval.begin),
                  view.get_capacity_period(interval.begin).capacity, status.capacity_units, status.shedding.size(),
                  usage.queued_count.get_value(check::get_tick_index(interval.begin)));
  for (std::size_t io_class = 0; io_class < qos::kIoClassCount; ++io_class)
    text += fmt::format(" {:3.0f}", 100 * check::get_disk_share(usage, {static_cast<IoClass>(io_class)}, interval));
  return text;
}

std::string format_repair(const check::RepairUsage& repair, const check::DiskUsage& usage, history::Interval interval) {
  const double seconds = repair.eligible_time.get_sum(interval);
  return fmt::format(" | {:3.0f} {:4.1f}% {:5.0f}", seconds / to_seconds(interval.get_length()),
                     seconds > 0 ? 100 * repair.repair_time.get_sum(interval) / seconds : 0,
                     usage.repair_backlog_bytes.get_value(check::get_tick_index(interval.begin)) / 1e6);
}

std::string format_group(const GroupService& service, Duration step) {
  return fmt::format(" | {:5.0f} {:3.0f}% {:5.0f} {:4.1f} {:4} {:2}", service.completed_units / to_seconds(step),
                     service.reserved_units > 0 ? 100 * service.completed_units / service.reserved_units : 0,
                     1000 * to_seconds(service.latency_sum) / std::max(service.completed_count, 1.0),
                     service.queued_seconds, service.busy_count, service.failed_count);
}

}  // namespace

std::string format_timeline(const history::RunRecord& record, Duration step) {
  const check::RunView view(record);
  const check::DiskUsage usage = check::compute_disk_usage(view);
  const check::RepairUsage repair = check::compute_repair_usage(view, usage);
  const auto groups = sum_group_service(view, step);
  std::string text =
      "second, capacity, measured capacity, shed classes, queued requests"
      " | % of disk time for gold, silver, bronze, repair, rebalance, scrub"
      " | sources and targets of repair, % of their time for it, its backlog in MB\n"
      "Each group: units/s, % of its reservation, mean latency in ms, seconds of work at the disks, busy replies, "
      "failures.";
  for (const auto& [name, steps] : groups) text += " | " + name;
  for (Duration time{}; time + step <= record.duration; time += step) {
    const history::Interval interval{.begin = time, .end = time + step};
    text += '\n' + format_cluster(view, usage, interval) + format_repair(repair, usage, interval);
    for (const auto& [name, steps] : groups) text += format_group(steps[time / step], step);
  }
  return text + '\n';
}

}  // namespace tierq::campaign
