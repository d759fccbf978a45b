#pragma once

#include <optional>

#include "server/s3/tenant_store.h"

namespace tierq::s3 {

// An object's key as one read found it.
struct CurrentObject {
  Rank rank;                               // The default value if the key does not exist.
  std::optional<ObjectMetadata> metadata;  // Set if it does.

  [[nodiscard]] bool is_result_of(UniqueId upload_id) const {
    return metadata && metadata->part_count > 0 && metadata->upload_id == upload_id;
  }
};

Task<Result<CurrentObject>> read_current_object(TenantStore& store, const ObjectName& name);

}  // namespace tierq::s3
