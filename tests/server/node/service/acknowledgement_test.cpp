#include <array>
#include <vector>

#include "server/node/cluster_fixture.h"
#include "storage/store/record_store.h"
#include "storage/store/tail_stripe.h"

namespace tierq {
namespace {

constexpr std::uint64_t kRealStripeSize = 100;
constexpr std::uint32_t kStripeCount = 70;

// Every test loses nodes before an acknowledgement, and two more after it, all well within `out_timeout`.
class AcknowledgementTest : public ClusterFixture {
 protected:
  AcknowledgementTest() {
    config_.node_count = 14;
    config_.gateway_count = 2;
    config_.controller.out_timeout = 1h;
  }

  // Each process has its own clock.
  RequestContext make_gateway_context(std::size_t gateway) {
    return {.tenant = tenant_, .deadline = cluster_->get_gateway_process(gateway).now() + 1min};
  }

  static Bytes make_stripe(std::uint32_t stripe) { return Bytes(kRealStripeSize, static_cast<char>(stripe)); }

  std::unique_ptr<ObjectWriter> write_stripes(const Bytes& key, std::uint32_t stripe_count,
                                              std::optional<Version> expected_version = {}, std::size_t gateway = 0) {
    RequestContext context = make_gateway_context(gateway);
    context.expected_version = expected_version;
    const Layout layout{kRealStripeSize * stripe_count, kStripeSize * stripe_count};
    std::unique_ptr<ObjectWriter> writer =
        run_task(cluster_->get_gateway(gateway).get_objects().create_object(context, key, layout)).value();
    for (std::uint32_t stripe = 0; stripe < stripe_count; ++stripe)
      expect_ok(run_task(writer->write_stripe(stripe, make_stripe(stripe), context.deadline)));
    return writer;
  }

  Status commit_write(ObjectWriter& writer, std::size_t gateway = 0) {
    return run_task(writer.commit({}, make_gateway_context(gateway).deadline));
  }

  static Task<> store_outcome(Task<Status> task, std::optional<Status>& outcome) { outcome = co_await task; }

  void start_commit(ObjectWriter& writer) {
    cluster_->get_gateway_process(0).spawn(
        store_outcome(writer.commit({}, make_gateway_context(0).deadline), outcome_));
  }

  Status wait_for_commit() {
    while (!outcome_) run_for(10ms);
    return *outcome_;
  }

  // By shard index.
  std::array<NodeId, kGroupSize> find_members(const Bytes& stored_key) {
    const ClusterMap map = fetch_map();
    std::array<NodeId, kGroupSize> members{};
    for (std::size_t index = 0; index < kGroupSize; ++index)
      members[index] = KeyLocation(stored_key, map.groups.size()).get_member(map, index).node;
    return members;
  }

  std::array<NodeId, kGroupSize> find_head_members() { return find_members(make_tenant_key(tenant_, "object")); }

  std::uint64_t count_gateway_calls() {
    rpc::Peer& gateway = cluster_->get_rpc_client().get_peer(cluster_->get_gateway_address(0));
    return run_task(rpc::call(gateway, GetGatewayStats{}, cluster_->get_simulator().now() + 1s))->call_count;
  }

  // Unlike a kill, this resets no connection.
  void isolate_node(NodeId node) { cluster_->isolate_process(cluster_->get_node_process(node)); }

  // With more than two members missing, a read needs leases from a leader. The further losses precede its start, so
  // that no repair can have added a shard.
  void expect_readable_after_controllers_return(std::array<NodeId, 2> lost_nodes) {
    for (const NodeId node : lost_nodes) kill_node(node);
    for (std::size_t index = 0; index < cluster_->get_controller_count(); ++index)
      expect_ok(cluster_->restart_process(cluster_->get_controller_process(index)));
    run_for(5s);
    expect_readable_without(lost_nodes);
  }

  void expect_readable_without(std::array<NodeId, 2> nodes, const Bytes& key = "object") {
    for (const NodeId node : nodes) kill_node(node);
    ObjectService& objects = cluster_->get_gateway(1).get_objects();
    const std::unique_ptr<ObjectReader> reader = run_task(objects.open_object(make_gateway_context(1), key)).value();
    for (std::uint32_t stripe = 0; stripe < reader->get_record().get_object_layout().get_stripe_count(); ++stripe) {
      const Result<Bytes> data = run_task(reader->read_stripe(stripe, make_gateway_context(1).deadline));
      ASSERT_TRUE(data.ok()) << "stripe " << stripe << ": " << data.status();
      EXPECT_EQ(*data, make_stripe(stripe));
    }
  }

  // Gateway 0 is cut off after a read quorum has accepted its proposal, and before its commit.
  void interrupt_conditional_write(ObjectWriter& writer) {
    const ClusterMap map = fetch_map();
    const Bytes key = make_tenant_key(tenant_, "caobject");
    const GroupId group = KeyLocation(key, map.groups.size()).get_group();
    const auto count_acceptors = [&] {
      std::size_t count = 0;
      for (std::size_t slot = 0; slot < kGroupSize; ++slot) {
        RecordStore records(cluster_->get_node_storage(map.groups[group].disks[slot].node));
        if (records.get_record({group, map.groups[group].join_epochs[slot]}, key)->is_tombstone()) ++count;
      }
      return count;
    };
    start_commit(writer);
    while (count_acceptors() < kReadQuorum) run_for(5us);
    cluster_->isolate_process(cluster_->get_gateway_process(0));
  }

  // The nodes then leave the proposal of `writer` pending, as those of version 0.7.0 do.
  void erase_proposal_reminders(const ObjectWriter& writer) {
    const WriteNotice notice{.confirmations = {{make_tenant_key(tenant_, "object"), writer.get_version()}}};
    for (NodeId node = 0; node < cluster_->get_node_count(); ++node) expect_ok(call_node(node, notice).status());
  }

  struct Reminder {
    NodeId node = 0;
    Bytes key;
    Bytes value;
  };

  std::vector<Reminder> list_proposal_reminders() {
    const Bytes prefix = make_storage_key(KeySpace::kNodeMetadata, std::string_view("proposal"));
    std::vector<Reminder> reminders;
    for (NodeId node = 0; node < cluster_->get_node_count(); ++node) {
      expect_ok(cluster_->get_node_storage(node).scan(prefix, get_prefix_end(prefix), [&](auto key, auto value) {
        reminders.push_back({node, Bytes(key), Bytes(value)});
        return true;
      }));
    }
    return reminders;
  }

  // The nodes then have the state that they would have if they had been unable to run a ballot since.
  void restore_proposal_reminders(const std::vector<Reminder>& reminders) {
    for (const Reminder& reminder : reminders) {
      WriteBatch batch;
      batch.put(reminder.key, reminder.value);
      cluster_->get_node_storage(reminder.node).write(std::move(batch), [](const Status& status) {
        expect_ok(status);
      });
      run_for(1s);
      restart_node(reminder.node);
      expect_ok(cluster_->wait_until_settled(2min));
    }
  }

  Status head_object() {
    return run_task(cluster_->get_gateway(1).get_objects().head_object(make_gateway_context(1), "object")).status();
  }

  std::optional<Status> outcome_;
};

TEST_F(AcknowledgementTest, ALargeWriteRestoresTheTailStripesOfTwoFailedNodes) {
  start_cluster();
  const auto writer = write_stripes("object", kStripeCount);
  kill_node(0);
  kill_node(1);
  run_for(5s);
  expect_ok(commit_write(*writer));
  expect_readable_without({2, 3});
}

TEST_F(AcknowledgementTest, ARepeatedCheckEndsAtItsDeadline) {
  start_cluster();
  const std::unique_ptr<ObjectWriter> writer = write_stripes("object", 1);
  expect_ok(commit_write(*writer));
  for (const NodeId node : find_head_members()) isolate_node(node);
  run_for(2s);
  const Runtime& gateway = cluster_->get_gateway_process(0);
  const TimePoint deadline = gateway.now() + 100ms;
  EXPECT_FALSE(run_task(writer->confirm_commit(30s, deadline)).ok());
  EXPECT_LE(gateway.now(), deadline + 1ms);
}

TEST_F(AcknowledgementTest, ALargeWriteRestoresTheTailStripesOfNodesThatFailDuringItsRestoration) {
  start_cluster();
  const auto writer = write_stripes("object", 10 * kStripeCount);
  kill_node(0);
  kill_node(1);
  run_for(5s);
  start_commit(*writer);
  run_for(200ms);
  ASSERT_FALSE(outcome_);
  restart_node(0);
  isolate_node(2);
  expect_ok(wait_for_commit());
  expect_readable_without({3, 4});
}

TEST_F(AcknowledgementTest, TheHeadOfALongWriteSurvivesSuccessiveLossesThatRepairCovers) {
  config_.node_count = 16;
  config_.controller.out_timeout = 2s;
  start_cluster();
  const auto members = find_head_members();
  const auto writer = write_stripes("object", kStripeCount);
  for (const NodeId node : std::span(members).first(4)) {
    kill_node(node);
    run_for(30s);
  }
  expect_ok(commit_write(*writer));
  expect_readable_without({members[4], members[5]});
}

TEST_F(AcknowledgementTest, ARestorationFreesASubstituteWhoseMemberHasReturned) {
  config_.node_count = 11;
  start_cluster();
  const auto members = find_head_members();
  kill_node(members[0]);
  kill_node(members[1]);
  run_for(2s);
  const auto writer = write_stripes("object", 3);
  restart_node(members[0]);
  run_for(2s);
  kill_node(members[4]);
  run_for(10s);
  restart_node(members[1]);
  restart_node(members[4]);
  expect_ok(cluster_->wait_until_settled(2min));
  kill_node(members[2]);
  kill_node(members[3]);
  run_for(2s);
  ASSERT_EQ(commit_write(*writer), absl::OkStatus());
  expect_readable_without({members[5], members[6]});
}

TEST_F(AcknowledgementTest, AGatewayWithoutControllersNoticesSilentNodes) {
  start_cluster();
  const auto members = find_head_members();
  const auto writer = write_stripes("object", kStripeCount);
  for (std::size_t index = 0; index < cluster_->get_controller_count(); ++index)
    cluster_->kill_process(cluster_->get_controller_process(index));
  isolate_node(members[0]);
  isolate_node(members[1]);
  run_for(5s);
  expect_ok(commit_write(*writer));
  expect_readable_after_controllers_return({members[2], members[3]});
}

TEST_F(AcknowledgementTest, AGatewayWhoseClockWasFrozenNoticesSilentNodes) {
  start_cluster();
  const auto members = find_head_members();
  const auto writer = write_stripes("object", 1);
  cluster_->get_gateway_process(0).freeze();
  isolate_node(members[7]);
  isolate_node(members[8]);
  run_for(600ms);
  cluster_->get_gateway_process(0).resume();
  expect_ok(commit_write(*writer));
  run_for(1s);
  expect_readable_without({members[2], members[3]});
}

TEST_F(AcknowledgementTest, AGatewayWithoutControllersNoticesFailedDisks) {
  start_cluster();
  const auto writer = write_stripes("object", kStripeCount);
  for (std::size_t index = 0; index < cluster_->get_controller_count(); ++index)
    cluster_->kill_process(cluster_->get_controller_process(index));
  for (const NodeId node : {0, 1})
    expect_ok(call_node(node, InjectFault{.kind = FaultKind::kFailDisk, .disk_index = 1}).status());
  run_for(1s);
  expect_ok(commit_write(*writer));
  expect_readable_after_controllers_return({2, 3});
}

TEST_F(AcknowledgementTest, AWriteWithAnUnreadableTailStripeDoesNotReplaceTheObject) {
  config_.node_count = 20;
  start_cluster();
  const auto earlier_writer = write_stripes("object", 1);
  expect_ok(commit_write(*earlier_writer));
  const auto writer = write_stripes("object", kStripeCount);
  const auto head_members = find_head_members();
  const auto is_head_member = [&](NodeId node) { return std::ranges::count(head_members, node) > 0; };
  std::vector<NodeId> victims;
  for (std::uint32_t stripe = 1; victims.size() < 4 && stripe < kStripeCount; ++stripe) {
    const auto members =
        find_members(make_tail_stripe_key(make_tenant_key(tenant_, "object"), writer->get_version(), stripe));
    victims.assign(members.begin(), members.end());
    std::erase_if(victims, is_head_member);
  }
  ASSERT_GE(victims.size(), 4);
  for (const NodeId node : std::span(victims).first(4)) kill_node(node);
  run_for(1s);
  EXPECT_EQ(commit_write(*writer).code(), absl::StatusCode::kUnavailable);
  EXPECT_EQ(run_task(get_objects().head_object(make_context(), "object"))->version, earlier_writer->get_version());
}

TEST_F(AcknowledgementTest, ARetriedCommitStoresTheLocationsOfRestoredShards) {
  start_cluster();
  const auto members = find_head_members();
  const auto writer = write_stripes("object", 1);
  isolate_node(members[0]);
  isolate_node(members[1]);
  cluster_->pause_process(cluster_->get_node_process(members[8]));
  start_commit(*writer);
  run_for(5s);
  cluster_->resume_process(cluster_->get_node_process(members[8]));
  expect_ok(wait_for_commit());
  expect_readable_without({members[2], members[8]});
}

TEST_F(AcknowledgementTest, AProposerRestoresTheShardsOfTheProposalThatItFinishes) {
  start_cluster();
  const auto members = find_head_members();
  const auto writer = write_stripes("object", kStripeCount, Version{});
  interrupt_conditional_write(*writer);
  cluster_->kill_process(cluster_->get_node_process(members[0]));
  cluster_->kill_process(cluster_->get_node_process(members[1]));
  EXPECT_EQ(commit_write(*write_stripes("object", 1, Version{}, 1), 1).code(), absl::StatusCode::kAlreadyExists);
  expect_readable_without({members[2], members[3]});
  wait_for_commit().IgnoreError();  // The task refers to `writer`.
}

TEST_F(AcknowledgementTest, AWriterCountsItsShardsAfterAnotherProposerHasFinishedItsWrite) {
  start_cluster();
  const auto members = find_head_members();
  const auto writer = write_stripes("object", 1, Version{});
  interrupt_conditional_write(*writer);
  EXPECT_EQ(commit_write(*write_stripes("object", 1, Version{}, 1), 1).code(), absl::StatusCode::kAlreadyExists);
  kill_node(members[0]);
  kill_node(members[1]);
  run_for(1s);
  cluster_->heal_partitions();
  expect_ok(wait_for_commit());
  expect_readable_without({members[2], members[3]});
}

TEST_F(AcknowledgementTest, AProposalWhoseShardsWereLostDoesNotBlockItsKey) {
  start_cluster();
  const auto members = find_head_members();
  const auto writer = write_stripes("object", 1, Version{});
  interrupt_conditional_write(*writer);
  erase_proposal_reminders(*writer);
  ASSERT_FALSE(wait_for_commit().ok());
  for (std::size_t index = 0; index < 4; ++index) {
    restart_node(members[index], RestartDisk::kEmpty);
    expect_ok(cluster_->wait_until_settled(2min));
  }
  expect_ok(commit_write(*write_stripes("object", 1, Version{}, 1), 1));
}

TEST_F(AcknowledgementTest, AnExpiredProposalDoesNotBlockItsKeyWhileAMemberIsDown) {
  config_.controller.write_timeout = 5s;
  start_cluster();
  const auto writer = write_stripes("object", 1, Version{});
  interrupt_conditional_write(*writer);
  erase_proposal_reminders(*writer);
  kill_node(find_head_members()[0]);
  ASSERT_FALSE(wait_for_commit().ok());
  run_for(20s);
  const Status status = commit_write(*write_stripes("object", 1, Version{}, 1), 1);
  EXPECT_TRUE(status.ok() || absl::IsAlreadyExists(status)) << status;
}

TEST_F(AcknowledgementTest, NodesNeitherCommitAProposalWhoseShardsWereLostNorBlockItsKey) {
  start_cluster();
  const auto members = find_head_members();
  const auto writer = write_stripes("object", 1, Version{});
  interrupt_conditional_write(*writer);
  run_for(100ms);
  const std::vector<Reminder> reminders = list_proposal_reminders();
  ASSERT_GE(reminders.size(), kReadQuorum);
  erase_proposal_reminders(*writer);
  ASSERT_FALSE(wait_for_commit().ok());
  for (std::size_t index = 0; index < 4; ++index) {
    restart_node(members[index], RestartDisk::kEmpty);
    expect_ok(cluster_->wait_until_settled(2min));
  }
  restore_proposal_reminders(reminders);
  run_for(20s);
  ASSERT_EQ(list_proposal_reminders().size(), reminders.size());
  EXPECT_TRUE(absl::IsNotFound(head_object()));
  expect_ok(commit_write(*write_stripes("object", 1, Version{}, 1), 1));
  run_for(30s);
  EXPECT_TRUE(list_proposal_reminders().empty());
  expect_readable_without({members[0], members[1]});
}

TEST_F(AcknowledgementTest, NodesDropAnExpiredProposalWithoutCommittingIt) {
  config_.controller.write_timeout = 5s;
  start_cluster();
  const auto writer = write_stripes("object", 1, Version{});
  interrupt_conditional_write(*writer);
  run_for(100ms);
  const std::vector<Reminder> reminders = list_proposal_reminders();
  ASSERT_GE(reminders.size(), kReadQuorum);
  erase_proposal_reminders(*writer);
  ASSERT_FALSE(wait_for_commit().ok());
  run_for(20s);
  ASSERT_GT(fetch_map().min_write_epoch, writer->get_version().epoch);
  restore_proposal_reminders(reminders);
  run_for(10s);
  EXPECT_TRUE(list_proposal_reminders().empty());
  kill_node(find_head_members()[0]);
  EXPECT_TRUE(absl::IsNotFound(head_object()));
  expect_ok(commit_write(*write_stripes("object", 1, Version{}, 1), 1));
}

TEST_F(AcknowledgementTest, TheCheckOfALargeWriteWithoutFaultsCostsNoMessagePerStripe) {
  start_cluster();
  const auto writer = write_stripes("object", kStripeCount);
  run_for(5s);
  const std::uint64_t earlier_count = count_gateway_calls();
  expect_ok(commit_write(*writer));
  EXPECT_LT(count_gateway_calls() - earlier_count, kStripeCount);
}

TEST_F(AcknowledgementTest, TheCheckOfPartsWithoutFaultsCostsNoMessagePerStripe) {
  start_cluster();
  expect_ok(commit_write(*write_stripes("part", kStripeCount)));
  run_for(5s);
  const auto writer = write_stripes("object", 1);
  const std::uint64_t earlier_count = count_gateway_calls();
  expect_ok(run_task(writer->prepare_commit({"part"}, 10s, kNever)));
  expect_ok(commit_write(*writer));
  EXPECT_LT(count_gateway_calls() - earlier_count, kStripeCount);
}

TEST_F(AcknowledgementTest, APreparationRestoresPartsOnNodesThatItsGatewayHasNotSeenFail) {
  start_cluster();
  expect_ok(commit_write(*write_stripes("part", kStripeCount)));
  const auto members = find_head_members();
  std::vector<NodeId> victims;
  for (NodeId node = 0; victims.size() < 2; ++node) {
    if (std::ranges::count(members, node) == 0) victims.push_back(node);
  }
  run_for(5s);
  std::ranges::for_each(victims, [&](NodeId node) { isolate_node(node); });
  const auto writer = write_stripes("object", 1);
  expect_ok(run_task(writer->prepare_commit({"part"}, 10s, kNever)));
  expect_ok(commit_write(*writer));
  expect_readable_without({members[0], members[1]}, "part");
}

TEST_F(AcknowledgementTest, ACommitRestoresItsPartsAlsoIfNodesFailAfterItsPreparation) {
  start_cluster();
  const std::vector<Bytes> parts{"part-1", "part-2"};
  for (const Bytes& part : parts) expect_ok(commit_write(*write_stripes(part, kStripeCount, {}, 1), 1));
  kill_node(0);
  const auto writer = write_stripes("object", 1);
  expect_ok(run_task(writer->prepare_commit(parts, 10s, kNever)));
  isolate_node(1);
  run_for(1s);
  expect_ok(commit_write(*writer));
  for (const Bytes& part : parts) expect_readable_without({2, 3}, part);
}

TEST_F(AcknowledgementTest, ARepeatedAcknowledgementRestoresTheCommittedObjectAndItsParts) {
  start_cluster();
  const auto members = find_head_members();
  expect_ok(commit_write(*write_stripes("part", kStripeCount)));
  const auto writer = write_stripes("object", 1);
  expect_ok(commit_write(*writer));
  kill_node(members[0]);
  kill_node(members[1]);
  expect_ok(run_task(get_objects().restore_object(make_context(), "object", writer->get_version(), {"part"}, 10s)));
  for (const char* key : {"object", "part"}) expect_readable_without({members[2], members[3]}, key);
}

TEST_F(AcknowledgementTest, APreparationFailsForAMissingPart) {
  start_cluster();
  EXPECT_EQ(run_task(write_stripes("object", 1)->prepare_commit({"part"}, 10s, kNever)).code(),
            absl::StatusCode::kNotFound);
}

}  // namespace
}  // namespace tierq
