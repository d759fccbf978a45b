// The CPU time of one of the nine sequencers of the full target: 1,200 clients, 333 Zipf tenants and 222,000 requests
// per second. One iteration is 5 ms of virtual time, and only `process_report` is timed. The codec and sockets are not.

#include <benchmark/benchmark.h>

#include <cmath>
#include <deque>

#include "base/random.h"
#include "tierq/qos/sequencer.h"
#include "tierq/qos/sequencer_client.h"

namespace tierq {
namespace {

constexpr Cost kUnitCost = 500us;
constexpr Duration kStep = 5ms;
constexpr std::uint32_t kClientCount = 1200;
constexpr TenantId kTenantCount = 333;
constexpr int kRequestCountPerStep = 1110;

struct Client {
  explicit Client(qos::ClientId id) : flows(id, kUnitCost, window) {
    window.cluster = {.disk_count = 7200, .client_count = kClientCount};
    for (TenantId tenant = 0; tenant < kTenantCount; ++tenant)
      flows.set_tenant(tenant, {.reservation = {1'000'000}}, 1, {});
  }

  qos::ClientWindow window{kUnitCost};
  qos::SequencerClient flows;
};

// If `is_congested`, every request asks, and every client reports in every tenth step, and otherwise in every 50th.
void measure_sequencer(benchmark::State& state, bool is_congested) {
  qos::Sequencer sequencer(kUnitCost, 1s);
  std::deque<Client> clients;
  while (clients.size() < kClientCount) clients.emplace_back(clients.size());
  std::deque<qos::Operation> operations;
  Random random(1);
  TimePoint now;
  double total_seconds = 0;
  const auto finish_operation = [&](Client& client, qos::Operation& operation) {
    client.flows.finish_operation(operation, qos::SequencerClient::Outcome::kCompleted, now);
  };
  for ([[maybe_unused]] auto iteration : state) {
    now += kStep;
    for (int count = 0; count < kRequestCountPerStep; ++count) {
      const double position = static_cast<double>(random.draw_below(1'000'000)) / 1e6;
      const auto tenant = static_cast<TenantId>(std::pow(kTenantCount + 1, position)) - 1;
      Client& client = clients[random.draw_below(kClientCount)];
      qos::Operation& operation = operations.emplace_back(qos::Operation{.tenant = tenant, .price = 4 * kUnitCost});
      client.flows.enqueue(operation, now);
      if (operation.state != qos::Operation::State::kQueued) finish_operation(client, operation);
    }
    Duration elapsed{};
    for (std::size_t index = 0; index < kClientCount; ++index) {
      if ((index + (now.time_since_epoch() / kStep)) % (is_congested ? 10 : 50) != 0) continue;
      qos::SequencerReport report = clients[index].flows.make_report(now);
      report.timeout = 1s;
      const auto start_time = std::chrono::steady_clock::now();
      qos::SequencerReply reply = sequencer.process_report(report, now).value_or(qos::SequencerReply{});
      elapsed += std::chrono::steady_clock::now() - start_time;
      reply.is_congested = is_congested;
      for (qos::FlowGrant& grant : reply.flows) grant.overdraft_tokens = -1;
      clients[index].flows.accept_reply(reply, now);
      while (qos::Operation* operation = clients[index].flows.dequeue(now))
        finish_operation(clients[index], *operation);
    }
    while (!operations.empty() && operations.front().state == qos::Operation::State::kFinished) operations.pop_front();
    state.SetIterationTime(to_seconds(elapsed));
    total_seconds += to_seconds(elapsed);
  }
  state.counters["cores"] = total_seconds / to_seconds(now.time_since_epoch());
  state.counters["waiting"] = static_cast<double>(operations.size());
}

BENCHMARK_CAPTURE(measure_sequencer, uncongested, false)->UseManualTime()->Iterations(2000);
BENCHMARK_CAPTURE(measure_sequencer, congested, true)->UseManualTime()->Iterations(2000);

}  // namespace
}  // namespace tierq
