#pragma once

#include "runtime/runtime.h"
#include "server/gateway/object/object_service.h"
#include "server/s3/object/byte_source.h"
#include "server/s3/object/stripe_window.h"
#include "server/s3/request/request_options.h"
#include "server/s3/schema.h"

namespace tierq::s3 {

class BucketCache;
class ManifestVerifier;

enum class RecordValidity : std::uint8_t {
  kValid,
  kOrphaned,  // Delete it, and read the key again.
  kReplaced,  // A manifest whose upload may never complete. Read the key again.
};

// The object service as one S3 request uses it, with a deadline for each operation.
//
// A busy reply must cost nothing and have no effect. So only the request's first priced operation can fail as busy.
// Later ones wait and retry, and fail with kUnavailable at their deadline.
//
// Once its client has gone, a request begins no commit, and ends as soon as none is in progress.
class TenantStore {
 public:
  // While it exists, the request continues without its client. For the steps that follow from a commit.
  class UncancellableScope {
   public:
    explicit UncancellableScope(TenantStore& store)
        : store_(store), cancellation_(std::exchange(store.cancellation_, nullptr)), guard_(cancellation_) {}
    UncancellableScope(const UncancellableScope&) = delete;
    UncancellableScope& operator=(const UncancellableScope&) = delete;
    ~UncancellableScope() { store_.cancellation_ = cancellation_; }

   private:
    TenantStore& store_;
    Cancellation* cancellation_;
    Cancellation::Guard guard_;
  };

  TenantStore(Runtime& runtime, ObjectService& objects, TenantId tenant)
      : runtime_(runtime), objects_(objects), tenant_(tenant) {}

  [[nodiscard]] Runtime& get_runtime() const { return runtime_; }
  [[nodiscard]] TenantId get_tenant() const { return tenant_; }
  [[nodiscard]] bool is_listing_available() const { return objects_.is_listing_available(); }
  [[nodiscard]] bool has_format4() const { return objects_.has_format4(); }
  [[nodiscard]] bool is_upgrade_finalized() const { return objects_.is_upgrade_finalized(); }
  [[nodiscard]] Epoch get_abandonment_epoch(std::string_view key) const {
    return objects_.get_abandonment_epoch(tenant_, key);
  }
  [[nodiscard]] bool is_usage_uncertain() const { return objects_.is_usage_uncertain(tenant_); }

  // The time since the Unix epoch that dates objects and evaluates lifecycle rules. After a lookup, no single wall
  // clock decides it.
  [[nodiscard]] Duration get_timestamp() const {
    return objects_.correct_wall_time(runtime_.get_wall_time().time_since_epoch());
  }

  [[nodiscard]] ClockError estimate_clock_error() const {
    return objects_.estimate_clock_error(runtime_.get_wall_time().time_since_epoch());
  }

  // A lease on one of the tenant's buckets is void unless its lookup began after this.
  [[nodiscard]] TimePoint get_lease_revocation_time() const { return objects_.get_lease_revocation_time(tenant_); }

  UniqueId generate_id();

  void set_options(const RequestOptions& options) { options_ = options; }
  void set_unconfirmed_keys(std::optional<UnconfirmedKeys> keys) { unconfirmed_keys_ = keys; }

  void set_traffic_class(ClassIndex traffic_class) { traffic_class_ = traffic_class; }

  // Charges the request's buffers to `account` instead of the tenant.
  void set_buffer_account(BudgetAccount account) { buffer_account_ = account; }

  // `wait` outlives this object and its readers and writers.
  void set_wait(RequestWait* wait) { wait_ = wait; }

  [[nodiscard]] bool has_client_deadline() const { return options_.deadline != kNever; }

  // Sleeps for `delay`, but leaves the request half of the time until its client's deadline.
  [[nodiscard]] Task<> delay_request(Duration delay) const;

  // Of an operation that starts now.
  [[nodiscard]] TimePoint make_deadline() const;

  void set_cancellation(Cancellation* cancellation) { cancellation_ = cancellation; }

  // `reply_hold` outlives this object, and its owner releases it at the reply.
  void set_reply_hold(ReplyHold* reply_hold) { reply_hold_ = reply_hold; }

  // Reads and listings then show no object of a deleted bucket. See orphaned_objects.h.
  void set_buckets(BucketCache* buckets) { buckets_ = buckets; }

  // They then show no manifest of an open upload either. Requires `set_buckets`.
  void set_manifest_verifier(ManifestVerifier* manifests) { manifests_ = manifests; }

  // For a part of a larger transfer, which a few refusals would fail as a whole. The request waits in a longer queue.
  void set_transfer_part() { must_wait_ = is_transfer_part_ = true; }

  // For a request without a body, whose client already waits for the response. All operations up to the first priced
  // one then share `kClientReadTimeout`.
  void start_read_timeout() { first_charge_deadline_ = runtime_.now() + kClientReadTimeout; }

  // For the work of a request that has been admitted. It waits in a full queue.
  void set_must_wait() { must_wait_ = true; }

  // Makes listings free of charge. The caller bounds their number by that of the tenant's priced requests.
  void set_listings_exempt() { are_listings_exempt_ = true; }

  // Whether the next operation waits as a continuation.
  [[nodiscard]] bool must_wait() const { return must_wait_ || charged_; }

  // Reserves memory for `data_size` bytes until the request ends. Only the first reservation has an effect, so that no
  // request waits for memory while it holds some. A priced operation must follow: this releases the `ReplyHold`, since
  // the memory and then the client's data may take long.
  Task<Status> reserve_buffer(std::uint64_t data_size);
  bool try_reserve_buffer(std::uint64_t data_size);

  // Raises the reservation to `size` bytes, without waiting. Returns false if memory is short.
  bool try_extend_buffer(std::uint64_t size);

  [[nodiscard]] StripeWindow make_stripe_window(OperationKind kind) const {
    return {objects_.get_resources().buffers, buffer_account_, objects_.get_reserved_stripe_count(tenant_, kind)};
  }

  // Call before a transfer of several stripes. Fails as busy if the transfers in progress use up the tenant's limit.
  [[nodiscard]] Status check_transfer_backlog() const;

  // Whether concurrent operations would only lengthen the tenant's queue.
  [[nodiscard]] bool has_long_queue() const {
    return objects_.estimate_continuation_delay(tenant_, traffic_class_).queued_count >= kMaxShortQueueLength;
  }

  // For work of the protocol itself, which no admission covers.
  [[nodiscard]] CpuScheduler::Turn wait_for_cpu(Duration cost) const {
    return objects_.get_resources().cpu.wait_for_turn({tenant_, cost});
  }

  // That of the latest operation, or the delay that the tenant's limit imposes on the next.
  [[nodiscard]] Duration get_latency() const {
    return std::max(latency_, objects_.estimate_continuation_delay(tenant_, traffic_class_).min);
  }

  // When each stripe of an upload with a modeled size was written.
  [[nodiscard]] const std::vector<StripeTime>& get_stripe_times() const { return stripe_times_; }

  // For checks that may run concurrently with this request's operations. A full queue does not refuse them.
  [[nodiscard]] TenantStore make_check_store() const;

  // Free if the key exists. Fails with kNotFound otherwise.
  Task<Result<std::unique_ptr<ObjectReader>>> open_object(Bytes key);

  // Opens a part after the read of its manifest. The first stripe of the first part takes the manifest's position in
  // the tenant's queue, since the request can no longer be refused and its client has no response yet.
  // `is_overtaking` means that the manifest was opened without `must_wait`.
  Task<Result<std::unique_ptr<ObjectReader>>> open_part(Bytes key, bool is_first_part, bool is_overtaking);

  // The two steps of `open_object`. A read of data is admitted before the first. The second may run concurrently with
  // the read.
  Task<Result<std::unique_ptr<ObjectReader>>> open_unchecked_object(Bytes key, ReadIntent intent);
  Task<Result<RecordValidity>> check_opened_object(Bytes key, Record record) const;

  // The part of that check that `ManifestVerifier` describes. Yields false for `kReplaced`. Free of charge.
  Task<Result<bool>> verify_manifest(const Bytes& key, const Record& record) const;

  Task<Result<Bytes>> read_stripe(std::shared_ptr<ObjectReader> reader, std::uint32_t stripe,
                                  std::optional<ByteRange> slice = {});
  Task<Result<Record>> head_object(Bytes key);

  // Yields the default record if the key exists or has no tombstone.
  Task<Result<Record>> read_tombstone(Bytes key);

  // Yields also a tombstone, or the default record, without any check. Free of charge.
  Task<Result<Record>> read_record(Bytes key);

  // `RequestContext` describes the other arguments.
  Task<Status> delete_object(Bytes key, std::optional<Version> expected_version = {}, Record* deleted_record = nullptr,
                             Bytes tombstone_metadata = {}, const DeletePrecondition* precondition = nullptr);

  // Lists keys in [begin, end). `is_partial` is as `RequestContext::is_listing_partial`.
  Task<Result<ListPage>> list_objects(ListRange range, std::uint32_t max_count, bool* is_partial = nullptr);

  // Stores all of `source` and adds it to `hasher`. Reads nothing if the tenant's queue is full.
  Task<Result<std::unique_ptr<ObjectWriter>>> write_content(Bytes key, ByteSource& source, ContentHasher& hasher,
                                                            std::optional<Version> expected_version = {});

  // Replaces `writer`, whose stripes are all written, by a new write of its content if another write has superseded it.
  Task<Status> rewrite_if_superseded(Bytes key, std::unique_ptr<ObjectWriter>& writer,
                                     std::optional<Version> expected_version = {});

  // Writes the content of `reader` again with `metadata`, conditional on its version, and whatever the tenant's quota.
  Task<Status> replace_metadata(Bytes key, std::shared_ptr<ObjectReader> reader, Bytes metadata);

  // See `ObjectWriter::prepare_commit`. It may take long, so call it before the last checks of a commit.
  Task<Status> prepare_commit(ObjectWriter& writer, std::vector<Bytes> part_keys = {}) const;
  Task<Status> commit_object(ObjectWriter& writer, Bytes metadata);

  // One of these is the last step before a response that acknowledges data: the first if this request has committed it.
  Task<Status> confirm_commit(ObjectWriter& writer) const;
  Task<Status> restore_object(Bytes key, Version version, std::vector<Bytes> part_keys);

  // These write at most one stripe of the protocol's own data, whatever the tenant's quota. The second also commits it.
  Task<Result<std::unique_ptr<ObjectWriter>>> write_bytes(Bytes key, Bytes content,
                                                          std::optional<Version> expected_version);
  Task<Status> put_object(Bytes key, Bytes content, Bytes metadata, std::optional<Version> expected_version = {});

  // The two steps of `write_bytes`. The first fixes the base of a conditional write.
  Task<Result<std::unique_ptr<ObjectWriter>>> create_writer(Bytes key, std::uint64_t size,
                                                            std::optional<Version> expected_version);
  Task<Status> write_only_stripe(ObjectWriter& writer, Bytes content) const;

 private:
  // `operation` takes a `RequestContext` and returns a `Task<T>`.
  template <typename T, typename Operation>
  Task<T> run_operation(Operation operation, bool priced_on_success = true);

  Task<Result<std::unique_ptr<ObjectWriter>>> create_object(Bytes key, Layout layout,
                                                            std::optional<Version> expected_version,
                                                            bool is_quota_exempt = false);
  Task<Status> copy_stripes(std::shared_ptr<ObjectReader> reader, ObjectWriter& writer, std::uint32_t first_stripe);
  Task<Status> record_stripe_time(std::uint32_t stripe, Task<Status> write);

  Runtime& runtime_;
  ObjectService& objects_;
  TenantId tenant_;
  BudgetAccount buffer_account_ = tenant_;
  ClassIndex traffic_class_ = 0;
  RequestWait* wait_ = nullptr;
  RequestOptions options_;
  std::optional<UnconfirmedKeys> unconfirmed_keys_;
  std::vector<StripeTime> stripe_times_;
  TimePoint request_time_ = runtime_.now();
  TimePoint first_charge_deadline_ = kNever;
  bool charged_ = false;
  bool must_wait_ = false;
  bool is_transfer_part_ = false;
  bool is_charge_exempt_ = false;
  bool are_listings_exempt_ = false;
  Duration latency_{};
  TenantBudget::Grant buffer_;
  std::vector<TenantBudget::Grant> buffer_extensions_;
  Cancellation* cancellation_ = nullptr;
  ReplyHold* reply_hold_ = nullptr;
  BucketCache* buckets_ = nullptr;
  ManifestVerifier* manifests_ = nullptr;
};

}  // namespace tierq::s3
