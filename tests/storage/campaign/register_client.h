#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "bench/history/attempt.h"
#include "bench/sim_cluster/sim_cluster.h"
#include "storage/campaign/durability_checker.h"

namespace tierq::campaign {

// Reads, writes and deletes a few keys through the gateways, verifies every byte, and records the history.
class RegisterClient {
 public:
  RegisterClient(SimCluster& cluster, TenantId tenant, std::uint32_t key_count, std::uint64_t seed);

  // Starts closed-loop workers on a gateway's process. They end with it, or at `stop_workers`.
  void start_workers(std::size_t gateway, std::size_t worker_count);
  void stop_workers() { ++generation_; }

  // Like `start_workers`, but both write any key: one at full speed, and one many stripes with a pause after each.
  void start_writers(std::size_t gateway);

  // Start a read of every key, or of `key`, on gateway 0.
  void start_reads(Duration timeout);
  void start_read(std::uint32_t key, Duration timeout) {
    cluster_.get_gateway_process(0).spawn(run_read(key, timeout));
  }

  // `checker` is told of every acknowledged write, and of every delete.
  void set_checker(DurabilityChecker& checker) { checker_ = &checker; }

  // `start_workers` also starts a worker that repeats `step`.
  void set_extra_step(std::function<Task<>(std::size_t gateway)> step) { extra_step_ = std::move(step); }

  // A tenth of the workers' writes wait up to `delay` between their last stripe and their commit, like a slow upload.
  void set_max_commit_delay(Duration delay) { max_commit_delay_ = delay; }

  // The requests that `gateway` is serving need not be answered by their deadlines. Call it when the gateway stops.
  void excuse_pending_requests(std::size_t gateway);

  // Removes the results of the gets that have completed since `start_time` from the linearizability check.
  void excuse_old_values(TimePoint start_time);

  // The normal timeout of the workers.
  void set_timeout(Duration timeout) { timeout_ = timeout; }
  [[nodiscard]] Duration get_timeout() const { return timeout_; }

  // While set, `check_history` fails if a request with the normal timeout fails.
  void set_success_required(bool is_required) { is_success_required_ = is_required; }

  // Blocking. These use gateway 0. A value id of `kNoValue` means that the key does not exist.
  Status write_key(std::uint32_t key, Layout layout, Duration timeout = 5s);
  Status delete_key(std::uint32_t key);
  Result<history::ValueId> read_key(std::uint32_t key);
  Status read_all_keys();

  // Fails if a key's history is not linearizable, a payload was wrong, or a request was not answered by its deadline.
  [[nodiscard]] Status check_history() const;

  // The keys of the requests that have not been answered.
  [[nodiscard]] std::set<std::uint32_t> list_pending_keys() const;

  [[nodiscard]] const std::vector<history::Attempt>& get_attempts() const { return attempts_; }
  [[nodiscard]] std::uint32_t get_key_count() const { return key_count_; }
  [[nodiscard]] static Bytes get_key_name(std::uint32_t key) { return "key-" + std::to_string(key); }

  // A small object, one stripe or several, with few real bytes.
  Layout draw_layout();
  void set_large_shards(bool enabled) { has_large_shards_ = enabled; }

 private:
  struct PendingRequest {
    std::size_t gateway = 0;
    Duration deadline{};
  };

  Task<> run_worker(std::size_t gateway, std::uint64_t generation);
  Task<> run_writer(std::size_t gateway, std::uint64_t generation, bool is_slow);
  Task<> run_read(std::uint32_t key, Duration timeout);
  Task<> run_extra_worker(std::size_t gateway, std::uint64_t generation);
  Task<Status> run_attempt(std::size_t gateway, history::Operation operation, std::uint32_t key, Layout layout,
                           Duration timeout, Duration commit_delay = {}, Duration stripe_delay = {});
  Task<Status> put_object(std::size_t gateway, RequestContext context, std::uint32_t key, Layout layout,
                          history::ValueId value_id, Duration commit_delay, Duration stripe_delay);
  void check_outcome(std::size_t index, const Status& status, Duration timeout);
  static Task<Result<history::ValueId>> get_object(ObjectService& objects, RequestContext context, std::uint32_t key);
  [[nodiscard]] Duration get_time() const { return cluster_.get_simulator().now().time_since_epoch(); }

  SimCluster& cluster_;
  TenantId tenant_;
  std::uint32_t key_count_;
  Random random_;
  std::uint64_t generation_ = 0;
  std::function<Task<>(std::size_t)> extra_step_;
  DurabilityChecker* checker_ = nullptr;
  Duration timeout_ = 1500ms;
  Duration max_commit_delay_{};
  bool is_success_required_ = false;
  bool has_large_shards_ = false;
  std::vector<history::Attempt> attempts_;
  std::map<std::size_t, PendingRequest> pending_;  // By index into `attempts_`.
  Status first_violation_;
};

}  // namespace tierq::campaign
