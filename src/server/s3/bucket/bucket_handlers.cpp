#include <algorithm>

#include "server/s3/browser/access_cache.h"
#include "server/s3/bucket/orphaned_objects.h"
#include "server/s3/handlers.h"
#include "server/s3/multipart/upload.h"
#include "server/s3/object/pipeline.h"

namespace tierq::s3 {
namespace {

constexpr std::uint64_t kMaxBucketListSize = 10'000;
constexpr std::size_t kMaxLocationSize = 64;
constexpr std::size_t kMaxConcurrentAbortCount = 16;

bool is_valid_bucket_name(std::string_view name) {
  const auto contains = [&](std::string_view text) { return name.find(text) != std::string_view::npos; };
  const auto consists_of = [&](std::string_view set) { return name.find_first_not_of(set) == std::string_view::npos; };
  const auto is_separator = [](char character) { return character == '.' || character == '-'; };
  const bool is_ip_address = consists_of("0123456789.") && std::ranges::count(name, '.') == 3;
  return name.size() >= 3 && consists_of("abcdefghijklmnopqrstuvwxyz0123456789.-") && !is_separator(name.front()) &&
         !is_separator(name.back()) && !contains("..") && !contains(".-") && !contains("-.") && !is_ip_address;
}

std::string_view get_region(const BucketMetadata& bucket) {
  return bucket.location.empty() ? std::string_view("us-east-1") : bucket.location;
}

// Returns the grantee.
XmlElement add_grant(XmlElement grants, const char* grantee_type, std::string_view permission) {
  XmlElement grant = grants.add_element("Grant");
  XmlElement grantee = grant.add_element("Grantee");
  grantee.set_attribute("xmlns:xsi", "http://www.w3.org/2001/XMLSchema-instance");
  grantee.set_attribute("xsi:type", grantee_type);
  grant.add_text("Permission", permission);
  return grantee;
}

Task<Result<BucketMetadata>> read_bucket(Operation& operation) {
  const Result<Record> record = co_await operation.store.head_object(make_bucket_key(operation.get_name().bucket));
  if (absl::IsNotFound(record.status())) co_return make_missing_bucket_error(operation.get_name().bucket);
  if (!record.ok()) co_return record.status();
  co_return decode_stored<BucketMetadata>(record->metadata);
}

Task<Status> check_bucket_empty(Operation& operation, Duration revocation_duration = {}) {
  const Bytes prefix = make_object_key(operation.get_name());
  for (std::optional<Bytes> begin = prefix; begin;) {
    const ListRange range{.begin = *begin, .end = get_prefix_end(prefix), .revocation_duration = revocation_duration};
    Result<ListPage> page = co_await operation.store.list_objects(range, kMaxListSize);
    if (!page.ok()) co_return page.status();
    if (!page->objects.empty()) co_return make_error(kBucketNotEmpty, "the bucket contains objects");
    begin = std::move(page->next_key);
  }
  co_return absl::OkStatus();
}

Task<Status> abort_listed_upload(Operation& operation, Bytes stored_key) {
  const Result<UploadKey> key = parse_upload_key(stored_key);
  if (!key.ok()) co_return key.status();
  co_return (co_await abort_and_collect_upload(operation, key->name, key->upload_id)).status();
}

// Aborts the uploads of deleted buckets with the request's name: those that are listed before the name is seen unused.
// It stops when the name is in use again, because the creation has aborted them all.
Task<Status> abort_orphaned_uploads(Operation& operation) {
  const Bytes prefix = make_upload_key_prefix(operation.get_name().bucket);
  for (std::optional<Bytes> begin = prefix; begin;) {
    Result<ListPage> page = co_await operation.store.list_objects({*begin, get_prefix_end(prefix)}, kMaxListSize);
    if (!page.ok()) co_return page.status();
    begin = std::move(page->next_key);
    if (page->objects.empty()) continue;
    if (Status status = (co_await read_bucket(operation)).status(); !is_missing_bucket_error(status)) co_return status;
    Pipeline<Status> aborts(operation.store.get_runtime());
    Status status;
    for (auto upload = page->objects.begin(); upload != page->objects.end() && status.ok(); ++upload) {
      if (aborts.get_size() == kMaxConcurrentAbortCount) status = co_await aborts.take_result();
      aborts.start_task(abort_listed_upload(operation, upload->key));
    }
    while (aborts.get_size() > 0) status.Update(co_await aborts.take_result());
    if (!status.ok()) co_return status;
  }
  co_return absl::OkStatus();
}

// The writer is created first, so that its commit fails if another bucket has had the name since the listing.
Task<Status> store_bucket(Operation& operation, BucketMetadata metadata) {
  TenantStore& store = operation.store;
  const auto writer = co_await store.create_writer(make_bucket_key(operation.get_name().bucket), 0, Version{});
  if (!writer.ok()) co_return writer.status();
  // A name without a tombstone was not in use recently, so an outage of other keys must not block it. Without a record
  // of a deletion either, its uploads may be those of a bucket whose record was lost.
  const bool has_tombstone = (*writer)->get_previous_record().is_tombstone();
  const Bytes deletion_key = make_deleted_bucket_key(operation.get_name().bucket);
  Result<Record> deletion = absl::NotFoundError("");
  if (has_tombstone || store.is_listing_available()) deletion = co_await store.head_object(deletion_key);
  if (!deletion.ok() && !absl::IsNotFound(deletion.status())) co_return deletion.status();
  const auto is_evidence = [&](const Record& record) {
    return !predates_abandonment(store, make_bucket_key(operation.get_name().bucket), record);
  };
  const bool was_deleted =
      (has_tombstone && is_evidence((*writer)->get_previous_record())) ||
      (deletion.ok() && is_evidence(*deletion) && !predates_abandonment(store, deletion_key, *deletion));
  if (was_deleted) {
    if (Status status = co_await abort_orphaned_uploads(operation); !status.ok()) co_return status;
  }
  if (has_tombstone && store.get_abandonment_epoch(make_bucket_key(operation.get_name().bucket)) != 0)
    metadata.deletion_epoch = (*writer)->get_previous_record().version.epoch;
  if (Status status = co_await store.write_only_stripe(**writer, {}); !status.ok()) co_return status;
  const Status status = co_await store.commit_object(**writer, encode_stored(metadata));
  if (!status.ok() || !was_deleted) co_return status;
  // The listing deletes the orphaned objects. Any that it misses are deleted by the request that finds them.
  (co_await check_bucket_empty(operation)).IgnoreError();
  // A successor of the tombstone shows the deletion itself. If it is lost, the record must not count against it.
  if (has_tombstone && deletion.ok()) (co_await store.delete_object(deletion_key, deletion->version)).IgnoreError();
  co_return status;
}

// rclone sends CreateBucket with an upload's ACL before that upload, which must not publish the bucket's other objects.
// An empty bucket may be that of an earlier attempt.
Task<Status> publish_existing_bucket(Operation& operation) {
  const Status status = co_await check_bucket_empty(operation);
  if (status.ok()) co_return co_await store_bucket_acl(operation);
  if (describe_error(status).code != kBucketNotEmpty.code) co_return status;
  const Result<bool> is_public =
      co_await operation.access.check_bucket_public(operation.store, operation.get_name().bucket);
  if (is_public.value_or(true)) co_return is_public.status();
  co_return make_error({409, "BucketAlreadyOwnedByYou"},
                       "the bucket is private and has objects, so only PutBucketAcl can make it public");
}

// Yields the version of the bucket's key that has the deletion mark.
Task<Result<Version>> mark_bucket(TenantStore& store, const Bytes& key, const Record& bucket) {
  if (bucket.get_object_layout().size > 0) co_return bucket.version;
  const auto writer = co_await store.write_bytes(key, Bytes(kBucketDeletionMark), bucket.version);
  if (!writer.ok()) co_return writer.status();
  if (Status status = co_await store.commit_object(**writer, bucket.metadata); !status.ok()) co_return status;
  co_return (*writer)->get_version();
}

// Unlike the tombstone, this record stays until the collector has looked for the bucket's orphans. Its write starts
// before the mark is read again, so it ranks below that of any later bucket with the name.
Task<Status> record_deletion(Operation& operation, const Record& bucket, Version mark) {
  const std::string& name = operation.get_name().bucket;
  const auto writer = co_await operation.store.write_bytes(make_deleted_bucket_key(name), {}, std::nullopt);
  if (!writer.ok()) co_return writer.status();
  const Result<Record> current = co_await operation.store.read_record(make_bucket_key(name));
  if (!current.ok()) co_return current.status();
  if (current->version != mark) co_return absl::AlreadyExistsError("the bucket no longer has its deletion mark");
  operation.collector.schedule_sweep(operation.identity.tenant);
  co_return co_await operation.store.commit_object(**writer, bucket.metadata);
}

// `creation_time` identifies the bucket that the request has seen first. A later one with its name stays.
Task<Status> try_delete_bucket(Operation& operation, std::optional<Duration>& creation_time) {
  const Bytes key = make_bucket_key(operation.get_name().bucket);
  const Result<Record> bucket = co_await operation.store.head_object(key);
  if (absl::IsNotFound(bucket.status())) co_return make_missing_bucket_error(operation.get_name().bucket);
  if (!bucket.ok()) co_return bucket.status();
  const Result<BucketMetadata> metadata = decode_stored<BucketMetadata>(bucket->metadata);
  if (!metadata.ok()) co_return metadata.status();
  if (!creation_time) creation_time = metadata->creation_time;
  if (creation_time != metadata->creation_time) co_return make_missing_bucket_error(operation.get_name().bucket);
  if (Status status = co_await check_bucket_empty(operation); !status.ok()) co_return status;
  const Result<Version> mark = co_await mark_bucket(operation.store, key, *bucket);
  if (!mark.ok()) co_return mark.status();
  if (Status status = co_await wait_for_lease_expiry(operation.store, "state of the bucket"); !status.ok())
    co_return status;
  // The clocks of a gateway and of the nodes may have stood still during that wait.
  if (Status status = co_await check_bucket_empty(operation, kMaxBucketLeaseDuration); !status.ok()) co_return status;
  if (Status status = co_await record_deletion(operation, *bucket, *mark); !status.ok()) co_return status;
  const Status status = co_await operation.store.delete_object(key, *mark);
  if (absl::IsAlreadyExists(status))
    (co_await remove_cancelled_deletion(operation.store, operation.get_name().bucket)).IgnoreError();
  co_return status;
}

}  // namespace

Task<Result<Response>> list_buckets(Operation& operation) {
  const Request& request = operation.request;
  const Result<std::uint64_t> max_count = request.get_number_parameter("max-buckets", kMaxBucketListSize);
  if (!max_count.ok()) co_return max_count.status();
  const std::string_view name_prefix = request.find_parameter("prefix").value_or("");
  const std::string_view token = request.find_parameter("continuation-token").value_or("");
  if (*max_count == 0 || *max_count > kMaxBucketListSize ||
      std::max(name_prefix.size(), token.size()) > kMaxBucketNameSize) {
    co_return make_error(kInvalidArgument, fmt::format("max-buckets must be 1 to {}, and prefix and continuation-token "
                                                       "no longer than a bucket name",
                                                       kMaxBucketListSize));
  }

  XmlWriter xml("ListAllMyBucketsResult");
  operation.add_owner(xml.get_root());
  XmlElement buckets = xml.get_root().add_element("Buckets");
  const Bytes end = get_prefix_end(make_bucket_key(name_prefix));
  std::uint64_t count = 0;
  for (std::optional<Bytes> begin = make_bucket_key(std::max(name_prefix, token)); begin && *begin < end;) {
    Result<ListPage> page = co_await operation.store.list_objects({*begin, end}, kMaxListSize);
    if (!page.ok()) co_return page.status();
    for (const KeyedRecord& bucket : page->objects) {
      const std::string name = bucket.key.substr(kBucketKeyPrefix.size());
      const auto metadata = decode_stored<BucketMetadata>(bucket.record.metadata);
      if (!metadata.ok()) co_return metadata.status();
      if (request.find_parameter("bucket-region").value_or(get_region(*metadata)) != get_region(*metadata)) continue;
      if (count++ == *max_count) {
        xml.get_root().add_text("ContinuationToken", name);
        co_return make_xml_response(xml);
      }
      buckets.add_element("Bucket").add_text("Name", name).add_time("CreationDate", metadata->creation_time);
    }
    begin = std::move(page->next_key);
  }
  co_return make_xml_response(xml);
}

Task<Result<Response>> create_bucket(Operation& operation) {
  const std::string& bucket = operation.get_name().bucket;
  if (!is_valid_bucket_name(bucket)) {
    co_return make_error(kInvalidBucketName,
                         fmt::format("\"{}\" is not a DNS name of 3 to 63 characters in lower case", bucket));
  }
  if (Status status = check_bucket_acl(operation); !status.ok()) co_return status;
  const Result<Bytes> body = co_await operation.read_small_body(parse_checksum_request(operation.request));
  if (!body.ok()) co_return body.status();
  BucketMetadata metadata{.creation_time = operation.get_timestamp()};
  if (!body->empty()) {
    const auto document = parse_xml(*body, "CreateBucketConfiguration");
    if (!document.ok()) co_return document.status();
    for (const pugi::xml_node element : document->document_element().children()) {
      if (element.type() != pugi::node_element) continue;
      if (std::string_view(element.name()) != "LocationConstraint") {
        co_return make_error(kNotImplemented, fmt::format("the bucket setting {} is not supported", element.name()));
      }
      metadata.location = element.child_value();
    }
    if (metadata.location.size() > kMaxLocationSize) {
      co_return make_error(kInvalidArgument, fmt::format("LocationConstraint exceeds {} bytes", kMaxLocationSize));
    }
  }
  Status status = (co_await operation.store.head_object(make_bucket_key(bucket))).status();
  // An interrupted DeleteBucket must not apply after this response.
  if (status.ok()) status = (co_await operation.buckets.retain_bucket_after_deletion(operation.store, bucket)).status();
  const bool is_new = absl::IsNotFound(status) || is_missing_bucket_error(status);
  if (is_new) status = co_await store_bucket(operation, metadata);
  if (!status.ok() && !absl::IsAlreadyExists(status)) co_return status;
  if (operation.request.find_field("x-amz-acl") == kPublicReadAcl) {
    // After an abandonment, a new bucket can have the objects of a lost one.
    const bool is_empty = is_new && status.ok() && operation.store.get_abandonment_epoch(make_bucket_key(bucket)) == 0;
    status = co_await (is_empty ? store_bucket_acl(operation) : publish_existing_bucket(operation));
    if (!status.ok()) co_return status;
  }
  Response response;
  response.head.add_field("Location", "/" + bucket);
  co_return response;
}

Task<Result<Response>> head_bucket(Operation& operation) {
  const Result<BucketMetadata> bucket = co_await read_bucket(operation);
  if (!bucket.ok()) co_return bucket.status();
  Response response;
  response.head.add_field("x-amz-bucket-region", get_region(*bucket));
  co_return response;
}

// A write checks its bucket after its commit, and removes a deletion mark. So once every gateway's lease on the bucket
// has expired, each write that will ever be acknowledged is in a listing or makes the conditional delete fail.
Task<Result<Response>> delete_bucket(Operation& operation) {
  std::optional<Duration> creation_time;
  Status status = co_await try_delete_bucket(operation, creation_time);
  // The second attempt finds the object of the write that came between, or that another request deleted the bucket.
  if (absl::IsAlreadyExists(status)) status = co_await try_delete_bucket(operation, creation_time);
  if (absl::IsAlreadyExists(status)) status = make_error(kOperationAborted, "writes to the bucket are in progress");
  // The retry of an interrupted request finds no bucket, but its uploads.
  if (status.ok() || is_missing_bucket_error(status)) {
    const TenantStore::UncancellableScope scope(operation.store);
    if (Status aborted = co_await abort_orphaned_uploads(operation); !aborted.ok()) co_return aborted;
  }
  if (!status.ok()) co_return status;
  co_return Response{.head = {.status = 204}};
}

Task<Result<Response>> get_bucket_location(Operation& operation) {
  const Result<BucketMetadata> bucket = co_await read_bucket(operation);
  if (!bucket.ok()) co_return bucket.status();
  XmlWriter xml("LocationConstraint");
  xml.get_root().set_text(encode_unless_valid_xml(bucket->location));
  co_return make_xml_response(xml);
}

Task<Result<Response>> get_bucket_versioning(Operation& operation) {
  const Result<BucketMetadata> bucket = co_await read_bucket(operation);
  if (!bucket.ok()) co_return bucket.status();
  co_return make_xml_response(XmlWriter("VersioningConfiguration"));
}

Task<Result<Response>> get_acl(Operation& operation) {
  const ObjectName& name = operation.get_name();
  const Bytes key = name.key.empty() ? make_bucket_key(name.bucket) : make_object_key(name);
  const Status status = (co_await operation.store.head_object(key)).status();
  if (!status.ok()) co_return co_await operation.translate_lookup_error(status, name);

  const Result<bool> is_public = co_await operation.access.check_bucket_public(operation.store, name.bucket);
  if (!is_public.ok()) co_return is_public.status();

  XmlWriter xml("AccessControlPolicy");
  operation.add_owner(xml.get_root());
  const XmlElement grants = xml.get_root().add_element("AccessControlList");
  if (*is_public) add_grant(grants, "Group", "READ").add_text("URI", "http://acs.amazonaws.com/groups/global/AllUsers");
  const std::string& owner = operation.identity.tenant_name;
  add_grant(grants, "CanonicalUser", "FULL_CONTROL").add_text("ID", owner).add_text("DisplayName", owner);
  co_return make_xml_response(xml);
}

}  // namespace tierq::s3
