#include "server/controller/log/replicated_log.h"

#include <gmock/gmock.h>

#include <map>
#include <string>
#include <vector>

#include "control/consensus/memory_consensus.h"
#include "runtime/sim/simulator.h"

namespace tierq {
namespace {

using testing::ElementsAre;

class RecordingSink final : public LogSink {
 public:
  bool apply_entry(std::string_view entry) override {
    entries.emplace_back(entry);
    return true;
  }
  bool apply_snapshot(std::string_view snapshot) override { return apply_entry(snapshot); }
  void reset_state() override { entries.clear(); }

  std::vector<Bytes> entries;
};

// Reads from `damaged` until it is told to switch members.
class DamagedMemberStore final : public ConsensusStore {
 public:
  DamagedMemberStore(ConsensusStore& damaged, ConsensusStore& intact) : member_(&damaged), intact_(intact) {}

  Task<Result<std::vector<KeyValue>>> read_range(KeyRange range, std::size_t max_count, TimePoint deadline) override {
    return member_->read_range(std::move(range), max_count, deadline);
  }
  Task<Result<Revision>> commit_transaction(Transaction transaction, TimePoint deadline) override {
    return intact_.commit_transaction(std::move(transaction), deadline);
  }
  Task<Status> compact_history(Revision revision, TimePoint deadline) override {
    return intact_.compact_history(revision, deadline);
  }
  void switch_member() override { member_ = &intact_; }

 private:
  ConsensusStore* member_;
  ConsensusStore& intact_;
};

class ReplicatedLogTest : public testing::Test {
 protected:
  void write_term(const std::vector<Bytes>& entries) {
    simulator_.run_task(writer_.catch_up()).IgnoreError();  // The first call reports a restoration.
    ASSERT_TRUE(simulator_.run_task(writer_.catch_up()).ok());
    ASSERT_TRUE(simulator_.run_task(writer_.acquire_leadership("writer")));
    for (const Bytes& entry : entries) ASSERT_TRUE(simulator_.run_task(writer_.append_entry(entry)));
  }

  Simulator simulator_{{.seed = 1}};
  Runtime& runtime_ = simulator_.get_supervisor();
  MemoryConsensus consensus_;
  std::unique_ptr<ConsensusStore> store_ = consensus_.connect(runtime_);
  RecordingSink writer_sink_;
  ReplicatedLog writer_{runtime_, *store_, "/", writer_sink_};
};

TEST_F(ReplicatedLogTest, AnyFlippedBitOfAValueIsReadFromAnotherMember) {
  write_term({"first", "second"});
  for (const auto& [key, stored] : consensus_.get_entries()) {
    for (std::size_t bit = 0; bit < 8 * stored.value.size(); ++bit) {
      std::map<std::string, KeyValue> entries = consensus_.get_entries();
      char& byte = entries[key].value[bit / 8];
      byte = static_cast<char>(static_cast<unsigned char>(byte) ^ (1U << (bit % 8)));
      MemoryConsensus damaged;
      damaged.replace_entries(std::move(entries));
      const std::unique_ptr<ConsensusStore> damaged_member = damaged.connect(runtime_);
      DamagedMemberStore store(*damaged_member, *store_);
      RecordingSink sink;
      ReplicatedLog reader(runtime_, store, "/", sink);
      ASSERT_TRUE(simulator_.run_task(reader.catch_up()).ok() || simulator_.run_task(reader.catch_up()).ok());
      ASSERT_THAT(sink.entries, ElementsAre("first", "second")) << key << ", bit " << bit;
      ASSERT_EQ(reader.get_head().leader_address, "writer") << key << ", bit " << bit;
    }
  }
}

// A member in which the name of the head's last revision is damaged has its previous revision, or none.
TEST_F(ReplicatedLogTest, HeadWhoseLastRevisionIsLostIsReadFromAnotherMember) {
  write_term({"first"});
  const KeyValue previous_head = consensus_.get_entries().at("/head");
  write_term({"second"});
  for (const bool is_compacted : {false, true}) {
    std::map<std::string, KeyValue> entries = consensus_.get_entries();
    entries["/head"] = previous_head;
    if (is_compacted) entries.erase("/head");
    MemoryConsensus damaged;
    damaged.replace_entries(std::move(entries));
    const std::unique_ptr<ConsensusStore> damaged_member = damaged.connect(runtime_);
    DamagedMemberStore store(*damaged_member, *store_);
    RecordingSink sink;
    ReplicatedLog reader(runtime_, store, "/", sink);
    EXPECT_TRUE(absl::IsDataLoss(simulator_.run_task(reader.catch_up())));
    EXPECT_TRUE(simulator_.run_task(reader.catch_up()).ok());
    EXPECT_THAT(sink.entries, ElementsAre("first", "second"));
  }
}

TEST_F(ReplicatedLogTest, EntryWhoseFirstChunkWasDeletedIsNotCommitted) {
  write_term({});
  Timer deletion(runtime_.get_timers(), [&] {
    std::map<std::string, KeyValue> entries = consensus_.get_entries();
    EXPECT_GT(std::erase_if(entries, [](const auto& entry) { return entry.first.starts_with("/log/"); }), 0);
    consensus_.replace_entries(std::move(entries));
  });
  deletion.start_at(runtime_.now() + 4ms);
  EXPECT_FALSE(simulator_.run_task(writer_.append_entry(Bytes(2 * kMiB, 'x'))));
}

TEST_F(ReplicatedLogTest, FollowerNoticesAnotherHistoryOfTheSameWriter) {
  write_term({"first", "second"});
  const std::map<std::string, KeyValue> snapshot = consensus_.get_entries();
  consensus_.replace_entries({});
  write_term({"other"});
  RecordingSink sink;
  ReplicatedLog reader(runtime_, *store_, "/", sink);
  ASSERT_TRUE(simulator_.run_task(reader.catch_up()).ok());

  consensus_.replace_entries(snapshot);
  EXPECT_TRUE(absl::IsDataLoss(simulator_.run_task(reader.catch_up())));
  EXPECT_TRUE(simulator_.run_task(reader.catch_up()).ok());
  EXPECT_THAT(sink.entries, ElementsAre("first", "second"));
}

}  // namespace
}  // namespace tierq
