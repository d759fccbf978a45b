#include "server/s3/current_object.h"

namespace tierq::s3 {

Task<Result<CurrentObject>> read_current_object(TenantStore& store, const ObjectName& name) {
  const Result<Record> record = co_await store.head_object(make_object_key(name));
  if (absl::IsNotFound(record.status())) co_return CurrentObject{};
  if (!record.ok()) co_return record.status();
  Result<ObjectMetadata> metadata = decode_stored<ObjectMetadata>(record->metadata);
  if (!metadata.ok()) co_return metadata.status();
  co_return CurrentObject{record->get_rank(), std::move(*metadata)};
}

}  // namespace tierq::s3
