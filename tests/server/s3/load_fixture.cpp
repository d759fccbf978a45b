#include "server/s3/load_fixture.h"

#include "server/s3/s3_server.h"

#include <algorithm>
#include <utility>

namespace tierq::s3 {
namespace {

class TracingExchange final : public http::Exchange {
 public:
  TracingExchange(Simulator& simulator, const Call& call, std::vector<Transmission>& transmissions)
      : simulator_(simulator),
        transmissions_(transmissions),
        head_{.method = call.method, .target = call.target, .content_length = 0} {
    for (const auto& [name, value] : call.fields) head_.fields.push_back({name, value});
  }

  [[nodiscard]] const http::RequestHead& get_request() const override { return head_; }
  Task<Result<std::size_t>> read_body(std::span<char> /*buffer*/) override { co_return 0; }

  Task<Status> send_head(http::ResponseHead head, std::uint64_t /*content_length*/, std::string_view prefix) override {
    if (head.status >= 400) co_return absl::OkStatus();
    co_return co_await send_body(prefix);
  }

  Task<Status> send_body(std::string_view data) override {
    transmissions_.push_back({simulator_.now().time_since_epoch(), data.size()});
    co_return absl::OkStatus();
  }

 private:
  Simulator& simulator_;
  std::vector<Transmission>& transmissions_;
  http::RequestHead head_;
};

}  // namespace

LoadTest::LoadTest() {
  config_.simulator.seed = GetParam();
  config_.node_count = 12;
  config_.node.disk_count = 2;
  config_.node.disk_profile = {.io_time = 10ms, .bytes_per_second = 50'000'000};
  config_.controller.groups_per_disk = 4;
}

void LoadTest::start_cluster() {
  cluster_ = std::make_unique<SimCluster>(config_, *policy_);
  ASSERT_EQ(cluster_->start(), absl::OkStatus());
  for (std::size_t gateway = 0; gateway < config_.gateway_count; ++gateway) {
    services_.emplace_back(
        cluster_->get_gateway_process(gateway), cluster_->get_gateway(gateway).get_objects(),
        [this](std::string_view access_key) {
          return &std::ranges::find(clients_, access_key, &Client::access_key)->tenant;
        },
        ServiceOptions{.find_named_tenant = make_named_tenant_lookup(cluster_->get_gateway(gateway))});
  }
}

std::vector<LoadTest::Client*> LoadTest::add_clients(std::size_t count) {
  std::vector<TenantChange> changes(count);
  for (std::size_t index = 0; index < count; ++index)
    changes[index].name = fmt::format("tenant-{}", clients_.size() + index);
  const std::vector<Tenant> tenants = cluster_->add_tenants(std::move(changes)).value();
  std::vector<Client*> clients;
  for (const Tenant& tenant : tenants) {
    clients.push_back(&clients_.emplace_back(Client{.tenant = tenant}));
    EXPECT_EQ(run_call(*clients.back(), {"PUT", "/bucket"}).get_outcome(), "200");
  }
  return clients;
}

LoadTest::Client& LoadTest::add_class_client(const Client& owner, const ClassChange& change) {
  const auto change_tenant = [&](TenantChange tenant_change) {
    tenant_change.name = owner.tenant.name;
    return cluster_->get_simulator().run_task(cluster_->get_admin().change_tenants({tenant_change})).value().front();
  };
  change_tenant({.action = TenantAction::kSetClass, .traffic_class = change});
  const Tenant tenant = change_tenant({.action = TenantAction::kAddKey,
                                       .key_scope = KeyScope{.class_name = change.name},
                                       .key_nonce = clients_.size()});
  run_for(2s);
  const AddedKey& key = tenant.added_keys.back();
  return clients_.emplace_back(Client{.tenant = tenant, .access_key = key.access_key, .secret_key = key.secret_key});
}

void LoadTest::set_policy(const std::vector<Client*>& clients, const TenantPolicy& policy) {
  std::vector<TenantChange> changes;
  changes.reserve(clients.size());
  for (const Client* client : clients)
    changes.push_back(TenantChange::for_policy(TenantAction::kSet, client->tenant.name, policy));
  ASSERT_EQ(cluster_->get_simulator().run_task(cluster_->get_admin().change_tenants(std::move(changes), {})).status(),
            absl::OkStatus());
  run_for(2s);
}

Task<Reply> LoadTest::send_call(const Client& client, Call call, std::size_t gateway) {
  call.access_key = client.access_key;
  return call_service(services_.at(gateway), cluster_->get_gateway_process(gateway), client.secret_key,
                      std::move(call));
}

Reply LoadTest::run_call(const Client& client, Call call) {
  return cluster_->get_simulator().run_task(send_call(client, std::move(call), 0));
}

void LoadTest::put_object(const Client& client, const std::string& path, std::size_t size) {
  ASSERT_EQ(run_call(client, {"PUT", path, Bytes(size, 'x')}).get_outcome(), "200");
}

std::string LoadTest::create_upload(const Client& client, const std::string& path) {
  return path + "?uploadId=" + run_call(client, {"POST", path + "?uploads="}).get_value("//UploadId");
}

void LoadTest::put_multipart_object(const Client& client, const std::string& path, int part_count,
                                    std::size_t part_size) {
  const std::string upload = create_upload(client, path);
  std::map<int, std::string> etags;
  for (int number = 1; number <= part_count; ++number) {
    etags[number] = run_call(client, {"PUT", ServiceFixture::get_part_target(upload, number), Bytes(part_size, 'x')})
                        .fields["etag"];
  }
  ASSERT_EQ(run_call(client, {"POST", upload, make_completion_body(etags)}).get_outcome(), "200");
}

Task<> LoadTest::record_call(Client& client, Call call, std::size_t gateway) {
  Attempt& attempt = client.attempts.emplace_back(Attempt{.start_time = get_time()});
  const bool expects_body = call.method == "GET";
  const Reply reply = co_await send_call(client, std::move(call), gateway);
  const bool is_truncated = expects_body && reply.status < 300 && reply.body.size() < reply.content_length;
  attempt.end_time = get_time();
  attempt.outcome = is_truncated ? "truncated" : reply.get_outcome();
}

Task<> LoadTest::run_loop(Client& client, Call call) {
  while (true) {
    const std::size_t index = client.attempts.size();
    co_await record_call(client, call, 0);
    const std::string& outcome = client.attempts[index].outcome;
    if (!outcome.starts_with('2') && outcome != "304") co_await sleep_for(cluster_->get_gateway_process(0), 100ms);
  }
}

Task<> LoadTest::trace_call(const Client& client, Call call, std::vector<Transmission>& transmissions) {
  const DigestFactory digests;
  const auto wall_time = cluster_->get_gateway_process(0).get_wall_time().time_since_epoch();
  call.fields.insert({{"host", "127.0.0.1"}, {"x-amz-content-sha256", "UNSIGNED-PAYLOAD"}});
  sign_request(digests, {client.access_key, client.secret_key}, absl::FromUnixNanos(wall_time.count()), call.method,
               call.target, call.fields);
  TracingExchange exchange(cluster_->get_simulator(), call, transmissions);
  co_await services_.front().handle_exchange(exchange);
}

void LoadTest::start_call(Client& client, Call call, std::size_t gateway) {
  calls_.spawn(record_call(client, std::move(call), gateway));
}

void LoadTest::start_loops(Client& client, const Call& call, int concurrency) {
  for (int index = 0; index < concurrency; ++index) calls_.spawn(run_loop(client, call));
}

void LoadTest::start_traced_call(const Client& client, Call call, std::vector<Transmission>& transmissions) {
  calls_.spawn(trace_call(client, std::move(call), transmissions));
}

void LoadTest::wait_for_calls(Duration timeout) {
  for (const Duration deadline = get_time() + timeout; !calls_.is_empty() && get_time() < deadline;) run_for(100ms);
  EXPECT_TRUE(calls_.is_empty());
  calls_.cancel_all();
}

void LoadTest::read_small_objects(Client& client) {
  put_object(client, "/bucket/small", 4 * kKiB);
  for (std::size_t index = 0; index < 30 * config_.gateway_count; ++index) {
    start_call(client, {"GET", "/bucket/small"}, index % config_.gateway_count);
    wait_for_calls(1min);
  }
  client.attempts.clear();
  run_for(12s);
}

double LoadTest::get_stripe_units(decltype(get_read_price) get_price) const {
  const DiskProfile& profile = config_.node.disk_profile;
  return to_io_units(profile, get_price(profile, Layout::for_size(kStripeSize), 0));
}

std::ptrdiff_t LoadTest::count_outcomes(const Client& client, std::string_view outcome) {
  return std::ranges::count(client.attempts, outcome, &Attempt::outcome);
}

}  // namespace tierq::s3
