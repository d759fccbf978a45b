#include "bench/run/runner.h"

#include <fmt/format.h>

#include "bench/history/class_records.h"
#include "bench/run/cluster_monitor.h"
#include "bench/run/fault_injector.h"
#include "bench/run/tenant_roster.h"
#include "server/controller/controller_config.h"

namespace tierq::bench {
namespace {

using scenario::Action;
using scenario::Event;

constexpr Duration kMapTimeout = 60s;

// Between the preload and time zero, for the baseline samples and for the clients to draw their first arrivals.
constexpr Duration kLeadTime = 1s;

// How long attempts that were sent in the measured time may still take.
constexpr Duration kDrainTimeout = 15s;

// A preload or read-back in which no key finishes for this long has failed.
constexpr Duration kKeyStallTimeout = 90s;

// The controller notices a failure within this time, so the status is not trusted earlier.
constexpr Duration kDetectionTime = 3s;
constexpr Duration kRepairStallTimeout = 15s;

// Reads are promised with up to this many of a group's members down.
constexpr std::size_t kToleratedFailureCount = 2;

class Runner {
 public:
  Runner(const scenario::Scenario& scenario, Testbed& testbed, const RunOptions& options)
      : scenario_(scenario),
        testbed_(testbed),
        options_(options),
        runtime_(testbed.get_runtime()),
        client_(runtime_, testbed.get_access().cluster_secret),
        admin_(runtime_, testbed.get_access()),
        maps_(client_, testbed.get_access()),
        roster_(scenario, admin_, runtime_) {
    for (std::uint32_t index = 0; index < scenario.gateway_count; ++index) {
      gateway_addresses_.push_back(testbed.get_address({Role::kGateway, static_cast<std::uint16_t>(index)}));
    }
  }

  Task<Result<history::RunRecord>> run_all_phases() {
    for (const auto phase : {&Runner::prepare_cluster, &Runner::run_measured_time, &Runner::drain_load,
                             &Runner::wait_for_repair, &Runner::read_back_keys}) {
      if (Status status = co_await (this->*phase)(); !status.ok()) co_return status;
    }
    co_return take_record();
  }

 private:
  [[nodiscard]] Duration get_elapsed_time() const { return runtime_.now() - origin_; }
  [[nodiscard]] Duration get_out_timeout() const {
    return scenario_.out_timeout.value_or(ControllerConfig{}.out_timeout);
  }

  // Shows `progress`, sleeps for up to one sample interval and returns the first failure of any part of the run.
  Task<Status> pass_time(std::string progress, TimePoint deadline = kNever) {
    if (options_.show_progress) options_.show_progress(progress);
    co_await sleep_until(runtime_, std::min(deadline, runtime_.now() + kSampleInterval));
    Status status = testbed_.check_health();
    status.Update(roster_.get_status());
    if (clients_) status.Update(clients_->get_status());
    if (injector_) status.Update(injector_->get_status());
    co_return status;
  }

  Task<Status> prepare_cluster() {
    for (const TimePoint deadline = runtime_.now() + kMapTimeout; maps_.get_map().groups.empty();) {
      if (runtime_.now() > deadline) co_return absl::UnavailableError("no controller sent a cluster map with groups");
      if (Status status = co_await pass_time("fetching the cluster map"); !status.ok()) co_return status;
    }
    if (Status status = co_await roster_.create_tenants(maps_.get_map()); !status.ok()) co_return status;
    load::ConfigureLoad config{
        .scenario = scenario_, .tenants = roster_.get_assignments(), .gateway_addresses = gateway_addresses_};
    while (scenario_.protocol == scenario::Protocol::kS3 && config.s3_addresses.size() < scenario_.gateway_count) {
      config.s3_addresses.push_back(testbed_.get_s3_address(config.s3_addresses.size()));
    }
    clients_.emplace(testbed_, client_, std::move(config));
    Status status = co_await run_key_pass(load::Phase::kPreload, "preloading");
    for (const NodeId node : list_stale_nodes(scenario_)) {
      if (status.ok()) status = testbed_.save_disk_snapshot(node);
    }
    co_return status;
  }

  Task<Status> run_key_pass(load::Phase phase, std::string_view label) {
    clients_->start_phase(phase, origin_);
    std::uint64_t finished_count = 0;
    for (TimePoint progress_time = runtime_.now(); !clients_->is_finished();) {
      const std::string progress = fmt::format("{}: {} of {} objects", label, finished_count, roster_.get_key_count());
      if (Status status = co_await pass_time(progress); !status.ok()) co_return status;
      if (std::exchange(finished_count, clients_->get_finished_key_count()) != clients_->get_finished_key_count()) {
        progress_time = runtime_.now();
      } else if (runtime_.now() - progress_time > kKeyStallTimeout) {
        co_return absl::DeadlineExceededError(
            fmt::format("{}, and no progress for {} s", progress, to_seconds(kKeyStallTimeout)));
      }
    }
    co_return absl::OkStatus();
  }

  Task<Status> run_measured_time() {
    origin_ = runtime_.now() + kLeadTime;
    monitor_.emplace(maps_, admin_, gateway_addresses_, origin_);
    injector_.emplace(scenario_, testbed_, maps_, *clients_, origin_);
    clients_->start_phase(load::Phase::kMeasure, origin_);
    if (Status status = co_await wait_until_elapsed({}); !status.ok()) co_return status;
    testbed_.begin_measurement();
    for (const scenario::Step& step : list_steps(scenario_)) {
      Status status = co_await wait_until_elapsed(step.time);
      if (status.ok()) status = co_await injector_->apply_step(step, find_leader());
      if (!status.ok()) co_return status;
      const Event& event = scenario_.events[step.event_index];
      if (event.action == Action::kSetTenants) roster_.change_group(event.change, origin_);
      last_fault_time_ = runtime_.now();
    }
    const Status status = co_await wait_until_elapsed(scenario_.duration);
    cpu_time_ = testbed_.end_measurement();
    co_return status;
  }

  Task<Status> wait_until_elapsed(Duration elapsed) {
    Status status;
    while (status.ok() && get_elapsed_time() < elapsed) status = co_await pass_time(describe_load(), origin_ + elapsed);
    co_return status;
  }

  [[nodiscard]] std::optional<std::uint16_t> find_leader() {
    for (std::uint32_t index = 0; index < scenario_.controller_count; ++index) {
      const ProcessId controller{Role::kController, static_cast<std::uint16_t>(index)};
      if (testbed_.get_address(controller) == monitor_->get_status().leader_address) return controller.index;
    }
    return std::nullopt;
  }

  // Only the nodes keep their permanent faults: the rest of the run needs the other roles.
  Task<Status> drain_load() {
    const auto is_undone = [](const Event& event) { return event.duration || event.role != Role::kNode; };
    if (std::ranges::any_of(injector_->get_record(),
                            [](const history::Fault& fault) { return fault.interval.end == history::kForever; })) {
      last_fault_time_ = runtime_.now();
    }
    Status status = co_await injector_->undo_faults(is_undone);
    for (const TimePoint deadline = runtime_.now() + kDrainTimeout;
         status.ok() && !clients_->is_finished() && runtime_.now() < deadline;) {
      status = co_await pass_time("waiting for the last replies");
    }
    clients_->start_phase(load::Phase::kIdle, origin_);
    co_return status;
  }

  // Changes whenever background work gets done.
  [[nodiscard]] std::uint64_t compute_work_signature(bool scrubbing) const {
    return monitor_->get_status().moving_slot_count + monitor_->sum_node_stats([&](const NodeStats& stats) {
      std::uint64_t sum = stats.repaired_bytes + stats.rebalanced_bytes + stats.incomplete_group_count;
      for (const DiskStats& disk : stats.disks) {
        if (scrubbing && stats.is_scrubbing)
          sum += disk.service_time[static_cast<std::size_t>(IoClass::kScrub)].count();
      }
      return sum;
    });
  }

  Task<Status> wait_for_repair() {
    const bool scrubbing = injector_->scrub_corrupted_nodes();
    const TimePoint start_time = runtime_.now();
    TimePoint progress_time = start_time;
    for (std::uint64_t signature = 0; runtime_.now() < start_time + options_.settle_timeout;) {
      if (Status status = co_await pass_time("waiting for full redundancy; " + describe_repair()); !status.ok())
        co_return status;
      const TimePoint now = runtime_.now();
      const ClusterStatus& status = monitor_->get_status();
      const std::uint64_t previous_signature = std::exchange(signature, compute_work_signature(scrubbing));
      if (signature != previous_signature) progress_time = now;

      // A node that is down and not yet out will be repaired, unless that starts after this wait.
      if (status.down_node_count > 0 && now - progress_time >= kRepairStallTimeout) {
        const TimePoint repair_start = last_fault_time_ + kDetectionTime + get_out_timeout();
        if (status.is_mass_failure || repair_start > start_time + options_.settle_timeout) break;
        if (now < repair_start + kRepairStallTimeout) continue;
      }
      const bool is_whole = status.is_settled && now > last_fault_time_ + kDetectionTime &&
                            (!scrubbing || now > progress_time + kDetectionTime) &&
                            monitor_->sum_node_stats(&NodeStats::incomplete_group_count) == 0;
      waited_for_repair_ = is_whole || now - progress_time >= kRepairStallTimeout;
      if (waited_for_repair_) break;
    }
    co_return absl::OkStatus();
  }

  Task<Status> read_back_keys() {
    const auto& group_counts = monitor_->get_status().groups_by_missing_count;
    if (std::any_of(group_counts.begin() + kToleratedFailureCount + 1, group_counts.end(), std::identity{})) {
      const auto hides_data = [](const Event& event) { return event.action != Action::kFailDisk; };
      Status status = co_await injector_->undo_faults(hides_data);
      for (const TimePoint deadline = runtime_.now() + kDetectionTime; status.ok() && runtime_.now() < deadline;) {
        status = co_await pass_time("restoring the nodes");
      }
      if (!status.ok()) co_return status;
    }

    // The record shows the keys that a stalled read-back did not reach, and the checker judges them.
    const Status status = co_await run_key_pass(load::Phase::kReadBack, "reading back");
    co_return absl::IsDeadlineExceeded(status) ? co_await run_key_pass(load::Phase::kIdle, "stopping") : status;
  }

  [[nodiscard]] std::string describe_repair() const {
    const ClusterStatus& status = monitor_->get_status();
    const auto backlog_bytes = static_cast<double>(status.repair_backlog_bytes + status.rebalance_backlog_bytes);
    return fmt::format("{} nodes up, {} slots moving, backlog {:.1f} GB", status.up_node_count,
                       status.moving_slot_count, backlog_bytes / 1e9);
  }

  // Describes the attempts of the latest second that the clients have delivered.
  [[nodiscard]] std::string describe_load() const {
    if (!options_.show_progress) return {};
    const std::vector<history::Attempt>& attempts = clients_->get_record().attempts;
    const Duration elapsed = get_elapsed_time();
    std::size_t failure_count = 0;
    std::vector<Duration> latencies;
    for (auto attempt = attempts.rbegin(); attempt != attempts.rend() && attempt->completed > elapsed - 1s; ++attempt) {
      if (attempt->is_success()) {
        latencies.push_back(attempt->completed - attempt->scheduled);
      } else {
        ++failure_count;
      }
    }
    const auto percentile = latencies.begin() + static_cast<std::ptrdiff_t>(latencies.size() * 99 / 100);
    std::ranges::nth_element(latencies, percentile);
    return fmt::format("{:.0f} of {:.0f} s: {} ok/s, {} failed/s, p99 {:.1f} ms; {}",
                       std::max(0.0, to_seconds(elapsed)), to_seconds(scenario_.duration), latencies.size(),
                       failure_count, latencies.empty() ? 0 : to_seconds(*percentile) * 1000, describe_repair());
  }

  history::RunRecord take_record() {
    std::vector<history::Refusal> refusals = roster_.get_refusals();
    history::RunRecord record{
        .metadata = {.scenario = scenario_.name,
                     .seed = scenario_.seed,
                     .size_scale = scenario_.size_scale,
                     .cold_size_scale = scenario_.cold_size_scale,
                     .cold_sample_fraction = roster_.get_cold_sample_fraction(),
                     .uses_s3 = scenario_.protocol == scenario::Protocol::kS3,
                     .signs_payloads = scenario_.signs_payloads,
                     .announces_timeouts = scenario_.announces_timeouts},
        .duration = scenario_.duration,
        .node_count = scenario_.node_count,
        .disks_per_node = scenario_.disks_per_node,
        .gateway_count = scenario_.gateway_count,
        .disk_profile = scenario_.disk_profile,
        .device_profile = scenario_.device ? std::optional(scenario_.device->speed) : std::nullopt,
        .out_timeout = get_out_timeout(),
        .tenants = std::move(roster_).take_record(),
        .faults = injector_->get_record(),
        .refusals = std::move(refusals),
        .clients = clients_->take_record(),
        .samples = std::move(*monitor_).take_samples(),
        .cpu_time = cpu_time_,
        .waited_for_repair = waited_for_repair_};
    history::merge_classes(record);
    return record;
  }

  const scenario::Scenario& scenario_;
  Testbed& testbed_;
  const RunOptions& options_;
  Runtime& runtime_;
  rpc::Client client_;
  AdminClient admin_;
  MapClient maps_;
  std::vector<std::string> gateway_addresses_;
  TenantRoster roster_;
  std::optional<ClientPool> clients_;
  std::optional<ClusterMonitor> monitor_;
  std::optional<FaultInjector> injector_;
  TimePoint origin_ = runtime_.now();
  TimePoint last_fault_time_ = origin_;
  std::optional<history::CpuTime> cpu_time_;
  bool waited_for_repair_ = false;
};

}  // namespace

Task<Result<history::RunRecord>> run_scenario(const scenario::Scenario& scenario, Testbed& testbed,
                                              const RunOptions& options) {
  Runner runner(scenario, testbed, options);
  co_return co_await runner.run_all_phases();
}

}  // namespace tierq::bench
