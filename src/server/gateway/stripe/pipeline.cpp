#include "server/gateway/stripe/pipeline.h"

#include "control/placement/price.h"
#include "scheduling/resources/cpu_account.h"

namespace tierq {
namespace {

// Estimates of the gateway's CPU time for one step: its messages to the nodes, and its data, which a write pays twice.
constexpr Duration kReadCpuCost = 30us;
constexpr Duration kWriteCpuCost = 60us;
constexpr Duration kCpuCostPerKib = 600ns;

// A request that waits longer for its first turn is refused. This bounds the queue, and the admissions that it holds.
constexpr Duration kMaxSpareCpuWait = 100ms;
constexpr Duration kMaxReservedCpuWait = 250ms;
constexpr Duration kMaxTransferCpuWait = 500ms;

// A commit and the check that follows it take up to this many times as long as the commit alone, plus one latency
// allowance for a restoration.
constexpr int kCommitTimeFactor = 2;

// A write is refused only in this last part of its timeout, so that commits go on and correct a high estimate.
constexpr int kMaxCommitTimeDivisor = 8;

Duration get_data_cpu_cost(const RequestStep& step) {
  return kCpuCostPerKib * static_cast<int>(step.byte_count / kKiB);
}

Duration get_cpu_cost(const Requester& requester, const RequestStep& step) {
  return (requester.kind == OperationKind::kWrite ? kWriteCpuCost + get_data_cpu_cost(step) : kReadCpuCost) +
         get_data_cpu_cost(step);
}

TenantId get_class_account(const Requester& requester) {
  return get_cpu_account(requester.context.tenant, requester.context.traffic_class);
}

// Leaves a request that is admitted last a quarter of its time.
TimePoint get_refusal_time(TimePoint now, TimePoint deadline) { return deadline - ((deadline - now) / 4); }

}  // namespace

Pipeline::Pipeline(MapClient& map_client, std::unique_ptr<Admission> tenant_admission, UsageMeter& usage_meter,
                   CpuScheduler& cpu_scheduler, QuotaGuard& quota_guard)
    : maps(map_client),
      runtime(map_client.get_client().get_runtime()),
      meter(usage_meter),
      cpu(cpu_scheduler),
      storage_quotas(quota_guard),
      admission(std::move(tenant_admission)),
      shard_reader(map_client),
      shard_writer(map_client),
      record_writer(map_client, &acknowledged_writes),
      write_combiner(runtime) {}

Task<Result<std::unique_ptr<Ticket>>> Pipeline::acquire_ticket(const Requester& requester, const RequestStep& step,
                                                               bool is_price_estimated) const {
  if (requester.context.preload) co_return nullptr;
  const TenantId tenant = requester.context.tenant;
  const TimePoint start_time = step.is_continuation ? runtime.now() : requester.start_time;
  const bool is_first_wait = requester.context.must_wait && !step.is_continuation;
  UsageMeter::Probe probe(meter, {tenant, static_cast<Tier>(requester.io_class), requester.kind, step.price, start_time,
                                  requester.context.traffic_class});
  // A read may have looked up its record since the check at its arrival.
  if (is_first_wait && requester.context.is_transfer_start) {
    if (Status status = admission->check_transfer_space(tenant, requester.context.traffic_class); !status.ok()) {
      probe.record_admission(status);
      co_return status;
    }
  }
  auto ticket = co_await admission->admit_request(
      {.tenant = tenant,
       .price = step.price,
       .deadline = is_first_wait ? get_refusal_time(runtime.now(), step.deadline) : step.deadline,
       .is_continuation = step.is_continuation || is_first_wait,
       .limit_stopwatch = probe.get_limit_stopwatch(),
       .start_time = start_time,
       .is_price_estimated = is_price_estimated,
       .is_requeued = is_first_wait && requester.context.is_requeued,
       .is_overtaking = is_first_wait && requester.context.is_overtaking,
       .traffic_class = requester.context.traffic_class,
       .wait = requester.context.wait,
       .commit_time = step.commit_time,
       .is_transfer_start = is_first_wait && !requester.context.is_charged,
       .has_more_stripes = step.has_more_stripes,
       .request_time = requester.context.request_time,
       .client_deadline = std::max(requester.context.max_deadline, step.deadline),
       .cancellation = requester.context.cancellation});
  if (is_first_wait && absl::IsDeadlineExceeded(ticket.status())) {
    ticket = make_busy_status("the tenant is throttled: the request was not admitted in time for its deadline", 10ms);
  }
  probe.record_admission(ticket.status());
  if (!ticket.ok()) co_return ticket;
  if (Status status = check_client_connected(requester.context.cancellation); !status.ok()) co_return status;
  (*ticket)->probe = std::move(probe);
  if ((*ticket)->is_reserved()) cpu.record_reserved_work(get_class_account(requester), get_cpu_cost(requester, step));
  co_return ticket;
}

CpuScheduler::Turn Pipeline::wait_for_cpu(const Requester& requester, const RequestStep& step,
                                          const Ticket* ticket) const {
  using enum CpuScheduler::Priority;
  const CpuScheduler::Priority priority = ticket == nullptr ? kInherited : ticket->is_reserved() ? kReserved : kSpare;
  TimePoint deadline = kNever;
  if (!step.is_continuation) {
    const TimePoint now = runtime.now();
    deadline = get_refusal_time(now, step.deadline);
    if (!requester.context.must_wait && !requester.context.preload) {
      deadline = std::min(deadline, now + (priority == kReserved ? kMaxReservedCpuWait : kMaxSpareCpuWait));
    }
  }
  // The shards of a read arrive in a later pass, and those of a write leave in one.
  const Duration cost = get_cpu_cost(requester, step);
  const Duration deferred_cost = step.byte_count > kMaxUnbudgetedSize ? cost : Duration::zero();
  const TenantId account = priority == kSpare ? requester.context.tenant : get_class_account(requester);
  return cpu.wait_for_turn({account, cost, priority, deadline, deferred_cost});
}

Task<Result<Lookup>> Pipeline::run_first_round(const Bytes& key, LookupOptions options) const {
  cpu.set_peer_count(maps.get_map().nodes.size());
  options.is_spare = cpu.is_step_spare();
  StartWindow::Slot slot(cpu.get_start_window());
  Result<Lookup> lookup = co_await look_up_record(maps, key, options);
  if (!lookup.ok()) co_return lookup;
  slot.record_finish(lookup->cpu_delay);
  admission->record_lookup(lookup->duration);
  co_return lookup;
}

Task<Result<std::unique_ptr<Ticket>>> Pipeline::start_request(const Requester& requester, RequestStep step,
                                                              Result<std::unique_ptr<Ticket>> ticket) const {
  if (!ticket.ok()) co_return ticket;
  const TimePoint start_time = runtime.now();
  const bool has_turn = co_await wait_for_cpu(requester, step, ticket->get());
  if (RequestWait* wait = requester.context.wait) wait->record_wait(WaitCause::kCpu, start_time, runtime.now());
  if (!has_turn) {
    meter.record_refusal(requester.context.tenant, requester.context.traffic_class);
    co_return cpu_refusal_;
  }
  if (*ticket) (*ticket)->record_cpu_wait(runtime.now() - start_time);
  charge_price(requester, step, ticket->get(), get_cpu_cost(requester, step));
  co_return ticket;
}

// Weights apply to prices, so a request counts as at least one small read for each unit of its price.
void Pipeline::charge_price(const Requester& requester, const RequestStep& step, const Ticket* ticket,
                            Duration charged_cost) const {
  if (ticket == nullptr || ticket->is_reserved()) return;
  const Duration cost = from_seconds(to_seconds(kReadCpuCost) * to_io_units(get_profile(), step.price));
  cpu.charge_spare_share(requester.context.tenant, cost - charged_cost);
}

Status Pipeline::check_queue_space(TenantId tenant, ClassIndex traffic_class) const {
  return cpu.is_backlogged(tenant, kMaxSpareCpuWait / 2) ? cpu_refusal_
                                                         : admission->check_queue_space(tenant, traffic_class);
}

Status Pipeline::check_transfer_space(TenantId tenant, ClassIndex traffic_class) const {
  return cpu.is_backlogged(tenant, kMaxTransferCpuWait) ? cpu_refusal_
                                                        : admission->check_transfer_space(tenant, traffic_class);
}

Task<Result<std::unique_ptr<Ticket>>> Pipeline::admit_request(const Requester& requester, RequestStep step) const {
  co_return co_await start_request(requester, step, co_await acquire_ticket(requester, step));
}

Task<Result<std::unique_ptr<Ticket>>> Pipeline::admit_continuation(const Requester& requester,
                                                                   RequestStep& step) const {
  const TimePoint start_time = runtime.now();
  const TimePoint deadline = std::exchange(step.deadline, get_extended_deadline(requester.context, step.deadline));
  auto ticket = co_await admit_request(requester, step);
  step.deadline = deadline + std::min(step.deadline - deadline, runtime.now() - start_time);
  co_return ticket;
}

Task<Result<std::unique_ptr<Ticket>>> Pipeline::admit_write(const Requester& requester, RequestStep& step,
                                                            const Bytes& key) {
  while (true) {
    if (quorum_gate.must_wait(key, kCommitQuorum)) {
      if (Status status = co_await quorum_gate.wait_for_quorum(key, kCommitQuorum, step.deadline); !status.ok())
        co_return status;
    }
    auto ticket =
        co_await (step.is_continuation ? admit_continuation(requester, step) : admit_request(requester, step));
    // The quorum may have gone during the wait for admission. A ticket without I/O is refunded.
    if (!ticket.ok() || !quorum_gate.must_wait(key, kCommitQuorum)) co_return ticket;
  }
}

Duration Pipeline::get_commit_time(Duration timeout) const {
  const Duration usual_time =
      std::min((kCommitTimeFactor * commit_latency.get_bound()) + qos::get_latency_allowance(get_profile().io_time),
               timeout / kMaxCommitTimeDivisor);
  // On a saturated network, each of the commit's rounds may wait as long as a reply does.
  return std::max(usual_time, std::min(kCommitTimeFactor * admission->get_reply_delay(), timeout / 2));
}

Task<Result<std::unique_ptr<Ticket>>> Pipeline::admit_metadata_request(const Requester& requester) const {
  return admit_request(requester, {get_metadata_price(get_profile()), requester.context.deadline});
}

Task<Result<std::unique_ptr<Ticket>>> Pipeline::admit_lookup(const Requester& requester) const {
  const RequestStep step{get_metadata_price(get_profile()), requester.context.deadline};
  Result<std::unique_ptr<Ticket>> ticket = nullptr;
  if (admission->can_correct_price(requester.context.tenant, requester.context.traffic_class) &&
      requester.context.read_intent != ReadIntent::kRecord) {
    ticket = co_await acquire_ticket(requester, step, /*is_price_estimated=*/true);
  }
  co_return co_await start_request(requester, step, std::move(ticket));
}

Task<Result<std::unique_ptr<Ticket>>> Pipeline::admit_read(const Requester& requester, RequestStep step,
                                                           std::unique_ptr<Ticket> lookup_ticket) const {
  Result<std::unique_ptr<Ticket>> ticket = std::move(lookup_ticket);
  if (*ticket) {
    (*ticket)->correct_price(step.price, step.has_more_stripes);
    (*ticket)->probe.set_price(step.price);
    if (Status status = co_await (*ticket)->resume_request(step.deadline); !status.ok()) co_return status;
    if ((*ticket)->is_reserved()) cpu.record_reserved_work(get_class_account(requester), get_data_cpu_cost(step));
  } else {
    ticket = co_await acquire_ticket(requester, step);
  }
  // The lookup's turn has covered a small read.
  if (!ticket.ok()) co_return ticket;
  Duration charged_cost = kReadCpuCost;
  if (step.byte_count > kMaxUnbudgetedSize) {
    step.is_continuation = true;
    co_await wait_for_cpu(requester, step, ticket->get());
    charged_cost += get_cpu_cost(requester, step);
  }
  charge_price(requester, step, ticket->get(), charged_cost);
  co_return ticket;
}

Task<Result<Lookup>> Pipeline::read_previous(const RequestContext& context, const Bytes& key, LookupOptions options) {
  if (context.expected_version)
    co_return co_await conditional_writer.read_base(key, *context.expected_version, options.deadline);
  options.write_id = runtime.get_random().draw_bits();
  Result<Lookup> lookup = co_await run_first_round(key, options);
  if (lookup.ok()) shard_writer.record_quotes(key, *lookup);
  co_return lookup;
}

Record Pipeline::make_record(const RequestContext& context, const Lookup& previous) const {
  if (context.expected_version) return conditional_writer.make_successor(previous);
  return {.version = previous.highest_version};
}

Task<Status> Pipeline::commit_record(const Bytes& key, const Record& record, const Record& previous, TimePoint deadline,
                                     const ShardRestorer* restore_shards, const Cancellation* cancellation,
                                     const CommitPrecondition* precondition) {
  return record.position
             ? conditional_writer.commit_record(key, record, previous, deadline, restore_shards)
             : record_writer.commit_record(key, record, previous, deadline, restore_shards, cancellation, precondition);
}

Task<Status> complete_ticket(std::unique_ptr<Ticket> ticket, TimePoint deadline, ReplyHold* reply_hold,
                             bool has_effect) {
  if (!ticket) co_return absl::OkStatus();
  const Status status = co_await ticket->confirm_completion(deadline);
  if (status.ok() && reply_hold != nullptr) reply_hold->keep_charge(ticket->defer_reply());
  if (status.ok()) ticket->probe.record_completion();
  // A busy reply would promise that the request had no effect.
  co_return is_busy(status) && has_effect ? absl::UnavailableError(status.message()) : status;
}

}  // namespace tierq
