#pragma once

#include <absl/container/btree_map.h>

#include <atomic>
#include <memory>
#include <mutex>
#include <vector>

#include "control/client/map_client.h"
#include "control/client/read_barrier.h"
#include "runtime/signal.h"
#include "storage/store/record.h"

namespace tierq {

struct WriteRegistry;

// A gateway thread's last writes in each group. Until the holders have reported their write counts, nothing else can
// notice that all their volumes were rolled back. So once three members of a group have restarted, the thread commits
// these records again, and reads nothing of the group before a read quorum has them. See spec/confirmation.pml.
class AcknowledgedWrites final : private ReadBarrier {
 public:
  // The listeners of `maps` must not run after the destruction.
  explicit AcknowledgedWrites(MapClient& maps);
  ~AcknowledgedWrites();

  // From now on, this thread also replays the writes of the other entries, whose maps may be older. Call it once.
  void join_registry(std::shared_ptr<WriteRegistry> registry);

  // A commit quorum has voted for `record` in `group_epoch`, in a round that began at `commit_time` or later. Returns
  // false if a thread has already seen three members restart since, and so reads without this write. The caller must
  // then commit it again before it replies. See spec/replay_threads.pml.
  [[nodiscard]] bool try_add_write(const Bytes& key, const Record& record, Epoch group_epoch, TimePoint commit_time);

 private:
  struct Write {
    Bytes key;
    Bytes encoded_record;
    Epoch version_epoch = 0;
    Epoch group_epoch = 0;  // In which a quorum last had the record.
    TimePoint acknowledgement_time;
    int reported_tick_count = 0;  // At which a leader had a commit quorum of that epoch marked as up.
    bool is_copy = false;         // Of another thread's write.

    [[nodiscard]] bool is_same(const Write& other) const {
      return key == other.key && encoded_record == other.encoded_record;
    }
    [[nodiscard]] std::size_t get_size() const { return sizeof(Write) + key.size() + encoded_record.size(); }
  };

  // The writes of a group that wait for their replay.
  struct Replay {
    std::vector<Write> writes;
    bool is_running = false;
  };

  Task<Status> try_pass(std::optional<GroupId> group, TimePoint deadline) override;

  void handle_map_change();
  bool check_own_writes();  // Returns false if no node has restarted.
  void copy_other_writes();
  void copy_writes(std::size_t source_group_count, GroupId source_group, const std::vector<Write>& writes);
  void insert_write(GroupId group, Write write);
  void check_group(GroupId group);
  [[nodiscard]] bool needs_replay(GroupId group, Epoch group_epoch) const;
  [[nodiscard]] bool is_replay_missed(GroupId group, Epoch group_epoch) const;
  Task<> expire_writes();
  Task<> run_replays();
  Task<Status> replay_group(GroupId group, TimePoint deadline);
  Task<Status> finish_write(GroupId group, const Write& write, TimePoint deadline);

  // Yields true if a read quorum has the record or a later one.
  Task<bool> replay_write(const Write& write, Epoch group_epoch, TimePoint deadline);

  MapClient& maps_;
  Runtime& runtime_;
  std::shared_ptr<WriteRegistry> registry_;
  std::mutex mutex_;  // The owning thread holds it to change the writes or `incarnation_id_`, and others to read them.
  std::vector<std::vector<Write>> writes_;  // By group.
  std::size_t byte_count_ = 0;              // Of `writes_`.
  absl::btree_map<GroupId, Replay> replays_;
  std::uint64_t incarnation_id_ = 0;
  Epoch checked_epoch_ = 0;
  Signal replay_signal_;
  TaskScope tasks_;
};

// Lets each thread of a gateway process find the others' writes.
struct WriteRegistry {
  std::mutex mutex;  // Taken before that of an entry.
  std::vector<AcknowledgedWrites*> entries;

  // The nodes' highest boot epochs for which an entry has copied the others' writes, by incarnation id and node id.
  absl::btree_map<std::uint64_t, std::vector<Epoch>> boot_epochs;
  std::atomic<Epoch> max_boot_epoch = 0;  // Of `boot_epochs`. Read without `mutex`.
};

}  // namespace tierq
