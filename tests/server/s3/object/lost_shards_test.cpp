// S3 writes on a simulated cluster that loses two nodes before their response, and two more after it.
#include "runtime/storage_keys.h"
#include "server/s3/cluster_service_fixture.h"
#include "server/s3/s3_limits.h"
#include "storage/store/key_location.h"
#include "storage/store/record_store.h"

namespace tierq::s3 {
namespace {

constexpr NodeId kNodeCount = 13;

class LostShardsTest : public ClusterServiceTest {
 protected:
  LostShardsTest() {
    node_count_ = kNodeCount;
    config_.controller.out_timeout = 1h;
  }

  Call upload_parts() {
    const std::string target =
        "/bucket/key?uploadId=" + run_call({"POST", "/bucket/key?uploads="}).get_value("//UploadId");
    std::map<int, std::string> etags;
    for (int number = 1; number <= 4; ++number) {
      const Bytes data = make_random_bytes(kMinPartSize, number);
      etags[number] = run_call({"PUT", ServiceFixture::get_part_target(target, number), data}).fields["etag"];
      content_ += data;
    }
    return {"POST", target, make_completion_body(etags)};
  }

  void kill_nodes(NodeId first, NodeId second) {
    for (const NodeId node : {first, second}) cluster_->kill_process(cluster_->get_node_process(node));
  }

  void expect_content() {
    const Reply reply = run_call({"GET", "/bucket/key"});
    EXPECT_EQ(reply.get_outcome(), "200");
    EXPECT_TRUE(reply.body == content_);
  }

  Bytes content_;
};

TEST_F(LostShardsTest, ACompletionRestoresItsParts) {
  const Call completion = upload_parts();
  kill_nodes(0, 1);
  ASSERT_EQ(run_call(completion).get_outcome(), "200");
  kill_nodes(2, 3);
  expect_content();
}

TEST_F(LostShardsTest, ARepeatedCompletionRestoresItsParts) {
  const Call completion = upload_parts();
  ASSERT_EQ(run_call(completion).get_outcome(), "200");
  kill_nodes(0, 1);
  ASSERT_EQ(run_call(completion).get_outcome(), "200");
  kill_nodes(2, 3);
  expect_content();
}

TEST_F(LostShardsTest, ACompletionRestoresWhatItLosesAfterTheCommitOfItsManifest) {
  const Call completion = upload_parts();
  Simulator& simulator = cluster_->get_simulator();
  const ClusterMap map = simulator.run_task(cluster_->get_admin().fetch_map()).value();
  const auto read_record = [&](const Bytes& name) {
    const Bytes key = make_tenant_key(tenant_.id, name);
    const GroupId group = KeyLocation(key, map.groups.size()).get_group();
    RecordStore records(cluster_->get_node_storage(map.groups[group].disks[0].node));
    return records.get_record({group, map.groups[group].join_epochs[0]}, key).value();
  };
  const Bytes upload_key =
      make_upload_key({"bucket", "key"}, parse_id(completion.target.substr(completion.target.find('=') + 1)).value());
  std::optional<Reply> reply;
  const auto complete_upload = [&]() -> Task<> { reply = co_await send_call(completion); };
  cluster_->get_gateway_process(0).spawn(complete_upload());
  // The upload's key is deleted last.
  while (read_record(upload_key).exists) simulator.run_for(5us);
  ASSERT_FALSE(reply);
  cluster_->pause_process(cluster_->get_gateway_process(0));
  kill_nodes(0, 1);
  simulator.run_for(1s);
  cluster_->resume_process(cluster_->get_gateway_process(0));
  while (!reply) simulator.run_for(10ms);
  ASSERT_EQ(reply->get_outcome(), "200");
  kill_nodes(2, 3);
  expect_content();
}

}  // namespace
}  // namespace tierq::s3
