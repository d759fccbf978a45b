// The cost of encrypted connections. Client and server share one thread, so every figure covers both ends.
#include <benchmark/benchmark.h>
#include <malloc.h>

#include <deque>

#include "net/rpc/call.h"
#include "net/rpc/server.h"
#include "runtime/real/real_runtime.h"

namespace tierq {
namespace {

constexpr const char* kSecret = "the cluster secret";

struct Upload {
  static constexpr auto kType = static_cast<MessageType>(250);
  static constexpr bool kHasDataChecksum = true;
  using Reply = EmptyReply;
  SharedView data;
};

class Testbed {
 public:
  explicit Testbed(bool is_encrypted) {
    runtime_.set_encryption_mode(is_encrypted ? EncryptionMode::kAlways : EncryptionMode::kOff);
    server_.register_handler<Upload>([](const Upload&, auto responder) { responder.send_reply({}); });
    server_.listen("127.0.0.1:0").IgnoreError();
  }

  rpc::Peer& add_peer() { return clients_.emplace_back(runtime_, kSecret).get_peer(server_.get_address()); }

  void run_calls(benchmark::State& state, rpc::Peer& peer, const Upload& request, std::int64_t call_count) {
    rpc::CallSet<Upload> calls(peer.get_client());
    for (std::int64_t index = 0; index < call_count; ++index) calls.start_call(0, peer, request);
    while (const auto outcome = runtime_.run_task(calls.wait_for_outcome(kNever))) {
      if (!outcome->result.ok()) state.SkipWithError("a call failed");
    }
  }

 private:
  RealRuntime runtime_;
  rpc::Server server_{runtime_, kSecret};
  std::deque<rpc::Client> clients_;
};

// An iteration is one batch of calls on the next connection.
void measure_calls(benchmark::State& state) {
  Testbed testbed(state.range(0) != 0);
  const auto data = std::make_shared<Bytes>(state.range(1), 'x');
  std::vector<rpc::Peer*> peers;
  while (std::ssize(peers) < state.range(3)) testbed.run_calls(state, *peers.emplace_back(&testbed.add_peer()), {}, 1);
  std::size_t index = 0;
  for ([[maybe_unused]] auto iteration : state) {
    testbed.run_calls(state, *peers[index++ % peers.size()], {{*data, data}}, state.range(2));
  }
}
BENCHMARK(measure_calls)
    ->ArgNames({"encrypted", "bytes", "batch", "connections"})
    ->ArgsProduct({{0, 1}, {100}, {1, 16}, {1, 600}})
    ->ArgsProduct({{0, 1}, {87'382}, {1}, {600}})
    ->Unit(benchmark::kMicrosecond);

void measure_connections(benchmark::State& state) {
  Testbed testbed(state.range(0) != 0);
  testbed.run_calls(state, testbed.add_peer(), {}, 1);
  const std::size_t initial_size = mallinfo2().uordblks;
  for ([[maybe_unused]] auto iteration : state) testbed.run_calls(state, testbed.add_peer(), {}, 1);
  state.counters["heap_bytes"] = {static_cast<double>(mallinfo2().uordblks - initial_size),
                                  benchmark::Counter::kAvgIterations};
}
BENCHMARK(measure_connections)->ArgName("encrypted")->DenseRange(0, 1)->Iterations(600)->Unit(benchmark::kMicrosecond);

}  // namespace
}  // namespace tierq
