#include "scheduling/share/rate_limit/claim_log.h"

#include "base/codec.h"
#include "runtime/storage_keys.h"

namespace tierq::share {
namespace {

// A gateway's entries are overwritten in rotation, and entry 0 is always a snapshot. Replay skips the entries that are
// left from before it, by their sequences.
constexpr std::uint8_t kEntryCount = 64;

Bytes make_group_key(GroupId group) { return make_storage_key(KeySpace::kLimitClaims, group); }

Bytes make_entry_key(GroupId group, GatewayId gateway, std::uint8_t index) {
  return make_storage_key(KeySpace::kLimitClaims, group, gateway, index);
}

}  // namespace

std::optional<ClaimTable> ClaimLog::load_table(Epoch join_epoch, TimePoint now, Duration broker_lease) {
  const Bytes group_key = make_group_key(group_);
  const Result<std::optional<Bytes>> stored_epoch = storage_.get(group_key);
  if (!stored_epoch.ok() || *stored_epoch != wire::encode(join_epoch)) return std::nullopt;
  ClaimTable table;
  bool is_valid = true;
  const auto replay_entry = [&](std::string_view key, std::string_view value) {
    const std::optional<ClaimChanges> changes = wire::decode<ClaimChanges>(value);
    key.remove_prefix(group_key.size());
    is_valid = changes && key.size() > sizeof(GatewayId) &&
               table.write_claims(consume_key_part<GatewayId>(key), *changes, now, broker_lease).ok();
    return is_valid;
  };
  const Status status = storage_.scan(get_successor(group_key), get_prefix_end(group_key), replay_entry);
  return status.ok() && is_valid ? std::optional(std::move(table)) : std::nullopt;
}

WriteBatch ClaimLog::stage_erasure() {
  next_indexes_.clear();
  WriteBatch batch;
  batch.erase_range(make_group_key(group_), get_prefix_end(make_group_key(group_)));
  return batch;
}

void ClaimLog::store_table(Epoch join_epoch, const ClaimTable& table) {
  WriteBatch batch = stage_erasure();
  batch.put(make_group_key(group_), wire::encode(join_epoch));
  for (const GatewayId gateway : table.list_gateways()) {
    batch.put(make_entry_key(group_, gateway, 0), wire::encode(table.get_all_changes(gateway)));
  }
  write_batch(std::move(batch));
}

void ClaimLog::erase_table() { write_batch(stage_erasure()); }

void ClaimLog::append_changes(GatewayId gateway, const ClaimChanges& changes, const ClaimTable& table) {
  std::uint8_t& index = next_indexes_[gateway];
  WriteBatch batch;
  batch.put(make_entry_key(group_, gateway, index),
            index == 0 ? wire::encode(table.get_all_changes(gateway)) : wire::encode(changes));
  index = (index + 1) % kEntryCount;
  write_batch(std::move(batch));
}

void ClaimLog::erase_gateway(GatewayId gateway) {
  next_indexes_.erase(gateway);
  WriteBatch batch;
  for (std::uint8_t index = 0; index < kEntryCount; ++index) batch.erase(make_entry_key(group_, gateway, index));
  write_batch(std::move(batch));
}

void ClaimLog::write_batch(WriteBatch batch) {
  pending_callbacks_.emplace_back();
  storage_.write(std::move(batch), [this](const Status& status) {
    status_.Update(status);
    std::vector<Storage::WriteCallback> callbacks = std::move(pending_callbacks_.front());
    pending_callbacks_.pop_front();
    for (Storage::WriteCallback& callback : callbacks) callback(status_);
  });
}

void ClaimLog::call_when_durable(Storage::WriteCallback callback) {
  if (pending_callbacks_.empty()) {
    callback(status_);
  } else {
    pending_callbacks_.back().push_back(std::move(callback));
  }
}

}  // namespace tierq::share
