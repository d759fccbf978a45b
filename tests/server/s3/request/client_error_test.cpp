// Failures that a client causes are no server errors.
#include "server/s3/cluster_service_fixture.h"
#include "server/s3/request/error.h"
#include "server/s3/request/request_options.h"

namespace tierq::s3 {
namespace {

class ClientErrorTest : public ClusterServiceTest {
 protected:
  ClientErrorTest() { config_.gateway.test_mode = false; }
};

TEST_F(ClientErrorTest, AModeledSizeIsRefusedOutsideTestMode) {
  for (const char* size : {"1000000", "1"}) {
    const Reply reply = run_call({"PUT", "/bucket/key", "content", {{std::string(kModeledSizeField), size}}});
    EXPECT_EQ(reply.get_outcome(), "AccessDenied") << size;
  }
}

TEST_F(ClientErrorTest, AClosedConnectionIsARequestTimeout) {
  Cancellation cancellation(cluster_->get_gateway_process(0), [] {});
  cancellation.request_cancel();
  EXPECT_EQ(describe_error(check_client_connected(&cancellation)).code, kRequestTimeout.code);
}

}  // namespace
}  // namespace tierq::s3
