#include "server/gateway/pipeline.h"

#include "control/placement/price.h"

namespace tierq {

Pipeline::Pipeline(MapClient& map_client, std::unique_ptr<Admission> tenant_admission, UsageMeter& usage_meter)
    : maps(map_client),
      runtime(map_client.get_client().get_runtime()),
      meter(usage_meter),
      admission(std::move(tenant_admission)),
      shard_reader(map_client),
      shard_writer(map_client),
      record_writer(map_client),
      write_combiner(runtime) {}

Task<Result<std::unique_ptr<Ticket>>> Pipeline::admit_request(const Requester& requester, Cost price,
                                                              TimePoint deadline, bool is_continuation) const {
  if (requester.context.preload) co_return nullptr;
  const TenantId tenant = requester.context.tenant;
  const TimePoint start_time = is_continuation ? runtime.now() : requester.start_time;
  UsageMeter::Probe probe(meter, {tenant, static_cast<Tier>(requester.io_class), requester.kind, price, start_time});
  auto ticket = co_await admission->admit_request(
      {tenant, price, deadline, is_continuation, probe.get_limit_stopwatch(), start_time});
  probe.record_admission(ticket.status());
  if (ticket.ok()) (*ticket)->probe = std::move(probe);
  co_return ticket;
}

Task<Result<std::unique_ptr<Ticket>>> Pipeline::admit_metadata_request(const Requester& requester) const {
  return admit_request(requester, get_metadata_price(get_profile()), requester.context.deadline,
                       /*is_continuation=*/false);
}

Task<Status> Pipeline::charge_metadata_price(const Requester& requester) const {
  auto ticket = co_await admit_metadata_request(requester);
  if (!ticket.ok()) co_return ticket.status();
  co_return co_await complete_ticket(std::move(*ticket), requester.context.deadline);
}

Task<Result<Record>> Pipeline::read_previous(const RequestContext& context, const Bytes& key, LookupOptions options) {
  if (context.expected_version)
    co_return co_await conditional_writer.read_base(key, *context.expected_version, options.deadline);
  Result<Lookup> lookup = co_await look_up_record(maps, key, options);
  if (!lookup.ok()) co_return lookup.status();
  co_return std::move(lookup->record);
}

Record Pipeline::make_record(const RequestContext& context, const Record& previous) const {
  if (context.expected_version) return conditional_writer.make_successor(previous);
  return {.version = record_writer.make_version(previous.version)};
}

Task<Status> Pipeline::commit_record(const Bytes& key, const Record& record, const Record& previous,
                                     TimePoint deadline) {
  return record.position ? conditional_writer.commit_record(key, record, previous, deadline)
                         : record_writer.commit_record(key, record, previous, deadline);
}

Task<Status> complete_ticket(std::unique_ptr<Ticket> ticket, TimePoint deadline) {
  if (!ticket) co_return absl::OkStatus();
  const Status status = co_await ticket->confirm_completion(deadline);
  if (status.ok()) ticket->probe.record_completion();
  // A busy reply would promise that the request had no effect.
  co_return is_busy(status) ? absl::UnavailableError(status.message()) : status;
}

}  // namespace tierq
