// The database is created in TMPDIR.
#include <benchmark/benchmark.h>
#include <fmt/format.h>

#include "storage/engine/rocks_storage.h"
#include "support/temporary_directory.h"

namespace tierq {
namespace {

struct Store {
  static Bytes make_key(std::uint64_t index) { return fmt::format("record/{:016x}", mix_bits(index)); }

  // Writes `count` new keys in one pass of the event loop, and waits until they are durable.
  void put_values(std::size_t count, std::size_t value_size) {
    std::size_t pending_count = count;
    for (std::size_t index = 0; index < count; ++index) {
      WriteBatch batch;
      batch.put(make_key(key_count++), Bytes(value_size, 'x'));
      storage->write(std::move(batch), [&](const Status& status) {
        check_invariant(status.ok(), "the write failed");
        --pending_count;
      });
    }
    while (pending_count > 0) runtime.get_event_loop().run_pass();
  }

  TemporaryDirectory directory;
  RealRuntime runtime;
  std::unique_ptr<Storage> storage = *open_rocks_storage(runtime, directory.get_path());
  std::uint64_t key_count = 0;
};

// Keys are drawn with a Zipf exponent of 1.
void measure_gets(benchmark::State& state) {
  Store store;
  while (std::cmp_less(store.key_count, state.range(0))) store.put_values(100, state.range(1));
  const bool present = state.range(2) != 0;
  Random random(1);
  std::vector<Bytes> keys(1U << 18U);
  for (Bytes& key : keys) {
    const auto rank = static_cast<std::uint64_t>(std::pow(store.key_count, random.draw_fraction()));
    key = Store::make_key((mix_bits(rank) % store.key_count) + (present ? 0 : store.key_count));
  }
  std::size_t index = 0;
  for (auto _ : state) {
    check_invariant(store.storage->get(keys[index++ % keys.size()])->has_value() == present, "wrong result");
  }
}
BENCHMARK(measure_gets)
    ->ArgNames({"keys", "bytes", "present"})
    ->Args({20'000, 100, 1})
    ->Args({500'000, 100, 1})
    ->Args({500'000, 100, 0})
    ->Iterations(500'000)
    ->Unit(benchmark::kMicrosecond);
BENCHMARK(measure_gets)
    ->ArgNames({"keys", "bytes", "present"})
    ->Args({3000, 87'382, 1})
    ->Iterations(20'000)
    ->Unit(benchmark::kMicrosecond);

// One iteration is one group. The CPU time includes the writer thread and compactions.
void measure_commits(benchmark::State& state) {
  Store store;
  for (auto _ : state) store.put_values(state.range(0), state.range(1));
}
BENCHMARK(measure_commits)
    ->ArgNames({"writes", "bytes"})
    ->Args({1, 100})
    ->Args({16, 100})
    ->Args({1, 87'382})
    ->Iterations(10'000)
    ->MeasureProcessCPUTime()
    ->UseRealTime()
    ->Unit(benchmark::kMicrosecond);

}  // namespace
}  // namespace tierq
