#include "server/s3/object/object_date.h"

#include <algorithm>
#include <optional>
#include <string>

#include "net/http/text.h"
#include "storage/store/collection_entry.h"

namespace tierq::s3 {
namespace {

// How far a date may be advanced beyond the commit.
constexpr Duration kMaxAdvance = 1s;

std::chrono::sys_seconds get_second(Duration time) { return std::chrono::floor<std::chrono::seconds>(WallTime(time)); }

std::optional<std::uint64_t> find_number(const std::vector<Parameter>& fields, std::string_view name) {
  const auto field = std::ranges::find(fields, name, &Parameter::name);
  return field == fields.end() ? std::nullopt : http::parse_unsigned(field->value);
}

// Yields the default value if the key has had no object.
ObjectMetadata decode_dates(const Record& record) {
  return decode_stored<ObjectMetadata>(remove_credit(record.metadata)).value_or(ObjectMetadata());
}

// A time without a fraction was advanced by `set_object_date`, and may be from a commit in the second before.
bool is_advanced(const ObjectMetadata& metadata) {
  return metadata.modification_time == get_modification_second(metadata).time_since_epoch();
}

// A write or delete can also replace a version that it has not seen: that of a concurrent write, or one whose tombstone
// is gone. Such a version may have any date up to `now`.
void add_replaced_date(ObjectMetadata& metadata, const ObjectMetadata& replaced, Duration now) {
  const auto latest = std::max(get_latest_second(replaced), get_second(now));
  if (latest <= get_modification_second(metadata)) return;
  metadata.fields.push_back({std::string(kReplacedDateField), std::to_string(latest.time_since_epoch().count())});
}

}  // namespace

std::chrono::sys_seconds get_modification_second(const ObjectMetadata& metadata) {
  return get_second(metadata.modification_time);
}

std::chrono::sys_seconds get_latest_second(const ObjectMetadata& metadata) {
  const std::chrono::seconds replaced_date(find_number(metadata.fields, kReplacedDateField).value_or(0));
  return std::max(get_modification_second(metadata), std::chrono::sys_seconds(replaced_date));
}

Duration get_listed_time(const ObjectMetadata& metadata) {
  const std::optional<std::uint64_t> start_time = find_number(metadata.fields, kStartTimeField);
  return start_time ? Duration(static_cast<Duration::rep>(*start_time)) : metadata.modification_time;
}

void set_object_date(ObjectMetadata& metadata, WriteTimes times, const Record& replaced, bool is_upgrade_finalized) {
  const auto [start_time, now] = times;
  const ObjectMetadata previous = decode_dates(replaced);
  const auto previous_second = get_modification_second(previous);
  // A gateway of 0.7.0 would send the field of the start to its clients. Without it, a later date would mislead syncs.
  const auto last_used_second = is_upgrade_finalized ? get_latest_second(previous) : previous_second;
  const Duration earliest_time = std::min<Duration>(last_used_second.time_since_epoch() + 1s, now);
  metadata.modification_time = get_second(earliest_time) > get_second(start_time) ? earliest_time : start_time;

  const bool needs_own_date = metadata.part_count > 0 || is_advanced(previous);
  if (needs_own_date && previous_second >= get_second(now) && previous_second <= get_second(now + kMaxAdvance))
    metadata.modification_time = get_second(now + kMaxAdvance).time_since_epoch();

  // A copy has the fields of its source.
  std::erase_if(metadata.fields, [](const Parameter& field) {
    return field.name == kReplacedDateField || field.name == kStartTimeField;
  });
  add_replaced_date(metadata, previous, now);
  if (is_upgrade_finalized && metadata.modification_time > start_time)
    metadata.fields.push_back({std::string(kStartTimeField), std::to_string(start_time.count())});
}

void set_clock_lag(std::vector<Parameter>& fields, Duration lag) {
  std::erase_if(fields, [](const Parameter& field) { return field.name == kClockLagField; });
  if (lag > 0s) fields.push_back({std::string(kClockLagField), std::to_string(lag / 1s)});
}

Duration get_clock_lag(const std::vector<Parameter>& fields) {
  return std::chrono::seconds(find_number(fields, kClockLagField).value_or(0));
}

Bytes make_deleted_object_metadata(const Record& deleted, Duration now) {
  const ObjectMetadata previous = decode_dates(deleted);
  // The collector tells a deleted multipart object from a replaced one by its upload id.
  ObjectMetadata tombstone{.modification_time = previous.modification_time,
                           .part_count = previous.part_count,
                           .upload_id = previous.part_count > 0 ? previous.upload_id : UniqueId()};
  add_replaced_date(tombstone, previous, now);
  return encode_stored(tombstone);
}

}  // namespace tierq::s3
