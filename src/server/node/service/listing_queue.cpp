#include "server/node/service/listing_queue.h"

#include <algorithm>
#include <utility>

#include "runtime/range_read.h"
#include "runtime/storage_keys.h"
#include "server/node/index_prefetch.h"
#include "server/node/service/key_lister.h"
#include "server/node/service/lookup_queue.h"

namespace tierq {
namespace {

// Beyond this, only a tenant without a queued listing may add one, up to twice the count.
constexpr std::size_t kMaxListingCount = 4096;

TenantId get_tenant(const ListRecords& request) { return get_key_tenant(request.range.begin); }

Status make_refusal() { return make_busy_status("too many listings wait at a node", ListingQueue::kMaxWait); }

}  // namespace

void ListingQueue::add_listing(ListRecords request, rpc::Responder<ListRecords> responder) {
  if (listing_count_ >= (queues_.contains(get_tenant(request)) ? kMaxListingCount : 2 * kMaxListingCount)) {
    responder.send_error(make_refusal());
    return;
  }
  ++listing_count_;
  request.max_count = std::clamp<std::uint32_t>(request.max_count, 1, kMaxListedKeys);
  enqueue_listing({std::move(request), responder, node_.runtime.now()});
}

void ListingQueue::enqueue_listing(Listing listing) {
  const auto [queue, is_new] = queues_.try_emplace(get_tenant(listing.request));
  if (is_new) turns_.push_back(queue->first);
  queue->second.push_back(std::move(listing));
  if (!timer_.is_pending()) timer_.start_immediately();
}

// A budget below the batch interval would make the loop sleep while listings wait.
void ListingQueue::run_pass() {
  TimePoint now = node_.runtime.now();
  const TimePoint end_time =
      now + std::max(LookupQueue::kPassBudget, node_.runtime.get_loop_meter().get_batch_interval());
  for (std::size_t key_count = 0; !turns_.empty() && now < end_time && key_count < kMaxListedKeys;) {
    const auto queue = queues_.find(turns_.front());
    turns_.pop_front();
    Listing listing = std::move(queue->second.front());
    queue->second.pop_front();
    queue->second.empty() ? queues_.erase(queue) : turns_.push_back(queue->first);
    key_count += listing.request.max_count;
    serve_listing(std::move(listing), now);
    now = node_.runtime.now();
  }
  if (!turns_.empty()) timer_.start_at(now + 1ns);
}

void ListingQueue::serve_listing(Listing listing, TimePoint now) {
  const Duration age = now - listing.arrival_time;
  const Duration queue_wait = listing.queue_wait.value_or(age);
  listing.queue_wait = queue_wait;
  Result<ListRecords::Reply> reply = make_refusal();
  std::optional<Bytes> uncached_key;
  if (queue_wait < kMaxWait)
    node_.storage.run_nonblocking([&] { reply = list_node_records(node_, listing.request, &uncached_key); });
  if (uncached_key && uncached_key <= listing.prefetched_key) {
    // The prefetch has not helped: the range has many erased keys, or the error is not one of the cache.
    reply = list_node_records(node_, listing.request);
  } else if (uncached_key && (age < kMaxWait || !listing.prefetched_key)) {
    tasks_.spawn(prefetch_listing(std::move(listing), std::move(*uncached_key)));
    return;
  }
  --listing_count_;
  if (reply.ok()) reply->queue_wait = queue_wait;
  listing.responder.send_result(reply);
}

// With a delimiter, the listing seeks past the prefetched keys. So this lists on from each miss to find the next one,
// and discards those pages, since the node's groups may change between them.
Task<> ListingQueue::prefetch_listing(Listing listing, Bytes begin) {
  ListRecords remainder = listing.request;
  std::optional<Bytes> uncached_key = std::move(begin);
  do {
    listing.prefetched_key = remainder.range.begin = *std::exchange(uncached_key, std::nullopt);
    co_await prefetch_first_keys(remainder);
    if (remainder.range.delimiter.empty()) break;
    node_.storage.run_nonblocking([&] {
      const Result<ListRecords::Reply> reply = list_node_records(node_, remainder, &uncached_key);
      if (reply.ok()) remainder.max_count -= static_cast<std::uint32_t>(reply->page.records.size());
    });
  } while (uncached_key > listing.prefetched_key && remainder.max_count > 0 &&
           node_.runtime.now() < listing.arrival_time + kMaxWait);
  enqueue_listing(std::move(listing));
}

Task<> ListingQueue::prefetch_first_keys(const ListRecords& request) {
  const Bytes& begin = request.range.begin;
  std::vector<Bytes> keys;
  const auto add_key = [&](std::string_view key) {
    keys.emplace_back(key);
    return keys.size() < request.max_count && request.range.find_common_prefix(key).empty();
  };
  Status status;
  const auto scan_keys = [&] {
    keys.clear();
    status = node_.records.scan_keys(begin, request.range.end, add_key);
  };
  node_.storage.run_nonblocking(scan_keys);
  if (!status.ok()) {
    co_await prefetch_range(node_.runtime, node_.storage,
                            {RecordStore::make_listing_key(begin), RecordStore::make_listing_key(request.range.end),
                             request.max_count + 1U});
    node_.storage.run_nonblocking(scan_keys);
  }
  co_await prefetch_records(node_, std::move(keys));
}

}  // namespace tierq
