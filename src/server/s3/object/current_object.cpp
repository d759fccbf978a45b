#include "server/s3/object/current_object.h"

#include "server/s3/bucket/bucket_cache.h"

namespace tierq::s3 {

Task<Result<CurrentObject>> read_current_object(TenantStore& store, const ObjectName& name) {
  Result<Record> record = co_await store.head_object(make_object_key(name));
  // The uploads of a deleted bucket have to be closed, whatever their keys hold.
  if (is_missing_bucket_error(record.status())) {
    const auto reader = co_await store.open_unchecked_object(make_object_key(name), ReadIntent::kRecord);
    record = reader.ok() ? Result<Record>((*reader)->get_record()) : reader.status();
  }
  if (absl::IsNotFound(record.status())) co_return CurrentObject{};
  if (!record.ok()) co_return record.status();
  Result<ObjectMetadata> metadata = decode_stored<ObjectMetadata>(record->metadata);
  if (!metadata.ok()) co_return metadata.status();
  co_return CurrentObject{record->get_rank(), std::move(*metadata)};
}

}  // namespace tierq::s3
