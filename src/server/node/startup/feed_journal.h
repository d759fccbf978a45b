#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <optional>

#include "control/client/cluster_access.h"
#include "control/client/recovery_messages.h"
#include "runtime/storage.h"

namespace tierq {

// A durable copy of one feed in a node's storage: a snapshot, and the updates after it. The tenant table holds keys, so
// its entries are encrypted with a key from the cluster secret, and a stray disk discloses none of them.
class FeedJournal {
 public:
  FeedJournal(control::FeedKind kind, const ClusterAccess& access, Runtime& runtime, Storage& storage)
      : kind_(kind), access_(access), runtime_(runtime), storage_(storage) {}

  // Passes the stored updates to `apply_update`. Fails at the first that cannot be read. Call once, before any save.
  Status load_updates(absl::FunctionRef<void(const FeedUpdate&)> apply_update);

  // Writes what `source` has gained since the last call. Every later write of the storage is durable only after it.
  // `on_durable` runs if there was something to write, and the write has succeeded. `stage_more` may add to that write.
  void save_updates(FeedSource& source, std::function<void(const FeedCursor&)> on_durable = nullptr,
                    const std::function<void(WriteBatch&)>& stage_more = nullptr);

  // The cursor of the last save of the tenant table. It is not encrypted, so it outlasts a change of the secret.
  [[nodiscard]] std::optional<FeedCursor> load_cursor() const;

 private:
  [[nodiscard]] Bytes make_key(std::uint32_t index) const;
  [[nodiscard]] Bytes make_cursor_key() const;
  std::size_t stage_update(WriteBatch& batch, const FeedUpdate& update);
  [[nodiscard]] std::optional<FeedUpdate> decode_update(std::string_view value) const;

  control::FeedKind kind_;
  const ClusterAccess& access_;
  Runtime& runtime_;
  Storage& storage_;
  FeedCursor cursor_;  // Of the last save. The first writes a snapshot, which also applies a new cluster secret.
  std::uint64_t attachment_version_ = 0;  // Of the last save.
  std::uint32_t entry_count_ = 0;
  std::size_t snapshot_size_ = 0;
  std::size_t updates_size_ = 0;
};

}  // namespace tierq
