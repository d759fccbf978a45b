#include "control/client/usage_reporter.h"

#include "control/client/monitoring_messages.h"

namespace tierq {

Task<> UsageReporter::send_reports(ControllerLink& link, UsageMeter& meter) {
  Runtime& runtime = link.get_runtime();
  const std::uint64_t process_id = runtime.get_random().draw_bits();
  Duration interval = control::kMinReportInterval;
  for (TimePoint send_time = runtime.now();;) {
    co_await sleep_until(runtime, send_time + interval);
    send_time = runtime.now();
    control::ReportUsage request{process_id, meter.take_report()};
    if (link.get_peer() == nullptr) continue;
    const auto reply = co_await rpc::call(*link.get_peer(), std::move(request), send_time + interval);
    if (reply.ok()) interval = std::clamp(reply->interval, control::kMinReportInterval, control::kMaxReportInterval);
  }
}

}  // namespace tierq
