#pragma once

#include <filesystem>

#include "bench/run/runner.h"

namespace tierq::bench {

// A scenario's load for a cluster that is already running.
struct RemoteRun {
  scenario::Scenario scenario;  // With as many gateways and clients as there are addresses, or one client.
  ClusterAccess access;
  std::vector<std::string> gateway_addresses;
  std::vector<std::string> s3_addresses;      // In the same order. Plain HTTP.
  std::vector<std::string> client_addresses;  // Of load generators. Empty to generate the load in this process.
};

// Reads the config file of `tierq load` and the scenario that it names.
Result<RemoteRun> read_remote_run_file(const std::filesystem::path& path);

// Returns a kill for each node and gateway that fell silent during `duration` and never answered again. It begins at
// the process's last sample.
std::vector<history::Fault> find_lost_processes(const history::Samples& samples, Duration duration);

// The record's faults are those of `find_lost_processes`. The tenants and their objects stay in the cluster.
Result<history::RunRecord> run_on_remote_cluster(const RemoteRun& run, const RunOptions& options);

}  // namespace tierq::bench
