#pragma once

#include "runtime/runtime.h"
#include "server/gateway/object_service.h"
#include "server/s3/byte_source.h"
#include "server/s3/request_options.h"
#include "server/s3/schema.h"

namespace tierq::s3 {

// The object service as one S3 request uses it, with a deadline for each operation.
//
// A busy reply must cost nothing and have no effect. So only the request's first priced operation can fail as busy.
// Later ones wait and retry, and fail with kUnavailable at their deadline.
class TenantStore {
 public:
  TenantStore(Runtime& runtime, ObjectService& objects, TenantId tenant)
      : runtime_(runtime), objects_(objects), tenant_(tenant) {}

  [[nodiscard]] Runtime& get_runtime() const { return runtime_; }
  [[nodiscard]] TenantId get_tenant() const { return tenant_; }
  UniqueId generate_id();

  void set_options(const RequestOptions& options) { options_ = options; }

  // When each stripe of an upload with a modeled size was written.
  [[nodiscard]] const std::vector<TimePoint>& get_stripe_times() const { return stripe_times_; }

  // Free if the key exists. Fails with kNotFound otherwise.
  Task<Result<std::unique_ptr<ObjectReader>>> open_object(Bytes key);
  Task<Result<Bytes>> read_stripe(std::shared_ptr<ObjectReader> reader, std::uint32_t stripe);
  Task<Result<Record>> head_object(Bytes key);

  // `RequestContext` describes `expected_version` and `deleted_record`.
  Task<Status> delete_object(Bytes key, std::optional<Version> expected_version = {}, Record* deleted_record = nullptr);

  // Lists keys in [begin, end).
  Task<Result<ListPage>> list_objects(Bytes begin, Bytes end, std::uint32_t max_count);

  // Stores `size` bytes of `source` and adds them to `hasher`. Reads nothing if the write is refused.
  Task<Result<std::unique_ptr<ObjectWriter>>> write_content(Bytes key, std::uint64_t size, ByteSource& source,
                                                            ContentHasher& hasher,
                                                            std::optional<Version> expected_version = {});

  // Replaces `writer`, whose stripes are all written, by a new write of its content if another write has superseded it.
  Task<Status> rewrite_if_superseded(Bytes key, std::unique_ptr<ObjectWriter>& writer);
  Task<Status> commit_object(ObjectWriter& writer, Bytes metadata);

  // These write at most one stripe. The second also commits it.
  Task<Result<std::unique_ptr<ObjectWriter>>> write_bytes(Bytes key, Bytes content,
                                                          std::optional<Version> expected_version);
  Task<Status> put_object(Bytes key, Bytes content, Bytes metadata, std::optional<Version> expected_version = {});

 private:
  // `operation` takes a `RequestContext` and returns a `Task<T>`.
  template <typename T, typename Operation>
  Task<T> run_operation(Operation operation, bool priced_on_success = true);

  Task<Result<std::unique_ptr<ObjectWriter>>> create_object(Bytes key, Layout layout,
                                                            std::optional<Version> expected_version);
  Task<Status> record_stripe_time(Task<Status> write);
  [[nodiscard]] TimePoint make_deadline() const;

  Runtime& runtime_;
  ObjectService& objects_;
  TenantId tenant_;
  RequestOptions options_;
  std::vector<TimePoint> stripe_times_;
  bool charged_ = false;
};

}  // namespace tierq::s3
