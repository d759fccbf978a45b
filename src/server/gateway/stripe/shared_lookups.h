#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "server/gateway/stripe/pipeline.h"
#include "server/gateway/stripe/shared_result.h"

namespace tierq {

// Bounds the lookups of one key that this gateway thread has in flight, so that a hot key's load on its nine members
// does not grow with its request rate. Further readers share the next lookup. It starts after all of them have arrived,
// so each still sees every write that was acknowledged before its own start.
class SharedLookups {
 public:
  // With one, every overlap of two reads would cost the second a wait, and save nothing.
  static constexpr std::size_t kMaxLookupsPerKey = 2;

  struct Outcome {
    Lookup lookup;
    std::shared_ptr<SharedResult<Bytes>> first_stripe;  // Common to the readers that shared the lookup, or null.
  };

  explicit SharedLookups(Pipeline& pipeline) : pipeline_(pipeline) {}

  // `options.goal` is kRecord or kShardLoad. `key` must outlive the task.
  Task<Result<Outcome>> look_up_key(const Bytes& key, LookupOptions options);

 private:
  struct Batch {
    explicit Batch(const LookupOptions& first_options) : options(first_options) { options.prefetch.reset(); }

    LookupOptions options;
    SharedResult<Result<Lookup>> lookup;
    SharedResult<Bytes> first_stripe;
  };

  struct KeyState {
    std::size_t running_count = 0;
    std::shared_ptr<Batch> waiting_batch;
  };

  Task<Result<Outcome>> join_batch(KeyState& state, const LookupOptions& options);
  Task<> run_batch(Bytes key);
  void finish_lookup(const Bytes& key);

  Pipeline& pipeline_;
  absl::flat_hash_map<Bytes, KeyState> keys_;  // Only keys with a lookup in flight.
  TaskScope tasks_;                            // A batch's lookup outlives any reader that is cancelled.
};

}  // namespace tierq
