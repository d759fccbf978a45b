#include "server/s3/request/checksum.h"

#include "net/http/text.h"
#include "server/s3/request/error.h"

namespace tierq::s3 {
namespace {

constexpr std::string_view kFieldPrefix = "x-amz-checksum-";

}  // namespace

Result<ChecksumRequest> parse_checksum_request(const Request& request) {
  ChecksumRequest result;
  for (const http::Field& field : request.get_fields()) {
    std::optional<Algorithm> algorithm;
    if (field.name == "x-amz-trailer") {
      algorithm = parse_checksum_field_name(http::to_lower_case(field.value));
      result.in_trailer = true;
    } else if (field.name == "x-amz-sdk-checksum-algorithm" || field.name == "x-amz-checksum-algorithm") {
      algorithm = parse_algorithm(field.value);
    } else {
      algorithm = parse_checksum_field_name(field.name);
      if (!algorithm) continue;
      // A presigner that has no body signs the CRC32 of an empty one, which says nothing about the upload.
      const bool is_placeholder = algorithm == Algorithm::kCrc32 && field.value == "AAAAAA==" &&
                                  std::ranges::count(request.get_head().fields, field.name, &http::Field::name) == 0;
      if (!is_placeholder) result.expected = field.value;
    }
    if (!algorithm) return make_error(kNotImplemented, fmt::format("{}: {} is not supported", field.name, field.value));
    if (result.algorithm && result.algorithm != algorithm) {
      return make_error(kInvalidRequest, "the request names more than one checksum algorithm");
    }
    result.algorithm = algorithm;
  }
  return result;
}

std::optional<Algorithm> parse_checksum_field_name(std::string_view name) {
  if (!name.starts_with(kFieldPrefix)) return std::nullopt;
  return parse_algorithm(name.substr(kFieldPrefix.size()));
}

std::string get_checksum_element_name(Algorithm algorithm) {
  return fmt::format("Checksum{}", get_algorithm_name(algorithm));
}

std::string format_checksum(const Checksum& checksum) {
  if (checksum.composite_part_count == 0) return encode_base64(checksum.value);
  return fmt::format("{}-{}", encode_base64(checksum.value), checksum.composite_part_count);
}

std::string_view get_checksum_type(const Checksum& checksum) {
  return checksum.composite_part_count == 0 ? "FULL_OBJECT" : "COMPOSITE";
}

void add_checksum_fields(http::ResponseHead& head, const std::optional<Checksum>& checksum, std::string_view type) {
  if (!checksum) return;
  head.add_field(std::string(kFieldPrefix) + http::to_lower_case(get_algorithm_name(checksum->algorithm)),
                 format_checksum(*checksum));
  head.add_field("x-amz-checksum-type", type.empty() ? get_checksum_type(*checksum) : type);
}

void add_checksum_element(XmlElement parent, const std::optional<Checksum>& checksum) {
  if (checksum) parent.add_text(get_checksum_element_name(checksum->algorithm).c_str(), format_checksum(*checksum));
}

ContentHasher::ContentHasher(const DigestFactory& digests, Md5Batcher& batcher, std::optional<Algorithm> algorithm)
    : batcher_(batcher), algorithm_(algorithm.value_or(Algorithm::kMd5)) {
  if (algorithm) checksum_ = digests.create_digest(*algorithm);
}

Task<> ContentHasher::update(std::string_view data, TenantId tenant) {
  // MD5 takes milliseconds per stripe, so the event loop serves other requests between slices of this size.
  constexpr std::size_t kSliceSize = 128 * kKiB;
  for (std::size_t offset = 0; offset < data.size(); offset += kSliceSize) {
    const std::string_view slice = data.substr(offset, kSliceSize);
    co_await batcher_.update_hash(md5_, slice, tenant);
    if (checksum_) checksum_->update(slice);
  }
}

ContentDigests ContentHasher::finish() {
  ContentDigests digests{.md5 = md5_.finish()};
  if (checksum_) digests.checksum = Checksum{algorithm_, checksum_->finish()};
  return digests;
}

}  // namespace tierq::s3
