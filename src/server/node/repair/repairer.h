#pragma once

#include <deque>

#include "server/node/node_state.h"
#include "storage/protocol/record_writer.h"
#include "storage/protocol/shard_reader.h"

namespace tierq {

// Restores the shards that the node's disks lack: by a copy where one exists, otherwise by decoding. It only keeps work
// queued at the disks; their schedulers set its pace. While the node is full, it restores them on substitutes.
class Repairer {
 public:
  // `on_slot_restored` runs when a slot that the map lists as incomplete has all its shards.
  Repairer(NodeState node, std::function<void()> on_slot_restored);

  // Starts workers for the missing shards of all disks, from the event loop.
  void request_scheduling() { timer_.start_immediately(); }

  // Modeled bytes restored so far.
  [[nodiscard]] std::uint64_t get_repaired_bytes() const { return repaired_bytes_; }
  [[nodiscard]] std::uint64_t get_rebalanced_bytes() const { return rebalanced_bytes_; }

  // Call when the node has a new disk.
  void add_worker_pools();

 private:
  struct Job {
    MembershipPtr membership;
    std::list<KeyRepair>::iterator repair;
    std::optional<std::uint32_t> stripe;  // No value if the key's record is unreadable or lacks no shard.
  };

  // The workers of one disk for one kind of job. Rebalancing may wait long for the disks, so it must not occupy the
  // workers of repair.
  struct WorkerPool {
    std::uint8_t disk_index = 0;
    bool is_rebalancing = false;
    std::size_t worker_count = 0;
    std::size_t rebuild_count = 0;  // The jobs in progress that are expected to decode their shard.
  };

  void start_workers();
  void fill_pool(WorkerPool& pool);
  void update_max_rebuild_count();

  // `busy_count` is the number of the pool's workers that have a job.
  std::optional<Job> take_job(const WorkerPool& pool, std::size_t busy_count);

  bool start_next_key(Membership& membership, const WorkerPool& pool);
  std::optional<Bytes> advance_cursor(Membership& membership) const;
  Task<> run_worker(WorkerPool& pool, Job first_job);
  [[nodiscard]] float compute_weight(const Membership& membership) const;
  Task<> finish_key(Membership& membership, std::list<KeyRepair>::iterator repair);
  Task<bool> has_current_record(const Membership& membership, const Bytes& key);

  // Requires that the stripe of `repair` has too few shards to read.
  Task<> mark_if_orphaned(Membership& membership, const KeyRepair& repair);

  // These yield a shortage if the member cannot get the shard until the map or the free space changes.
  using Outcome = Result<std::optional<Shortage>>;
  Task<Outcome> restore_shard(const Membership& membership, StripeRef stripe);
  Task<Outcome> store_shard(const Membership& membership, StripeRef stripe, Shard shard, IoClass io_class);
  Task<Outcome> restore_on_substitute(const Membership& membership, StripeRef stripe);

  // Makes a commit quorum hold the record of `stripe` with `location`.
  Task<Status> commit_location(StripeRef stripe, ShardLocation location);

  Task<Result<Shard>> read_shard(const Membership& membership, StripeRef stripe, ShardHolders holders,
                                 IoClass io_class);
  [[nodiscard]] std::uint8_t get_shard_index(const Membership& membership, const StripeRef& stripe) const;
  [[nodiscard]] IoTags make_write_tags(const StripeRef& stripe, IoClass io_class) const;

  NodeState node_;
  std::function<void()> on_slot_restored_;
  ShardReader reader_;
  RecordWriter record_writer_;
  std::deque<WorkerPool> pools_;
  std::size_t max_rebuild_count_;  // For each disk.
  Epoch target_count_epoch_ = 0;
  TimePoint target_count_time_ = TimePoint::min();  // The earliest for the next count.
  std::uint64_t repaired_bytes_ = 0;
  std::uint64_t rebalanced_bytes_ = 0;
  Timer timer_;
  TaskScope tasks_;
};

}  // namespace tierq
