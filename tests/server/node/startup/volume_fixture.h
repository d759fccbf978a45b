#pragma once

#include "base/codec.h"
#include "runtime/storage_keys.h"
#include "server/node/cluster_fixture.h"

namespace tierq {

// Makes the records whose keys end with `key_suffix` unconfirmed, as they are between the two rounds of a commit, and
// as version 0.6.0 stores them.
inline void clear_confirmations(Simulator& simulator, SimDisk& volume, std::string_view key_suffix = {}) {
  WriteBatch batch;
  const auto clear_flag = [&](std::string_view key, std::string_view value) {
    std::optional<Record> record = wire::decode<Record>(value);
    if (record && key.ends_with(key_suffix) && std::exchange(record->is_confirmed, false))
      batch.put(Bytes(key), wire::encode(*record));
    return true;
  };
  const Bytes prefix = make_storage_key(KeySpace::kRecord);
  EXPECT_TRUE(SimStorage(simulator.get_supervisor(), volume).scan(prefix, get_prefix_end(prefix), clear_flag).ok());
  const auto erase_entry = [&](std::string_view key, std::string_view /*value*/) {
    if (key.ends_with(key_suffix)) batch.erase(Bytes(key));
    return true;
  };
  const Bytes begin = make_storage_key(KeySpace::kConfirmation);
  EXPECT_TRUE(SimStorage(simulator.get_supervisor(), volume).scan(begin, get_prefix_end(begin), erase_entry).ok());
  EXPECT_TRUE(volume.apply_batch(batch).ok());
}

// A cluster that repairs and collects soon after a node has lost its volume.
class VolumeFixture : public ClusterFixture {
 protected:
  void start_nodes(std::size_t node_count) {
    config_.node_count = node_count;
    config_.controller.out_timeout = 2s;
    shorten_collection();
    start_cluster();
  }
};

}  // namespace tierq
