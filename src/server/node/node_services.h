#pragma once

#include "control/client/node_report.h"
#include "control/client/report_sender.h"
#include "scheduling/share/share_server.h"
#include "server/node/catch_up/merge_queue.h"
#include "server/node/catch_up/merge_service.h"
#include "server/node/catch_up/split_preparer.h"
#include "server/node/catch_up/substitute_tracker.h"
#include "server/node/disks/shard_migrator.h"
#include "server/node/disks/volume_changer.h"
#include "server/node/gc/collection_index.h"
#include "server/node/gc/sweeper.h"
#include "server/node/gc/tail_stripe_collector.h"
#include "server/node/repair/repairer.h"
#include "server/node/scrub/reference_auditor.h"
#include "server/node/scrub/scrubber.h"
#include "server/node/service/import_service.h"
#include "server/node/service/pending_proposals.h"
#include "server/node/service/record_service.h"
#include "server/node/service/shard_service.h"
#include "server/node/usage/usage_keeper.h"
#include "storage/protocol/test_messages.h"
#include "storage/store/node_metadata.h"

namespace tierq {

// The parts of a node that exist once it is registered and the map has groups.
class NodeServices {
 public:
  struct Environment {
    const NodeConfig& config;
    Runtime& runtime;
    Storage& storage;
    MapClient& maps;
    rpc::Server& server;
    NodeMetadata& metadata;
    std::function<void()> request_heartbeat;
    std::function<void()> request_restart;  // Ignored unless a controller can register the next incarnation.
    const TenantTable& tenants;
    share::RaiseTracker& raises;
    const FeedAttachment& quotas;  // An encoded `QuotaList`.
    std::vector<LogState> logs;
  };

  NodeServices(Environment environment, const Policy& policy);

  void handle_map_change(const MapChanges& changes);

  // Called a few times per second.
  void run_maintenance();

  void set_repair_share(double share) { disks_.set_repair_share(share); }
  void set_repair_ceiling(double ceiling) { disks_.set_repair_ceiling(ceiling); }

  [[nodiscard]] std::uint64_t get_write_count() const { return storage_.get_durable_write_count(); }

  // Fills in everything but the disks' store ids.
  void fill_report(NodeReport& report);
  void fill_stats(NodeStats& stats);

  std::size_t take_max_queued_count() { return disks_.take_max_queued_count(); }

  Status inject_fault(const InjectFault& fault);

 private:
  void save_metadata(WriteBatch batch = {}, Storage::WriteCallback on_durable = nullptr);
  void update_all_memberships() { handle_map_change({.is_replaced = true}); }
  control::ReportStorage make_storage_report();
  std::optional<std::uint32_t> count_free_slots();
  void store_confirmation(MembershipInterval membership_interval, const Bytes& key, Version version);
  void restart_if_dispensable(bool is_urgent);
  void handle_disk_change();
  void enable_logs();
  void check_log_files();
  void replace_disk(std::uint8_t disk_index);
  void corrupt_shards(std::size_t shard_count);

  Environment environment_;
  MonitoredStorage storage_;
  RecordStore records_;
  DirtyKeyQueue dirty_keys_;
  DiskArray disks_;
  MembershipTable memberships_;
  UnconfirmedRecords unconfirmed_records_{environment_.maps, memberships_,
                                          std::bind_front(&NodeServices::store_confirmation, this)};
  CommitFences fences_;
  NodeState state_;
  Collector collector_;
  ShardService shard_service_;
  RecordService record_service_;
  ShareServer share_server_;
  ShardInventory inventory_;
  TombstonePurger purger_;
  VotedEpochTable voted_epochs_{state_};
  ImportService import_service_{state_, voted_epochs_, environment_.server,
                                [this] { reference_auditor_.handle_import(); }};
  MergeService merge_service_;
  GroupMerger merger_;
  MergeQueue merge_queue_;
  Repairer repairer_;
  Auditor auditor_;
  ReferenceAuditor reference_auditor_{state_};
  Scrubber scrubber_;
  ShardMigrator migrator_{state_};
  Sweeper sweeper_;
  SplitPreparer split_preparer_{state_, environment_.request_heartbeat};
  SubstituteTracker substitutes_{state_, environment_.server, [this] { sweeper_.request_required_merges(); }};
  TailStripeCollector tail_stripe_collector_{state_};
  CollectionIndex collection_index_{state_.runtime, storage_, environment_.server};
  PendingProposals pending_proposals_{state_};
  UsageService usage_service_{state_, environment_.server};
  UsageKeeper usage_keeper_{state_.config.id, state_.maps, usage_service_};
  VolumeChanger volume_changer_{
      state_,
      environment_.metadata,
      environment_.server,
      {.on_disk_changed = [this] { handle_disk_change(); }, .request_restart = environment_.request_restart}};
  TimePoint file_check_time_ = TimePoint::min();
  std::uint8_t checked_disk_index_ = 0;
  std::optional<std::uint64_t> slot_bytes_;  // The mean size of a slot, from the first time that the node was full.
  std::optional<ReportSender<control::ReportStorage>> storage_reporter_;
};

}  // namespace tierq
