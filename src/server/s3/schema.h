#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/codec.h"
#include "server/s3/request/checksum.h"
#include "storage/store/record.h"

// How S3 entities are stored in a tenant's key space. docs/developers/s3-format.md describes it. Every later release
// must read these formats: to change a structure, add a format version.
namespace tierq::s3 {

inline constexpr char kFormatVersion = 1;

// Identifies an upload, or one attempt to upload a part. The time only orders ids.
struct UniqueId {
  std::uint64_t time = 0;
  std::uint64_t random = 0;

  friend auto operator<=>(const UniqueId&, const UniqueId&) = default;
};

// 32 hexadecimal digits, which sort like the ids.
std::string format_id(UniqueId id);
std::optional<UniqueId> parse_id(std::string_view text);

// Times are durations since the Unix epoch.
struct BucketMetadata {
  Duration creation_time{};
  std::string location;
  wire::Format4Marker format4_marker;
  Epoch deletion_epoch = 0;  // Of the tombstone that this bucket has replaced. Set only in a group that was abandoned.
};

struct ObjectMetadata {
  std::uint64_t size = 0;
  Duration modification_time{};
  Bytes md5;  // Of the content, or of the parts' MD5s.
  std::optional<Checksum> checksum;
  std::vector<Parameter> fields;  // User metadata and header fields such as Content-Type.
  std::uint32_t part_count = 0;   // If not 0, the stored content is a `Manifest`.
  UniqueId upload_id;             // Without parts, it holds the bucket's creation time instead.
};

// Yields no value for an object of version 0.5.0 or earlier.
std::optional<Duration> get_bucket_creation_time(const ObjectMetadata& metadata);

// Call after setting `metadata.part_count`.
void set_bucket_creation_time(ObjectMetadata& metadata, Duration creation_time);

// The elements of `ObjectMetadata::fields` with this prefix are not sent.
inline constexpr std::string_view kInternalFieldPrefix = "x-tierq-";

// Such an element. It has the latest date of the key's earlier versions, in seconds, if that may be after the object's
// own.
inline constexpr std::string_view kReplacedDateField = "x-tierq-replaced-date";

// Another such element. It has the start of an overtaken write, in nanoseconds, which listings show.
inline constexpr std::string_view kStartTimeField = "x-tierq-start-time";

// Another such element, also of an upload. It has the seconds by which the clock may have been behind at the start.
inline constexpr std::string_view kClockLagField = "x-tierq-clock-lag";

// Another such element, without a value. A multipart object has it if its completion had no precondition.
inline constexpr std::string_view kUnconditionalField = "x-tierq-unconditional";

// Another such element. It has the creation time of a multipart object's bucket, in nanoseconds.
inline constexpr std::string_view kBucketCreationTimeField = "x-tierq-bucket-creation-time";

struct ManifestEntry {
  std::uint16_t part_number = 0;
  UniqueId attempt_id;
  std::uint64_t size = 0;
  Bytes checksum;  // With the algorithm of the object's checksum. Empty if the object has none.
};

// In order of part number.
using Manifest = std::vector<ManifestEntry>;

struct UploadMetadata {
  Duration creation_time{};
  std::vector<Parameter> fields;
  std::optional<Algorithm> checksum_algorithm;
  bool full_object_checksum = false;
  wire::Format4Marker format4_marker;
  bool requires_pointers = false;  // An attempt of a part is invisible until a pointer names it.
};

// The decision to complete an upload. It holds all that another gateway needs to finish it.
struct Completion {
  ObjectMetadata object;
  Manifest manifest;
  Version base_version;        // Of the object that the manifest replaces. The default value if there is none.
  std::vector<Rank> attempts;  // Of the commits of the manifest that may have been sent, in order. Not empty.
};

// The content of an upload's key. Empty content stands for the default value.
struct UploadState {
  Duration age{};  // A lower bound, from monotonic clocks.
  std::optional<Completion> completion;
};

// Also the metadata of a completion marker.
struct PartMetadata {
  ObjectName object;
  Duration modification_time{};
  Bytes md5;
  std::optional<Checksum> checksum;
};

// A part is immutable: each attempt to upload it has a key of its own.
struct PartKey {
  UniqueId upload_id;
  std::uint16_t part_number = 0;
  UniqueId attempt_id;
};

// Marks a completion by version 0.5.0 or earlier, whose manifest may refer to any part of the upload, and may apply
// after the upload is closed. Sorts before the parts.
inline constexpr std::uint16_t kCompletionMarkerNumber = 0;

// The attempt id of the key that repeats the metadata of a part's current attempt. Sorts after the attempts.
inline constexpr UniqueId kPartPointerId{UINT64_MAX, UINT64_MAX};

inline constexpr std::string_view kBucketKeyPrefix = "b";
inline constexpr std::string_view kDeletedBucketKeyPrefix = "d";
inline constexpr char kObjectKeyPrefix = 'o';
inline constexpr std::string_view kPartKeyPrefix = "p";
inline constexpr std::string_view kUploadKeyPrefix = "u";

Bytes make_bucket_key(std::string_view bucket);
Bytes make_deleted_bucket_key(std::string_view bucket);
Bytes make_object_key(const ObjectName& name);
ObjectName parse_object_key(std::string_view key);

// An upload's key is the prefix for its bucket, the object key, a NUL and the upload id.
Bytes make_upload_key_prefix(std::string_view bucket);
Bytes make_upload_key(const ObjectName& name, UniqueId upload_id);

struct UploadKey {
  ObjectName name;
  UniqueId upload_id;
};

Result<UploadKey> parse_upload_key(std::string_view key);

Bytes make_part_key_prefix(UniqueId upload_id);
Bytes make_part_key(const PartKey& part);
std::vector<Bytes> make_part_keys(UniqueId upload_id, const Manifest& manifest);
Result<PartKey> parse_part_key(std::string_view key);

// The least key that is greater than every key with `prefix`, which must have a byte other than 0xff.
Bytes get_prefix_end(std::string_view prefix);

// With quotes.
std::string format_etag(std::string_view md5, std::uint32_t part_count = 0);

template <typename T>
Bytes encode_stored(const T& value) {
  Bytes output(1, kFormatVersion);
  wire::append_encoded(output, value);
  return output;
}

template <typename T>
Result<T> decode_stored(std::string_view input) {
  if (!input.starts_with(kFormatVersion)) return absl::InternalError("a stored S3 value has an unknown format version");
  std::optional<T> value = wire::decode<T>(input.substr(1));
  if (!value) return absl::DataLossError("a stored S3 value is malformed");
  return std::move(*value);
}

}  // namespace tierq::s3
