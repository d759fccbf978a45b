#include "scheduling/qos/sequencer_model.h"

namespace tierq::qos {
namespace {

constexpr std::size_t kReplicaCount = 2;
constexpr std::size_t kBacklogCount = 20;

Rate to_rate(double disk_count) { return {static_cast<std::int64_t>(disk_count * 1e9)}; }

}  // namespace

SequencerModel::SequencerModel(std::vector<Tenant> tenants, std::size_t shard_count)
    : tenants_(std::move(tenants)),
      shard_count_(shard_count),
      clients_(kClientCount),
      arrival_credits_(tenants_.size()),
      completions_(tenants_.size()) {
  restart_sequencers();
  for (std::size_t index = 0; index < kClientCount; ++index) restart_client(index);
}

void SequencerModel::restart_sequencers() {
  sequencers_.clear();
  while (sequencers_.size() < shard_count_ * kReplicaCount) sequencers_.emplace_back(kUnitCost, 1500ms);
}

void SequencerModel::restart_client(std::size_t index) {
  std::erase_if(disk_queue_, [&](const auto& entry) { return entry.second->client == index; });
  Client& client = *(clients_[index] = std::make_unique<Client>());
  client.reply_time = now_;
  client.window.cluster = {.disk_count = kDiskCount,
                           .client_count = kClientCount,
                           .sequencer_count = static_cast<std::uint32_t>(shard_count_)};
  while (client.shards.size() < shard_count_) client.shards.emplace_back(random_.draw_bits(), kUnitCost, client.window);
  for (TenantId id = 0; id < tenants_.size(); ++id) {
    const Tenant& tenant = tenants_[id];
    client.window.cluster.reservations[static_cast<std::size_t>(tenant.tier)] += tenant.reservation;
    const TenantRates rates{tenant.tier, to_rate(tenant.reservation), tenant.weight, to_rate(tenant.limit), 100ms};
    get_shard(index, id).set_tenant(id, rates, 1, now_);
  }
}

void SequencerModel::add_job(std::size_t client, TenantId tenant) {
  Job& job = clients_[client]->jobs.emplace_back();
  job.tenant = tenant;
  job.price = tenants_[tenant].price * kUnitCost;
  job.client = client;
  get_shard(client, tenant).enqueue(job, now_);
  job.state == Operation::State::kQueued ? static_cast<void>(++queued_count) : start_job(job);
}

void SequencerModel::start_job(Job& job) {
  // A disk ages spare requests.
  const Duration delay = std::min(job.feedback.deadline.value_or(Duration{}), 2 * kMaxDeadlineIoCount * kUnitCost);
  disk_queue_.emplace(now_ + (job.feedback.has_priority ? -1h : delay), &job);
}

void SequencerModel::exchange_reports(std::size_t index) {
  Client& client = *clients_[index];
  const std::optional<std::size_t> replica = select_replica(index);
  const bool has_moved = replica && std::exchange(client.replica, *replica) != *replica;
  const bool is_answered = replica && !random_.draw_bool(reply_loss);
  if (is_answered) client.reply_time = now_;
  for (std::size_t shard = 0; shard < shard_count_; ++shard) {
    SequencerClient& flows = client.shards[shard];
    if (has_moved) flows.start_session();
    if (now_ - client.reply_time >= 50ms) flows.set_silent(now_);
    SequencerReport report = flows.make_report(now_);
    report.timeout = 60ms;
    for (const SequencerClient& other : client.shards) {
      if (&other != &flows) report.other_sequencers.merge(other.get_backlog());
    }
    const auto reply =
        replica ? sequencers_[(shard * kReplicaCount) + *replica].process_report(report, now_) : std::nullopt;
    if (reply && is_answered) flows.accept_reply(*reply, now_);
    while (Operation* operation = flows.dequeue(now_)) start_job(static_cast<Job&>(*operation));
  }
}

void SequencerModel::exchange_active_tenants(std::size_t shard) {
  std::vector<std::vector<TenantDemand>> lists;
  std::map<TenantId, TenantDemand> sums;
  for (const auto& client : clients_) {
    const auto demands = client->shards[shard].list_demands(now_);
    if (!demands) return;
    for (const TenantDemand& entry : lists.emplace_back(*demands)) {
      ++sums[entry.tenant].client_count;
      sums[entry.tenant].total_demand += entry.demand;
    }
  }
  for (std::size_t client = 0; client < kClientCount; ++client) {
    for (TenantDemand& entry : lists[client]) {
      entry.client_count = sums[entry.tenant].client_count;
      entry.total_demand = sums[entry.tenant].total_demand;
    }
    clients_[client]->shards[shard].accept_demands(lists[client], now_);
  }
}

void SequencerModel::serve_jobs() {
  for (disk_credit_ += kDiskCount * speed; disk_credit_ > 0 && !disk_queue_.empty();) {
    Job& job = *disk_queue_.extract(disk_queue_.begin()).mapped();
    Client& client = *clients_[job.client];
    const int price = tenants_[job.tenant].price;
    disk_credit_ -= price;
    const Receipt receipt{.relative_speed = static_cast<float>(speed),
                          .queue_length = static_cast<std::uint32_t>(disk_queue_.size() * price / kDiskCount)};
    for (int count = 0; count < price; ++count) client.window.record_receipt(kUnitCost, receipt, {}, now_);
    completions_[job.tenant].push_back(now_.time_since_epoch());
    get_shard(job.client, job.tenant).finish_operation(job, SequencerClient::Outcome::kCompleted, now_);
  }
  disk_credit_ = std::min(disk_credit_, 0.0);
  if (now_.time_since_epoch() % 100ms != Duration{}) return;
  for (const auto& client : clients_) {
    std::erase_if(client->jobs, [](const Job& job) { return job.state == Operation::State::kFinished; });
  }
}

void SequencerModel::run_for(Duration duration) {
  for (const TimePoint end = now_ + duration; now_ < end; now_ += kUnitCost) {
    for (TenantId id = 0; id < tenants_.size(); ++id) {
      const Tenant& tenant = tenants_[id];
      for (arrival_credits_[id] += tenant.load.value_or(0); arrival_credits_[id] >= tenant.price;) {
        arrival_credits_[id] -= tenant.price;
        add_job(random_.draw_below(tenant.client_count), id);
      }
      if (tenant.last_client_load > 0 && random_.draw_bool(tenant.last_client_load / tenant.price))
        add_job(kClientCount - 1, id);
      for (std::size_t client = 0; !tenant.load && client < tenant.client_count; ++client) {
        while (get_shard(client, id).get_flow_status(id).queued_count < kBacklogCount) add_job(client, id);
      }
    }
    for (std::size_t client = 0; client < kClientCount; ++client) exchange_reports(client);
    if (has_client_counts && now_.time_since_epoch() % 250ms == Duration{}) {
      for (std::size_t shard = 0; shard < shard_count_; ++shard) exchange_active_tenants(shard);
    }
    serve_jobs();
  }
}

double SequencerModel::get_rate(std::size_t tenant, Duration begin, Duration end) const {
  const std::vector<Duration>& times = completions_[tenant];
  const auto count = std::ranges::lower_bound(times, end) - std::ranges::lower_bound(times, begin);
  return to_seconds(count * tenants_[tenant].price * kUnitCost) / to_seconds(end - begin);
}

double SequencerModel::get_min_rate(std::size_t tenant, Duration begin) const {
  double rate = get_rate(tenant, begin, begin + 10s);
  for (; begin + 10s <= now_.time_since_epoch(); begin += 100ms)
    rate = std::min(rate, get_rate(tenant, begin, begin + 10s));
  return rate;
}

}  // namespace tierq::qos
