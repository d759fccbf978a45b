#pragma once

#include <optional>

#include "server/s3/request/digest.h"
#include "server/s3/request/md5_batcher.h"
#include "server/s3/request/request.h"
#include "server/s3/request/xml.h"

// The x-amz-checksum-* fields.
namespace tierq::s3 {

// A stored format.
struct Checksum {
  Algorithm algorithm = Algorithm::kCrc32;
  Bytes value;
  std::uint32_t composite_part_count = 0;  // If not 0, `value` is the checksum of that many parts' checksums.
};

// The checksum that a client asks for.
struct ChecksumRequest {
  std::optional<Algorithm> algorithm;
  std::optional<std::string> expected;  // As formatted by `format_checksum`. A trailer supplies it later.
  bool in_trailer = false;
};

Result<ChecksumRequest> parse_checksum_request(const Request& request);

// Returns the algorithm of a field name such as "x-amz-checksum-crc32".
std::optional<Algorithm> parse_checksum_field_name(std::string_view name);

// As in "ChecksumCRC32".
std::string get_checksum_element_name(Algorithm algorithm);

std::string format_checksum(const Checksum& checksum);
std::string_view get_checksum_type(const Checksum& checksum);

// `type` replaces the checksum's own type, as for a part of an object.
void add_checksum_fields(http::ResponseHead& head, const std::optional<Checksum>& checksum, std::string_view type = {});
void add_checksum_element(XmlElement parent, const std::optional<Checksum>& checksum);

struct ContentDigests {
  Bytes md5;
  std::optional<Checksum> checksum;
};

// Computes the MD5 for the ETag and an optional checksum.
class ContentHasher {
 public:
  ContentHasher(const DigestFactory& digests, Md5Batcher& batcher, std::optional<Algorithm> algorithm);

  Task<> update(std::string_view data, TenantId tenant);
  ContentDigests finish();

 private:
  Md5Batcher& batcher_;
  Md5 md5_;
  Algorithm algorithm_;
  std::optional<Digest> checksum_;
};

}  // namespace tierq::s3
