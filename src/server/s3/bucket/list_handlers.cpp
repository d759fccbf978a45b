#include "net/http/text.h"
#include "server/s3/bucket/listing.h"
#include "server/s3/handlers.h"
#include "server/s3/multipart/stored_upload.h"
#include "server/s3/object/object_date.h"

namespace tierq::s3 {
namespace {

// What the four listing operations share: the query, and the response with its encoding of keys.
class ListResponse {
 public:
  ListResponse(Operation& operation, const char* root_name) : operation_(operation), xml_(root_name) {}

  // Lists at most as many results as the query parameter `max_count_name` asks for.
  Task<Status> run_query(Bytes key_prefix, std::string start_after, const char* max_count_name,
                         const char* max_count_element) {
    const Request& request = operation_.request;
    const Result<std::uint64_t> max_count = request.get_number_parameter(max_count_name, kMaxListSize);
    if (!max_count.ok()) co_return max_count.status();
    const auto encoding = request.find_parameter("encoding-type");
    if (encoding && encoding != "url") co_return make_error(kInvalidArgument, "encoding-type must be \"url\"");
    url_encoded_ = encoding.has_value();
    for (const char* name : {"prefix", "delimiter", "marker", "key-marker", "start-after"}) {
      if (Status status = validate_key(get_parameter(name), name); !status.ok()) co_return status;
    }
    const TimePoint start_time = operation_.store.get_runtime().now();
    if (Status status = co_await operation_.check_bucket(); !status.ok()) co_return status;

    const ListQuery query{std::move(key_prefix), get_parameter("prefix"), get_parameter("delimiter"),
                          std::move(start_after), std::min<std::uint64_t>(*max_count, kMaxListSize)};
    Result<Listing> listing = co_await list_names(operation_.store, query);
    if (!listing.ok()) co_return listing.status();
    listing_ = std::move(*listing);
    // The nodes' replies have voided the lease on the bucket.
    if (operation_.store.get_runtime().may_have_stalled_since(start_time)) {
      if (Status status = co_await operation_.check_bucket(); !status.ok()) co_return status;
    }

    get_root().add_text("Prefix", encode_key(query.prefix));
    get_root().add_number(max_count_element, query.max_count);
    if (!query.delimiter.empty()) get_root().add_text("Delimiter", encode_key(query.delimiter));
    if (url_encoded_) get_root().add_text("EncodingType", "url");
    get_root().add_bool("IsTruncated", listing_.next_start_after.has_value());
    co_return absl::OkStatus();
  }

  Task<Status> run_object_query(std::string start_after) {
    get_root().add_text("Name", operation_.get_name().bucket);
    return run_query(make_object_key(operation_.get_name()), std::move(start_after), "max-keys", "MaxKeys");
  }

  Result<Response> finish_with_objects(bool as_versions, bool with_owner) {
    for (const ListEntry& entry : listing_.entries) {
      const auto metadata = decode_stored<ObjectMetadata>(entry.metadata);
      if (!metadata.ok()) return metadata.status();
      XmlElement element = get_root().add_element(as_versions ? "Version" : "Contents");
      element.add_text("Key", encode_key(entry.name));
      if (as_versions) element.add_text("VersionId", "null").add_bool("IsLatest", true);
      element.add_time("LastModified", get_listed_time(*metadata))
          .add_text("ETag", format_etag(metadata->md5, metadata->part_count))
          .add_number("Size", metadata->size)
          .add_text("StorageClass", "STANDARD");
      if (with_owner) operation_.add_owner(element);
    }
    return finish();
  }

  Response finish() {
    for (const std::string& prefix : listing_.common_prefixes) {
      get_root().add_element("CommonPrefixes").add_text("Prefix", encode_key(prefix));
    }
    return make_xml_response(xml_);
  }

  [[nodiscard]] std::string get_parameter(std::string_view name) const {
    return std::string(operation_.request.find_parameter(name).value_or(""));
  }

  [[nodiscard]] std::string encode_key(std::string_view key) const {
    return url_encoded_ ? http::encode_path(key) : std::string(key);
  }

  XmlElement& get_root() { return xml_.get_root(); }
  [[nodiscard]] const Listing& get_listing() const { return listing_; }

 private:
  Operation& operation_;
  XmlWriter xml_;
  Listing listing_;
  bool url_encoded_ = false;
};

}  // namespace

Task<Result<Response>> list_objects_v1(Operation& operation) {
  ListResponse list(operation, "ListBucketResult");
  const std::string marker = list.get_parameter("marker");
  if (Status status = co_await list.run_object_query(marker); !status.ok()) co_return status;
  list.get_root().add_text("Marker", list.encode_key(marker));
  if (const auto& next = list.get_listing().next_start_after) {
    list.get_root().add_text("NextMarker", list.encode_key(*next));
  }
  co_return list.finish_with_objects(/*as_versions=*/false, /*with_owner=*/true);
}

Task<Result<Response>> list_objects_v2(Operation& operation) {
  ListResponse list(operation, "ListBucketResult");
  if (list.get_parameter("list-type") != "2") co_return make_error(kInvalidArgument, "list-type must be 2");
  const std::string start_after = list.get_parameter("start-after");
  const auto token = operation.request.find_parameter("continuation-token");
  const std::optional<Bytes> position = token.value_or("").empty() ? start_after : decode_base64(*token);
  if (!position || (token && position->size() > kMaxObjectKeySize)) {
    co_return make_error(kInvalidArgument, "continuation-token is invalid");
  }
  if (Status status = co_await list.run_object_query(*position); !status.ok()) co_return status;

  XmlElement& root = list.get_root();
  root.add_number("KeyCount", list.get_listing().get_count());
  if (token) root.add_text("ContinuationToken", encode_unless_valid_xml(*token));
  if (!start_after.empty()) root.add_text("StartAfter", list.encode_key(start_after));
  if (const auto& next = list.get_listing().next_start_after) {
    root.add_text("NextContinuationToken", encode_base64(*next));
  }
  co_return list.finish_with_objects(/*as_versions=*/false, /*with_owner=*/list.get_parameter("fetch-owner") == "true");
}

Task<Result<Response>> list_object_versions(Operation& operation) {
  ListResponse list(operation, "ListVersionsResult");
  const std::string marker = list.get_parameter("key-marker");
  if (Status status = co_await list.run_object_query(marker); !status.ok()) co_return status;
  list.get_root().add_text("KeyMarker", list.encode_key(marker)).add_text("VersionIdMarker", "");
  if (const auto& next = list.get_listing().next_start_after) {
    list.get_root().add_text("NextKeyMarker", list.encode_key(*next)).add_text("NextVersionIdMarker", "null");
  }
  co_return list.finish_with_objects(/*as_versions=*/true, /*with_owner=*/true);
}

Task<Result<Response>> list_multipart_uploads(Operation& operation) {
  ListResponse list(operation, "ListMultipartUploadsResult");
  const std::string& bucket = operation.get_name().bucket;
  const std::string key_marker = list.get_parameter("key-marker");
  const std::optional<UniqueId> id_marker = parse_id(list.get_parameter("upload-id-marker"));
  const std::string start_after = key_marker + '\0' + (id_marker ? format_id(*id_marker) : "\xff");
  const Status status =
      co_await list.run_query(make_upload_key_prefix(bucket), start_after, "max-uploads", "MaxUploads");
  if (!status.ok()) co_return status;

  XmlElement& root = list.get_root();
  root.add_text("Bucket", bucket).add_text("KeyMarker", list.encode_key(key_marker));
  root.add_text("UploadIdMarker", id_marker ? format_id(*id_marker) : "");
  if (const auto& next = list.get_listing().next_start_after) {
    std::string_view id = *next;
    root.add_text("NextKeyMarker", list.encode_key(http::consume_token(id, '\0')));
    root.add_text("NextUploadIdMarker", id);
  }
  for (const ListEntry& entry : list.get_listing().entries) {
    const auto metadata = decode_upload_metadata(entry.metadata);
    if (!metadata.ok()) co_return metadata.status();
    std::string_view id = entry.name;
    XmlElement upload = root.add_element("Upload");
    upload.add_text("Key", list.encode_key(http::consume_token(id, '\0')));
    upload.add_text("UploadId", id).add_text("StorageClass", "STANDARD").add_time("Initiated", metadata->creation_time);
    operation.add_owner(upload);
    operation.add_owner(upload, "Initiator");
  }
  co_return list.finish();
}

}  // namespace tierq::s3
