#include "cli/cluster/etcd_member.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <unistd.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "base/config/files.h"
#include "cli/cluster/process.h"

namespace tierq {
namespace {

std::string format_url(std::uint16_t port, bool has_tls = true) {
  return (has_tls ? "https://" : "http://") + format_loopback_address(port);
}

std::string format_peer_url(const ProcessEntry& entry) { return format_url(entry.second_port, entry.has_peer_tls); }

// Asks the members other than `member`, if there are any. Returns the command's output.
Result<std::string> run_etcdctl(const ClusterLayout& layout, ProcessId member, std::vector<std::string> arguments) {
  const std::filesystem::path output_file = layout.get_process_directory(member) / "etcdctl.log";
  if (Status status = config::write_private_file(output_file, ""); !status.ok()) return status;
  std::vector<std::string> endpoints = layout.get_addresses(ProcessRole::kEtcd);
  if (endpoints.size() > 1) endpoints.erase(endpoints.begin() + member.index);
  const TlsFiles tls = layout.get_tls_files();
  arguments.insert(
      arguments.begin(),
      {"etcdctl", "--command-timeout=1s", fmt::format("--endpoints=https://{}", fmt::join(endpoints, ",https://")),
       "--cacert=" + tls.ca_file, "--cert=" + tls.certificate_file, "--key=" + tls.key_file, "member"});
  // etcdctl refuses a variable that has the meaning of one of its flags.
  std::vector<std::string> command = {"env"};
  for (char* const* variable = environ; *variable != nullptr; ++variable) {
    const std::string_view entry = *variable;
    if (entry.starts_with("ETCDCTL_")) command.push_back(fmt::format("--unset={}", entry.substr(0, entry.find('='))));
  }
  command.insert(command.end(), arguments.begin(), arguments.end());
  Result<Process> process = Process::spawn({.arguments = command, .log_file = output_file, .die_with_parent = true});
  if (!process.ok()) return process.status();
  if (!process->wait_for_exit(10s)) process->send_signal(SIGKILL);
  Result<std::string> output = config::read_file(output_file, kMiB);
  if (process->get_exit_code() == 0) return output;
  return absl::UnavailableError(fmt::format("cannot reconfigure {}: `{}` failed: {}", member.get_name(),
                                            fmt::join(arguments, " "), output.value_or("")));
}

// Returns etcd's id of `member`, or an empty string if the etcd cluster does not list it.
Result<std::string> find_member_id(const ClusterLayout& layout, ProcessId member) {
  const Result<std::string> listing = run_etcdctl(layout, member, {"list"});
  if (!listing.ok()) return listing.status();
  for (const auto line : absl::StrSplit(*listing, '\n')) {
    const std::vector<std::string> fields = absl::StrSplit(line, ", ");  // Id, status, name, peer URLs, ...
    if (fields.size() >= 4 && fields[3].ends_with(format_loopback_address(layout.get_entry(member).second_port)))
      return fields[0];
  }
  return "";
}

// Idempotent.
Status try_replacing_member(const ClusterLayout& layout, ProcessId member) {
  const Result<std::string> id = find_member_id(layout, member);
  if (!id.ok()) return id.status();
  if (!id->empty()) {
    if (Status status = run_etcdctl(layout, member, {"remove", *id}).status(); !status.ok()) return status;
  }
  return run_etcdctl(layout, member,
                     {"add", member.get_name(), "--peer-urls=" + format_peer_url(layout.get_entry(member))})
      .status();
}

}  // namespace

// etcd reads YAML, of which JSON is a subset.
std::string format_etcd_config(const ClusterLayout& layout, ProcessId member, bool is_replacement) {
  std::vector<std::string> peers;
  for (const ProcessId id : layout.get_ids(ProcessRole::kEtcd)) {
    peers.push_back(fmt::format("{}={}", id.get_name(), format_peer_url(layout.get_entry(id))));
  }
  const ProcessEntry& entry = layout.get_entry(member);
  const TlsFiles tls = layout.get_tls_files();
  const nlohmann::json security = {{"cert-file", tls.certificate_file},
                                   {"key-file", tls.key_file},
                                   {"trusted-ca-file", tls.ca_file},
                                   {"client-cert-auth", true}};
  const nlohmann::json settings = {
      {"name", member.get_name()},
      {"data-dir", layout.get_data_directory(member).string()},
      {"listen-client-urls", format_url(entry.port)},
      {"advertise-client-urls", format_url(entry.port)},
      {"listen-peer-urls", format_peer_url(entry)},
      {"initial-advertise-peer-urls", format_peer_url(entry)},
      {"client-transport-security", security},
      {"peer-transport-security", security},  // The peer port streams the log, with the tenants' keys.
      {"initial-cluster", fmt::format("{}", fmt::join(peers, ","))},
      {"initial-cluster-state", is_replacement ? "existing" : "new"},
      {"enable-grpc-gateway", true},     // The controllers' protocol. Off by default with a config file in etcd 3.4.
      {"strict-reconfig-check", false},  // It would refuse a replacement while another member is down.
      {"pre-vote", true},                // A member that resumes after a pause then forces no election.
      {"heartbeat-interval", 50},
      {"election-timeout", 500},
      {"snapshot-count", 10'000},
      {"logger", "zap"},
      {"log-level", "error"},
  };
  return settings.dump(2, ' ', false, nlohmann::json::error_handler_t::replace) + "\n";
}

bool has_etcd_data(const ClusterLayout& layout, ProcessId member) {
  std::error_code error;
  return std::filesystem::exists(layout.get_data_directory(member) / "member" / "wal", error);
}

Status set_etcd_data_aside(const ClusterLayout& layout, ProcessId member) {
  const std::filesystem::path directory = layout.get_data_directory(member);
  std::error_code error;
  std::filesystem::path target;
  for (int number = 1; target.empty() || std::filesystem::exists(target, error); ++number) {
    target = directory / fmt::format("member.old-{}", number);
  }
  std::filesystem::rename(directory / "member", target, error);
  return absl::ErrnoToStatus(error.value(), "cannot move the data of " + member.get_name());
}

Status check_etcd_replaceable(const ClusterLayout& layout) {
  return layout.config.controller_count > 1 ? absl::OkStatus()
                                            : absl::FailedPreconditionError("the only etcd member cannot be replaced");
}

// A request is lost if the stopped member was the leader and the others have not noticed yet.
Status replace_etcd_member(const ClusterLayout& layout, ProcessId member) {
  if (Status status = check_etcd_replaceable(layout); !status.ok()) return status;
  constexpr int kMaxAttemptCount = 8;
  Status status = try_replacing_member(layout, member);
  for (int count = 1; count < kMaxAttemptCount && absl::IsUnavailable(status); ++count) {
    status = try_replacing_member(layout, member);
  }
  return status;
}

Status announce_peer_tls(const ClusterLayout& layout, ProcessId member) {
  const Result<std::string> id = find_member_id(layout, member);
  if (!id.ok()) return id.status();
  const std::string url = format_url(layout.get_entry(member).second_port);
  return run_etcdctl(layout, member, {"update", *id, "--peer-urls=" + url}).status();
}

}  // namespace tierq
