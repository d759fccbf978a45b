#pragma once

#include "scheduling/resources/tenant_budget.h"
#include "storage/protocol/loss_detector.h"
#include "storage/protocol/record_writer.h"
#include "storage/protocol/shard_reader.h"
#include "storage/protocol/shard_writer.h"

namespace tierq {

// Counts what the nodes hold of one record, and writes what it lacks for an acknowledgement. Each call is one attempt,
// and yields the disks on which its count relies. The arguments must outlive the task.
class StripeRestorer {
 public:
  StripeRestorer(MapClient& maps, ShardReader& reader, ShardWriter& writer, RecordWriter& records);

  // Makes each stripe of `record` have all shards but one on distinct nodes, and adds their locations to `record`.
  Task<Result<DiskList>> restore_shards(const Bytes& key, Record& record, IoContext context);

  // Does the same for the committed `version` of `key`, and makes a commit quorum hold its record with those locations.
  // Fails with kDataLoss if `key` has another version.
  Task<Result<DiskList>> restore_committed_record(const Bytes& key, Version version, IoContext context);

  [[nodiscard]] MapClient& get_maps() const { return maps_; }
  [[nodiscard]] const LateNodeReporter& get_late_nodes() const { return writer_.get_late_nodes(); }

 private:
  Task<Result<StoredShards>> restore_stripe(StripeRef stripe, IoContext context);

  MapClient& maps_;
  ShardReader& reader_;
  ShardWriter& writer_;
  RecordWriter& records_;
  TenantBudget buffers_;
};

}  // namespace tierq
