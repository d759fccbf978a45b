#pragma once

#include <deque>
#include <functional>
#include <list>
#include <map>
#include <memory>

#include "base/random.h"
#include "base/types.h"
#include "tierq/qos/sequencer.h"
#include "tierq/qos/sequencer_client.h"

namespace tierq::qos {

// Clients and sequencers on virtual time, in steps of one I/O time. The disks are one pool that serves the earliest
// deadline. Amounts are in I/O times, and rates in disks.
class SequencerModel {
 public:
  static constexpr Cost kUnitCost = 2ms;
  static constexpr int kDiskCount = 20;
  static constexpr std::size_t kClientCount = 4;

  struct Tenant {
    Tier tier = Tier::kSilver;
    double reservation = 0;
    double weight = 1;
    double limit = 0;
    int price = 1;
    std::size_t client_count = kClientCount;  // It keeps requests queued at this many clients.
    std::optional<double> load;               // Or it sends this much, to each client in turn.
    double last_client_load = 0;              // It also sends this much to the last client.
  };

  explicit SequencerModel(std::vector<Tenant> tenants, std::size_t shard_count = 1);

  void run_for(Duration duration);
  void restart_client(std::size_t index);
  void restart_sequencers();

  // Of the completions between two times since the start.
  [[nodiscard]] double get_rate(std::size_t tenant, Duration begin, Duration end) const;

  // The lowest rate of any 10 s window after `begin`.
  [[nodiscard]] double get_min_rate(std::size_t tenant, Duration begin = {}) const;

  double speed = 1;

  // The replica of each sequencer that a client reports to, or no value if the report is lost.
  std::function<std::optional<std::size_t>(std::size_t client)> select_replica = [](std::size_t) { return 0; };
  double reply_loss = 0;
  bool has_client_counts = false;  // Whether the clients exchange their lists of active tenants.
  std::size_t queued_count = 0;    // Of the requests that were not released on arrival.

 private:
  struct Job : Operation {
    std::size_t client = 0;
  };

  struct Client {
    ClientWindow window{kUnitCost};
    std::deque<SequencerClient> shards;
    std::list<Job> jobs;
    std::size_t replica = 0;
    TimePoint reply_time;
  };

  SequencerClient& get_shard(std::size_t client, TenantId tenant) {
    return clients_[client]->shards[tenant % shard_count_];
  }
  void add_job(std::size_t client, TenantId tenant);
  void start_job(Job& job);
  void exchange_reports(std::size_t index);
  void exchange_active_tenants(std::size_t shard);
  void serve_jobs();

  std::vector<Tenant> tenants_;
  std::size_t shard_count_;
  Random random_{1};
  TimePoint now_;
  std::vector<std::unique_ptr<Client>> clients_;
  std::deque<Sequencer> sequencers_;
  std::multimap<TimePoint, Job*> disk_queue_;
  double disk_credit_ = 0;
  std::vector<double> arrival_credits_;
  std::vector<std::vector<Duration>> completions_;
};

}  // namespace tierq::qos
