#include <gmock/gmock.h>

#include "server/controller/test_cluster.h"

namespace tierq {
namespace {

using testing::HasSubstr;
using EtcdSpaceTest = ControllerTest;

TEST_F(EtcdSpaceTest, ErrorsNameTheQuotaOnlyWhileItPreventsAnElection) {
  start_cluster(9);
  consensus_.set_out_of_space(true);
  simulator_.run_for(10s);
  EXPECT_THAT(get_message(simulator_.run_task(admin_.get_status()).status()), HasSubstr("--quota-backend-bytes"));
  for (ControllerHost& host : controllers_)
    EXPECT_THAT(get_message(simulator_.run_task(host.controller->check_readiness())), HasSubstr("space quota"));

  consensus_.set_out_of_space(false);
  simulator_.run_for(10s);
  EXPECT_EQ(simulator_.run_task(admin_.get_status()).status(), absl::OkStatus());
  const Controller& leader = *controllers_[wait_for_leader()].controller;
  for (ControllerHost& host : controllers_) {
    if (host.controller.get() == &leader) continue;
    EXPECT_THAT(get_message(host.controller->get_status().status()), HasSubstr("is not the leader"));
  }
}

}  // namespace
}  // namespace tierq
