#include "bench/run/client_pool.h"

#include <fmt/format.h>

#include "net/rpc/call.h"

namespace tierq::bench {
namespace {

constexpr Duration kPollInterval = 20ms;
constexpr Duration kCallTimeout = 1s;
constexpr Duration kDetachTimeout = 20s;
constexpr Duration kDetachPollInterval = 200us;

// 64 bytes each.
constexpr std::size_t kMaxAttemptCount = 400'000'000;

template <typename Row>
void append_rows(std::vector<Row>& rows, const std::vector<Row>& more) {
  rows.insert(rows.end(), more.begin(), more.end());
}

}  // namespace

ClientPool::ClientPool(Testbed& testbed, rpc::Client& client, load::ConfigureLoad config)
    : testbed_(testbed), runtime_(testbed.get_runtime()), client_(client), config_(std::move(config)) {
  for (std::uint32_t index = 0; index < config_.scenario.client_count; ++index) {
    generators_.emplace_back(runtime_);
    attach_client(index);
  }
}

void ClientPool::start_phase(load::Phase phase, TimePoint origin) {
  phase_ = phase;
  origin_ = origin;
  for (Generator& generator : generators_) {
    generator.phase = phase;
    generator.finished = false;
    generator.finished_key_count = 0;
    generator.wakeup.notify();
  }
}

Task<Status> ClientPool::detach_client(std::uint16_t index) {
  Generator& generator = generators_[index];
  generator.phase = load::Phase::kIdle;
  generator.finished = false;
  generator.wakeup.notify();
  const TimePoint deadline = runtime_.now() + kDetachTimeout;
  while (!generator.finished) {
    if (runtime_.now() > deadline) co_return absl::UnavailableError(fmt::format("client {} does not answer", index));
    co_await sleep_for(runtime_, kDetachPollInterval);
  }
  generator.task.cancel_all();
  generator.attached = false;
  co_return absl::OkStatus();
}

void ClientPool::attach_client(std::uint16_t index) {
  Generator& generator = generators_[index];
  generator.attached = true;
  generator.phase = phase_;
  generator.finished = false;
  generator.task.spawn(control_generator(index));
}

bool ClientPool::is_finished() const {
  return std::ranges::all_of(generators_, [](const Generator& item) { return item.finished || !item.attached; });
}

std::uint64_t ClientPool::get_finished_key_count() const {
  std::uint64_t count = 0;
  for (const Generator& generator : generators_) count += generator.finished_key_count;
  return count;
}

Task<> ClientPool::control_generator(std::uint16_t index) {
  Generator& generator = generators_[index];
  rpc::Peer& peer = client_.get_peer(testbed_.get_address({Role::kClient, index}));
  config_.client = index;
  ++config_.process_number;
  std::optional<load::ConfigureLoad> unsent_config = config_;
  load::Phase started_phase = load::Phase::kIdle;
  for (std::uint64_t batch_number = 1;;) {
    const TimePoint deadline = runtime_.now() + kCallTimeout;
    Status status;
    if (unsent_config) {
      status = (co_await rpc::call(peer, *unsent_config, deadline)).status();
      if (status.ok()) unsent_config.reset();
    } else if (const load::Phase phase = generator.phase; phase != started_phase) {
      const Duration origin = testbed_.to_client_time(index, origin_).time_since_epoch();
      status = (co_await rpc::call(peer, load::StartLoadPhase{phase, origin}, deadline)).status();
      if (status.ok()) started_phase = phase;
    } else {
      const auto batch = co_await rpc::call(peer, load::CollectLoadRecord{batch_number}, deadline);
      status = batch.status();
      if (status.ok()) {
        ++batch_number;
        accept_batch(generator, *batch);
        generator.finished = batch->finished && generator.phase == started_phase;
        if (!batch->has_more_rows) co_await generator.wakeup.wait_until(runtime_.now() + kPollInterval);
      }
    }
    if (status.ok()) continue;
    if (!absl::IsUnavailable(status) && !absl::IsDeadlineExceeded(status)) status_.Update(status);
    co_await sleep_for(runtime_, kPollInterval);
  }
}

void ClientPool::accept_batch(Generator& generator, const load::LoadRecordBatch& batch) {
  generator.finished_key_count = batch.finished_key_count;
  if (!batch.error.empty()) status_.Update(absl::UnavailableError(batch.error));
  if (record_.attempts.size() > kMaxAttemptCount) {
    status_.Update(absl::OutOfRangeError(fmt::format("the run has more than {} attempts", kMaxAttemptCount)));
    return;
  }
  for (const history::Attempt& attempt : batch.record.attempts) {
    std::uint32_t& first_request = config_.tenants.at(attempt.tenant).first_request;
    first_request = std::max(first_request, attempt.request + 1);
  }
  append_rows(record_.attempts, batch.record.attempts);
  append_rows(record_.stripes, batch.record.stripes);
  append_rows(record_.read_back, batch.record.read_back);
}

}  // namespace tierq::bench
