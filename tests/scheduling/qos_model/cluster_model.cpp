#include "scheduling/qos_model/cluster_model.h"

#include <algorithm>
#include <deque>
#include <numeric>
#include <queue>

#include "base/random.h"
#include "tierq/qos/admission_queue.h"

namespace tierq::qos_model {
namespace {

constexpr int kGroupSize = 9;
constexpr Duration kBin = 100ms;
constexpr std::size_t kWindowBins = 100;

struct Job;

struct Io : qos::Request {
  Job* job = nullptr;
  int disk = 0;
};

struct Job : qos::Operation {
  int gateway = 0;
  bool is_read = false;
  bool is_stripe = false;
  bool has_limit_tokens = false;
  int remaining_count = 0;
  TimePoint arrival_time;
  std::array<Io, kGroupSize> ios;

  [[nodiscard]] int get_candidate_count() const { return is_stripe ? kGroupSize : 4; }
  [[nodiscard]] int get_io_count() const {
    if (!is_read) return get_candidate_count();
    return is_stripe ? 6 : 1;
  }
};

class FixedTokenSource final : public qos::TokenSource {
 public:
  struct Tenant {
    ClientShare share;
    qos::Rate limit;
    TimePoint reservation_clock;
    TimePoint limit_clock;
  };

  [[nodiscard]] ClientShare get_share(TenantId tenant) const override { return tenants[tenant].share; }

  Reply try_acquire_limit(qos::Operation& operation, TimePoint now) override {
    Tenant& tenant = tenants[operation.tenant];
    bool& has_tokens = static_cast<Job&>(operation).has_limit_tokens;
    if (has_tokens || tenant.limit == qos::Rate{}) return {.granted = true};
    const Reply reply = advance_clock(tenant.limit_clock, tenant.limit, operation.price, now);
    has_tokens = reply.granted;
    return reply;
  }

  Reply try_acquire_reservation(const qos::Operation& operation, TimePoint now) override {
    Tenant& tenant = tenants[operation.tenant];
    return advance_clock(tenant.reservation_clock, tenant.share.reservation, operation.price, now);
  }

  void refund_reservation(const qos::Operation& /*operation*/) override {}
  void set_backlog(TenantId /*tenant*/, Cost /*backlog*/) override {}

  std::vector<Tenant> tenants;

 private:
  static Reply advance_clock(TimePoint& clock, qos::Rate rate, Cost price, TimePoint now) {
    if (clock > now) return {.retry_time = clock};
    clock = std::max(clock, now - 100ms) + qos::get_accrual_time(price, rate);
    return {.granted = true};
  }
};

struct Gateway {
  explicit Gateway(const qos::AdmissionConfig& config) : queue(config, tokens) {}
  FixedTokenSource tokens;
  qos::AdmissionQueue queue;
  std::queue<qos::SpareAllocation> allocations;  // In transit.
  TimePoint wakeup_time = kNever;
};

struct Disk {
  explicit Disk(const qos::DiskSchedulerConfig& config) : scheduler(config) {}
  qos::DiskScheduler scheduler;
  Io repair;
  Io* active = nullptr;
  Duration service_time{};
  TimePoint busy_until;
  TimePoint wakeup_time = kNever;
};

class Model {
 public:
  explicit Model(const ModelSpec& spec);
  ModelResult run_events();

 private:
  enum class Type : std::uint8_t {
    kArrival,
    kRetry,
    kGatewayWakeup,
    kProbe,
    kSend,
    kDiskDone,
    kDiskWakeup,
    kReply,
    kAllocation
  };

  struct Event {
    TimePoint time;
    std::uint64_t sequence = 0;
    Type type = Type::kArrival;
    int index = 0;
    Io* io = nullptr;

    bool operator<(const Event& other) const {
      return std::pair(time, sequence) > std::pair(other.time, other.sequence);
    }
  };

  [[nodiscard]] Cost get_io_cost(std::uint64_t byte_count) const { return spec_.io_time + (5ns * byte_count); }
  [[nodiscard]] Cost get_shard_cost(bool is_stripe) const { return get_io_cost(is_stripe ? 512 * kKiB / 6 : 4 * kKiB); }
  [[nodiscard]] qos::Rate to_rate(double share) const { return {std::llround(share * spec_.disk_count * 1e9)}; }
  [[nodiscard]] bool is_measuring() const { return now_ >= TimePoint(spec_.warmup); }
  void add_event(TimePoint time, Type type, int index, Io* io = nullptr) {
    events_.push({time, ++event_count_, type, index, io});
  }

  void add_tenant(int index);
  void handle_event(const Event& event);
  void handle_arrival(int tenant);
  void submit_job(int tenant, int gateway);
  void run_gateway(int index);
  void select_disks(Job& job);
  void send_requests(Job& job);
  void run_disk(int index);
  void complete_io(int index);
  void handle_reply(Io& io);
  void summarize_tenants();

  ModelSpec spec_;
  Random random_;
  TimePoint now_;
  std::priority_queue<Event> events_;
  std::uint64_t event_count_ = 0;
  std::deque<Gateway> gateways_;
  qos::SpareCoordinator coordinator_;
  std::deque<Disk> disks_;
  std::deque<Job> jobs_;
  std::vector<Job*> free_jobs_;
  std::vector<std::vector<Cost>> service_bins_;
  std::size_t queued_count_ = 0;
  double job_count_ = 0;
  ModelResult result_;
};

Model::Model(const ModelSpec& spec) : spec_(spec), random_(spec.seed) {
  const Cost unit_cost = get_io_cost(4 * kKiB);
  for (int index = 0; index < spec.gateway_count; ++index) {
    gateways_.emplace_back(qos::AdmissionConfig{.unit_cost = unit_cost,
                                                .max_price = 9 * get_io_cost(256 * kKiB),
                                                .has_coordinator = spec.exchanges_virtual_time});
    gateways_.back().queue.set_disk_count(spec.disk_count);
    gateways_.back().tokens.tenants.resize(spec.tenants.size());
  }
  const Cost slice_cost = get_io_cost(spec.slice_size);
  for (int index = 0; index < spec.disk_count; ++index) {
    Disk& disk = disks_.emplace_back(
        qos::DiskSchedulerConfig{.unit_cost = unit_cost, .longest_cost = slice_cost, .tree = spec.tree});
    disk.repair.io_class = IoClass::kRepair;
    disk.repair.cost = slice_cost;
    if (spec.has_repair) disk.scheduler.enqueue(disk.repair, now_);
    run_disk(index);
  }
  result_.tenants.resize(spec.tenants.size());
  service_bins_.assign(spec.tenants.size(), std::vector<Cost>(spec.duration / kBin));
  for (std::size_t index = 0; index < spec.tenants.size(); ++index) add_tenant(static_cast<int>(index));
}

void Model::add_tenant(int index) {
  TenantSpec& tenant = spec_.tenants[index];
  if (tenant.gateways.empty()) {
    tenant.gateways.resize(spec_.gateway_count);
    std::iota(tenant.gateways.begin(), tenant.gateways.end(), 0);
  }
  const double part = 1.0 / static_cast<double>(tenant.gateways.size());
  for (const int gateway : tenant.gateways) {
    gateways_[gateway].tokens.tenants[index] = {
        .share = {to_rate(tenant.reservation * kLedgerMargin * part), tenant.weight * part},
        .limit = to_rate(spec_.ignores_limits ? 0 : tenant.limit * part)};
    const qos::TenantConfig config{.tier = tenant.tier,
                                   .reservation = to_rate(tenant.reservation),
                                   .weight = tenant.weight,
                                   .limit = to_rate(tenant.limit),
                                   .burst = qos::get_accrued_service(to_rate(tenant.limit), 1s)};
    gateways_[gateway].queue.set_tenant(index, config, now_);
    for (int count = 0; count < tenant.concurrency; ++count) {
      add_event(TimePoint(tenant.start), Type::kRetry, (index * spec_.gateway_count) + gateway);
    }
  }
  if (tenant.load > 0) add_event(TimePoint(tenant.start), Type::kArrival, index);
}

void Model::handle_arrival(int tenant) {
  const TenantSpec& spec = spec_.tenants[tenant];
  submit_job(tenant, spec.gateways[random_.draw_below(spec.gateways.size())]);
  const double stripe_price = to_seconds(get_shard_cost(true)) * (9 - (3 * spec.read_fraction));
  const double small_price = to_seconds(get_shard_cost(false)) * (4 - (3 * spec.read_fraction));
  const double mean_gap = std::lerp(small_price, stripe_price, spec.stripe_fraction) / spec.load / spec_.disk_count;
  add_event(now_ + from_seconds(random_.draw_exponential(mean_gap)), Type::kArrival, tenant);
}

void Model::submit_job(int tenant, int gateway) {
  const TenantSpec& spec = spec_.tenants[tenant];
  qos::AdmissionQueue& queue = gateways_[gateway].queue;
  if (now_.time_since_epoch() >= spec.stop) return;
  if (!queue.has_space(tenant)) {
    if (spec.concurrency == 0) return;
    add_event(now_ + queue.estimate_retry_delay(tenant), Type::kRetry, (tenant * spec_.gateway_count) + gateway);
    return;
  }
  if (free_jobs_.empty()) free_jobs_.push_back(&jobs_.emplace_back());
  Job& job = *free_jobs_.back();
  free_jobs_.pop_back();
  job.tenant = tenant;
  job.gateway = gateway;
  job.is_read = random_.draw_bool(spec.read_fraction);
  job.is_stripe = random_.draw_bool(spec.stripe_fraction);
  job.has_limit_tokens = false;
  job.price = get_shard_cost(job.is_stripe) * job.get_io_count();
  job.arrival_time = now_;
  job.ios[0].job = &job;
  queue.enqueue(job, now_);
  run_gateway(gateway);
  if (!is_measuring()) return;
  job_count_ += 1;
  result_.delayed_fraction += job.state == Job::State::kQueued ? 1 : 0;
}

void Model::run_gateway(int index) {
  Gateway& gateway = gateways_[index];
  while (qos::Operation* operation = gateway.queue.dequeue(now_)) {
    add_event(now_ + spec_.network_delay, Type::kProbe, 0, static_cast<Job*>(operation)->ios.data());
  }
  if (const std::optional<qos::LoadReport> report = gateway.queue.make_load_report(now_)) {
    if (!random_.draw_bool(spec_.feedback_loss)) {
      gateway.allocations.push(coordinator_.process_report(index, *report, now_));
      add_event(now_ + (2 * spec_.network_delay), Type::kAllocation, index);
    }
  }
  if (const TimePoint time = std::max(gateway.queue.get_wakeup_time(), now_); time < gateway.wakeup_time) {
    add_event(gateway.wakeup_time = time, Type::kGatewayWakeup, index);
  }
}

// The disks report their waits one round trip before the requests reach them.
void Model::select_disks(Job& job) {
  const int column_size = spec_.disk_count / kGroupSize;
  const auto first_column = static_cast<int>(random_.draw_below(kGroupSize));
  std::array<std::tuple<Duration, int, int>, kGroupSize> candidates;
  for (int slot = 0; slot < job.get_candidate_count(); ++slot) {
    const int index =
        ((first_column + slot) % kGroupSize * column_size) + static_cast<int>(random_.draw_below(column_size));
    const Disk& disk = disks_[index];
    const Duration wait =
        std::max(disk.busy_until - now_, Duration{}) + disk.scheduler.estimate_backlog(IoClass::kGold);
    candidates[slot] = {wait, slot, index};
  }
  std::sort(candidates.begin(), candidates.begin() + job.get_candidate_count());
  for (int slot = 0; slot < job.get_io_count(); ++slot) job.ios[slot].disk = std::get<2>(candidates[slot]);
  add_event(now_ + (2 * spec_.network_delay), Type::kSend, 0, job.ios.data());
}

void Model::send_requests(Job& job) {
  job.remaining_count = job.get_io_count();
  for (int slot = 0; slot < job.get_io_count(); ++slot) {
    Io& io = job.ios[slot];
    io.job = &job;
    io.io_class = qos::get_io_class(spec_.tenants[job.tenant].tier);
    io.cost = get_shard_cost(job.is_stripe);
    io.feedback = random_.draw_bool(spec_.feedback_loss) ? qos::Feedback{.tenant = job.tenant} : job.feedback;
    if (!spec_.exchanges_virtual_time) io.feedback.virtual_time.reset();
    disks_[io.disk].scheduler.enqueue(io, now_);
    result_.max_total_queued = std::max(result_.max_total_queued, ++queued_count_);
    run_disk(io.disk);
  }
}

void Model::run_disk(int index) {
  Disk& disk = disks_[index];
  if (disk.active != nullptr) return;
  disk.active = static_cast<Io*>(disk.scheduler.dequeue(now_));
  if (disk.active != nullptr) {
    queued_count_ -= disk.active == &disk.repair ? 0 : 1;
    disk.service_time =
        from_seconds(to_seconds(disk.active->cost) * (index < spec_.slow_disk_count ? spec_.slowdown : 1));
    add_event(disk.busy_until = now_ + disk.service_time, Type::kDiskDone, index);
  } else if (const TimePoint time = disk.scheduler.get_wakeup_time(); time < disk.wakeup_time) {
    add_event(disk.wakeup_time = time, Type::kDiskWakeup, index);
  }
}

void Model::complete_io(int index) {
  Disk& disk = disks_[index];
  Io& io = *std::exchange(disk.active, nullptr);
  disk.scheduler.complete(io, disk.service_time, now_);
  const double scale = is_measuring() ? 1 / to_seconds(spec_.duration) / spec_.disk_count : 0;
  if (&io == &disk.repair) {
    result_.repair_share += to_seconds(disk.service_time) * scale;
    disk.scheduler.enqueue(io, now_);
  } else {
    result_.tenant_utilization += to_seconds(disk.service_time) * scale;
    result_.mean_queue_length += to_seconds(io.receipt.queue_delay) * scale;
    add_event(now_ + spec_.network_delay, Type::kReply, 0, &io);
  }
  run_disk(index);
}

void Model::handle_reply(Io& io) {
  Job& job = *io.job;
  qos::AdmissionQueue& queue = gateways_[job.gateway].queue;
  queue.record_receipt(job, io.receipt, now_);
  if (--job.remaining_count > 0) return;
  if (is_measuring()) {
    service_bins_[job.tenant][(now_.time_since_epoch() - spec_.warmup) / kBin] += job.price;
    if (!job.feedback.reserved)
      result_.tenants[job.tenant].spare_rate += to_seconds(job.price) / to_seconds(spec_.duration) / spec_.disk_count;
    if (job.is_read && job.is_stripe)
      result_.tenants[job.tenant].stripe_read_latencies.push_back(now_ - job.arrival_time);
  }
  queue.finish_operation(job, /*completed=*/true, now_);
  free_jobs_.push_back(&job);
  run_gateway(job.gateway);
  if (spec_.tenants[job.tenant].concurrency > 0) submit_job(static_cast<int>(job.tenant), job.gateway);
}

void Model::handle_event(const Event& event) {
  switch (event.type) {
    case Type::kArrival:
      handle_arrival(event.index);
      break;
    case Type::kRetry:
      submit_job(event.index / spec_.gateway_count, event.index % spec_.gateway_count);
      break;
    case Type::kGatewayWakeup:
      if (gateways_[event.index].wakeup_time != now_) return;
      gateways_[event.index].wakeup_time = kNever;
      run_gateway(event.index);
      break;
    case Type::kProbe:
      select_disks(*event.io->job);
      break;
    case Type::kSend:
      send_requests(*event.io->job);
      break;
    case Type::kDiskDone:
      complete_io(event.index);
      break;
    case Type::kDiskWakeup:
      if (disks_[event.index].wakeup_time != now_) return;
      disks_[event.index].wakeup_time = kNever;
      run_disk(event.index);
      break;
    case Type::kAllocation:
      gateways_[event.index].queue.accept_allocation(gateways_[event.index].allocations.front(), now_);
      gateways_[event.index].allocations.pop();
      run_gateway(event.index);
      break;
    case Type::kReply:
      handle_reply(*event.io);
      break;
  }
}

void Model::summarize_tenants() {
  for (std::size_t tenant = 0; tenant < result_.tenants.size(); ++tenant) {
    const std::vector<Cost>& bins = service_bins_[tenant];
    const auto get_rate = [&](std::size_t first, std::size_t count) {
      const Cost service = std::accumulate(&bins[first], &bins[first] + count, Cost{});
      return to_seconds(service) / to_seconds(kBin * count) / spec_.disk_count;
    };
    TenantResult& result = result_.tenants[tenant];
    result.rate = result.min_window_rate = result.max_window_rate = get_rate(0, bins.size());
    for (std::size_t first = 0; first + kWindowBins <= bins.size(); ++first) {
      result.min_window_rate = std::min(result.min_window_rate, get_rate(first, kWindowBins));
      result.max_window_rate = std::max(result.max_window_rate, get_rate(first, kWindowBins));
    }
  }
}

ModelResult Model::run_events() {
  while (!events_.empty() && events_.top().time < TimePoint(spec_.warmup + spec_.duration)) {
    const Event event = events_.top();
    events_.pop();
    now_ = event.time;
    handle_event(event);
  }
  summarize_tenants();
  result_.delayed_fraction /= std::max(job_count_, 1.0);
  return result_;
}

}  // namespace

ModelResult run_model(const ModelSpec& spec) { return Model(spec).run_events(); }

}  // namespace tierq::qos_model
