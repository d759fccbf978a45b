#pragma once

#include "control/client/controller_link.h"
#include "control/client/monitoring_messages.h"

namespace tierq {

// Sends a process's periodic report to the leading controller: at the times that the leader asks for, and at once to a
// new leader. No request depends on a report, so one that is lost is not repeated.
template <typename Request>
class ReportSender {
 public:
  // The argument is the time that the undelivered reports since the last delivered one span.
  using RequestMaker = std::function<Request(Duration)>;

  // `link` must not run after the sender is destroyed. The sender relies on its other users to find the leader.
  ReportSender(ControllerLink& link, RequestMaker make_request)
      : link_(link), make_request_(std::move(make_request)), leader_signal_(link.get_runtime()) {
    link.add_listener([this] { leader_signal_.notify(); });
    scope_.spawn(send_reports());
  }

 private:
  Task<> send_reports() {
    Runtime& runtime = link_.get_runtime();
    control::ReportSchedule schedule;
    TimePoint report_time = runtime.now();
    TimePoint delivered_time = report_time;
    while (true) {
      Request request = make_request_(std::exchange(report_time, runtime.now()) - delivered_time);
      TimePoint next_time = report_time + control::kMinReportInterval;
      if (schedule.max_send_delay > 0ns) {
        co_await sleep_for(runtime, runtime.get_random().draw_duration(0ns, schedule.max_send_delay));
      }
      schedule = {};
      if (rpc::Peer* peer = link_.get_peer()) {
        const auto reply = co_await rpc::call(*peer, std::move(request), runtime.now() + control::kMinReportInterval);
        if (reply.ok()) {
          delivered_time = report_time;
          schedule = reply->schedule;
          next_time = runtime.now() + std::min(schedule.next_report_delay, control::kMaxReportInterval);
        }
      }
      co_await leader_signal_.wait_until(next_time);
      if (runtime.now() < next_time) schedule = {};
    }
  }

  ControllerLink& link_;
  RequestMaker make_request_;
  Signal leader_signal_;
  TaskScope scope_;
};

}  // namespace tierq
