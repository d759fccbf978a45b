#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "control/client/cluster_access.h"
#include "control/client/feed.h"
#include "control/placement/tenant.h"
#include "net/rpc/client.h"

namespace tierq {

// Keeps a gateway's copy of the tenant table current.
class TenantClient {
 public:
  // `on_change` runs for every tenant that is added or changed, and with a null pointer for one that is removed.
  TenantClient(rpc::Client& client, const ClusterAccess& access,
               std::function<void(TenantId, const Tenant*)> on_change);
  ~TenantClient();

  // True once the first complete table has arrived, except while the controllers report a rollback of their state.
  [[nodiscard]] bool is_loaded() const;

  // The first table has every change that was acknowledged before this time. It is `TimePoint::min()` unless that table
  // came from a leader: a follower that is cut off from the consensus store serves one of any age.
  [[nodiscard]] TimePoint get_leader_time() const;

  [[nodiscard]] std::uint64_t get_version() const;

  // `listener` runs after every new version, also one that changes no tenant.
  void set_version_listener(std::function<void()> listener);

  [[nodiscard]] const FeedCursor& get_cursor() const;

  // For an update from another source than the controllers. Returns true if the cursor advanced.
  bool apply_update(const FeedUpdate& update);

  // These return null if there is no such tenant. The pointer is invalid after a suspension.
  [[nodiscard]] const Tenant* find_tenant(TenantId id) const;
  [[nodiscard]] const Tenant* find_by_name(std::string_view name) const;
  [[nodiscard]] const Tenant* find_by_access_key(std::string_view access_key) const;

  // The version of the feed's attachment. It is 0 until the quotas arrive.
  [[nodiscard]] std::uint64_t get_quota_version() const;

  // In stored bytes. Returns no value if the tenant has no quota.
  [[nodiscard]] std::optional<std::uint64_t> find_quota(TenantId id) const;

  [[nodiscard]] std::vector<TenantId> list_tenant_ids() const;

 private:
  class Table;

  std::unique_ptr<Table> table_;
};

}  // namespace tierq
