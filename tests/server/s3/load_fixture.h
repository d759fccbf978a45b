#pragma once

#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "bench/sim_cluster/sim_cluster.h"
#include "control/placement/price.h"
#include "scheduling/registry/policies.h"
#include "server/s3/service_fixture.h"

namespace tierq::s3 {

// One call of a client. Times count from the start of the simulation.
struct Attempt {
  Duration start_time{};
  Duration end_time{};
  std::string outcome;  // As `Reply::get_outcome`, or "truncated". Empty while the call is in progress.
};

// A part of a response that the gateway sent.
struct Transmission {
  Duration time{};
  std::size_t body_size = 0;
};

// Concurrent S3 clients of several tenants on a simulated cluster. The parameter is the simulator's seed.
class LoadTest : public testing::TestWithParam<int> {
 protected:
  struct Client {
    Tenant tenant;
    std::deque<Attempt> attempts;
    std::string access_key = tenant.access_key;
    std::string secret_key = tenant.secret_key;
  };

  LoadTest();

  // Edit `config_` first.
  void start_cluster();

  // Adds tenants without a reservation or a limit, each with the bucket "bucket".
  std::vector<Client*> add_clients(std::size_t count);
  Client& add_client() { return *add_clients(1).front(); }

  // Adds a traffic class to the tenant of `owner`, and returns a client with a key of that class.
  Client& add_class_client(const Client& owner, const ClassChange& change);

  void set_policy(const std::vector<Client*>& clients, const TenantPolicy& policy);

  Reply run_call(const Client& client, Call call);
  void put_object(const Client& client, const std::string& path, std::size_t size);

  // Returns the target of the upload.
  std::string create_upload(const Client& client, const std::string& path);
  void put_multipart_object(const Client& client, const std::string& path, int part_count, std::size_t part_size);

  // Sends `call` once, and records it in `client.attempts`.
  void start_call(Client& client, Call call, std::size_t gateway = 0);

  // The same in a closed loop, `concurrency` times. A failed call is followed by a delay of 100 ms.
  void start_loops(Client& client, const Call& call, int concurrency);

  // Sends `call`, which has no body, and records when each part of its response leaves the gateway.
  void start_traced_call(const Client& client, Call call, std::vector<Transmission>& transmissions);

  void run_for(Duration duration) { cluster_->get_simulator().run_for(duration); }
  void wait_for_calls(Duration timeout);
  Duration get_time() { return cluster_->get_simulator().now().time_since_epoch(); }

  // Lowers each gateway's estimate of the price of the tenant's reads, and waits until they have left the window.
  void read_small_objects(Client& client);

  // Of reading or writing one full stripe, in I/O units.
  [[nodiscard]] double get_stripe_units(decltype(get_read_price) get_price) const;

  static std::ptrdiff_t count_outcomes(const Client& client, std::string_view outcome);

  std::unique_ptr<Policy> policy_ = make_policy("tierq").value();
  SimClusterConfig config_;
  std::unique_ptr<SimCluster> cluster_;

 private:
  Task<Reply> send_call(const Client& client, Call call, std::size_t gateway);
  Task<> record_call(Client& client, Call call, std::size_t gateway);
  Task<> run_loop(Client& client, Call call);
  Task<> trace_call(const Client& client, Call call, std::vector<Transmission>& transmissions);

  std::deque<Client> clients_;
  std::deque<Service> services_;
  TaskScope calls_;
};

}  // namespace tierq::s3
