// A request that seems to change nothing must still end the conditional writes that began before it.
#include "server/s3/race_fixture.h"

namespace tierq::s3 {
namespace {

class RequestOrderTest : public testing::Test, public RaceFixture {
 protected:
  // A conditional write of `key` has read its base and stalls. Returns the status of its commit after `call`.
  Status commit_after_call(const Bytes& key, const Call& call, std::string_view expected_outcome) {
    const TenantId tenant = store.tenants.begin()->first;
    const Record base = store.get_record(tenant, key);
    const RequestContext context{
        .tenant = tenant, .deadline = runtime.now() + 1min, .expected_version = base.exists ? base.version : Version{}};
    const auto writer = simulator.run_task(store.create_object(context, key, Layout::for_size(1))).value();
    EXPECT_TRUE(simulator.run_task(writer->write_stripe(0, "x", context.deadline)).ok());
    EXPECT_EQ(run_call(call, 1).get_outcome(), expected_outcome);
    return simulator.run_task(writer->commit(base.metadata, context.deadline));
  }
};

TEST_F(RequestOrderTest, UnchangedTagsEndAnEarlierWrite) {
  ASSERT_EQ(get_outcome({"PUT", "/bucket/key", "data", {{"x-amz-tagging", "state=keep"}}}), "200");
  const Call call{"PUT", "/bucket/key?tagging=",
                  "<Tagging><TagSet><Tag><Key>state</Key><Value>keep</Value></Tag></TagSet></Tagging>"};
  EXPECT_TRUE(absl::IsAlreadyExists(commit_after_call("obucket/key", call, "200")));
}

TEST_F(RequestOrderTest, TheDeletionOfNoTagsEndsAnEarlierWrite) {
  ASSERT_EQ(get_outcome({"PUT", "/bucket/key", "data"}), "200");
  EXPECT_TRUE(absl::IsAlreadyExists(commit_after_call("obucket/key", {"DELETE", "/bucket/key?tagging="}, "204")));
}

TEST_F(RequestOrderTest, AConditionalDeleteOfAMissingKeyEndsAnEarlierCreation) {
  const Call call{"DELETE", "/bucket/key", "", {{"x-amz-if-match-size", "1"}}};
  EXPECT_TRUE(absl::IsAlreadyExists(commit_after_call("obucket/key", call, "204")));
}

TEST_F(RequestOrderTest, AConfigurationEndsAnInterruptedDeletionOfItsBucket) {
  const std::vector<std::pair<Call, std::string>> cases = {
      {{"PUT", "/bucket?tagging=", "<Tagging><TagSet><Tag><Key>a</Key><Value>b</Value></Tag></TagSet></Tagging>"},
       "200"},
      {{"PUT", "/bucket?acl=", "", {{"x-amz-acl", "private"}}}, "200"},
      {{"DELETE", "/bucket?lifecycle="}, "204"}};
  store.get_fault = [](Step step, const Bytes& key) {
    return step == Step::kDelete && key == "bbucket" ? absl::UnavailableError("") : absl::OkStatus();
  };
  for (const auto& [call, outcome] : cases) {
    ASSERT_EQ(get_outcome({"DELETE", "/bucket"}), "ServiceUnavailable");
    EXPECT_TRUE(absl::IsAlreadyExists(commit_after_call("bbucket", call, outcome))) << call.target;
  }
}

}  // namespace
}  // namespace tierq::s3
