#include "bench/report/report.h"

#include <nlohmann/json.hpp>
#include <sstream>

#include "bench/check/record_builder.h"
#include "bench/report/csv.h"
#include "bench/report/html.h"
#include "bench/report/json.h"

namespace tierq::report {
namespace {

using check::RecordBuilder;
using history::Attempt;
using history::Interval;
using history::Outcome;
using nlohmann::json;
using testing::HasSubstr;
using testing::Not;

// Node 0 dies at 10 s, and repair runs from 12 s to 32 s. Stripe reads take 1 ms, but 5 ms from the fault until 32 s.
RecordBuilder build_node_loss() {
  RecordBuilder builder;
  builder.record.metadata = {.scenario = "node-loss", .runtime = "real", .policy = "tierq", .size_scale = 256};
  builder.record.cpu_time = {.gateways = 100ms, .nodes = 200ms, .controllers = 100ms, .clients = 9s};
  builder.add_fault(history::Action::kKill, history::Role::kNode, {0}, {10s, history::kForever});
  builder.add_pending_repair({12s, 32s});
  builder.add_load(builder.add_tenant({.reservation = 200, .limit = 1000}), 100, {0s, 40s}, [](Attempt& attempt) {
    attempt.modeled_bytes = 512 * kKiB;
    if (Interval{10s, 32s}.contains(attempt.sent)) attempt.completed = attempt.sent + 5ms;
  });
  builder.sample_nodes([](NodeId, history::NodeSample& sample) {
    sample.service_time[1] = 130ms;
    sample.redundant_time = 10ms;
    sample.queued_count = 2;
    sample.read_count = 10;
    sample.merged_read_count = 1;
    if (!Interval{12s, 32s}.contains(sample.time - 1ns)) return;
    RecordBuilder::set_repair_share(sample, 0.2, 1);
    sample.repair_backlog_bytes = (32s - sample.time) / 1us;
  });
  return builder;
}

json build_json(const RecordBuilder& builder) { return json::parse(render_report_json(analyze_run(builder.record))); }

TEST(ReportTest, SaysWhetherTheClientsKeptUp) {
  RecordBuilder builder = build_node_loss();
  EXPECT_EQ(build_json(builder)["clients"]["kept_up"], true);
  for (Attempt& attempt : builder.record.clients.attempts) {
    if (Interval{20s, 21s}.contains(attempt.sent)) attempt.scheduled -= 100ms;
  }
  EXPECT_EQ(build_json(builder)["clients"]["kept_up"], false);
  EXPECT_EQ(build_json(builder)["clients"]["p99_lag_ms"], 100);
  builder.add_fault(history::Action::kPause, history::Role::kClient, {0}, {19s, 20s});
  EXPECT_EQ(build_json(builder)["clients"]["kept_up"], true);
}

TEST(ReportTest, CountsCallsAcrossARestartOfAGateway) {
  RecordBuilder builder = build_node_loss();
  builder.record.metadata.packet_count = 8000;
  builder.record.samples.gateways = {{{.time = -1s, .call_count = 500},
                                      {.time = 9s, .call_count = 10'500},
                                      {.time = 39s, .call_count = 2000},
                                      {.time = 50s, .call_count = 9000}}};
  const json report = build_json(builder);
  EXPECT_EQ(report["calls_per_request"], 3);
  EXPECT_EQ(report["packets_per_request"], 2);
  EXPECT_TRUE(report["wakeups_per_request"].is_null());
}

TEST(ReportTest, ComputesHeadlineFigures) {
  const json report = build_json(build_node_loss());
  EXPECT_EQ(report["runtime"], "real");
  EXPECT_EQ(report["size_scale"], 256);
  EXPECT_EQ(report["promises"].size(), 9);
  EXPECT_EQ(report["promises"]["repair_floor"]["status"], "held");
  EXPECT_EQ(report["promises"]["weight"]["status"], "not_exercised");
  EXPECT_EQ(report["stripe_read_ms"]["before_fault"]["p999"], 1);
  EXPECT_EQ(report["stripe_read_ms"]["during_repair"]["p50"], 5);
  EXPECT_EQ(report["stripe_read_ms"]["during_repair"]["requests"], 2200);
  EXPECT_TRUE(report["write_ms"]["during_repair"]["p99"].is_null());
  EXPECT_NEAR(report["repair"]["disk_share"], 0.2, 1e-6);
  EXPECT_NEAR(report["repair"]["modeled_bytes_per_second"], 11 * 10 * 1.4e6, 1);
  EXPECT_EQ(report["repair"]["seconds_to_full_redundancy"], 22);
  EXPECT_EQ(report["requests_per_second"], 100);
  EXPECT_NEAR(report["tenant_disk_utilization"], 0.6, 1e-6);
  EXPECT_NEAR(report["cache_hit_fraction"], 0.1, 1e-6);
  EXPECT_NEAR(report["cpu_us_per_request"], 100, 1e-6);
  EXPECT_EQ(report["max_queued_requests"], 24);
}

TEST(ReportTest, LatencyRunsFromScheduledArrivalThroughRetries) {
  RecordBuilder builder;
  builder.add_request(builder.add_tenant(), 1s, 1ms).outcome = Outcome::kBusy;
  Attempt retry = builder.record.clients.attempts[0];
  retry.sent = 1200ms;
  retry.completed = 1250ms;
  retry.outcome = Outcome::kOk;
  builder.record.clients.attempts.insert(builder.record.clients.attempts.begin(), retry);
  const json report = build_json(builder);
  EXPECT_EQ(report["small_read_ms"]["before_fault"]["p50"], 250);
  EXPECT_EQ(report["requests"], 1);
  EXPECT_EQ(report["busy_replies"], 1);
  EXPECT_EQ(report["failed_requests"], 0);
}

TEST(ReportTest, RequestInFlightAtFaultCountsAfterIt) {
  RecordBuilder builder = build_node_loss();
  builder.record.clients.attempts[990].completed = 11s;
  const json latency = build_json(builder)["stripe_read_ms"];
  EXPECT_EQ(latency["before_fault"]["requests"], 999);
  EXPECT_EQ(latency["during_repair"]["requests"], 2201);
}

TEST(ReportTest, ChartPlotsRequestsInFlightAtFaultAtTheirArrival) {
  RecordBuilder builder = build_node_loss();
  builder.record.clients.attempts[710].completed = 11s;
  const RunReport report = analyze_run(builder.record);
  const Series& p99 = report.latencies[static_cast<std::size_t>(RequestKind::kStripeRead)].p99;
  EXPECT_NEAR(p99.at(7s / report.step), 3900, 10);
  EXPECT_EQ(p99.at(10s / report.step), 5);
}

TEST(ReportTest, FailedRequestsAreInfinitelySlow) {
  RecordBuilder builder = build_node_loss();
  for (int index = 0; index < 11; ++index) builder.record.clients.attempts[2000 + index].outcome = Outcome::kError;
  const json latency = build_json(builder)["stripe_read_ms"]["during_repair"];
  EXPECT_EQ(latency["p99"], 5);
  EXPECT_EQ(latency["p999"], std::numeric_limits<double>::max());
  EXPECT_EQ(latency["worst_window_p99"], std::numeric_limits<double>::max());
  EXPECT_THAT(format_summary(analyze_run(builder.record)), HasSubstr("infinite"));
}

TEST(ReportTest, PageHasPlotsAndLoadsNothing) {
  const std::string html = render_report_html(analyze_run(build_node_loss().record));
  for (const char* text :
       {"Stripe reads", "reservation</span>", "limit</span>", "Disk time by class", "Repair backlog", "kill node 0"}) {
    EXPECT_THAT(html, HasSubstr(text));
  }
  for (const char* text : {"src=", "href=", "url(", "<script", " nan", "-nan", " inf"})
    EXPECT_THAT(html, Not(HasSubstr(text)));
}

TEST(ReportTest, ListsEveryTenantThatFellShortAndTheBrokenWindows) {
  RecordBuilder builder;
  builder.add_saturating_tenant({.tier = Tier::kGold, .reservation = 100}, 100);
  builder.add_saturating_tenant({.tier = Tier::kSilver, .reservation = 100}, 100);
  builder.add_saturating_tenant({.tier = Tier::kBronze, .reservation = 100}, 100);
  for (Attempt& attempt : builder.record.clients.attempts) {
    if ((attempt.tenant == 0 && attempt.sent < 1s) || (attempt.tenant == 2 && attempt.sent >= 38s)) {
      attempt.outcome = Outcome::kBusy;
    }
  }
  const json verdict = build_json(builder)["promises"]["reservation"];
  ASSERT_EQ(verdict["broken_tenants"].size(), 2);
  EXPECT_EQ(verdict["broken_tenants"][0]["tier"], "gold");
  EXPECT_NEAR(verdict["broken_tenants"][0]["margin"], -0.1, 1e-6);
  EXPECT_EQ(verdict["broken_tenants"][1]["name"], "tenant-2");
  EXPECT_EQ(verdict["broken_windows"],
            json::parse(R"([{"begin_s": 0, "end_s": 10.9}, {"begin_s": 28.1, "end_s": 40}])"));
}

TEST(ReportTest, UserTextStaysText) {
  RecordBuilder builder = build_node_loss();
  builder.record.metadata.scenario = "<script>\x1b[2J\xff";
  builder.record.tenants[0].name = "=<img>,\"x\"";
  builder.record.clients.attempts[0].outcome = Outcome::kTimeout;
  const RunReport report = analyze_run(builder.record);
  for (const std::string& html : {render_report_html(report), render_comparison_html({&report, 1})}) {
    EXPECT_THAT(html, HasSubstr("&lt;script&gt;"));
    EXPECT_THAT(html, Not(testing::AnyOf(HasSubstr("<script"), HasSubstr("<img"))));
  }
  EXPECT_THAT(format_summary(report), Not(HasSubstr("\x1b")));
  EXPECT_TRUE(json::accept(render_report_json(report)));
  std::ostringstream csv;
  write_tenants_csv(builder.record, csv);
  EXPECT_THAT(csv.str(), HasSubstr("\n\"'=<img>,\"\"x\"\"\",0,silver,"));
}

TEST(ReportTest, CsvFilesHaveDocumentedColumns) {
  RecordBuilder builder;
  builder.add_request(builder.add_tenant({.tier = Tier::kGold, .reservation = 2.5, .weight = 4}), 1s, 2ms, 1.5);
  builder.record.tenants[0].policies.push_back({.from = 5s, .policy = {.limit = 500, .burst = 2s}});
  builder.record.clients.attempts.push_back({.completed = 41s, .price_units = 1, .outcome = Outcome::kNotFound});
  std::ostringstream history;
  write_attempts_csv(builder.record, builder.record.clients.attempts, history);
  EXPECT_EQ(history.str(),
            "tenant,gateway,operation,key,modeled_bytes,price_units,scheduled_us,sent_us,completed_us,status,value_id\n"
            "tenant-0,0,get,0,4096,1.5,1000000,1000000,1002000,ok,1\n"
            "tenant-0,0,get,0,0,1,0,0,41000000,not_found,\n");
  std::ostringstream tenants;
  write_tenants_csv(builder.record, tenants);
  EXPECT_EQ(tenants.str(),
            "tenant,from_us,tier,reservation,weight,limit,burst_units\n"
            "tenant-0,0,gold,2.5,4,,\n"
            "tenant-0,5000000,silver,0,1,500,1000\n");
}

TEST(ReportTest, ComparisonPutsRepairRateBesideLatency) {
  std::vector reports(2, analyze_run(build_node_loss().record));
  reports[1].metadata.policy = "fifo";
  reports[1].promises[2].status = check::PromiseStatus::kBroken;
  EXPECT_THAT(format_comparison(reports), testing::ContainsRegex("fifo +1.00 ms +5.00 ms +154 MB/s .* reservation\n"));
  EXPECT_EQ(json::parse(render_comparison_json(reports))["runs"][1]["policy"], "fifo");
  EXPECT_FALSE(reports[0].has_broken_promise());
  EXPECT_TRUE(reports[1].has_broken_promise());
}

TEST(ReportTest, EmptyRunExercisesNothing) {
  const RunReport report = analyze_run(RecordBuilder(0s).record);
  EXPECT_THAT(report.promises, testing::Each(check::is_not_exercised()));
  EXPECT_THAT(render_report_html(report), Not(HasSubstr("<svg")));
}

TEST(ReportTest, WritesFilesOrNamesThePathThatFailed) {
  const auto directory = std::filesystem::path(testing::TempDir()) / ("tierq-report-" + std::to_string(getpid()));
  const RecordBuilder builder = build_node_loss();
  const RunReport report = analyze_run(builder.record);
  EXPECT_TRUE(write_report(report, directory).ok());
  EXPECT_TRUE(write_history(builder.record, directory).ok());
  EXPECT_TRUE(write_comparison({&report, 1}, directory).ok());
  for (const char* name : {"report.json", "report.html", "history.csv", "read_back.csv", "tenants.csv",
                           "comparison.json", "comparison.html"}) {
    EXPECT_GT(std::filesystem::file_size(directory / name), 0) << name;
  }
  EXPECT_THAT(get_message(write_report(report, directory / "report.json")),
              HasSubstr("cannot create " + directory.string()));
  std::filesystem::remove_all(directory);
}

}  // namespace
}  // namespace tierq::report
