#include <fmt/core.h>

#include <deque>
#include <optional>
#include <string>

#include "runtime/signal.h"
#include "scheduling/registry/policies.h"
#include "scheduling/resources/cancellation.h"
#include "storage/campaign/campaign.h"

namespace tierq::campaign {
namespace {

constexpr int kRoundCount = 8;
constexpr std::size_t kKeysPerRound = 40;
constexpr std::size_t kSlowGateway = 0;
constexpr Duration kPreparationTime = 100ms;  // For the shards of the slow gateway's writes.
constexpr Duration kTimeout = 5s;
constexpr Duration kConvergenceTimeout = 120s;
constexpr Layout kLayout{1, 4 * kKiB};

SimClusterConfig draw_config(Random& random) {
  SimClusterConfig config{
      .simulator = {.seed = random.draw_bits()}, .node_count = 9 + random.draw_below(3), .gateway_count = 3};
  config.node.disk_count = 1;
  config.node.disk_profile.io_time = 200us;
  config.node.sweep_interval = random.draw_duration(1s, 4s);
  config.controller.groups_per_disk = static_cast<std::uint32_t>(1 + random.draw_below(3));
  config.storage.maximum_sync_latency = random.draw_duration(200us, 20ms);
  return config;
}

// Each round has keys of its own, because a further write could hide that an earlier one was undone.
class RaceRounds {
 public:
  RaceRounds(SimCluster& cluster, const SimClusterConfig& config, TenantId tenant, Random& random)
      : cluster_(cluster), simulator_(cluster.get_simulator()), config_(config), tenant_(tenant), random_(random) {}

  CampaignResult run_and_summarize() {
    Status status;
    for (int round = 0; round < kRoundCount && status.ok(); ++round) status = run_round();
    for (std::size_t key = 0; key < key_count_ && status.ok(); ++key) status = simulator_.run_task(read_key(1, key));
    simulator_.cancel_all_tasks();
    result_.attempt_count = writes_.size();
    result_.trace_hash = simulator_.get_trace_hash();
    if (status.ok() && result_.write_check_count < key_count_ / 2)
      status = absl::UnavailableError("too few writes were acknowledged after an interrupted one");
    result_.add_failure(violation_);
    result_.add_failure(status);
    return result_;
  }

 private:
  // The metadata of an object is the index of its write.
  struct Write {
    std::size_t key = 0;
    std::size_t gateway = 0;
    TimePoint start_time;
    TimePoint stop_time = kNever;  // Its writer sends nothing after this.
    TimePoint acknowledgement_time = kNever;
    std::optional<Cancellation> cancellation;
  };

  Status run_round() {
    const std::size_t first_key = std::exchange(key_count_, key_count_ + kKeysPerRound);
    const Duration round_trip = random_.draw_duration(10ms, 120ms);
    const Duration stop_delay = 2 * round_trip;
    SimProcess& slow_gateway = cluster_.get_gateway_process(kSlowGateway);
    for (std::size_t key = first_key; key < key_count_; ++key) {
      for (std::uint64_t count = 1 + random_.draw_below(2); count > 0; --count)
        start_write(kSlowGateway, key, 0ms, /*is_conditional=*/false,
                    simulator_.now() + kPreparationTime + random_.draw_duration(0ms, stop_delay));
      for (std::uint64_t count = random_.draw_below(3); count > 0; --count)
        start_write(draw_fast_gateway(), key, random_.draw_duration(0ms, kPreparationTime + stop_delay),
                    random_.draw_bool(0.8));
    }
    simulator_.run_for(kPreparationTime);
    // Lost frames are sent again, so a commit reaches each member at another time.
    slow_gateway.set_link_fault({.round_trip = round_trip, .loss_probability = 0.4 * random_.draw_fraction()});
    simulator_.run_for(stop_delay);
    stop_slow_writers();
    for (std::size_t key = first_key; key < key_count_; ++key) {
      start_write(draw_fast_gateway(), key, random_.draw_duration(0ms, round_trip), random_.draw_bool(0.9));
      if (random_.draw_bool(0.3)) start_write(draw_fast_gateway(), key, random_.draw_duration(0ms, round_trip), true);
      const std::size_t reader = draw_fast_gateway();
      cluster_.get_gateway_process(reader).spawn(read_later(reader, key, random_.draw_duration(0ms, 2 * round_trip)));
    }
    Status status = interrupt_nodes(round_trip);
    simulator_.run_for(kTimeout);
    slow_gateway.set_link_fault({});
    if (status.ok() && slow_gateway.is_crashed()) status = cluster_.restart_process(slow_gateway);
    simulator_.run_for(2 * config_.node.sweep_interval);
    return status.ok() ? cluster_.wait_until_settled(kConvergenceTimeout) : status;
  }

  // The gateway crashes, or its clients leave. What it has sent still arrives.
  void stop_slow_writers() {
    for (Write& write : writes_) {
      if (write.gateway != kSlowGateway || write.stop_time != kNever) continue;
      write.stop_time = simulator_.now();
      if (write.cancellation) write.cancellation->request_cancel();
    }
    if (random_.draw_bool(0.5)) return;
    cluster_.kill_process(cluster_.get_gateway_process(kSlowGateway));
    for (Write& write : writes_) {
      if (write.gateway == kSlowGateway) write.cancellation.reset();
    }
  }

  // Up to two nodes restart or pause while the delayed frames arrive.
  Status interrupt_nodes(Duration round_trip) {
    std::vector<SimProcess*> paused_nodes;
    Status status;
    for (std::uint64_t count = random_.draw_below(3); count > 0; --count) {
      simulator_.run_for(random_.draw_duration(0ms, round_trip));
      SimProcess& node = cluster_.get_node_process(static_cast<NodeId>(random_.draw_below(config_.node_count)));
      if (std::ranges::count(paused_nodes, &node) > 0) continue;
      if (random_.draw_bool(0.3)) {
        status.Update(cluster_.restart_process(node));
      } else {
        cluster_.pause_process(node);
        paused_nodes.push_back(&node);
      }
    }
    simulator_.run_for(random_.draw_duration(round_trip, 2s));
    for (SimProcess* node : paused_nodes) cluster_.resume_process(*node);
    return status;
  }

  std::size_t draw_fast_gateway() { return 1 + random_.draw_below(config_.gateway_count - 1); }

  void start_write(std::size_t gateway, std::size_t key, Duration delay, bool is_conditional,
                   TimePoint commit_time = {}) {
    cluster_.get_gateway_process(gateway).spawn(run_write(gateway, key, delay, is_conditional, commit_time));
  }

  Task<> run_write(std::size_t gateway, std::size_t key, Duration delay, bool is_conditional, TimePoint commit_time) {
    SimProcess& process = cluster_.get_gateway_process(gateway);
    co_await sleep_for(process, delay);
    ObjectService& objects = cluster_.get_gateway(gateway).get_objects();
    RequestContext context{.tenant = tenant_, .deadline = process.now() + kTimeout};
    if (is_conditional) {
      const Result<Record> base = co_await objects.head_object(context, get_key_name(key));
      context.expected_version = base.value_or(Record{}).version;
    }
    const std::size_t index = writes_.size();
    Write& write = writes_.emplace_back(key, gateway, simulator_.now());
    context.cancellation = &write.cancellation.emplace(process, [] {});
    const auto writer = co_await objects.create_object(context, get_key_name(key), kLayout);
    Status status = writer.status();
    if (status.ok()) status = co_await (*writer)->write_stripe(0, "x", context.deadline);
    if (commit_time > simulator_.now()) co_await sleep_for(process, commit_time - simulator_.now());
    if (status.ok()) status = co_await (*writer)->commit(std::to_string(index), context.deadline);
    write.stop_time = std::min(write.stop_time, simulator_.now());
    if (!status.ok()) co_return;
    write.acknowledgement_time = simulator_.now();
    ++result_.success_count;
  }

  Task<> read_later(std::size_t gateway, std::size_t key, Duration delay) {
    co_await sleep_for(cluster_.get_gateway_process(gateway), delay);
    (co_await read_key(gateway, key)).IgnoreError();
  }

  Task<Status> read_key(std::size_t gateway, std::size_t key) {
    const TimePoint start_time = simulator_.now();
    const RequestContext context{.tenant = tenant_, .deadline = cluster_.get_gateway_process(gateway).now() + kTimeout};
    const Result<Record> record =
        co_await cluster_.get_gateway(gateway).get_objects().head_object(context, get_key_name(key));
    if (!record.ok() && !absl::IsNotFound(record.status())) co_return record.status();
    const TimePoint stop_time = record.ok() ? writes_[std::stoull(record->metadata)].stop_time : TimePoint::min();
    for (const Write& write : writes_) {
      if (write.key != key || write.acknowledgement_time >= start_time) continue;
      ++result_.write_check_count;
      if (write.start_time <= stop_time) continue;
      violation_.Update(absl::DataLossError(
          fmt::format("undone write: {} has the value of a write that had stopped before {} s, when an acknowledged "
                      "one started",
                      get_key_name(key), to_seconds(write.start_time.time_since_epoch()))));
    }
    co_return absl::OkStatus();
  }

  static Bytes get_key_name(std::size_t key) { return "raced-" + std::to_string(key); }

  SimCluster& cluster_;
  Simulator& simulator_;
  const SimClusterConfig& config_;
  TenantId tenant_;
  Random& random_;
  std::size_t key_count_ = 0;
  std::deque<Write> writes_;
  CampaignResult result_;
  Status violation_;
};

}  // namespace

CampaignResult run_race_campaign(std::uint64_t seed) {
  Random random(seed);
  const std::unique_ptr<Policy> policy = make_policy("tierq").value();
  const SimClusterConfig config = draw_config(random);
  SimCluster cluster(config, *policy);
  if (const Status status = cluster.start(); !status.ok()) return {status};
  const Result<Tenant> tenant = cluster.add_tenant("campaign");
  if (!tenant.ok()) return {tenant.status()};
  return RaceRounds(cluster, config, tenant->id, random).run_and_summarize();
}

}  // namespace tierq::campaign
