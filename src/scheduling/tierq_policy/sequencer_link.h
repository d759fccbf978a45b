#pragma once

#include <array>
#include <bitset>

#include <functional>

#include "base/task.h"
#include "control/client/map_client.h"
#include "scheduling/share/messages.h"
#include "tierq/qos/sequencer_client.h"

namespace tierq {

// Carries the reports of one `qos::SequencerClient` to the sequencer of one placement group, and its replies back.
// Every member of the group can be that sequencer. All gateways try the members in the same order.
class SequencerLink {
 public:
  struct Hooks {
    std::function<qos::Backlog()> prepare_report;  // Returns the backlog of the other sequencers.
    std::function<void()> dequeue_operations;      // Runs after anything that may have released one.
  };

  // `maps` and `window` outlive this object.
  SequencerLink(share::GatewayId gateway, GroupId group, MapClient& maps, qos::ClientWindow& window, Hooks hooks);

  qos::SequencerClient& get_client() { return client_; }
  [[nodiscard]] const qos::SequencerClient& get_client() const { return client_; }

  // Call after changing the client.
  void schedule_report();

  // The same, if a request of `tenant` has begun to wait. Unless the tenant has a backlog, the report is urgent.
  void report_arrival(TenantId tenant, bool is_first_of_class = false);

 private:
  struct Member {
    bool is_trusted = true;   // It is believed to answer reports.
    std::bitset<16> answers;  // Of its latest calls while it is not trusted.
  };

  [[nodiscard]] Duration get_base_timeout() const;
  [[nodiscard]] Duration get_budget_interval() const;
  [[nodiscard]] Duration get_min_interval() const;
  [[nodiscard]] Duration get_silence_timeout() const;
  [[nodiscard]] Duration get_max_interval() const;
  [[nodiscard]] NodeId get_member(std::size_t rank) const;
  std::size_t find_member(TimePoint now);
  void select_member(TimePoint now);
  void record_answer(std::size_t rank, bool is_answered);
  void send_report();
  Task<> exchange_report(NodeId node, share::ReportFlows request);
  Task<> probe_member(std::size_t rank);

  GroupId group_;
  MapClient& maps_;
  Runtime& runtime_;
  qos::ClientWindow& window_;
  Hooks hooks_;
  qos::SequencerClient client_;
  std::optional<NodeId> sequencer_;

  std::size_t rank_ = 0;                      // Of `sequencer_`.
  std::array<Member, kGroupSize> members_{};  // By rank.
  TimePoint trust_time_;                      // When `sequencer_` was selected or trusted again.
  double loss_fraction_ = 0;                  // The moving average over its reports since then.

  TimePoint unanswered_time_ = kNever;  // When the first report after the latest reply was sent.
  TimePoint report_time_ = TimePoint::min();
  TimePoint budget_time_ = TimePoint::min();  // When this gateway's part of the report rate has paid for its reports.
  bool is_urgent_ = false;
  TimePoint probe_time_ = TimePoint::min();
  TimePoint timer_expiry_ = kNever;
  Duration round_trip_time_{};
  Duration round_trip_deviation_{};
  Timer timer_;
  TaskScope tasks_;
};

}  // namespace tierq
