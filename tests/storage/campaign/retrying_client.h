#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "bench/history/attempt.h"
#include "storage/campaign/durability_checker.h"
#include "storage/campaign/s3_connection.h"

namespace tierq::campaign {

// S3 clients that close their connections in any phase of a request, and then repeat it on another gateway or abandon
// it. One worker at a time uses a key, so its requests are ordered. No request may undo a later acknowledged write,
// although a history in which an unanswered one does so is linearizable.
class RetryingClient {
 public:
  RetryingClient(SimCluster& cluster, DurabilityChecker& checker, const Tenant& tenant, std::uint64_t seed);

  // Blocking.
  Status create_bucket();

  // The workers end after their current step once `stop_workers` is called.
  void start_workers(std::size_t worker_count);
  void stop_workers() { ++generation_; }
  [[nodiscard]] bool is_idle() const { return worker_count_ == 0; }

  // Blocking. Fails if a key is unreadable, or a byte is wrong.
  Status read_all_keys();

  // The first read that returned a value which an acknowledged write had replaced.
  [[nodiscard]] const Status& get_violation() const { return violation_; }

  [[nodiscard]] std::size_t get_attempt_count() const { return attempt_count_; }
  [[nodiscard]] std::size_t get_success_count() const { return success_count_; }

 private:
  using ValueId = history::ValueId;

  struct KeyState {
    std::uint32_t index = 0;
    ValueId acknowledged_value = history::kNoValue;
    std::set<ValueId> allowed_values{history::kNoValue};  // That value, and those of the unanswered writes since.
    std::optional<ValueId> unanswered_value;              // Of the last write, if it may still apply.
    std::set<ValueId> applied_values;                     // Acknowledged or read.
  };

  Task<> run_worker(std::uint64_t generation);
  Task<> put_or_delete(KeyState& key);
  Task<> upload_parts(KeyState& key);

  // Sends `request` until it is answered or abandoned. A completion applies at most once, any other write each time.
  Task<> send_write(KeyState& key, ValueId value_id, S3Request request);

  Task<S3Response> read_key(KeyState& key, std::string method = "HEAD");
  Task<S3Response> send_with_retries(S3Request request);
  Task<S3Response> send_request(S3Request request, Duration timeout);
  ValueId add_value(std::size_t size);
  [[nodiscard]] Bytes make_content(const KeyState& key, ValueId value_id) const;
  std::size_t draw_size();

  SimCluster& cluster_;
  DurabilityChecker& checker_;
  SimProcess& process_;
  s3::Credentials credentials_;
  s3::DigestFactory digests_;
  Random random_;
  std::deque<KeyState> keys_;
  std::vector<std::size_t> sizes_{0};          // By value id.
  std::map<std::string, Duration> latencies_;  // Of the last successful write, by method.
  std::uint64_t generation_ = 0;
  std::size_t worker_count_ = 0;
  std::size_t attempt_count_ = 0;
  std::size_t success_count_ = 0;
  Status violation_;
};

}  // namespace tierq::campaign
