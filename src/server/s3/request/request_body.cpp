#include "server/s3/request/request_body.h"

#include <array>

#include "net/http/text.h"
#include "server/s3/request/error.h"

namespace tierq::s3 {
namespace {

bool is_streaming(std::string_view payload_hash, const Identity& identity) {
  if (!identity.chunk_verifier) return payload_hash == "STREAMING-UNSIGNED-PAYLOAD-TRAILER";
  return payload_hash == "STREAMING-AWS4-HMAC-SHA256-PAYLOAD" ||
         payload_hash == "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER";
}

}  // namespace

Result<RequestBody> RequestBody::create(http::Exchange& exchange, const Request& request, Identity& identity,
                                        const DigestFactory& digests, ChecksumRequest checksum) {
  RequestBody body(exchange);
  body.checksum_ = std::move(checksum);
  std::optional<std::uint64_t> size = request.get_head().content_length;
  if (!size && !request.get_head().chunked) size = 0;

  const std::string_view payload_hash = request.find_field("x-amz-content-sha256").value_or("UNSIGNED-PAYLOAD");
  if (is_streaming(payload_hash, identity)) {
    size = http::parse_unsigned(request.find_field("x-amz-decoded-content-length").value_or(""));
    ChunkVerifier* verifier = identity.chunk_verifier ? &*identity.chunk_verifier : nullptr;
    body.decoder_ = std::make_unique<ChunkDecoder>(exchange, digests, verifier);
  } else if (payload_hash.size() == 2 * get_digest_size(Algorithm::kSha256)) {
    body.sha256_ = digests.create_digest(Algorithm::kSha256);
    body.expected_sha256_ = http::to_lower_case(payload_hash);
  } else if (payload_hash != "UNSIGNED-PAYLOAD") {
    return make_error(kInvalidArgument, fmt::format("x-amz-content-sha256 has the unknown value \"{}\"", payload_hash));
  }
  if (!size) {
    return make_error(kMissingContentLength, "the request needs Content-Length or x-amz-decoded-content-length");
  }
  body.size_ = *size;

  if (const auto md5 = request.find_field("content-md5")) {
    body.expected_md5_ = decode_base64(*md5);
    if (!body.expected_md5_ || body.expected_md5_->size() != get_digest_size(Algorithm::kMd5)) {
      return make_error(kInvalidDigest, fmt::format("Content-MD5 \"{}\" is not 16 bytes in Base64", *md5));
    }
  }
  return body;
}

Task<Result<std::size_t>> RequestBody::read_some(std::span<char> buffer) {
  return decoder_ ? decoder_->read_some(buffer) : read_http_body(*exchange_, buffer);
}

Task<Result<Bytes>> RequestBody::read_exactly(std::size_t size) {
  Bytes data(size, '\0');
  std::span<char> unfilled = data;
  while (!unfilled.empty() && read_size_ < size_) {
    const Result<std::size_t> byte_count = co_await read_some(unfilled);
    if (!byte_count.ok()) co_return byte_count.status();
    // A form lowers its length when it finds the end of its file.
    if (!decoder_) size_ = exchange_->get_request().content_length.value_or(size_);
    if (*byte_count == 0 && read_size_ < size_) {
      co_return make_error(kIncompleteBody, fmt::format("the body is shorter than the declared {} bytes", size_));
    }
    if (sha256_) sha256_->update({unfilled.data(), *byte_count});
    unfilled = unfilled.subspan(*byte_count);
    read_size_ += *byte_count;
  }
  data.resize(size - unfilled.size());
  if (read_size_ == size_) {
    if (Status status = co_await read_end(); !status.ok()) co_return status;
  }
  co_return data;
}

Task<Status> RequestBody::read_end() {
  std::array<char, 1> excess{};
  const Result<std::size_t> excess_count = co_await read_some(excess);
  if (!excess_count.ok()) co_return excess_count.status();
  if (*excess_count > 0) {
    co_return make_error(kIncompleteBody, fmt::format("the body is longer than the declared {} bytes", size_));
  }

  Result<std::optional<Parameter>> trailer = std::nullopt;
  if (decoder_) trailer = co_await decoder_->read_trailer();
  if (!trailer.ok()) co_return trailer.status();
  const std::optional<Parameter>& field = *trailer;
  if (checksum_.in_trailer != field.has_value() ||
      (field && parse_checksum_field_name(field->name) != checksum_.algorithm)) {
    co_return make_error(kInvalidRequest, "the body's trailer is not the one that x-amz-trailer declares");
  }
  if (field) checksum_.expected = field->value;
  co_return absl::OkStatus();
}

Status RequestBody::finish(const ContentDigests& digests) {
  if (sha256_ && encode_hex(sha256_->finish()) != expected_sha256_) {
    return make_error(kContentSha256Mismatch, "x-amz-content-sha256 does not match the body");
  }
  if (expected_md5_ && *expected_md5_ != digests.md5) {
    return make_error(kBadDigest, "Content-MD5 does not match the body");
  }
  if (checksum_.expected && (!digests.checksum || format_checksum(*digests.checksum) != *checksum_.expected)) {
    return make_error(kBadDigest, fmt::format("the checksum \"{}\" does not match the body", *checksum_.expected));
  }
  return absl::OkStatus();
}

}  // namespace tierq::s3
