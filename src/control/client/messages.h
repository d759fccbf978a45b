#pragma once

#include <string>
#include <vector>

#include "control/client/admin_client.h"
#include "control/client/feed.h"
#include "control/client/heartbeat_sender.h"
#include "net/rpc/message_type.h"

// The control plane's requests. A controller that does not lead answers with kUnavailable, unless stated otherwise.
namespace tierq::control {

// How long a controller holds a long poll that it has nothing to answer to.
inline constexpr Duration kLongPollTimeout = 1s;

// Answered by every controller.
struct FindLeader {
  static constexpr MessageType kType = MessageType::kFindLeader;
  struct Reply {
    bool is_leader = false;
    std::uint64_t log_sequence = 0;
    std::uint64_t cluster_id = 0;
    bool is_rolled_back = false;
    bool lacks_groups = false;  // As in a new cluster, after the loss of etcd, or with a wrong `key_prefix`.
    std::optional<std::uint64_t> incarnation_id;  // No value from version 0.6.0.
  };

  bool wait_for_election = false;  // Makes it a long poll that ends when this controller leads.
  bool was_answered = false;       // The receiver answered the sender's previous request.
};

// A long poll for the changes after `cursor`. A follower answers it too if it has such changes.
template <MessageType kMessageType>
struct WatchFeed {
  static constexpr MessageType kType = kMessageType;
  using Reply = FeedUpdate;

  FeedCursor cursor;

  // The first update binds a reader to its cluster. With this, a state without groups answers kUnavailable instead.
  bool requires_groups = false;

  std::optional<std::uint64_t> attachment_version;       // See `FeedSource::read_update`.
  std::optional<std::uint64_t> expected_incarnation_id;  // See `FeedReader::get_expected_incarnation_id`.
};
using WatchMap = WatchFeed<MessageType::kWatchMap>;
using WatchTenants = WatchFeed<MessageType::kWatchTenants>;

// Served by nodes. Each side sends what it has and what the other side lacks.
struct ExchangeMap {
  static constexpr MessageType kType = MessageType::kExchangeMap;
  using Reply = ExchangeMap;

  FeedCursor cursor;
  FeedUpdate update;
  bool declines_update = false;  // The sender already expects an update from another source.
};

// The first heartbeat of a process registers it.
struct Heartbeat {
  static constexpr MessageType kType = MessageType::kHeartbeat;
  struct Reply {
    Duration interval{};
    double repair_share = 0;  // Of each disk's time, ahead of unreserved traffic.
    double repair_ceiling = 1;
    std::uint64_t confirmation_id = 0;  // A new value asks for a heartbeat at once.
    bool needs_witnesses = false;       // The process is registered only after it has asked its witnesses.

    // The `send_time` of an earlier heartbeat of this process, from which it has a membership lease.
    std::optional<Duration> lease_start;
    Epoch lease_epoch = 0;  // The lease is valid only with a map of this epoch or a later one.
  };

  NodeIdentity identity;
  std::uint64_t process_id = 0;
  std::uint64_t sequence = 0;
  FeedCursor map_cursor;      // The process has seen every registration up to this epoch.
  bool was_answered = false;  // A recent heartbeat was answered.
  NodeReport report;
  std::optional<std::uint64_t> confirmation_id;  // Of the last reply, which `report` is therefore newer than.
  std::vector<NodeId> failing_nodes;             // See `MapClient::list_failing_nodes`.
  std::optional<Duration> send_time;             // On the sender's monotonic clock.
};

struct GetStatus {
  static constexpr MessageType kType = MessageType::kGetStatus;
  using Reply = ClusterStatus;

  // The reply waits for a heartbeat that each live node has sent after this request arrived, or counts it as silent.
  bool needs_confirmation = false;
};

struct TenantList {
  std::vector<Tenant> tenants;
};

struct ChangeTenants {
  static constexpr MessageType kType = MessageType::kChangeTenants;
  using Reply = TenantList;

  std::uint64_t request_id = 0;  // The same in every attempt, so that a repetition changes nothing.
  std::vector<TenantChange> changes;
  TenantChangeOptions options;
};

// Returns one page of tenants, or none after the last.
struct ListTenants {
  static constexpr MessageType kType = MessageType::kListTenants;
  using Reply = TenantList;

  TenantId after_id = 0;
  std::optional<std::string> name;  // Selects this tenant alone.
};

// Omits the tenants whose terms are the default.
struct ListTenantTerms {
  static constexpr MessageType kType = MessageType::kListTenantTerms;
  struct Reply {
    std::vector<TenantTermsEntry> entries;
  };
};

struct ChangeRepairSettings {
  static constexpr MessageType kType = MessageType::kChangeRepairSettings;
  using Reply = EmptyReply;

  std::uint64_t request_id = 0;
  RepairOverrides change;
  bool resets_others = false;
};

struct ListNodes {
  static constexpr MessageType kType = MessageType::kListNodes;
  struct Reply {
    std::vector<NodeStatus> nodes;
  };
};

struct ChangeNode {
  static constexpr MessageType kType = MessageType::kChangeNode;
  using Reply = EmptyReply;

  std::uint64_t request_id = 0;
  NodeId node = 0;
  NodeAction action = NodeAction::kDrain;
};

struct SetMaintenance {
  static constexpr MessageType kType = MessageType::kSetMaintenance;
  using Reply = EmptyReply;

  std::uint64_t request_id = 0;
  NodeId node = 0;
  std::optional<Duration> max_downtime;
  std::uint64_t owner_id = 0;  // Of a rollout, which starts and ends only its own maintenance.
};

struct PauseRebalance {
  static constexpr MessageType kType = MessageType::kPauseRebalance;
  using Reply = EmptyReply;

  std::uint64_t request_id = 0;
  bool paused = false;
};

}  // namespace tierq::control
