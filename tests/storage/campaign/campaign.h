#pragma once

#include "base/result.h"
#include "storage/campaign/register_client.h"

namespace tierq::campaign {

// From this many nodes on, requests succeed with any two down.
inline constexpr std::size_t kMinAvailableNodeCount = kGroupSize + 2;

struct CampaignResult {
  // Appends the message of `failure` to `status`, unless `failure` is OK.
  void add_failure(const Status& failure);

  Status status;
  std::size_t attempt_count = 0;
  std::size_t success_count = 0;
  std::size_t write_check_count = 0;
  std::size_t health_check_count = 0;
  std::uint64_t trace_hash = 0;
};

// Includes the violations that `client` and `checker` have found.
CampaignResult summarize_run(SimCluster& cluster, const RegisterClient& client, const DurabilityChecker& checker);

// Runs rounds of random faults under load on a random cluster. After each round the faults stop, and the cluster must
// regain full redundancy and serve every key. In a last round only two nodes and any controllers stop, and no request
// may fail. At the end all garbage must be gone, the history linearizable, and every request answered by its deadline.
// `DurabilityChecker` watches all rounds but that of the operator's mistakes.
CampaignResult run_campaign(std::uint64_t seed);

// The same on devices whose speed, jitter and sync time the cluster is not told. In a further round two of them hang,
// perhaps until their disks fail, and no request may fail.
CampaignResult run_device_campaign(std::uint64_t seed);

// The same on modeled disks, where nodes lose only their index, one volume or the ends of segments. Half of the
// clusters migrate from format 3 during the faults.
CampaignResult run_log_campaign(std::uint64_t seed);

// The same on modeled disks, where the groups split up to four times during the faults. Nodes crash around the splits,
// miss them, and are rolled back to before them.
CampaignResult run_split_campaign(std::uint64_t seed);

// Runs outages of nodes and gateways under long writes and retrying S3 clients, on a cluster whose sweeps may be too
// rare to hide a missed repair. The operator replaces disks whenever the status is healthy. At the end two nodes are
// destroyed, and every key must have its last acknowledged value.
CampaignResult run_outage_campaign(std::uint64_t seed);

// Keeps one or two members of a group down for thousands of writes and deletes. They return, perhaps on rolled-back
// volumes, and they or their sources restart or lose links while they catch up. All members must end up equal.
CampaignResult run_reboot_campaign(std::uint64_t seed);

// Races several plain and conditional writers of each key, while one gateway's frames are delayed and its writers stop.
// No write may replace an acknowledged one that started after it had stopped.
CampaignResult run_race_campaign(std::uint64_t seed);

// Crashes a gateway during plain and conditional writes, and writes their keys again. Then a zone, the holders, or two
// nodes beside a returning member are lost. Writes must resume, no acknowledged write may be undone, and no interrupted
// one may take effect later, through an import or another conditional write.
CampaignResult run_interruption_campaign(std::uint64_t seed);

// Gives two nodes a hung or slow device, cut links or a stop, before, during or after an expansion or a drain. Every
// request must succeed, and repair must end while the faults last.
CampaignResult run_availability_campaign(std::uint64_t seed);

// Forks a cluster, changes and recovers both forks, and gives the original volumes, etcd and backups of the copy. No
// read may return the copy's bytes, no revoked key may return, and the copy's volumes must stay unchanged.
CampaignResult run_fork_campaign(std::uint64_t seed);

// Cuts off a read quorum of one group with a gateway, may freeze their clocks, and declares the nodes lost while
// clients write on the other side. The history of both sides must be linearizable.
CampaignResult run_partition_campaign(std::uint64_t seed);

}  // namespace tierq::campaign
