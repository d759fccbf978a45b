#pragma once

#include "control/client/controller_link.h"
#include "control/metering/usage_meter.h"

namespace tierq {

// Sends a gateway's usage to the leading controller, at the interval that the leader asks for. Reports serve monitoring
// alone, so one that is lost is not repeated.
class UsageReporter {
 public:
  // `link` and `meter` outlive the reporter. It relies on the other users of `link` to find the leader.
  UsageReporter(ControllerLink& link, UsageMeter& meter) { scope_.spawn(send_reports(link, meter)); }

 private:
  static Task<> send_reports(ControllerLink& link, UsageMeter& meter);

  TaskScope scope_;
};

}  // namespace tierq
