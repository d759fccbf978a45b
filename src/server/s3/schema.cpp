#include "server/s3/schema.h"

#include <algorithm>

#include "net/http/text.h"

namespace tierq::s3 {
namespace {

constexpr std::size_t kIdSize = 32;

}  // namespace

std::string format_id(UniqueId id) { return fmt::format("{:016x}{:016x}", id.time, id.random); }

std::optional<UniqueId> parse_id(std::string_view text) {
  if (text.size() != kIdSize) return std::nullopt;
  const auto time = http::parse_unsigned(text.substr(0, kIdSize / 2), 16);
  const auto random = http::parse_unsigned(text.substr(kIdSize / 2), 16);
  if (!time || !random) return std::nullopt;
  return UniqueId{*time, *random};
}

std::optional<Duration> get_bucket_creation_time(const ObjectMetadata& metadata) {
  std::uint64_t time = metadata.upload_id.time;
  if (metadata.part_count > 0) {
    const auto field = std::ranges::find(metadata.fields, kBucketCreationTimeField, &Parameter::name);
    time = field == metadata.fields.end() ? 0 : http::parse_unsigned(field->value).value_or(0);
  }
  if (time == 0) return std::nullopt;
  return Duration(static_cast<Duration::rep>(time));
}

void set_bucket_creation_time(ObjectMetadata& metadata, Duration creation_time) {
  std::erase_if(metadata.fields, [](const Parameter& field) { return field.name == kBucketCreationTimeField; });
  if (metadata.part_count > 0) {
    metadata.fields.push_back({std::string(kBucketCreationTimeField), std::to_string(creation_time.count())});
  } else {
    metadata.upload_id = {.time = static_cast<std::uint64_t>(creation_time.count())};
  }
}

Bytes make_bucket_key(std::string_view bucket) { return Bytes(kBucketKeyPrefix).append(bucket); }

Bytes make_deleted_bucket_key(std::string_view bucket) { return Bytes(kDeletedBucketKeyPrefix).append(bucket); }

Bytes make_object_key(const ObjectName& name) { return kObjectKeyPrefix + name.bucket + '/' + name.key; }

ObjectName parse_object_key(std::string_view key) {
  key.remove_prefix(sizeof(kObjectKeyPrefix));
  ObjectName name;
  name.bucket = http::consume_token(key, '/');
  name.key = key;
  return name;
}

Bytes make_upload_key_prefix(std::string_view bucket) { return fmt::format("{}{}/", kUploadKeyPrefix, bucket); }

Bytes make_upload_key(const ObjectName& name, UniqueId upload_id) {
  return make_upload_key_prefix(name.bucket) + name.key + '\0' + format_id(upload_id);
}

Result<UploadKey> parse_upload_key(std::string_view key) {
  key.remove_prefix(std::min(key.size(), kUploadKeyPrefix.size()));
  ObjectName name;
  name.bucket = http::consume_token(key, '/');
  name.key = http::consume_token(key, '\0');
  const auto upload_id = parse_id(key);
  if (!upload_id) return absl::DataLossError("a stored upload key is malformed");
  return UploadKey{std::move(name), *upload_id};
}

Bytes make_part_key_prefix(UniqueId upload_id) { return fmt::format("{}{}/", kPartKeyPrefix, format_id(upload_id)); }

Bytes make_part_key(const PartKey& part) {
  return fmt::format("{}{:05}/{}", make_part_key_prefix(part.upload_id), part.part_number, format_id(part.attempt_id));
}

std::vector<Bytes> make_part_keys(UniqueId upload_id, const Manifest& manifest) {
  std::vector<Bytes> keys;
  keys.reserve(manifest.size());
  for (const ManifestEntry& part : manifest)
    keys.push_back(make_part_key({upload_id, part.part_number, part.attempt_id}));
  return keys;
}

Result<PartKey> parse_part_key(std::string_view key) {
  key.remove_prefix(std::min(key.size(), kPartKeyPrefix.size()));
  const auto upload_id = parse_id(http::consume_token(key, '/'));
  const auto part_number = http::parse_unsigned(http::consume_token(key, '/'));
  const auto attempt_id = parse_id(key);
  if (!upload_id || !part_number || !attempt_id) return absl::DataLossError("a stored part key is malformed");
  return PartKey{*upload_id, static_cast<std::uint16_t>(*part_number), *attempt_id};
}

Bytes get_prefix_end(std::string_view prefix) {
  Bytes end(prefix.substr(0, prefix.find_last_not_of('\xff') + 1));
  end.back() = static_cast<char>(static_cast<unsigned char>(end.back()) + 1);
  return end;
}

std::string format_etag(std::string_view md5, std::uint32_t part_count) {
  if (part_count == 0) return '"' + encode_hex(md5) + '"';
  return fmt::format("\"{}-{}\"", encode_hex(md5), part_count);
}

}  // namespace tierq::s3
