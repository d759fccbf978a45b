#include "control/consensus/etcd/etcd_store.h"

#include <gmock/gmock.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <boost/asio/ip/tcp.hpp>
#include <csignal>
#include <filesystem>

#include "control/client/admin_client.h"
#include "runtime/real/real_runtime.h"
#include "runtime/signal.h"
#include "scheduling/registry/policies.h"
#include "server/controller/controller.h"
#include "server/controller/log/control_state.h"
#include "server/node/node.h"
#include "storage/engine/rocks_storage.h"
#include "support/temporary_directory.h"

namespace tierq {
namespace {

using boost::asio::ip::tcp;

constexpr Duration kTimeout = 60s;

std::string get_url(const tcp::acceptor& listener) {
  return "http://127.0.0.1:" + std::to_string(listener.local_endpoint().port());
}

// Runs against a single-member etcd that the test starts.
class EtcdTest : public testing::Test {
 protected:
  void SetUp() override {
    directory_ = testing::TempDir() + "tierq-etcd-XXXXXX";
    ASSERT_NE(mkdtemp(directory_.data()), nullptr);
    {
      const auto client_listener = open_silent_listener();
      const auto peer_listener = open_silent_listener();
      client_url_ = get_url(client_listener);
      peer_url_ = get_url(peer_listener);
    }
    store_ = *make_etcd_store(runtime_, runtime_.get_io_context(), {client_url_});
    start_etcd();
  }

  void TearDown() override {
    kill_etcd();
    std::filesystem::remove_all(directory_);
  }

  // Connections to it are established, but never answered.
  tcp::acceptor open_silent_listener() {
    return {runtime_.get_io_context(), tcp::endpoint(boost::asio::ip::address_v4::loopback(), 0)};
  }

  void start_etcd() {
    std::vector<std::string> arguments = {"etcd",
                                          "--data-dir=" + directory_,
                                          "--listen-client-urls=" + client_url_,
                                          "--advertise-client-urls=" + client_url_,
                                          "--listen-peer-urls=" + peer_url_,
                                          "--initial-advertise-peer-urls=" + peer_url_,
                                          "--initial-cluster=default=" + peer_url_,
                                          "--heartbeat-interval=20",
                                          "--election-timeout=100",
                                          "--logger=zap",
                                          "--log-level=error",
                                          "--quota-backend-bytes=" + std::to_string(quota_bytes_)};
    std::vector<char*> pointers(arguments.size() + 1);
    std::ranges::transform(arguments, pointers.begin(), [](std::string& argument) { return argument.data(); });
    pid_ = fork();
    ASSERT_GE(pid_, 0);
    if (pid_ == 0) {
      prctl(PR_SET_PDEATHSIG, SIGKILL);
      execvp(pointers[0], pointers.data());
      _exit(127);
    }
    ASSERT_TRUE(runtime_.run_task(wait_until_serving())) << "etcd did not start";
  }

  void kill_etcd() {
    if (pid_ <= 0) return;
    kill(pid_, SIGKILL);
    waitpid(std::exchange(pid_, 0), nullptr, 0);
  }

  Task<bool> wait_until_serving() {
    for (const TimePoint deadline = runtime_.now() + kTimeout; runtime_.now() < deadline;) {
      if ((co_await store_->read_range(KeyRange::for_key("a"), 1, runtime_.now() + 1s)).ok()) co_return true;
      co_await sleep_for(runtime_, 20ms);
    }
    co_return false;
  }

  Result<Revision> commit_transaction(Transaction transaction) {
    return runtime_.run_task(store_->commit_transaction(std::move(transaction), runtime_.now() + kTimeout));
  }

  std::vector<KeyValue> read_range(KeyRange range, std::size_t max_count = 1000) {
    return *runtime_.run_task(store_->read_range(std::move(range), max_count, runtime_.now() + kTimeout));
  }

  bool is_retained(Revision revision) {
    return runtime_.run_task(store_->check_retained(revision, runtime_.now() + kTimeout));
  }

  RealRuntime runtime_;
  std::unique_ptr<ConsensusStore> store_;
  std::string directory_;
  std::string client_url_;
  std::string peer_url_;
  pid_t pid_ = 0;
  std::size_t quota_bytes_ = 1024 * kMiB;
};

class EtcdQuotaTest : public EtcdTest {
 protected:
  EtcdQuotaTest() { quota_bytes_ = 4 * kMiB; }

  // Overwrites `key` until etcd refuses it. Returns the revision of the first write.
  Revision exhaust_quota(const std::string& key) {
    Result<Revision> revision = commit_transaction({key, 0, {{key, "first"}}});
    const Revision first_revision = revision.value();
    for (int count = 0; count < 10'000 && revision.ok(); ++count)
      revision = commit_transaction({key, *revision, {{key, Bytes(256 * kKiB, 'x')}}});
    EXPECT_THAT(get_message(revision.status()), testing::HasSubstr("space exceeded"));
    return first_revision;
  }

  bool elect_controller(Duration timeout) {
    const auto controller =
        Controller::start({.listen_address = "127.0.0.1:0", .cluster_secret = "secret"}, runtime_, *store_).value();
    const auto wait_for_election = [&]() -> Task<bool> {
      const TimePoint deadline = runtime_.now() + timeout;
      while (!controller->is_leader() && runtime_.now() < deadline) co_await sleep_for(runtime_, 20ms);
      co_return controller->is_leader();
    };
    return runtime_.run_task(wait_for_election());
  }
};

TEST_F(EtcdQuotaTest, ControllerLeadsAfterTheHistoryHasExhaustedTheQuota) {
  exhaust_quota("/tierq/key");
  EXPECT_TRUE(elect_controller(kTimeout));
}

TEST_F(EtcdQuotaTest, AHungMemberDoesNotKeepTheAlarm) {
  exhaust_quota("/tierq/key");
  const auto silent_listener = open_silent_listener();
  store_ = *make_etcd_store(runtime_, runtime_.get_io_context(), {get_url(silent_listener), client_url_});
  EXPECT_TRUE(elect_controller(kTimeout / 2));
}

TEST_F(EtcdQuotaTest, AnAlarmDoesNotEndTheHistoryOfAnotherApplication) {
  const Revision revision = exhaust_quota("/registry/key");
  ControlState state(runtime_);
  ReplicatedLog log(runtime_, *store_, "/tierq/", state);
  EXPECT_FALSE(runtime_.run_task(log.acquire_leadership("leader:1")));
  EXPECT_TRUE(log.is_out_of_space());
  EXPECT_TRUE(is_retained(revision));
}

TEST_F(EtcdTest, CompactsOnlyWhileEveryKeyBelongsToACluster) {
  ControlState state(runtime_);
  ReplicatedLog other_log(runtime_, *store_, "/other/", state);
  ReplicatedLog log(runtime_, *store_, "/tierq/", state);
  ASSERT_TRUE(runtime_.run_task(other_log.acquire_leadership("other:1")));
  ASSERT_TRUE(runtime_.run_task(log.acquire_leadership("leader:1")));
  for (const std::string key : {"/application/head", "/registry/key", "/tierq2/key"}) {
    const Revision revision = commit_transaction({key, 0, {{key, "value"}}}).value();
    ASSERT_TRUE(runtime_.run_task(log.write_snapshot("state")));
    EXPECT_TRUE(is_retained(revision)) << key;
    ASSERT_TRUE(commit_transaction({key, revision, {}, {KeyRange::for_key(key)}}).ok());
    // A compaction that times out is left to the next snapshot.
    for (int count = 0; count < 20 && is_retained(revision); ++count) runtime_.run_task(log.write_snapshot("state"));
    EXPECT_FALSE(is_retained(revision)) << key;
  }
}

TEST_F(EtcdTest, QuotesARefusalThatIsNotJson) {
  store_ = *make_etcd_store(runtime_, runtime_.get_io_context(), {peer_url_});
  EXPECT_THAT(get_message(commit_transaction({"head"}).status()),
              testing::HasSubstr("HTTP status 404 with \"404 page"));
}

TEST_F(EtcdTest, AppliesATransactionOnlyUnderItsGuard) {
  const Bytes binary("\0\xff\"\n", 4);
  const Transaction first{"head", 0, {{"head", binary}, {"log/1", ""}, {"log/2", "two"}, {"log/3", "three"}}};
  const Result<Revision> revision = commit_transaction(first);
  ASSERT_TRUE(revision.ok()) << revision.status();
  EXPECT_TRUE(absl::IsAborted(commit_transaction(first).status()));
  EXPECT_TRUE(absl::IsAborted(commit_transaction({"head", *revision + 1, {{"head", "other"}}}).status()));
  EXPECT_TRUE(absl::IsAborted(commit_transaction({"head", *revision, {{"head", "other"}}, {}, "log/4"}).status()));
  const std::vector<KeyValue> head = read_range(KeyRange::for_key("head"));
  ASSERT_EQ(head.size(), 1);
  EXPECT_EQ(head[0].value, binary);
  EXPECT_EQ(head[0].revision, *revision);
  EXPECT_EQ(read_range({"log/", "log0"}, 2).back().value, "two");

  const Result<Revision> second =
      commit_transaction({"head", *revision, {{"head", "next"}}, {{"log/", "log/3"}}, "log/1"});
  ASSERT_TRUE(second.ok()) << second.status();
  EXPECT_TRUE(runtime_.run_task(store_->compact_history(*second, runtime_.now() + kTimeout)).ok());
  EXPECT_THAT(read_range({"log/", "log0"}), testing::ElementsAre(testing::Field(&KeyValue::key, "log/3")));
}

TEST_F(EtcdTest, AcceptsATransactionAtBothLimitsAndExplainsARefusal) {
  Transaction transaction{.guard_key = "head"};
  for (std::size_t index = 0; index < kMaxTransactionOperationCount; ++index) {
    transaction.writes.push_back(
        {"k" + std::to_string(100 + index), Bytes((kMaxTransactionSize / kMaxTransactionOperationCount) - 4, 'x')});
  }
  EXPECT_TRUE(commit_transaction(transaction).ok());
  EXPECT_EQ(read_range({"k", "l"}).size(), kMaxTransactionOperationCount);
  transaction.writes.push_back({"extra", ""});
  EXPECT_THAT(get_message(commit_transaction(transaction).status()), testing::HasSubstr("too many operations"));
}

TEST_F(EtcdTest, MovesToTheNextEndpointAfterAFailure) {
  const auto silent_listener = open_silent_listener();
  store_ = *make_etcd_store(runtime_, runtime_.get_io_context(), {get_url(silent_listener), client_url_});
  EXPECT_FALSE(runtime_.run_task(store_->read_range(KeyRange::for_key("a"), 1, runtime_.now() + 100ms)).ok());
  EXPECT_TRUE(commit_transaction({"head", 0, {{"head", "value"}}}).ok());
}

TEST_F(EtcdTest, ControllerKeepsItsStateThroughACrashOfEtcd) {
  std::vector<TenantChange> changes(10'000);
  for (std::size_t index = 0; index < changes.size(); ++index) changes[index].name = "tenant-" + std::to_string(index);
  auto controller = *Controller::start({.cluster_secret = "secret", .admin_token = "token"}, runtime_, *store_);
  AdminClient first_admin(runtime_, {{controller->get_address()}, "secret", "token"}, kTimeout);
  // A tenant change needs nodes. They stop afterwards, so that only etcd has the state.
  const TemporaryDirectory data_directory;
  const std::unique_ptr<Policy> policy = make_policy("tierq").value();
  std::vector<std::unique_ptr<Storage>> storages;
  std::vector<std::unique_ptr<Node>> nodes;
  for (NodeId id = 0; id < kGroupSize; ++id) {
    storages.push_back(open_rocks_storage(runtime_, data_directory.get_path() / std::to_string(id)).value());
    const NodeConfig config{.id = id, .access = {{controller->get_address()}, "secret"}, .disk_count = 1};
    nodes.push_back(Node::start(config, runtime_, *storages.back(), *policy).value());
  }
  const auto added = runtime_.run_task(first_admin.change_tenants(changes));
  ASSERT_TRUE(added.ok()) << added.status();
  nodes.clear();
  storages.clear();

  kill_etcd();
  controller.reset();
  start_etcd();
  controller = *Controller::start({.cluster_secret = "secret", .admin_token = "token"}, runtime_, *store_);
  AdminClient second_admin(runtime_, {{controller->get_address()}, "secret", "token"}, kTimeout);
  const auto listed = runtime_.run_task(second_admin.list_tenants());
  ASSERT_TRUE(listed.ok()) << listed.status();
  EXPECT_TRUE(wire::encode(*listed) == wire::encode(*added));
}

TEST(EtcdEndpointTest, RefusesMalformedEndpoints) {
  RealRuntime runtime;
  EXPECT_FALSE(make_etcd_store(runtime, runtime.get_io_context(), {}).ok());
  for (const std::string endpoint : {"127.0.0.1", "https://127.0.0.1:2379", "127.0.0.1:70000", ":2379"}) {
    EXPECT_THAT(get_message(make_etcd_store(runtime, runtime.get_io_context(), {endpoint}).status()),
                testing::HasSubstr(endpoint));
  }
}

}  // namespace
}  // namespace tierq
