#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "base/clock_error.h"
#include "base/result.h"
#include "base/task.h"
#include "control/metering/usage.h"
#include "control/placement/tenant.h"
#include "scheduling/policy/continuation_delay.h"
#include "scheduling/policy/request_wait.h"
#include "scheduling/resources/cancellation.h"
#include "scheduling/resources/resource_scheduler.h"
#include "server/gateway/object/read_order.h"
#include "server/gateway/object/reply_hold.h"
#include "storage/protocol/collection_messages.h"
#include "storage/store/list_range.h"
#include "storage/store/record.h"

namespace tierq {

// What the caller of `open_object` will read, as far as it knows without the record.
enum class ReadIntent : std::uint8_t {
  kRecord,  // The lookup serves a request that pays otherwise, so it does not wait for admission.
  kAnyData,
  kFirstStripe,  // All of it, so the nodes may prefetch it.
};

// The keys with which a request was authenticated while the gateway may have missed their revocation.
struct UnconfirmedKeys {
  TimePoint authentication_time;
  std::optional<std::size_t> hash;  // Of the secret key. No value for an unsigned request.
};

// `has_begun_commit` is true if the delete may apply even after an error.
using DeletePrecondition = std::function<Task<Status>(bool has_begun_commit)>;

struct RequestContext {
  TenantId tenant = 0;  // Each tenant has its own key space.
  TimePoint deadline;
  bool preload = false;  // Skips admission and the disk model. Only in a test cluster.

  // Makes a write or a delete conditional: unless it directly replaces this version, it fails with kAlreadyExists and
  // has no effect. The default version stands for a key that does not exist.
  std::optional<Version> expected_version;

  Record* deleted_record = nullptr;  // If set, a delete stores here the record that it found.

  // If set, a listing leaves out the groups without a quorum instead of failing, and then stores true here.
  bool* is_listing_partial = nullptr;

  // If set, a plain delete runs it once its version is fixed, and again before it replaces a conditional write that has
  // started since. It stops at an error. So it deletes no write that starts after the last success of this function.
  const DeletePrecondition* delete_precondition = nullptr;

  // If set, it gives a delete's tombstone its metadata. The next write finds it in `get_previous_record`. `now` is the
  // corrected wall time.
  Bytes (*make_tombstone_metadata)(const Record& deleted, Duration now) = nullptr;
  std::string_view tombstone_metadata;  // Used without that function.

  // The request waits for most of its time instead of being refused when its tenant's queue is full. The caller bounds
  // the number of such requests.
  bool must_wait = false;

  // With `must_wait`: nothing bounds the number of such requests, so a much longer queue refuses this one.
  bool is_transfer_start = false;

  // With `must_wait`: an earlier operation of the client's request has been charged.
  bool is_charged = false;

  // With `must_wait`: the request has waited for admission already, so its first stripe does not wait at the tail.
  bool is_requeued = false;

  // With `is_requeued`: that wait was without `must_wait`, so the stripe does not count as service of a transfer.
  bool is_overtaking = false;

  // A later stripe's wait for admission does not count toward its deadline, but never extends it beyond this one.
  // It is `kNever` for a client that has announced no deadline.
  TimePoint max_deadline = TimePoint::min();

  TimePoint request_time = kNever;  // When the client's request arrived, if it has several operations.

  ReadIntent read_intent = ReadIntent::kAnyData;

  Cancellation* cancellation = nullptr;  // Of the client, if it has one. It outlives readers and writers.

  // If set, it gets the charge of a lookup, a listing, a reader's first stripe or a writer's commit, and outlives them.
  ReplyHold* reply_hold = nullptr;

  bool is_quota_exempt = false;   // For a protocol's own small values, which it also needs to free space.
  bool is_charge_exempt = false;  // For a write or listing that finishes the work of an admitted request.

  // If set, the operation has no effect and no result until the tenant table is confirmed, and fails with
  // kPermissionDenied if the key was revoked. It waits after its admission, so the queues keep their bounds.
  std::optional<UnconfirmedKeys> unconfirmed_keys;

  ClassIndex traffic_class = 0;
  RequestWait* wait = nullptr;  // If set, it gets the delays of the schedulers, and outlives readers and writers.
};

// Map epochs, which tell whether a write can still apply.
struct WriteEpochs {
  Epoch current = 0;  // Of a write that starts now.
  Epoch settled = 0;  // A write from an earlier epoch has applied or never will, and its tombstone may be erased.
};

// One version of an object. If it has tail stripes, it stays readable after an overwrite while the reader exists,
// unless the gateway is paused or cut off for the nodes' `collection_delay`, less a second.
class ObjectReader {
 public:
  virtual ~ObjectReader() = default;

  [[nodiscard]] virtual const Record& get_record() const = 0;

  // Admits, reads and decodes one stripe. The first call may be refused as busy; later calls are only delayed. Fails
  // with kAborted if the version was overwritten and collected: open the object again. Calls may run concurrently.
  // With a `slice`, relative to the stripe, it reads and pays for only the shards that hold those bytes.
  Task<Result<Bytes>> read_stripe(std::uint32_t stripe, TimePoint deadline, std::optional<ByteRange> slice = {}) {
    return read_slice(stripe, slice, deadline);
  }

  // Gives up, free of charge, the admission that the reader holds for its first stripe, if it still has it.
  virtual void release_admission() {}

  // For readers whose stripes form one response. Call before the first read.
  virtual void set_read_order(const ReadOrder& /*order*/) {}

 private:
  virtual Task<Result<Bytes>> read_slice(std::uint32_t stripe, std::optional<ByteRange> slice, TimePoint deadline) = 0;
};

// One write of an object. It has no effect unless `commit` is called.
class ObjectWriter {
 public:
  virtual ~ObjectWriter() = default;

  // Call once for each stripe of the layout, with exactly that stripe's bytes. Calls may run concurrently.
  virtual Task<Status> write_stripe(std::uint32_t stripe, Bytes data, TimePoint deadline) = 0;

  // Lowers the object's size. Requires an unscaled object that keeps several stripes, and that no stripe which changes
  // has been started.
  virtual void truncate_object(std::uint64_t size) = 0;

  // Restores the shards and records that the written stripes have lost, and those of the existing objects `part_keys`,
  // which `commit` then covers too. Optional without parts: it only spares `commit` work that may exceed its deadline.
  // `stripe_timeout` bounds each stripe, and `deadline` the call. Never fails as busy, and does not make the write
  // apply. Fails with kNotFound if a part does not exist.
  virtual Task<Status> prepare_commit(std::vector<Bytes> part_keys, Duration stripe_timeout, TimePoint deadline) = 0;

  // Success means that every stripe survives the loss of any two nodes. Never fails as busy; after a failure the write
  // may or may not apply.
  virtual Task<Status> commit(Bytes metadata, TimePoint deadline) = 0;

  // A plain write outranks the conditional writes that have started since. If `commit` finds one, it then runs
  // `precondition`, and stops with its error.
  virtual void set_precondition(std::function<Task<Status>()> precondition) = 0;

  // Repeats the check of a successful `commit`, for a caller that has waited for something else since.
  virtual Task<Status> confirm_commit(Duration stripe_timeout, TimePoint deadline) = 0;

  [[nodiscard]] virtual Version get_version() const = 0;

  // Conditional writes that have the same position have the same base, so at most one of them applies.
  [[nodiscard]] virtual Rank get_rank() const = 0;

  // What the key had when the write started, or at its last `reopen_if_superseded`.
  [[nodiscard]] virtual const Record& get_previous_record() const = 0;

  // A write is ordered by its start, so one that started later may already have superseded it. In that case this yields
  // a reader of the written stripes, from which to write the object again, and otherwise null. Call before `commit`, on
  // a plain write of several stripes.
  virtual Task<Result<std::unique_ptr<ObjectReader>>> reopen_if_superseded(TimePoint deadline) = 0;
};

struct ListPage {
  std::vector<KeyedRecord> objects;  // In key order. May be empty although more keys follow.
  std::optional<Bytes> next_key;     // The `begin` of the next page.
};

// The request pipeline behind every client protocol: admission, erasure coding and the group protocol. Each key is a
// linearizable register. Every method finishes by its deadline. The service outlives its readers and writers.
class ObjectService {
 public:
  virtual ~ObjectService() = default;

  // Reads the record. Finding the key costs nothing until a stripe is read; kNotFound costs the metadata price. The
  // reader holds the admission of its first stripe, so read or destroy it without delay.
  virtual Task<Result<std::unique_ptr<ObjectReader>>> open_object(RequestContext context, Bytes key) = 0;

  // Reads the record at the metadata price. Fails with kNotFound if the key does not exist.
  virtual Task<Result<Record>> head_object(RequestContext context, Bytes key) = 0;

  // Admits the first stripe, so a busy reply comes before any data is needed.
  virtual Task<Result<std::unique_ptr<ObjectWriter>>> create_object(RequestContext context, Bytes key,
                                                                    Layout layout) = 0;

  // For a request that acknowledges the write of an earlier one: does for the committed `version` of `key` what
  // `ObjectWriter::prepare_commit` does for a new write, free of charge. Succeeds also if that version is replaced.
  virtual Task<Status> restore_object(RequestContext context, Bytes key, Version version, std::vector<Bytes> part_keys,
                                      Duration stripe_timeout) = 0;

  // For the checks of a request that pays otherwise. Yields also a tombstone, or the default record. Free of charge.
  virtual Task<Result<Record>> read_record(RequestContext context, Bytes key) = 0;

  // Succeeds also if the key does not exist.
  virtual Task<Status> delete_object(RequestContext context, Bytes key) = 0;

  // Lists up to `max_count` objects of `range`, including every write acknowledged before the call. The record of a key
  // that stands for a common prefix may be incomplete.
  virtual Task<Result<ListPage>> list_objects(RequestContext context, ListRange range, std::uint32_t max_count) = 0;

  // False if the gateway's map shows that some keys have no read quorum, so that every listing would fail.
  [[nodiscard]] virtual bool is_listing_available() const { return true; }

  // Whether values may be stored that version 0.6.0 cannot read.
  [[nodiscard]] virtual bool has_format4() const = 0;

  // Whether values may be stored that version 0.7.0 cannot read.
  [[nodiscard]] virtual bool is_upgrade_finalized() const = 0;

  // Takes this gateway's wall time since the Unix epoch, and replaces it if the nodes' clocks disagree. Call after a
  // lookup.
  [[nodiscard]] virtual Duration correct_wall_time(Duration own_time) const { return own_time; }

  // Of the result of `correct_wall_time` for `own_time`.
  [[nodiscard]] virtual ClockError estimate_clock_error(Duration /*own_time*/) const { return {}; }

  // When a vote for a key of `tenant` last had `CommitRecord::Reply::revokes_leases`.
  [[nodiscard]] virtual TimePoint get_lease_revocation_time(TenantId /*tenant*/) const { return TimePoint::min(); }

  // `Group::abandonment_epoch` of the group of `key`.
  [[nodiscard]] virtual Epoch get_abandonment_epoch(TenantId /*tenant*/, std::string_view /*key*/) const { return 0; }

  // Whether the latest usage ledger has `tenant` at its quota, but with a stalled dirty flag.
  [[nodiscard]] virtual bool is_usage_uncertain(TenantId /*tenant*/) const { return false; }

  // Asks a few nodes for the collection entries that no gateway has advanced within their timeouts.
  virtual Task<std::vector<OverdueCollection>> take_overdue_collections() = 0;

  // Call directly after authenticating a request. Yields no value if the tenant table is known to be current.
  // `secret_key` is empty for an unsigned request.
  [[nodiscard]] virtual std::optional<UnconfirmedKeys> get_unconfirmed_keys(std::string_view /*secret_key*/) const {
    return std::nullopt;
  }

  // Call before refusing an unknown access key. Fails with kUnavailable unless the tenant table is known to be current.
  [[nodiscard]] virtual Status check_keys_current() const { return absl::OkStatus(); }

  // Returns a busy status if the queue of the class is full. It spares a client protocol the receipt of a body.
  virtual Status check_queue_space(TenantId tenant, ClassIndex traffic_class) = 0;

  [[nodiscard]] virtual ContinuationDelay estimate_continuation_delay(TenantId /*tenant*/,
                                                                      ClassIndex /*traffic_class*/) const {
    return {};
  }

  // The number of full stripes that one transfer needs in flight to go at the reserved rate of `tenant`.
  [[nodiscard]] virtual std::size_t get_reserved_stripe_count(TenantId /*tenant*/, OperationKind /*kind*/) const {
    return 0;
  }

  virtual ResourceScheduler& get_resources() = 0;

  // According to the gateway's map, which may be old.
  [[nodiscard]] virtual WriteEpochs get_write_epochs() const = 0;

  // How long a request that is read now may have waited in its socket because this process did not run.
  [[nodiscard]] virtual Duration get_recent_pause() const { return {}; }

  // The part of a client's `timeout` in which a reply can still cross the network's queues.
  [[nodiscard]] virtual Duration get_usable_timeout(Duration timeout) const { return timeout; }

  // A client protocol calls this once for each of its replies, for the metrics.
  virtual void record_outcome(RequestOutcome /*outcome*/) {}
};

}  // namespace tierq
