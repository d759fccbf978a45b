#pragma once

#include <functional>

#include "control/client/feed_sinks.h"
#include "control/client/feed_watcher.h"

namespace tierq {

// A node's copy of the tenant table, which it follows at the controllers and can serve to other readers.
class TenantReplica {
 public:
  // `on_change` runs after every change of the table or of its attachment, the quotas.
  TenantReplica(ControllerLink& link, std::function<void()> on_change);

  // Returns true if the cursor advanced.
  bool apply_update(const FeedUpdate& update);

  void set_prepared_incarnation(const PreparedIncarnation& prepared) { reader_.set_prepared_incarnation(prepared); }

  FeedSource& get_feed() { return source_; }
  [[nodiscard]] const TenantTable& get_table() const { return sink_.table; }

 private:
  std::function<void()> on_change_;
  TenantSink sink_;
  FeedReader reader_;
  FeedSource source_;
  FeedWatcher<control::WatchTenants> watcher_;
};

}  // namespace tierq
