#pragma once

#include <vector>

#include "control/client/tenant_client.h"
#include "scheduling/policy/admission.h"
#include "server/gateway/object_service.h"
#include "server/gateway/write_combiner.h"
#include "storage/protocol/conditional_writer.h"
#include "storage/protocol/record_reader.h"
#include "storage/protocol/record_writer.h"
#include "storage/protocol/shard_reader.h"
#include "storage/protocol/shard_writer.h"

namespace tierq {

// One request's view of its tenant.
struct Requester {
  RequestContext context;
  IoClass io_class = IoClass::kSilver;
  OperationKind kind = OperationKind::kMetadata;
  TimePoint start_time;
};

// The stages that every request of a gateway passes through.
struct Pipeline {
  Pipeline(MapClient& map_client, std::unique_ptr<Admission> tenant_admission, UsageMeter& usage_meter);

  // Yields a null ticket for a preload.
  Task<Result<std::unique_ptr<Ticket>>> admit_request(const Requester& requester, Cost price, TimePoint deadline,
                                                      bool is_continuation) const;

  // Admits a delete, a head or a page of a listing.
  Task<Result<std::unique_ptr<Ticket>>> admit_metadata_request(const Requester& requester) const;

  // Admits and completes a request that needs no disk.
  Task<Status> charge_metadata_price(const Requester& requester) const;

  // The three steps of a write's record, plain or conditional as `context` says. `options` are those of a plain lookup.
  Task<Result<Record>> read_previous(const RequestContext& context, const Bytes& key, LookupOptions options);
  [[nodiscard]] Record make_record(const RequestContext& context, const Record& previous) const;  // A tombstone.
  Task<Status> commit_record(const Bytes& key, const Record& record, const Record& previous, TimePoint deadline);

  [[nodiscard]] const DiskProfile& get_profile() const { return maps.get_map().disk_profile; }

  MapClient& maps;
  Runtime& runtime;
  UsageMeter& meter;
  std::unique_ptr<Admission> admission;
  ErasureCode code;
  ShardReader shard_reader;
  ShardWriter shard_writer;
  RecordWriter record_writer;
  ConditionalWriter conditional_writer{maps, record_writer, shard_reader};
  WriteCombiner write_combiner;
};

// Ends a request that succeeded. Does nothing for a null ticket.
Task<Status> complete_ticket(std::unique_ptr<Ticket> ticket, TimePoint deadline);

}  // namespace tierq
