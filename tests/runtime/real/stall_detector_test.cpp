#include "runtime/loop/stall_detector.h"

#include <gmock/gmock.h>
#include <spdlog/sinks/ostream_sink.h>

#include <memory>
#include <sstream>

namespace tierq {
namespace {

TEST(StallDetectorTest, LogsOnlyAPassOverTheLimit) {
  std::ostringstream output;
  spdlog::logger logger("test", std::make_shared<spdlog::sinks::ostream_sink_st>(output));
  StallDetector detector(logger);
  for (int count = 0; count < 10; ++count) detector.record_pass(50ms);
  EXPECT_EQ(output.str(), "");
  detector.record_pass(70ms);
  EXPECT_THAT(output.str(), testing::HasSubstr("one pass of the event loop took 70 ms"));
}

}  // namespace
}  // namespace tierq
