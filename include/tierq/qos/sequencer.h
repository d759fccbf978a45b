#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <memory>
#include <unordered_map>

#include "tierq/qos/linked_list.h"
#include "tierq/qos/sequencer_messages.h"

namespace tierq::qos {

// The one place that sees all requests of its tenants. It releases them through a `FairQueue`, in turn among a tenant's
// clients. Its state is soft: the clients' reports rebuild it. Times never decrease.
class Sequencer {
 public:
  // A client that has ended counts in `ClusterLoad::client_count` for up to `client_lease`.
  Sequencer(Cost unit_cost, Duration client_lease)
      : unit_cost_(unit_cost), client_lease_(client_lease), queue_(unit_cost), meter_(unit_cost) {}

  // Yields no value for a report that is invalid or has been overtaken.
  std::optional<SequencerReply> process_report(const SequencerReport& report, TimePoint now);

  // Frees the state of clients that have gone. `process_report` does that too.
  void expire_clients(TimePoint now);

  // The tenant's unused reservation. Yields no value if this sequencer has no clients, or none has reported the tenant.
  [[nodiscard]] std::optional<Cost> get_credit(TenantId tenant, TimePoint now) const;

 private:
  struct Tenant;
  struct Session;

  // One traffic class of a flow.
  struct ClassFlow {
    ClassReport report;
    GrantCounts granted;
    Cost granted_price{};           // As `Flow::granted_service`.
    ClassScheduler::Demand demand;  // Its part of the class's demand in `Tenant::classes`.
    bool has_priority = false;
  };

  struct Flow {
    Tenant* tenant = nullptr;
    Session* session = nullptr;
    FlowReport report;  // The latest, without its policy.
    GrantCounts granted;
    Service granted_service;  // The estimated price of the grants that the client has not received.
    double share = 0;
    double acknowledged_share = 0;
    TimePoint report_time;
    TimePoint due_time = kNever;      // Of those grants.
    bool is_queued = false;           // In `Tenant::queue`.
    bool is_pending = false;          // In `Session::pending`.
    std::uint64_t sent_sequence = 0;  // Of the first reply with its latest change, or 0.
    Flow* previous = nullptr;
    Flow* next = nullptr;
    std::vector<ClassFlow> classes;  // Empty unless the tenant has `classes`.

    [[nodiscard]] bool needs_grant() const;
    [[nodiscard]] Cost get_next_price() const;  // An estimate.

    // The latest time for the next grant that lets its request finish, or `kNever` without `FlowReport::slack`.
    [[nodiscard]] TimePoint estimate_expiry() const;
  };

  struct Release {
    TimePoint time;
    Cost price{};
    double owed = 0;  // `Tenant::owed` at that time, plus what the tenant has not asked for since.

    // The windows that start up to this much later have the same demand and service.
    Duration idle_duration{};
  };

  struct Tenant : FairQueue::Account {
    TenantId id = 0;
    std::uint64_t policy_version = 0;
    std::vector<Flow*> flows;
    LinkedList<Flow> queue;
    std::size_t active_flow_count = 0;
    std::int64_t waiting_count = 0;
    bool may_raise_shares = false;
    TimePoint scan_time = TimePoint::min();  // When `flows` are next counted.
    Cost in_flight{};                        // With the grants on the way.
    TimePoint due_time = kNever;             // Of the next release, if it is the last that a window lacks.

    TimePoint busy_time = TimePoint::min();     // When it last had requests.
    TimePoint refusal_time = TimePoint::min();  // When a request last left a queue without a grant.

    TimePoint last_release_time;

    // When a server at the guaranteed rate finishes the requests that `find_expiring_request` has forced, which keeps
    // them within that rate. The client may release a dearer one, so its service counts until `early_charge_end`.
    TimePoint early_finish_time = TimePoint::min();
    TimePoint early_charge_end = TimePoint::min();
    bool is_forced_early = false;  // `forced_time` is for such a request.

    TimePoint last_expiry = TimePoint::min();  // The latest of its flows' `WaitingSlack::last`.
    Duration arrival_slack{};                  // What that request had when it was first reported.
    Flow* expiring_flow = nullptr;             // The one in `queue` that expires first, if the queue can still finish.
    TimePoint expiring_time = kNever;          // When that flow is released ahead of the tenant's rate.

    // Of the last window.
    std::deque<Release> releases;
    Cost release_sum{};

    // The integral up to `owed_time` of the part of the reservation that fits.
    double owed = 0;
    double owed_rate = 0;
    TimePoint owed_time;

    // Null until a client reports a traffic class.
    std::unique_ptr<ClassScheduler> classes;
    std::uint32_t class_timer_index = 0;

    [[nodiscard]] double get_owed() const { return owed + (owed_rate * to_double(time - owed_time)); }
    [[nodiscard]] double get_equal_share() const { return 1 / std::max(static_cast<double>(active_flow_count), 1.0); }
  };

  struct Session {
    std::uint64_t start = 0;
    std::uint64_t sequence = 0;
    TimePoint expiry;
    bool is_heard = false;
    std::int64_t waiting_count = 0;  // Of its flows, plus `resuming_count`.
    std::int64_t resuming_count = 0;
    double in_flight = 0;
    double mean_in_flight = 0;
    ReceiptTotals receipts;
    std::unordered_map<TenantId, Flow> flows;  // Iterated only through `flow_list`.
    std::vector<Flow*> flow_list;
    std::vector<Flow*> pending;
  };

  void update_cluster(const SequencerReport& report, Session& session, TimePoint now);
  void update_reservable_tokens(TimePoint now);
  void accept_flow(Session& session, const FlowReport& report, TimePoint now);
  void set_heard(Session& session, bool is_heard, TimePoint now);
  void close_session(Session& session, TimePoint now);

  void add_waiting_count(Flow& flow, std::int64_t count);
  void set_resuming_count(Session& session, std::int64_t count);
  void settle_grants(Flow& flow, double fraction, Service service);
  void update_flow(Flow& flow);
  void update_tenant(Tenant& tenant, TimePoint now) const;
  void measure_virtual_rate(TimePoint now);
  void update_tenants(TimePoint now);
  void record_release(Tenant& tenant, Cost price) const;
  void record_idle_time(Tenant& tenant) const;
  [[nodiscard]] bool is_window_overfull() const;
  [[nodiscard]] Duration get_lead_time() const;
  void find_short_window(Tenant& tenant) const;
  void find_expiring_request(Tenant& tenant) const;
  void find_expiring_flow(Tenant& tenant) const;
  static Flow& select_flow(Tenant& tenant);
  void schedule_tenant(Tenant& tenant);
  void grant_request(Flow& flow, Cost price, bool is_reserved);
  void release_requests(const Backlog& others, TimePoint now);
  FlowGrant make_grant(Flow& flow, TimePoint now);
  SequencerReply make_reply(Session& session, const SequencerReport& report, TimePoint now);

  // sequencer_classes.cpp
  void accept_classes(Flow& flow, const FlowReport& report);
  void settle_class_grants(Flow& flow, std::span<const ClassReport> reports);
  static void update_class_demand(Flow& flow);
  ClassScheduler::Plan plan_classes(Tenant& tenant);
  bool schedule_classes(Tenant& tenant);
  void grant_class_request(Tenant& tenant, const ClassScheduler::Plan& plan, bool is_reserved);
  void release_early_requests(TimePoint now);
  static std::vector<ClassGrant> make_class_grants(const Flow& flow);

  Cost unit_cost_;
  Duration client_lease_;
  FairQueue queue_;
  LoadMeter meter_;
  ClusterLoad cluster_;
  RatePlan plan_;
  std::map<ClientId, Session> sessions_;
  std::map<TenantId, Tenant> tenants_;
  TagHeap<Tenant, &Tenant::class_timer_index> class_timers_;
  std::size_t heard_count_ = 0;
  std::int64_t waiting_count_ = 0;  // A client that is paused keeps its requests, so unheard sessions count too.
  double in_flight_ = 0;            // Of the heard sessions.
  double granted_price_ = 0;        // Of their grants on the way.
  double active_weight_ = 0;        // Of the tenants that have an active flow.

  // Releases on credit precede spare work and repair at the disks, so they must fit into the part of the capacity that
  // can be reserved. This bucket fills at this sequencer's part of that, and all reserved releases drain it.
  double reservable_tokens_ = 0;
  double guaranteed_rate_ = 0;  // Of all tenants.
  TimePoint reservable_time_;

  // Added to the queue's virtual time, it gives the one that all sequencers share.
  VirtualTime virtual_offset_ = 0;

  std::deque<std::pair<TimePoint, VirtualTime>> virtual_times_;  // Recent samples, all during congestion.
  std::optional<double> virtual_rate_;

  bool owns_all_shares_ = false;
  TimePoint all_heard_time_ = TimePoint::min();
  TimePoint congestion_end_ = TimePoint::min();
  TimePoint session_expiry_ = TimePoint::min();
  TimePoint tenant_update_time_ = TimePoint::min();
};

}  // namespace tierq::qos
