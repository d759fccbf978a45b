#pragma once

#include "control/client/tenant_table.h"
#include "net/rpc/server.h"
#include "server/node/node_state.h"
#include "server/node/service/lease_revocations.h"
#include "server/node/service/listing_queue.h"
#include "server/node/service/lookup_queue.h"
#include "server/node/service/shard_service.h"
#include "server/node/service/version_allocations.h"
#include "storage/protocol/messages.h"

namespace tierq {

// A member's side of the record protocol: it votes on reads and commits, and serves listings.
class RecordService {
 public:
  RecordService(NodeState node, ShardService& shards, Collector& collector, const TenantTable& tenants,
                rpc::Server& server);

 private:
  void serve_lookup(ReadRecord&& request, rpc::Responder<ReadRecord> responder, Duration queue_wait);
  void serve_fence(ReadRecord&& request, rpc::Responder<ReadRecord> responder);

  // `cached_record` is null, or the record in the cache of the node's membership in the group of `location`.
  void answer_lookup(const ReadRecord& request, const KeyLocation& location, const Record* cached_record,
                     const rpc::Responder<ReadRecord>& responder, Duration queue_wait);
  Status read_record(const ReadRecord& request, const KeyLocation& location, const Record* cached_record,
                     ReadRecord::Reply& reply);
  Status read_joining_record(const ReadRecord& request, ReadRecord::Reply& reply);
  void release_replaced_shards(const CommitRecord& request);
  void commit_record(CommitRecord request, rpc::Responder<CommitRecord> responder);

  [[nodiscard]] std::optional<Bytes> find_uncached_key(std::string_view key) const;
  [[nodiscard]] Result<Membership*> find_voter(GroupId group, Epoch group_epoch) const;
  // With `accepts_joining`, a joining member counts as a voter too.
  [[nodiscard]] Result<Membership*> find_key_voter(std::string_view key, Epoch group_epoch, bool accepts_joining) const;
  [[nodiscard]] Status check_committable(const CommitRecord& request, Version latest) const;

  NodeState node_;
  ShardService& shards_;
  Collector& collector_;
  VersionAllocations claims_;
  const TenantTable& tenants_;
  LookupQueue spare_lookups_{node_.runtime};
  ListingQueue listings_{node_};
  LeaseRevocations revocations_;
};

}  // namespace tierq
