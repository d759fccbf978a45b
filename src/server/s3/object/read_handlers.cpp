#include "net/http/text.h"
#include "server/s3/handlers.h"
#include "server/s3/object/stored_fields.h"
#include "server/s3/object/tags.h"
#include "server/s3/request/conditions.h"

namespace tierq::s3 {
namespace {

// Starts the response to a GET or HEAD. Its status is 304 if the client's copy is current.
Status describe_object(const Request& request, const ObjectMetadata& metadata, Response& response) {
  const Condition condition = evaluate_conditions(request, "", metadata);
  if (condition == Condition::kFailed) {
    return make_error(kPreconditionFailed, "If-Match or If-Unmodified-Since does not hold");
  }
  response = {.head = {.status = condition == Condition::kNotModified ? 304 : 200}};
  response.head.add_field("ETag", format_etag(metadata.md5, metadata.part_count));
  response.head.add_field("Last-Modified", http::format_date(WallTime(metadata.modification_time)));
  response.head.add_field("Accept-Ranges", "bytes");
  add_stored_fields(response.head, metadata.fields, request);
  return absl::OkStatus();
}

void describe_range(Response& response, ByteRange range, std::uint64_t object_size) {
  response.content_length = range.get_size();
  if (range.get_size() == 0) return;  // An empty part has no Content-Range.
  response.head.status = 206;
  response.head.add_field("Content-Range", fmt::format("bytes {}-{}/{}", range.begin, range.end - 1, object_size));
}

bool is_checksum_requested(const Request& request) { return request.find_field("x-amz-checksum-mode") == "ENABLED"; }

std::optional<Checksum> get_part_checksum(const ObjectMetadata& metadata, const ManifestEntry& part) {
  if (!metadata.checksum) return std::nullopt;
  return Checksum{metadata.checksum->algorithm, part.checksum};
}

Task<Result<ObjectMetadata>> read_metadata(Operation& operation) {
  const Result<Record> record = co_await operation.store.head_object(make_object_key(operation.get_name()));
  if (!record.ok()) co_return co_await operation.translate_lookup_error(record.status(), operation.get_name());
  co_return decode_stored<ObjectMetadata>(record->metadata);
}

Task<Result<std::unique_ptr<ObjectStream>>> open_stream(Operation& operation, ObjectStream::RangeSelector select_range,
                                                        ReadIntent intent = ReadIntent::kAnyData) {
  auto stream =
      co_await ObjectStream::open(operation.store, make_object_key(operation.get_name()), select_range, intent);
  if (!stream.ok()) co_return co_await operation.translate_lookup_error(stream.status(), operation.get_name());
  co_return stream;
}

Status add_object_parts(XmlElement parent, const Request& request, const ObjectStream& stream) {
  const auto requested_count = http::parse_unsigned(request.find_field("x-amz-max-parts").value_or("1000"));
  const auto marker = http::parse_unsigned(request.find_field("x-amz-part-number-marker").value_or("0"));
  if (!requested_count || !marker) {
    return make_error(kInvalidArgument, "x-amz-max-parts and x-amz-part-number-marker must be non-negative integers");
  }
  const Manifest& manifest = stream.get_manifest();
  const std::uint64_t max_count = std::min<std::uint64_t>(*requested_count, kMaxListSize);
  const std::size_t begin = std::min<std::uint64_t>(*marker, manifest.size());
  const std::size_t end = std::min<std::uint64_t>(begin + max_count, manifest.size());
  XmlElement parts = parent.add_element("ObjectParts");
  parts.add_number("PartsCount", manifest.size())
      .add_number("PartNumberMarker", *marker)
      .add_number("NextPartNumberMarker", end)
      .add_number("MaxParts", max_count)
      .add_bool("IsTruncated", end < manifest.size());
  for (std::size_t index = begin; index < end; ++index) {
    XmlElement part = parts.add_element("Part").add_number("PartNumber", index + 1);
    part.add_number("Size", manifest[index].size);
    add_checksum_element(part, get_part_checksum(stream.get_metadata(), manifest[index]));
  }
  return absl::OkStatus();
}

}  // namespace

Task<Result<Response>> get_object(Operation& operation) {
  const Request& request = operation.request;
  Response response;
  const auto select_range = [&](const ObjectMetadata& metadata) -> Result<std::optional<ByteRange>> {
    if (Status status = describe_object(request, metadata, response); !status.ok()) return status;
    if (response.head.status == 304) return std::nullopt;
    Result<std::optional<ByteRange>> range = get_requested_range(request, metadata);
    if (!range.ok()) return range;
    if (range->has_value()) {
      describe_range(response, **range, metadata.size);
      return range;
    }
    if (is_checksum_requested(request)) add_checksum_fields(response.head, metadata.checksum);
    response.content_length = metadata.size;
    return ByteRange{0, metadata.size};
  };
  if (request.get_head().method == "HEAD") {
    const Result<ObjectMetadata> metadata = co_await read_metadata(operation);
    const Status status = metadata.ok() ? select_range(*metadata).status() : metadata.status();
    if (!status.ok()) co_return status;
    co_return response;
  }
  const bool is_whole = std::ranges::none_of(request.get_fields(), [](const http::Field& field) {
    return field.name == "range" || field.name.starts_with("if-");
  });
  auto stream =
      co_await open_stream(operation, select_range, is_whole ? ReadIntent::kFirstStripe : ReadIntent::kAnyData);
  if (!stream.ok()) co_return stream.status();
  response.stream = std::move(*stream);
  co_return response;
}

// The parts of a completed object are numbered from 1 without gaps, and a single-part object is its own part 1.
Task<Result<Response>> get_object_part(Operation& operation) {
  const Request& request = operation.request;
  const Result<std::uint64_t> part_number = request.get_number_parameter("partNumber", 0);
  if (!part_number.ok()) co_return part_number.status();
  if (request.find_field("range")) co_return make_error(kInvalidRequest, "Range and partNumber exclude each other");
  const bool is_head = request.get_head().method == "HEAD";
  Response response;
  const auto select_range = [&](const ObjectMetadata& metadata) -> Result<std::optional<ByteRange>> {
    const std::uint32_t part_count = std::max(metadata.part_count, 1U);
    if (*part_number < 1 || *part_number > part_count) {
      return make_error(kInvalidPart, fmt::format("partNumber {} is not from 1 to {}", *part_number, part_count));
    }
    if (Status status = describe_object(request, metadata, response); !status.ok()) return status;
    if (response.head.status == 304 || (is_head && metadata.part_count == 0)) return std::nullopt;
    return ByteRange{0, metadata.size};
  };
  auto opened = co_await open_stream(operation, select_range);
  if (!opened.ok()) co_return opened.status();
  if (response.head.status == 304) co_return response;

  ObjectStream& stream = **opened;
  const ObjectMetadata& metadata = stream.get_metadata();
  std::optional<Checksum> checksum = metadata.checksum;
  if (metadata.part_count > 0) {
    stream.select_part(*part_number - 1);
    checksum = get_part_checksum(metadata, stream.get_manifest()[*part_number - 1]);
    response.head.add_field("x-amz-mp-parts-count", std::to_string(metadata.part_count));
  }
  describe_range(response, metadata.part_count > 0 ? stream.get_range() : ByteRange{0, metadata.size}, metadata.size);
  if (checksum && is_checksum_requested(request)) {
    add_checksum_fields(response.head, checksum, get_checksum_type(*metadata.checksum));
  }
  if (!is_head) response.stream = std::move(*opened);
  co_return response;
}

Task<Result<Response>> get_object_attributes(Operation& operation) {
  const Request& request = operation.request;
  const auto is_requested = [&](std::string_view attribute) {
    return std::ranges::any_of(request.get_fields(), [&](const http::Field& field) {
      return field.name == "x-amz-object-attributes" && field.value.find(attribute) != std::string_view::npos;
    });
  };
  Response description;
  const auto select_range = [&](const ObjectMetadata& metadata) -> Result<std::optional<ByteRange>> {
    if (Status status = describe_object(request, metadata, description); !status.ok()) return status;
    if (description.head.status == 304 || metadata.part_count == 0 || !is_requested("ObjectParts")) return std::nullopt;
    return ByteRange{};  // Reads the manifest alone.
  };
  const auto stream = co_await open_stream(operation, select_range);
  if (!stream.ok()) co_return stream.status();
  if (description.head.status == 304) co_return description;

  const ObjectMetadata& metadata = (*stream)->get_metadata();
  XmlWriter xml("GetObjectAttributesResponse");
  XmlElement& root = xml.get_root();
  if (is_requested("ETag")) root.add_text("ETag", unquote_etag(format_etag(metadata.md5, metadata.part_count)));
  if (is_requested("ObjectSize")) root.add_number("ObjectSize", metadata.size);
  if (is_requested("StorageClass")) root.add_text("StorageClass", "STANDARD");
  if (is_requested("Checksum") && metadata.checksum) {
    XmlElement checksum = root.add_element("Checksum");
    add_checksum_element(checksum, metadata.checksum);
    checksum.add_text("ChecksumType", get_checksum_type(*metadata.checksum));
  }
  if (!(*stream)->get_manifest().empty()) {
    if (Status status = add_object_parts(root, request, **stream); !status.ok()) co_return status;
  }
  Response response = make_xml_response(xml);
  response.head.add_field("Last-Modified", http::format_date(WallTime(metadata.modification_time)));
  co_return response;
}

Task<Result<Response>> get_object_tagging(Operation& operation) {
  const Result<ObjectMetadata> metadata = co_await read_metadata(operation);
  if (!metadata.ok()) co_return metadata.status();
  XmlWriter xml("Tagging");
  add_tag_elements(xml.get_root().add_element("TagSet"), get_object_tags(metadata->fields));
  co_return make_xml_response(xml);
}

}  // namespace tierq::s3
