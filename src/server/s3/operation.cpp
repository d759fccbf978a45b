#include "server/s3/operation.h"

#include "net/http/text.h"
#include "server/s3/request/conditions.h"
#include "server/s3/request/request_body.h"

namespace tierq::s3 {
namespace {

// An estimate of the CPU time for parsing, which the callers of `read_small_body` do at once.
constexpr Duration kXmlCostPerByte = 5ns;

Status check_upload_size(std::uint64_t size) {
  if (size <= kMaxUploadSize) return absl::OkStatus();
  return make_error(
      kEntityTooLarge,
      fmt::format("{} bytes exceed the limit of {} for one request; use multipart upload", size, kMaxUploadSize));
}

}  // namespace

Response make_xml_response(const XmlWriter& xml) {
  Response response{.body = xml.serialize()};
  response.head.add_field("Content-Type", "application/xml");
  return response;
}

Task<Status> Operation::translate_lookup_error(Status status, const ObjectName& name) {
  if (!absl::IsNotFound(status)) co_return status;
  status = co_await buckets.check_bucket(store, name.bucket);
  co_return status.ok() ? make_error(kNoSuchKey, "the key does not exist") : status;
}

Task<Result<Bytes>> Operation::read_small_body(Result<ChecksumRequest> checksum) {
  if (!checksum.ok()) co_return checksum.status();
  Result<RequestBody> body = RequestBody::create(exchange, request, identity, digests, *checksum);
  if (!body.ok()) co_return body.status();
  if (body->get_size() > kMaxXmlBodySize) {
    co_return make_error(kMaxMessageLengthExceeded,
                         fmt::format("the body has {} bytes; the limit is {}", body->get_size(), kMaxXmlBodySize));
  }
  if (Status status = co_await store.reserve_buffer(body->get_size()); !status.ok()) co_return status;
  Result<Bytes> data = co_await body->read_exactly(body->get_size());
  if (!data.ok()) co_return data;
  ContentHasher hasher(digests, md5_batcher, checksum->algorithm);
  co_await hasher.update(*data, identity.tenant);
  if (Status status = body->finish(hasher.finish()); !status.ok()) co_return status;
  co_await store.wait_for_cpu(kXmlCostPerByte * static_cast<int>(data->size()));
  co_return data;
}

Task<Result<StoredContent>> Operation::store_body(Bytes key, ChecksumRequest checksum,
                                                  std::optional<Version> expected_version) {
  if (!request.get_head().content_length && !request.get_head().chunked) {
    co_return make_error(kMissingContentLength, "the request needs Content-Length");
  }
  ContentHasher hasher(digests, md5_batcher, checksum.algorithm);
  Result<RequestBody> body = RequestBody::create(exchange, request, identity, digests, std::move(checksum));
  if (!body.ok()) co_return body.status();
  if (Status status = check_upload_size(body->get_size()); !status.ok()) co_return status;
  auto writer = co_await store.write_content(std::move(key), *body, hasher, expected_version);
  if (!writer.ok()) co_return writer.status();
  StoredContent content{std::move(*writer), body->get_size(), hasher.finish()};
  if (Status status = body->finish(content.digests); !status.ok()) co_return status;
  co_return content;
}

Task<Result<StoredContent>> Operation::store_copy(Bytes key, ObjectStream& source, std::optional<Algorithm> algorithm,
                                                  std::optional<Version> expected_version) {
  const std::uint64_t size = source.get_size();
  if (Status status = check_upload_size(size); !status.ok()) co_return status;
  if (size > kStripeSize && !store.has_client_deadline()) heartbeat.start_sending();
  ContentHasher hasher(digests, md5_batcher, algorithm);
  auto writer = co_await store.write_content(std::move(key), source, hasher, expected_version);
  if (!writer.ok()) co_return writer.status();
  co_return StoredContent{std::move(*writer), size, hasher.finish()};
}

Result<ObjectName> Operation::get_copy_source() const {
  std::string_view query = request.find_field("x-amz-copy-source").value_or("");
  // Unlike in a request's path, a "+" is a space.
  const std::optional<std::string> path = http::decode_query_component(http::consume_token(query, '?'));
  if (!query.empty() && query != "versionId=null") return make_error(kNotImplemented, "versioning is not supported");
  Result<ObjectName> name = parse_object_name(path.value_or(""));
  if (name.ok() && name->key.empty()) {
    return make_error(kInvalidArgument, "x-amz-copy-source must be a percent-encoded BUCKET/KEY");
  }
  return name;
}

Task<Result<std::unique_ptr<ObjectStream>>> Operation::open_copy_source() {
  const Result<ObjectName> name = get_copy_source();
  if (!name.ok()) co_return name.status();
  const auto select_range = [&](const ObjectMetadata& metadata) -> Result<std::optional<ByteRange>> {
    if (evaluate_conditions(request, "x-amz-copy-source-", metadata) != Condition::kSatisfied) {
      return make_error(kPreconditionFailed, "a condition on the copy source does not hold");
    }
    return get_copy_range(request, metadata.size);
  };
  auto stream = co_await ObjectStream::open(store, make_object_key(*name), select_range);
  if (!stream.ok()) co_return co_await translate_lookup_error(stream.status(), *name);
  co_return stream;
}

void Operation::add_owner(XmlElement parent, const char* element_name) const {
  parent.add_element(element_name).add_text("ID", identity.tenant_name).add_text("DisplayName", identity.tenant_name);
}

}  // namespace tierq::s3
