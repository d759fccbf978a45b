// Lookups of uniformly drawn records beside overwrites, in an index of 40 bytes of `index_memory` per record. That is
// the ratio of 4 GB for 100 million records. The index is created in TMPDIR, and takes about 250 bytes per record.
#include <benchmark/benchmark.h>
#include <fmt/format.h>

#include <ctime>

#include "runtime/storage_keys.h"
#include "storage/engine/rocks_storage.h"
#include "support/temporary_directory.h"

namespace tierq {
namespace {

constexpr std::uint64_t kMemoryPerRecord = 40;
constexpr std::size_t kRecordSize = 180;
constexpr std::uint64_t kFillBatchSize = 4096;
constexpr std::uint64_t kGroupCount = 1024;

// A pass is like one of a node at the reference load: 25 lookups, and two commits with their counters.
constexpr std::size_t kLookupsPerPass = 25;
constexpr std::size_t kWritesPerPass = 2;

// Leaves out the time for which other programs have the CPU.
Duration read_thread_time() {
  timespec time{};
  check_invariant(clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time) == 0, "clock_gettime failed");
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

double get_quantile_microseconds(std::vector<Duration>& durations, double quantile) {
  std::ranges::sort(durations);
  return 1e6 * to_seconds(durations[static_cast<std::size_t>(quantile * static_cast<double>(durations.size() - 1))]);
}

class Index {
 public:
  explicit Index(std::uint64_t record_count)
      : record_count_(record_count),
        storage_(*open_rocks_storage(runtime_, directory_.get_path(), "R", nullptr,
                                     {.cache_size = record_count * kMemoryPerRecord})) {
    for (std::uint64_t begin = 0; begin < record_count; begin += kFillBatchSize) {
      WriteBatch batch;
      for (std::uint64_t index = begin; index < std::min(begin + kFillBatchSize, record_count); ++index)
        batch.put(make_key(index), Bytes(kRecordSize, 'x'));
      start_write(std::move(batch));
      while (pending_count_ > 0) runtime_.get_event_loop().run_pass();
    }
  }

  // Returns the CPU time of the event loop's thread.
  Duration run_pass() {
    const Duration start_time = read_thread_time();
    for (std::size_t count = 0; count < kLookupsPerPass; ++count) start_lookup();
    for (std::size_t count = 0; count < kWritesPerPass; ++count) {
      const std::uint64_t index = random_.draw_below(record_count_);
      WriteBatch batch;
      batch.put(make_key(index), Bytes(kRecordSize, 'y'));
      batch.put(make_storage_key(KeySpace::kUsage, get_group(index)), Bytes(48, 'u'));
      start_write(std::move(batch));
    }
    while (pending_count_ > 0) runtime_.get_event_loop().run_pass();
    return read_thread_time() - start_time;
  }

  std::vector<Duration>& get_latencies() { return latencies_; }

 private:
  // Grows with `index`, so that the fill needs no compaction.
  [[nodiscard]] std::uint32_t get_group(std::uint64_t index) const {
    return static_cast<std::uint32_t>(index * kGroupCount / record_count_);
  }

  [[nodiscard]] Bytes make_key(std::uint64_t index) const {
    return make_storage_key(KeySpace::kRecord, get_group(index), std::uint32_t{2},
                            std::string_view(fmt::format("obucket/photos/{:012}.jpeg", index)));
  }

  void start_write(WriteBatch batch) {
    ++pending_count_;
    storage_->write(std::move(batch), [this](const Status& status) {
      check_invariant(status.ok(), "the write failed");
      --pending_count_;
    });
  }

  void start_lookup() {
    ++pending_count_;
    storage_->read(make_key(random_.draw_below(record_count_)), /*allows_file_range=*/false,
                   [this, start_time = runtime_.now()](const Result<std::optional<StoredValue>>& value) {
                     check_invariant(value.ok() && value->value_or(StoredValue{}).bytes.size() == kRecordSize,
                                     "the lookup returned a wrong record");
                     latencies_.push_back(runtime_.now() - start_time);
                     --pending_count_;
                   });
  }

  std::uint64_t record_count_;
  TemporaryDirectory directory_;
  RealRuntime runtime_;
  std::unique_ptr<Storage> storage_;
  Random random_{1};
  std::size_t pending_count_ = 0;
  std::vector<Duration> latencies_;
};

void measure_large_index(benchmark::State& state) {
  Index index(state.range(0));
  std::vector<Duration> pass_times;
  for (auto _ : state) pass_times.push_back(index.run_pass());
  state.counters["lookup_p50_us"] = get_quantile_microseconds(index.get_latencies(), 0.5);
  state.counters["lookup_p99_us"] = get_quantile_microseconds(index.get_latencies(), 0.99);
  state.counters["pass_p99_us"] = get_quantile_microseconds(pass_times, 0.99);
  state.counters["pass_max_us"] = get_quantile_microseconds(pass_times, 1);
}
BENCHMARK(measure_large_index)
    ->ArgName("records")
    ->Arg(1'000'000)
    ->Arg(3'000'000)
    ->Arg(10'000'000)
    ->Iterations(20'000)
    ->MeasureProcessCPUTime()
    ->Unit(benchmark::kMicrosecond);

}  // namespace
}  // namespace tierq
