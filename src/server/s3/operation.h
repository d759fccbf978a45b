#pragma once

#include "server/gateway/tenant_reporter.h"
#include "server/s3/auth/authenticator.h"
#include "server/s3/bucket/bucket_cache.h"
#include "server/s3/multipart/part_collector.h"
#include "server/s3/object/object_stream.h"
#include "server/s3/request/error.h"
#include "server/s3/request/response_heartbeat.h"
#include "server/s3/request/xml.h"
#include "server/s3/s3_limits.h"

namespace tierq::s3 {

class AccessCache;
class LifecycleRunner;

struct Response {
  http::ResponseHead head;
  std::string body;
  std::unique_ptr<ObjectStream> stream;         // If set, its range is the body.
  std::optional<std::uint64_t> content_length;  // If the body is streamed or omitted.
};

Response make_xml_response(const XmlWriter& xml);

struct StoredContent {
  std::unique_ptr<ObjectWriter> writer;  // Not committed.
  std::uint64_t size = 0;
  ContentDigests digests;
};

// One authenticated request, with the steps that several operations share.
struct Operation {
  [[nodiscard]] const ObjectName& get_name() const { return request.get_name(); }
  [[nodiscard]] Duration get_timestamp() const { return store.get_timestamp(); }

  Task<Status> check_bucket() { return buckets.check_bucket(store, get_name().bucket); }

  // Turns kNotFound for the object `name` into NoSuchKey or NoSuchBucket, and returns other errors unchanged.
  Task<Status> translate_lookup_error(Status status, const ObjectName& name);

  // Reads and verifies a body of at most `kMaxXmlBodySize` bytes.
  Task<Result<Bytes>> read_small_body(Result<ChecksumRequest> checksum);

  // Stores the request body at `key` and verifies it.
  Task<Result<StoredContent>> store_body(Bytes key, ChecksumRequest checksum,
                                         std::optional<Version> expected_version = {});

  // Stores the range of `source` at `key`.
  Task<Result<StoredContent>> store_copy(Bytes key, ObjectStream& source, std::optional<Algorithm> algorithm,
                                         std::optional<Version> expected_version = {});

  // Opens the object that x-amz-copy-source names, under the request's conditions and range.
  Task<Result<std::unique_ptr<ObjectStream>>> open_copy_source();
  [[nodiscard]] Result<ObjectName> get_copy_source() const;

  void add_owner(XmlElement parent, const char* element_name = "Owner") const;

  http::Exchange& exchange;
  ResponseHeartbeat& heartbeat;
  const Request& request;
  Identity& identity;
  const DigestFactory& digests;
  Md5Batcher& md5_batcher;
  BucketCache& buckets;
  PartCollector& collector;
  AccessCache& access;
  LifecycleRunner& lifecycle;
  TenantStore store;
  TenantReporter* reporter = nullptr;
};

using OperationHandler = Task<Result<Response>>(Operation&);

}  // namespace tierq::s3
