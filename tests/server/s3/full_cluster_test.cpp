// Multipart uploads on a simulated cluster whose nodes are out of space. All delays have their default values.
#include "runtime/storage_keys.h"
#include "server/s3/bucket/configuration.h"
#include "server/s3/cluster_service_fixture.h"
#include "server/s3/s3_limits.h"
#include "storage/store/key_location.h"

namespace tierq::s3 {
namespace {

class FullClusterTest : public ClusterServiceTest {
 protected:
  struct Upload {
    std::string target;
    std::map<int, std::string> etags;
  };

  Upload upload_parts() {
    Upload upload{"/bucket/key?uploadId=" + run_call({"POST", "/bucket/key?uploads="}).get_value("//UploadId")};
    for (int number = 1; number <= 2; ++number) {
      const Bytes data = make_random_bytes(kMinPartSize, number);
      upload.etags[number] =
          run_call({"PUT", ServiceFixture::get_part_target(upload.target, number), data}).fields["etag"];
    }
    return upload;
  }

  Reply complete_upload(const Upload& upload) {
    return run_call({"POST", upload.target, make_completion_body(upload.etags)});
  }

  // Every node has a little less than its reserve left.
  void fill_cluster() { fill_cluster(config_.node.min_free_bytes - (64 * kKiB)); }

  void fill_cluster(std::uint64_t free_bytes) {
    for (NodeId node = 0; node < kGroupSize; ++node) {
      SimDisk& disk = cluster_->get_node_disk(node);
      disk.set_config({.capacity_bytes = disk.get_used_bytes() + free_bytes});
    }
    cluster_->get_simulator().run_for(1s);
    EXPECT_EQ(run_call({"PUT", "/bucket/other", "data"}).status, 507);
  }

  void expect_free_space_within_minutes() {
    cluster_->get_simulator().run_for(4min);
    for (NodeId node = 0; node < kGroupSize; ++node)
      EXPECT_LT(cluster_->get_node_disk(node).get_used_bytes(), 64 * kKiB) << node;
    EXPECT_EQ(run_call({"PUT", "/bucket/other", make_random_bytes(kMinPartSize)}).get_outcome(), "200");
  }
};

TEST_F(FullClusterTest, DeletingAMultipartObjectFreesItsSpace) {
  ASSERT_EQ(complete_upload(upload_parts()).get_outcome(), "200");
  fill_cluster();
  EXPECT_EQ(run_call({"DELETE", "/bucket/key"}).get_outcome(), "204");
  expect_free_space_within_minutes();
}

TEST_F(FullClusterTest, AbortingAnUploadThatCouldNotBeCompletedFreesItsSpace) {
  const Upload upload = upload_parts();
  fill_cluster();
  EXPECT_EQ(complete_upload(upload).status, 507);
  EXPECT_EQ(run_call({"DELETE", upload.target}).get_outcome(), "204");
  expect_free_space_within_minutes();
}

TEST_F(FullClusterTest, AnAbortNeedsNoSpaceForANewRecord) {
  const Upload upload = upload_parts();
  fill_cluster(config_.node.min_free_bytes / 4);
  EXPECT_EQ(run_call({"PUT", "/bucket/empty"}).status, 507);
  EXPECT_EQ(run_call({"DELETE", upload.target}).get_outcome(), "204");
  EXPECT_EQ(complete_upload(upload).get_outcome(), "NoSuchUpload");
  cluster_->get_simulator().run_for(4min);
  for (NodeId node = 0; node < kGroupSize; ++node)
    EXPECT_LT(cluster_->get_node_disk(node).get_used_bytes(), 64 * kKiB) << node;
}

class FullGroupTest : public FullClusterTest {
 protected:
  FullGroupTest() { node_count_ = 12; }

  void fill_three_members(std::string_view key) {
    Simulator& simulator = cluster_->get_simulator();
    const ClusterMap map = simulator.run_task(cluster_->get_admin().fetch_map()).value();
    cluster_->get_consensus().set_out_of_space(true);  // No slot moves.
    const KeyLocation location(make_tenant_key(tenant_.id, key), map.groups.size());
    for (std::uint32_t index = 0; index < 3; ++index) {
      SimDisk& disk = cluster_->get_node_disk(location.get_member(map, index).node);
      disk.set_config({.capacity_bytes = disk.get_used_bytes() + (config_.node.min_free_bytes / 4)});
    }
    simulator.run_for(3s);
  }
};

// Other nodes take the shards of a dirty flag, but its record, which is in the object's group, has no commit quorum.
TEST_F(FullGroupTest, DeletingAMultipartObjectNeedsNoSpaceForANewRecord) {
  ASSERT_EQ(complete_upload(upload_parts()).get_outcome(), "200");
  fill_three_members("obucket/key");
  Simulator& simulator = cluster_->get_simulator();
  const TimePoint start_time = simulator.now();
  EXPECT_EQ(run_call({"DELETE", "/bucket/key"}).get_outcome(), "204");
  EXPECT_LT(to_seconds(simulator.now() - start_time), 0.1);
}

TEST_F(FullGroupTest, ChangedRulesExpireObjectsWithoutSpaceForANewRecord) {
  const auto put_rule = [this](const char* state) {
    const Bytes rules = fmt::format(
        "<LifecycleConfiguration><Rule><Status>{}</Status><Filter/><Expiration><Date>2000-01-01T00:00:00Z</Date>"
        "</Expiration></Rule></LifecycleConfiguration>",
        state);
    EXPECT_EQ(run_call({"PUT", "/bucket?lifecycle=", rules}).get_outcome(), "200");
    cluster_->get_simulator().run_for(5s);
  };
  run_call({"PUT", "/bucket/key", "data"});
  put_rule("Disabled");
  const RequestContext context{.tenant = tenant_.id, .deadline = cluster_->get_gateway_process(0).now() + 1s};
  const Result<ListPage> page =
      cluster_->get_simulator().run_task(cluster_->get_gateway(0).get_objects().list_objects(context, {"c", "d"}, 1));
  ConfigurationId id = parse_configuration_key(page.value().objects.at(0).key).value();
  id.kind = ConfigurationKind::kExpiryBatch;
  fill_three_members(make_configuration_key(id));
  put_rule("Enabled");
  EXPECT_EQ(run_call({"GET", "/bucket/key"}).get_outcome(), "NoSuchKey");
}

class LargeMinFreeSpaceTest : public FullClusterTest {
 protected:
  LargeMinFreeSpaceTest() { config_.node.min_free_bytes = 2 * kGiB; }
};

TEST_F(LargeMinFreeSpaceTest, BucketIsDeletedBelowHalfOfMinFreeSpace) {
  fill_cluster(900 * kMiB);
  EXPECT_EQ(run_call({"DELETE", "/bucket"}).get_outcome(), "204");
}

}  // namespace
}  // namespace tierq::s3
