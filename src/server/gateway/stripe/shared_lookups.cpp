#include "server/gateway/stripe/shared_lookups.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

namespace tierq {

Task<Result<SharedLookups::Outcome>> SharedLookups::look_up_key(const Bytes& key, LookupOptions options) {
  KeyState& state = keys_[key];
  if (state.running_count == kMaxLookupsPerKey) co_return co_await join_batch(state, options);
  ++state.running_count;
  const absl::Cleanup finish = [&] { finish_lookup(key); };
  Result<Lookup> lookup = co_await pipeline_.run_first_round(key, options);
  if (!lookup.ok()) co_return lookup.status();
  co_return Outcome{std::move(*lookup)};
}

Task<Result<SharedLookups::Outcome>> SharedLookups::join_batch(KeyState& state, const LookupOptions& options) {
  const bool is_spare =
      pipeline_.cpu.is_step_spare() && (!state.waiting_batch || state.waiting_batch->options.is_spare);
  if (!state.waiting_batch) state.waiting_batch = std::make_shared<Batch>(options);
  const std::shared_ptr<Batch> batch = state.waiting_batch;
  batch->options.is_spare = is_spare;
  batch->options.deadline = std::max(batch->options.deadline, options.deadline);
  if (!co_await batch->lookup.wait_for_change(pipeline_.runtime, options.deadline))
    co_return absl::UnavailableError("the members of the key's group did not answer its lookup by the deadline");
  const Result<Lookup>& lookup = batch->lookup.get_value();
  if (!lookup.ok()) co_return lookup.status();
  co_return Outcome{*lookup, {batch, &batch->first_stripe}};
}

// Takes over the `running_count` of the lookup that has just finished.
Task<> SharedLookups::run_batch(Bytes key) {
  co_await sleep_for(pipeline_.runtime, 0s);  // The caller may be the destructor of a cancelled request.
  if (const std::shared_ptr<Batch> batch = std::exchange(keys_[key].waiting_batch, nullptr))
    batch->lookup.set_value(co_await look_up_record(pipeline_.maps, key, batch->options));
  finish_lookup(key);
}

void SharedLookups::finish_lookup(const Bytes& key) {
  const auto entry = keys_.find(key);
  if (entry->second.waiting_batch) {
    tasks_.spawn(run_batch(key));
  } else if (--entry->second.running_count == 0) {
    keys_.erase(entry);
  }
}

}  // namespace tierq
