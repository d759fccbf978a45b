#pragma once

#include <vector>

#include "control/client/tenant_client.h"
#include "scheduling/policy/admission.h"
#include "server/gateway/object/object_service.h"
#include "server/gateway/object/quota_guard.h"
#include "server/gateway/stripe/quorum_gate.h"
#include "server/gateway/stripe/write_combiner.h"
#include "storage/protocol/conditional_writer.h"
#include "storage/protocol/record_reader.h"
#include "storage/protocol/record_space_check.h"
#include "storage/protocol/record_writer.h"
#include "storage/protocol/shard_reader.h"
#include "storage/protocol/shard_writer.h"
#include "tierq/qos/client_window.h"

namespace tierq {

// One request's view of its tenant.
struct Requester {
  RequestContext context;
  IoClass io_class = IoClass::kSilver;
  OperationKind kind = OperationKind::kMetadata;
  TimePoint start_time;
  bool has_more_stripes = false;  // Of a write: the object has tail stripes.
};

// One stripe of a request, or its one access to version records.
struct RequestStep {
  Cost price{};
  TimePoint deadline;
  std::uint64_t byte_count = 0;   // Real, not modeled.
  bool is_continuation = false;   // An earlier step of the request has been admitted, so this one is never refused.
  Duration commit_time{};         // As in `AdmissionRequest`.
  bool has_more_stripes = false;  // It is the first stripe of several.
};

// The stages that every request of a gateway passes through. A request is admitted, and gets its turn at the CPU,
// before it sends anything to a node.
struct Pipeline {
  Pipeline(MapClient& map_client, std::unique_ptr<Admission> tenant_admission, UsageMeter& usage_meter,
           CpuScheduler& cpu_scheduler, QuotaGuard& quota_guard);

  // Returns a busy status if a new request of `tenant` would only wait and then be refused.
  [[nodiscard]] Status check_queue_space(TenantId tenant, ClassIndex traffic_class) const;

  // The same for a request with `is_transfer_start`.
  [[nodiscard]] Status check_transfer_space(TenantId tenant, ClassIndex traffic_class) const;

  // Yields a null ticket for a preload.
  Task<Result<std::unique_ptr<Ticket>>> admit_request(const Requester& requester, RequestStep step) const;

  // The same for a later stripe. It extends `step.deadline` as `RequestContext::max_deadline` allows.
  Task<Result<std::unique_ptr<Ticket>>> admit_continuation(const Requester& requester, RequestStep& step) const;

  // Admits the write of a first or later stripe, once the group of its `key` can commit it.
  Task<Result<std::unique_ptr<Ticket>>> admit_write(const Requester& requester, RequestStep& step, const Bytes& key);

  // The time that a write with this `timeout` must have left to begin its commit.
  [[nodiscard]] Duration get_commit_time(Duration timeout) const;

  // Admits a delete or a head.
  Task<Result<std::unique_ptr<Ticket>>> admit_metadata_request(const Requester& requester) const;

  // Admits a read at the least price. Yields a null ticket if admission has to follow the lookup.
  Task<Result<std::unique_ptr<Ticket>>> admit_lookup(const Requester& requester) const;

  // Continues a read at its true price. `lookup_ticket` is the result of `admit_lookup`.
  Task<Result<std::unique_ptr<Ticket>>> admit_read(const Requester& requester, RequestStep step,
                                                   std::unique_ptr<Ticket> lookup_ticket) const;

  // The three steps of a write's record, plain or conditional as `context` says. `options` are those of a plain lookup.
  Task<Result<Lookup>> read_previous(const RequestContext& context, const Bytes& key, LookupOptions options);
  [[nodiscard]] Record make_record(const RequestContext& context, const Lookup& previous) const;  // A tombstone.
  Task<Status> commit_record(const Bytes& key, const Record& record, const Record& previous, TimePoint deadline,
                             const ShardRestorer* restore_shards, const Cancellation* cancellation,
                             const CommitPrecondition* precondition = nullptr);

  // Looks up `key` in a `StartWindow`. Call it directly after the admission.
  Task<Result<Lookup>> run_first_round(const Bytes& key, LookupOptions options) const;

  [[nodiscard]] const DiskProfile& get_profile() const { return maps.get_map().disk_profile; }

  MapClient& maps;
  Runtime& runtime;
  UsageMeter& meter;
  CpuScheduler& cpu;
  QuotaGuard& storage_quotas;
  std::unique_ptr<Admission> admission;
  ShardReader shard_reader;
  ShardWriter shard_writer;
  AcknowledgedWrites acknowledged_writes{maps};
  RecordWriter record_writer;
  RecordSpaceCheck record_space{maps};
  StripeRestorer stripe_restorer{maps, shard_reader, shard_writer, record_writer};
  ConditionalWriter conditional_writer{maps, record_writer, stripe_restorer};
  WriteCombiner write_combiner;
  qos::Latency commit_latency;
  QuorumGate quorum_gate{maps, *admission};

 private:
  Task<Result<std::unique_ptr<Ticket>>> acquire_ticket(const Requester& requester, const RequestStep& step,
                                                       bool is_price_estimated = false) const;
  void charge_price(const Requester& requester, const RequestStep& step, const Ticket* ticket,
                    Duration charged_cost) const;
  CpuScheduler::Turn wait_for_cpu(const Requester& requester, const RequestStep& step, const Ticket* ticket) const;
  Task<Result<std::unique_ptr<Ticket>>> start_request(const Requester& requester, RequestStep step,
                                                      Result<std::unique_ptr<Ticket>> ticket) const;

  Status cpu_refusal_ = make_shortage_status(Resource::kCpu);  // A copy allocates nothing.
};

inline Status make_not_found_status() { return absl::NotFoundError("the key does not exist"); }

// The latest time to which waits for admission extend the `deadline` of a later stripe.
inline TimePoint get_extended_deadline(const RequestContext& context, TimePoint deadline) {
  return deadline >= context.max_deadline ? deadline : std::min(context.max_deadline, deadline + kMaxContinuationDelay);
}

// For a request that has had no effect, and timed out while `Ticket::is_shed`. The wait has already paced the client.
inline Status make_shed_status() {
  return make_busy_status("the tenant is throttled: the disks served other work until the deadline", 10ms);
}

// Returns `make_shed_status` instead of such a timeout, and otherwise `status`. `ticket` may be null.
inline Status translate_shed_timeout(const Status& status, const Ticket* ticket) {
  return absl::IsDeadlineExceeded(status) && ticket != nullptr && ticket->is_shed() ? make_shed_status() : status;
}

// Ends a request that succeeded. Does nothing for a null ticket. `has_effect` is false if the request has changed and
// sent nothing, and only then may it fail as busy.
Task<Status> complete_ticket(std::unique_ptr<Ticket> ticket, TimePoint deadline, ReplyHold* reply_hold = nullptr,
                             bool has_effect = true);

}  // namespace tierq
