#pragma once

#include <gmock/gmock.h>

#include <map>

#include "bench/sim_cluster/sim_cluster.h"
#include "runtime/signal.h"
#include "scheduling/registry/policies.h"

namespace tierq {

inline constexpr Layout kLayout{600, 512 * kKiB};
inline constexpr int kKeyCount = 200;

inline std::string make_key(std::uint64_t index) { return "n" + std::to_string(index); }

// Eleven nodes with one disk each, which serve about 21,000 I/O units per second.
class OverviewTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster.start().ok());
    for (std::size_t index = 0; index < cluster.get_gateway_count(); ++index) {
      cluster.get_gateway(index).start_usage_reports();
    }
  }

  void TearDown() override { cluster.get_simulator().cancel_all_tasks(); }

  // Adds a tenant with `reader_count` closed-loop readers at each gateway.
  void start_tenant(const std::string& name, const TenantPolicy& policy, int reader_count) {
    const TenantId tenant =
        cluster.add_tenants({TenantChange::for_policy(TenantAction::kAdd, name, policy)}, {.allow_overcommit = true})
            ->front()
            .id;
    cluster.get_simulator().run_task(preload_objects(tenant));
    for (std::size_t gateway = 0; gateway < cluster.get_gateway_count(); ++gateway) {
      for (int index = 0; index < reader_count; ++index) {
        cluster.get_gateway_process(gateway).spawn(read_objects(gateway, tenant, read_counts[name]));
      }
    }
  }

  Task<> preload_objects(TenantId tenant) {
    for (int key = 0; key < kKeyCount; ++key) {
      const RequestContext context{tenant, cluster.get_gateway_process(0).now() + 5s, /*preload=*/true};
      auto writer = co_await cluster.get_gateway(0).get_objects().create_object(context, make_key(key), kLayout);
      EXPECT_TRUE((co_await writer.value()->write_stripe(0, Bytes(kLayout.size, 'x'), context.deadline)).ok());
      EXPECT_TRUE((co_await writer.value()->commit({}, context.deadline)).ok());
    }
  }

  Task<> read_objects(std::size_t gateway, TenantId tenant, int& read_count) {
    Runtime& runtime = cluster.get_gateway_process(gateway);
    while (true) {
      const RequestContext context{tenant, runtime.now() + 5s};
      const std::string key = make_key(runtime.get_random().draw_bits() % kKeyCount);
      auto reader = co_await cluster.get_gateway(gateway).get_objects().open_object(context, key);
      if (reader.ok() && (co_await (*reader)->read_stripe(0, context.deadline)).ok()) {
        ++read_count;
      } else {
        co_await sleep_for(runtime, 10ms);
      }
    }
  }

  void run_for(Duration duration) { cluster.get_simulator().run_for(duration); }

  Overview fetch_overview(OverviewQuery query) {
    return cluster.get_simulator().run_task(cluster.get_admin().get_overview(std::move(query))).value();
  }

  TenantOverview fetch_tenant(const std::string& name) {
    return fetch_overview({.max_tenant_count = 1, .name_filter = name}).tenants.at(0);
  }

  ClusterStatus fetch_status() { return cluster.get_simulator().run_task(cluster.get_admin().get_status()).value(); }

  std::unique_ptr<Policy> tierq_policy = make_policy("tierq").value();
  std::map<std::string, int> read_counts;
  SimCluster cluster{{.gateway_count = 2,
                      .node = {.disk_count = 1, .test_mode = true},
                      .gateway = {.test_mode = true},
                      .controller = {.groups_per_disk = 50, .out_timeout = 1s}},
                     *tierq_policy};
};

}  // namespace tierq
