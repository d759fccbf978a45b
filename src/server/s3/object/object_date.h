#pragma once

#include <chrono>
#include <vector>

#include "server/s3/schema.h"

// The dates of an object. Its Last-Modified must tell it from the key's earlier versions, and sync tools need the start
// of its write. docs/developers/s3-format.md has the rules.
namespace tierq::s3 {

// The value of Last-Modified.
std::chrono::sys_seconds get_modification_second(const ObjectMetadata& metadata);

// The latest date that this version or an earlier one may have had.
std::chrono::sys_seconds get_latest_second(const ObjectMetadata& metadata);

// The LastModified of a listing.
Duration get_listed_time(const ObjectMetadata& metadata);

// Wall times of a write.
struct WriteTimes {
  Duration start_time{};  // Of its request or upload.
  Duration commit_time{};
};

// Dates an object that replaces `replaced`, which may be a tombstone. The date differs from that of every version up to
// `replaced` that was committed in an earlier second, and a multipart object's also from that of `replaced`.
// Requires `metadata.part_count`.
void set_object_date(ObjectMetadata& metadata, WriteTimes times, const Record& replaced, bool is_upgrade_finalized);

// Lifecycle rules count from the date of an object or upload plus this lag. `fields` are those of its metadata.
void set_clock_lag(std::vector<Parameter>& fields, Duration lag);
Duration get_clock_lag(const std::vector<Parameter>& fields);

// The metadata for the tombstone of `deleted`, at the wall time `now`. It passes the key's dates on.
Bytes make_deleted_object_metadata(const Record& deleted, Duration now);

}  // namespace tierq::s3
