// Runs the program as a user would, against clusters of real processes.
#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "base/config/files.h"
#include "cli/cluster/process.h"
#include "support/temporary_directory.h"

namespace tierq {
namespace {

using testing::HasSubstr;

constexpr const char* kSmallCluster = "[cluster]\ndisks_per_node = 2\ngroups_per_disk = 8\ncontrollers = 1\n";

class CliTest : public testing::Test {
 protected:
  CliTest() { write_file("small.toml", kSmallCluster); }
  void TearDown() override { run_script("tierq cluster down --directory \"$DIR\""); }

  void write_file(const std::string& name, std::string_view text) {
    EXPECT_TRUE(config::write_private_file(directory.get_path() / name, text).ok());
  }

  // Runs `script` in the test's directory, stores its output in `output`, and returns its exit code.
  int run_script(const std::string& script) {
    write_file("output", "");
    const std::string preamble = R"(cd "$1"; PATH="$2:$PATH"; DIR="it's a cluster"; unset TIERQ_CONTROLLERS
        export AWS_CONFIG_FILE=/dev/null AWS_SHARED_CREDENTIALS_FILE=/dev/null; set -e; )";
    Process shell = *Process::spawn({.arguments = {"sh", "-c", preamble + script, "sh", directory.get_path(),
                                                   std::filesystem::path(TIERQ_PROGRAM).parent_path()},
                                     .log_file = directory.get_path() / "output",
                                     .die_with_parent = true});
    EXPECT_TRUE(shell.wait_for_exit(5min));
    output = *config::read_file(directory.get_path() / "output", 4 * kMiB);
    return shell.get_exit_code().value_or(-1);
  }

  // `output` also has stderr, where a command reports that it is waiting.
  nlohmann::json parse_stdout() {
    return nlohmann::json::parse(*config::read_file(directory.get_path() / "stdout", 4 * kMiB));
  }

  nlohmann::json run_for_json(const std::string& command) {
    EXPECT_EQ(run_script(". \"./$DIR/env\"; " + command + " --json >stdout"), 0) << output;
    return parse_stdout();
  }

  std::map<std::string, nlohmann::json> list_running_processes() {
    std::map<std::string, nlohmann::json> processes;
    for (const nlohmann::json& process : run_for_json("tierq cluster list --directory \"$DIR\"")) {
      if (!process["pid"].is_null()) processes[process["id"]] = process;
    }
    return processes;
  }

  TemporaryDirectory directory;
  std::string output;
};

// The flag "hg" marks a mapping that asks for huge pages. It is resident only if the first allocation came after it.
TEST_F(CliTest, TheHeapStartsInTheArenaOfHugePages) {
  ASSERT_EQ(run_script(R"(mkfifo file; tierq node --config file & exec 3>file; cat /proc/$!/smaps)"), 0);
  if (output.find("libmimalloc") == std::string::npos ||
      !std::filesystem::exists("/sys/kernel/mm/transparent_hugepage"))
    GTEST_SKIP() << "the program has another allocator, or the kernel has no huge pages";
  const std::size_t flag_offset = output.find(" hg");
  ASSERT_NE(flag_offset, std::string::npos);
  EXPECT_GT(std::stoi(output.substr(output.rfind("\nRss:", flag_offset) + 5)), 0);
}

TEST_F(CliTest, ClusterServesGrowsAndKeepsItsDataAcrossDownAndUp) {
  const std::string up = "tierq cluster up --directory \"$DIR\" --nodes 9 --gateways 1 --config small.toml";
  const std::string aws = R"(. "./$DIR/env"; aws --endpoint-url "$AWS_ENDPOINT_URL" s3 )";
  ASSERT_EQ(run_script(up), 0) << output;
  auto processes = list_running_processes();
  EXPECT_EQ(processes.size(), 12);
  EXPECT_EQ(run_for_json("tierq status")["state"], "ok");
  ASSERT_EQ(run_script(aws + "mb s3://bucket; seq 300000 > file; " + aws + "cp file s3://bucket/key"), 0) << output;

  const nlohmann::json tenant = run_for_json("tierq tenant add web --tier gold --reservation 100 --limit 500@4KiB");
  EXPECT_EQ(run_for_json("tierq tenant set web --weight 4")["reservation"], 100);
  EXPECT_EQ(run_for_json("tierq tenant set web --quota 5GB")["limit_entered"], "500@4KiB");
  EXPECT_EQ(run_for_json("tierq tenant list").back()["quota_bytes"], 5'000'000'000);
  ASSERT_EQ(run_script("tierq tenant set web --reservation 50MB/s --limit none --dry-run --directory \"$DIR\""), 0);
  EXPECT_THAT(output, testing::AllOf(testing::HasSubstr("50MB/s@1MiB (755.2 units/s)"),
                                     testing::HasSubstr("headroom would be")));
  EXPECT_EQ(run_for_json("tierq tenant report web --from 5m")["served_units"], 0);
  EXPECT_EQ(run_for_json("tierq repair set --deadline 2h --rate 30%")["deadline_seconds"], 7200);
  EXPECT_EQ(run_script("tierq repair set --ceiling 20% --directory \"$DIR\""), 2) << output;
  EXPECT_FALSE(run_for_json("tierq tenant show web").contains("secret_key"));
  EXPECT_EQ(run_script("tierq tenant set web --reservation 81% --limit none --directory \"$DIR\""), 1) << output;
  EXPECT_EQ(run_script("tierq tenant set web --burst 5 --directory \"$DIR\""), 2) << output;

  ASSERT_EQ(run_script("tierq cluster restart --directory \"$DIR\" node-3"), 0) << output;
  EXPECT_NE(list_running_processes().at("node-3")["pid"], processes.at("node-3")["pid"]);
  ASSERT_EQ(run_script("tierq cluster add-nodes --directory \"$DIR\" 1"), 0) << output;
  EXPECT_EQ(run_for_json("tierq node list").size(), 10);

  processes = list_running_processes();
  ASSERT_EQ(kill(processes.at("node-1")["pid"], SIGSTOP), 0);
  ASSERT_EQ(run_script("tierq cluster down --directory \"$DIR\""), 0) << output;
  EXPECT_TRUE(list_running_processes().empty());

  ASSERT_EQ(run_script(up), 0) << output;
  EXPECT_EQ(list_running_processes().at("node-9")["address"], processes.at("node-9")["address"]);
  EXPECT_EQ(run_for_json("tierq tenant show web --show-secret")["secret_key"], tenant.at("secret_key"));
  EXPECT_EQ(run_script(aws + "cp s3://bucket/key copy; cmp file copy"), 0) << output;

  // The secrets are in these owner-only files, and nowhere else.
  ASSERT_EQ(run_script(R"(cd "$DIR"; for file in secret admin-token; do
                          stat -c '%a %n' $(grep -rlFf state/$file . | sort); done)"),
            0)
      << output;
  EXPECT_EQ(output, "600 ./state/secret\n600 ./env\n600 ./state/admin-token\n");
}

TEST_F(CliTest, ObjectsOutliveMissingVolumesAndTheLossOfEtcd) {
  const auto run_commands = [&](const std::string& script) {
    return run_script(R"(run_tierq() { tierq "$@" --directory "$DIR"; }
        run_aws() { . "./$DIR/env"; aws --endpoint-url "$AWS_ENDPOINT_URL" s3 "$@"; }
        compare_objects() { rm -rf copy; run_aws sync s3://bucket copy; diff -r files copy; }; )" +
                      script);
  };
  ASSERT_EQ(run_commands(R"(run_tierq cluster up --nodes 9 --gateways 1 --config small.toml
      run_tierq backup state.backup; run_tierq cluster down; cp -r "$DIR/etcd-0/data" old-etcd
      run_tierq cluster up; run_tierq tenant add first; run_tierq cluster add-nodes 1
      mkdir files; for index in $(seq 10); do seq $((index * index * 1000)) > files/$index; done
      run_aws mb s3://bucket; run_aws sync files s3://bucket; run_tierq cluster down)"),
            0)
      << output;

  EXPECT_EQ(run_commands(R"(for id in 0 1 2 3 4; do mv "$DIR/node-$id/data" volume-$id; done; run_tierq cluster up)"),
            1);
  EXPECT_THAT(output, HasSubstr("start the node with --empty-disk"));
  ASSERT_EQ(
      run_commands(R"(for id in 0 1 2 3 4; do rm -rf "$DIR/node-$id/data"; mv volume-$id "$DIR/node-$id/data"; done)"),
      0)
      << output;
  EXPECT_EQ(run_commands(R"(tierq node --config "$DIR/node-0/config.toml" --empty-disk)"), 2);
  EXPECT_THAT(output, HasSubstr("holds a node's data"));

  EXPECT_EQ(run_commands(R"(rm -r "$DIR/etcd-0/data"; mv old-etcd "$DIR/etcd-0/data"; run_tierq cluster up)"), 1);
  EXPECT_THAT(output, HasSubstr("tierq recover"));
  EXPECT_EQ(run_commands("run_tierq tenant add second"), 1) << output;
  ASSERT_EQ(run_commands(R"(run_tierq recover --backup state.backup --timeout 2m; run_tierq cluster up; compare_objects
      run_tierq cluster down; rm -r "$DIR/etcd-0/data")"),
            0)
      << output;

  EXPECT_EQ(run_commands("run_tierq cluster up"), 1);
  EXPECT_THAT(output, HasSubstr("tierq recover"));
  ASSERT_EQ(run_commands(R"(run_tierq recover --timeout 2m; run_tierq cluster up; compare_objects
      run_tierq tenant show first; stat -c 'mode %a' state.backup)"),
            0)
      << output;
  EXPECT_THAT(output, HasSubstr("mode 600"));
}

TEST_F(CliTest, DeclarationOfADiskHoldsForOneReplacement) {
  ASSERT_EQ(run_script(R"(tierq cluster up --directory "$DIR" --nodes 9 --gateways 1 --config small.toml
      tierq cluster down --directory "$DIR"; mv "$DIR/node-0/data" first; mkdir "$DIR/node-0/data"
      wait_until_removed() { for step in $(seq 600); do [ -e "$1" ] || return 0; sleep 0.1; done; return 1; }
      touch "$DIR/node-0/data/empty-disk"; tierq cluster up --directory "$DIR"
      wait_until_removed "$DIR/node-0/data/empty-disk"
      tierq cluster down --directory "$DIR"; mv "$DIR/node-0/data" second; mv first "$DIR/node-0/data"
      if tierq cluster up --directory "$DIR"; then exit 1; fi
      tierq cluster down --directory "$DIR"; mv "$DIR/node-0/data" first; mv second "$DIR/node-0/data"
      touch "$DIR/node-0/data/moved-disk"; tierq cluster up --directory "$DIR"
      wait_until_removed "$DIR/node-0/data/moved-disk"
      tierq node import first --config "$DIR/node-0/config.toml"
      for directory in missing "$DIR/node-1/data"; do
        if tierq node import "$directory" --config "$DIR/node-0/config.toml"; then exit 1; fi
      done
      [ ! -e missing ])"),
            0)
      << output;
  EXPECT_THAT(output, HasSubstr("Mount the node's current volume"));
}

// The procedures of docs/operators/disks.md. Renaming a directory stands for a mount.
TEST_F(CliTest, DisksAreAddedAndReplacedWhileTheirNodeRuns) {
  ASSERT_EQ(run_script(R"(tierq cluster up --directory "$DIR" --nodes 9 --gateways 1 --config small.toml
      . "./$DIR/env"; run_aws() { aws --endpoint-url "$AWS_ENDPOINT_URL" s3 --quiet "$@"; }
      aws --endpoint-url "$AWS_ENDPOINT_URL" s3 mb s3://bucket; seq 1000000 > file; run_aws cp file s3://bucket/key
      wait_for_disk() {
        for step in $(seq 600); do tierq disk list 0 | grep -Eq "^0 +$1" && return; sleep 0.1; done; return 1
      }
      node="$DIR/node-0"; read pid rest < "$node/pid"; kill $pid; flock "$node/data" true; wait_for_disk '0 +down'
      mv "$node"/data/disk-? "$node"
      sed '/^disks_per_node/d; /^.disk.$/,/^$/d; s/^data_dir/index_dir/' "$node/config.toml" > "$node/disks.toml"
      append_disk() { printf '[[disk]]\npath = "%s"\n' $1 >> "$node/disks.toml"; }
      append_disk disk-0; append_disk disk-1
      tierq node --config "$node/disks.toml" 2> node.log & trap "kill $!" EXIT; wait_for_disk '0 +up.*disk-0'
      mkdir "$node/added"; append_disk added
      if tierq disk add 0; then exit 1; fi
      touch "$node/added/empty-disk"; tierq disk add 0; wait_for_disk '2 +up[a-z, ]+[1-9]'
      if tierq disk detach 0 0; then exit 1; fi
      tierq disk drain 0 0; wait_for_disk '0 +drained'; tierq disk detach 0 0
      flock --nonblock "$node/disk-0" true; mv "$node/disk-0" earlier
      if tierq disk replace 0 0; then exit 1; fi
      mkdir "$node/disk-0"; cp "$DIR/node-1/data/disk-0/SUPERBLOCK" "$node/disk-0"
      if tierq disk replace 0 0; then exit 1; fi
      rm -r "$node/disk-0"; mkdir "$node/disk-0"; touch "$node/disk-0/empty-disk"
      tierq disk replace 0 0; wait_for_disk '0 +up[a-z, ]+[1-9]'
      run_aws cp s3://bucket/key copy; cmp file copy; grep -c ' serves at ' node.log)"),
            0)
      << output;
  EXPECT_THAT(output, testing::AllOf(HasSubstr("as it is without its mount"), HasSubstr("disk 0 of node 0 is in use"),
                                     HasSubstr("the directory does not exist"),
                                     HasSubstr("it is the volume of disk 0 of node 1"), testing::EndsWith("\n1\n")));
}

TEST_F(CliTest, ImportLeavesTheFilesOfTheVolumeUnchanged) {
  ASSERT_EQ(run_script(R"(tierq cluster up --directory "$DIR" --nodes 9 --gateways 1 --config small.toml
      tierq cluster down --directory "$DIR"; cp -a "$DIR/node-0/data" volume; cp -a volume original
      tierq cluster up --directory "$DIR"; tierq node import volume --config "$DIR/node-0/config.toml")"),
            0)
      << output;
  EXPECT_EQ(run_script("diff -qr original volume"), 0) << output;
}

TEST_F(CliTest, RestartEmptiesOnlyWhatItCanReplaceAndReportsARefusal) {
  ASSERT_EQ(run_script(R"(tierq cluster up --directory "$DIR" --nodes 9 --gateways 1 --config small.toml
      tierq cluster down --directory "$DIR"; mv "$DIR/node-0/data" volume; ln -s "$PWD/volume" "$DIR/node-0/data"
      tierq cluster up --directory "$DIR"; touch volume/old-file)"),
            0)
      << output;
  EXPECT_EQ(run_script(R"(tierq cluster restart --directory "$DIR" node-0 --empty-disk
      test -L "$DIR/node-0/data"; test ! -e volume/old-file; test -e volume/CURRENT)"),
            0)
      << output;
  EXPECT_EQ(run_script(R"(. "./$DIR/env"; tierq tenant add web --directory '')"), 2);

  ASSERT_EQ(kill(list_running_processes().at("node-1")["pid"], SIGSTOP), 0);
  EXPECT_EQ(run_script(R"(mv "$DIR/node-1/data" unmounted; tierq cluster restart --directory "$DIR" node-1)"), 1);
  EXPECT_THAT(output, HasSubstr("--empty-disk"));

  EXPECT_EQ(run_script(R"(tierq cluster restart --directory "$DIR" controller-0 --empty-disk)"), 1);
  EXPECT_EQ(run_script(R"(test -d "$DIR/etcd-0/data/member/wal")"), 0);
}

TEST_F(CliTest, FailedUpKeepsTheStoredSettings) {
  write_file("bad.toml", "[s3]\ntls_certificate_file = 'no.pem'\ntls_key_file = 'no.pem'");
  EXPECT_EQ(run_script(R"(tierq cluster up --directory "$DIR" --nodes 9 --gateways 1 --config small.toml
      tierq cluster down --directory "$DIR"
      if tierq cluster up --directory "$DIR" --config bad.toml; then exit 1; fi
      tierq cluster up --directory "$DIR")"),
            0)
      << output;
}

TEST_F(CliTest, UpReplacesOneEtcdMemberAndStartsAnewWithoutAMajority) {
  write_file("three.toml", "[cluster]\ndisks_per_node = 1\ngroups_per_disk = 4\ncontrollers = 3\n");
  write_file("speed.toml", "[disk]\nio_time = '5ms'\n");
  ASSERT_EQ(run_script(R"(tierq cluster up --directory "$DIR" --nodes 9 --gateways 1 --config three.toml
      tierq cluster down --directory "$DIR"; rm -r "$DIR/etcd-0/data")"),
            0)
      << output;
  EXPECT_EQ(run_script(R"(tierq cluster up --directory "$DIR" --config speed.toml)"), 2) << output;
  EXPECT_EQ(run_script(R"(tierq cluster down --directory "$DIR"; rm -rf "$DIR/etcd-0/data"
      ETCDCTL_CACERT=other.pem tierq cluster up --directory "$DIR")"),
            0)
      << output;

  EXPECT_EQ(run_script(R"(tierq cluster down --directory "$DIR"; rm -rf "$DIR/etcd-0/data" "$DIR/etcd-2/data"
      if tierq cluster up --directory "$DIR"; then exit 1; fi
      test -d "$DIR/etcd-1/data/member.old-1/wal"
      tierq recover --directory "$DIR" --timeout 2m; tierq cluster up --directory "$DIR")"),
            0)
      << output;
}

// The log of etcd-0 is a FIFO, whose opening holds `up` within the start of that process until the signal is pending.
TEST_F(CliTest, HangupDuringUpLeavesNoProcessWithoutItsPidFile) {
  EXPECT_EQ(run_script(R"(tierq cluster up --directory "$DIR" --nodes 9 --gateways 1 --config small.toml
      tierq cluster down --directory "$DIR"; member="$DIR/etcd-0"
      rm "$member/log" "$member/pid" "$member/config.yaml"; mkfifo "$member/log"
      tierq cluster up --directory "$DIR" & command=$!
      is_hangup_blocked() { grep -q '^SigBlk:.*[13579bdf]$' /proc/$command/status; }
      for step in $(seq 300); do if [ -e "$member/config.yaml" ] && is_hangup_blocked; then break; fi; sleep 0.1; done
      kill -HUP $command; exec 3<>"$member/log"; wait $command || true
      test -s "$member/pid")"),
            0)
      << output;
}

TEST_F(CliTest, CopyOfARunningClusterDoesNotControlIt) {
  ASSERT_EQ(run_script(R"(tierq cluster up --directory "$DIR" --nodes 9 --gateways 1 --config small.toml
      mkdir copy; (cd "$DIR"; cp -a --parents state */pid ../copy))"),
            0)
      << output;
  const auto processes = list_running_processes();
  for (const char* command : {"cluster up", "cluster restart node-0", "cluster add-nodes 1", "tenant add web"}) {
    EXPECT_EQ(run_script(fmt::format("tierq {} --directory copy", command)), 1) << command;
    EXPECT_THAT(output, HasSubstr("is a copy of a cluster"));
  }
  EXPECT_EQ(run_script("tierq cluster down --directory copy"), 0) << output;
  EXPECT_EQ(list_running_processes(), processes);

  // A renamed directory is no copy.
  EXPECT_EQ(run_script(R"(mv "$DIR" renamed; tierq cluster down --directory renamed; mv renamed "$DIR")"), 0) << output;
  EXPECT_TRUE(list_running_processes().empty());
}

TEST_F(CliTest, CopyOfAStoppedClusterDoesNotControlTheRestartedOriginal) {
  ASSERT_EQ(run_script(R"(tierq cluster up --directory "$DIR" --nodes 9 --gateways 1 --config small.toml
      tierq cluster down --directory "$DIR"
      mkdir copy; cp -a "$DIR/state" copy
      tierq cluster up --directory "$DIR")"),
            0)
      << output;
  for (const char* command : {"tenant add web", "cluster restart node-0", "cluster add-nodes 1"}) {
    EXPECT_EQ(run_script(fmt::format("tierq {} --directory copy", command)), 1) << command;
    EXPECT_THAT(output, HasSubstr("is a copy of a cluster"));
  }
  EXPECT_EQ(run_script("tierq tenant add web --directory \"$DIR\""), 0) << output;
}

TEST_F(CliTest, UpLeavesARemovedNodeDownAndNamesSettingsThatDoNotApply) {
  const std::string up = "tierq cluster up --directory \"$DIR\" --nodes 10 --gateways 1 --config ";
  ASSERT_EQ(run_script(up + "small.toml; tierq node drain 9 --directory \"$DIR\""), 0) << output;
  ASSERT_EQ(
      run_script(R"(until tierq node remove 9 --directory "$DIR" 2>&1 | grep 'stop it first'; do sleep 0.1; done)"), 0);
  ASSERT_EQ(kill(list_running_processes().at("node-9")["pid"], SIGKILL), 0);
  ASSERT_EQ(run_script(R"(until tierq node remove 9 --directory "$DIR"; do sleep 0.1; done)"), 0) << output;

  write_file("changed.toml", "[cluster]\ngroups_per_disk = 9\n");
  EXPECT_EQ(run_script(up + "changed.toml"), 2);
  EXPECT_THAT(output, HasSubstr("cannot change cluster.groups_per_disk"));
  write_file("changed.toml", "[cluster]\nsweep_interval = '1m'\n");
  ASSERT_EQ(run_script(up + "changed.toml"), 0) << output;
  EXPECT_THAT(output, HasSubstr("keep the old values of cluster.sweep_interval until"));
  EXPECT_FALSE(list_running_processes().contains("node-9"));
  EXPECT_EQ(run_for_json("tierq node list").size(), 9);

  // Without a map, `up` starts the removed node too. It exits after the recovery.
  EXPECT_EQ(run_script(R"(tierq cluster down --directory "$DIR"; rm -r "$DIR/etcd-0/data"
      if tierq cluster up --directory "$DIR"; then exit 1; fi
      tierq recover --directory "$DIR" --timeout 2m; tierq cluster up --directory "$DIR")"),
            0)
      << output;
}

TEST_F(CliTest, AppliesATenantFileAndAdministersNodes) {
  ASSERT_EQ(
      run_script(R"(tierq cluster up --directory "$DIR" --nodes 10 --gateways 1 --config small.toml --json >stdout)"),
      0)
      << output;
  EXPECT_EQ(parse_stdout().size(), 13);
  std::string tenants;
  for (int index = 0; index < 3000; ++index) tenants += fmt::format("[[tenant]]\nname = 'tenant-{}'\n", index);
  write_file("tenants.toml", tenants);
  EXPECT_EQ(run_for_json("tierq tenant apply tenants.toml --dry-run")["added"].size(), 3000);
  EXPECT_EQ(run_for_json("tierq tenant list").size(), 1);
  const nlohmann::json added = run_for_json("tierq tenant apply tenants.toml")["added"].back();

  write_file("tenants.toml", tenants + "weight = 4\n");
  ASSERT_EQ(run_script("tierq tenant apply tenants.toml --directory \"$DIR\""), 0) << output;
  EXPECT_EQ(output,
            "change tenant-2999: weight 1 -> 4\nApplied: 0 added, 1 changed, 2999 unchanged, 1 not in the file.\n");
  write_file("tenants.toml", tenants + "[[tenant]]\nname = 'greedy'\nreservation = '90%'\n");
  EXPECT_EQ(run_script("tierq tenant apply tenants.toml --directory \"$DIR\""), 1) << output;
  const nlohmann::json stored = run_for_json("tierq tenant list --show-secret").back();
  EXPECT_EQ(stored["weight"], 4);
  EXPECT_EQ(stored["secret_key"], added.at("secret_key"));
  EXPECT_EQ(run_script("tierq tenant apply small.toml --directory \"$DIR\""), 2) << output;

  run_for_json("tierq node maintenance node-2 --max-downtime 2h");
  run_for_json("tierq node drain 3");
  const nlohmann::json nodes = run_for_json("tierq node list");
  EXPECT_EQ(nodes[2]["maintenance"], "2h");
  EXPECT_EQ(nodes[3]["draining"], true);
  run_for_json("tierq node maintenance 2 --end");
  EXPECT_TRUE(run_for_json("tierq node list")[2]["maintenance"].is_null());
  EXPECT_EQ(run_for_json("tierq rebalance pause")["paused"], true);
  EXPECT_EQ(run_for_json("tierq config check gateway \"$DIR/gateway-0/config.toml\"")["valid"], true);
}

TEST_F(CliTest, TheClassesOfATenantFileDoNotCountAsTenants) {
  ASSERT_EQ(run_script("tierq cluster up --directory \"$DIR\" --nodes 9 --gateways 1 --config small.toml"), 0)
      << output;
  std::string text;
  for (int tenant = 0; tenant < 14'000; ++tenant) {
    text += fmt::format("[[tenant]]\nname = 'tenant-{}'\n", tenant);
    for (int index = 0; index < 4; ++index) text += fmt::format("[[tenant.class]]\nname = 'class-{}'\n", index);
  }
  write_file("tenants.toml", text);
  EXPECT_EQ(run_script(R"(tierq tenant apply tenants.toml --dry-run --timeout 5m --directory "$DIR" | tail -n 1)"), 0);
  EXPECT_THAT(output, HasSubstr("14000 added"));
}

TEST_F(CliTest, TheConfigCheckRefusesAnExpiredCertificate) {
  write_file("gateway.toml",
             "controllers = ['a:1']\nsecret_file = 'secret'\n[s3]\ntls_certificate_file = "
             "'certificate.pem'\ntls_key_file = 'key.pem'\n");
  ASSERT_EQ(run_script("tierq secret generate secret && openssl req -newkey ed25519 -noenc -subj /CN=test -keyout "
                       "key.pem -out request.pem"),
            0)
      << output;
  const auto check_config = [&](int day_count) {
    return run_script(
        fmt::format("openssl x509 -req -in request.pem -key key.pem -days {} -out certificate.pem && tierq config "
                    "check gateway gateway.toml",
                    day_count));
  };
  EXPECT_EQ(check_config(1), 0) << output;
  EXPECT_EQ(check_config(-1), 2);
  EXPECT_THAT(output, HasSubstr("certificate.pem\" has expired"));
}

TEST_F(CliTest, RolloutWaitsForACommandWhoseOuterShellWasKilled) {
  ASSERT_EQ(run_script("tierq cluster up --directory \"$DIR\" --nodes 9 --gateways 1 --config small.toml"), 0)
      << output;
  write_file("blocked", "");
  const std::string rollout =
      R"(tierq rollout --directory "$DIR" --max-downtime 2s --exec 'echo $$ >> pids; kill -9 $PPID;
                                 while test -e blocked; do sleep 0.1; done')";
  for (const std::string flags : {"", " --resume"}) {
    EXPECT_EQ(run_script(rollout + flags), 1);
    const std::string pids = config::read_file(directory.get_path() / "pids", kKiB).value_or("\n");
    EXPECT_THAT(output, HasSubstr("still runs as process " + pids.substr(0, pids.size() - 1) + ";"));
  }
  std::filesystem::remove(directory.get_path() / "blocked");
}

TEST_F(CliTest, RolloutStopsAndResumesAndPassesLabelsAsText) {
  ASSERT_EQ(run_script("tierq cluster up --directory \"$DIR\" --nodes 11 --gateways 1 --config small.toml"), 0)
      << output;
  const auto run_tierq = [&](const std::string& arguments) {
    return run_script(R"(export DIR; tierq )" + arguments + R"( --directory "$DIR")");
  };
  EXPECT_EQ(run_for_json("tierq node ok-to-stop 0 node-1")["ok_to_stop"], true);
  EXPECT_EQ(run_tierq("node ok-to-stop 0 1 2"), 1);
  EXPECT_THAT(output, HasSubstr("would lack the votes of 3 members"));
  EXPECT_EQ(run_tierq("node ok-to-stop x"), 2);

  // Node 0 runs outside the local cluster for a while, because that sets no such label.
  const std::string label = "$(touch injected); `touch injected`";
  const std::filesystem::path config_path = directory.get_path() / "it's a cluster/node-0/config.toml";
  const std::filesystem::path labeled_path = config_path.parent_path() / "labeled.toml";
  const std::string config = absl::StrReplaceAll(*config::read_file(config_path, kMiB), {{"\nrack =", "\n# rack ="}});
  ASSERT_TRUE(config::write_private_file(labeled_path, "rack = '" + label + "'\n" + config).ok());
  const nlohmann::json process = list_running_processes().at("node-0");
  ASSERT_EQ(run_script(fmt::format("kill {0}; while grep -qs '^State:.[^Z]' /proc/{0}/status; do sleep 0.1; done",
                                   process["pid"].dump())),
            0);
  Process node = *Process::spawn({.arguments = {TIERQ_PROGRAM, "node", "--config", labeled_path},
                                  .log_file = directory.get_path() / "node.log",
                                  .die_with_parent = true});
  ASSERT_EQ(run_script(R"(until tierq node list --directory "$DIR" | grep -q touch; do sleep 0.1; done)"), 0);
  EXPECT_EQ(run_tierq(R"(rollout --exec 'echo "$TIERQ_NODE_ID $TIERQ_NODE_HOST" $TIERQ_NODE_RACK; exit 7')"), 1);
  EXPECT_THAT(output, HasSubstr("the command for node 0 exited with code 7"));
  EXPECT_EQ(*config::read_file(directory.get_path() / "tierq-rollout/node-0.log", kKiB), "0 127.0.0.1 " + label + "\n");
  EXPECT_FALSE(std::filesystem::exists(directory.get_path() / "injected"));
  node.send_signal(SIGTERM);
  ASSERT_TRUE(node.wait_for_exit(1min));
  ASSERT_EQ(run_tierq("cluster restart node-0"), 0) << output;

  const std::string rollout = R"(rollout --exec '! grep -qsx $TIERQ_NODE_ID broken && echo $TIERQ_NODE_ID >> done &&
                                 tierq cluster restart --directory "$DIR" node-$TIERQ_NODE_ID')";
  EXPECT_EQ(run_tierq(rollout), 2);
  EXPECT_THAT(output, HasSubstr("pass --resume"));
  write_file("broken", "2");
  EXPECT_EQ(run_tierq(rollout + " --resume"), 1);
  EXPECT_EQ(run_for_json("tierq status")["rollout"]["finished_nodes"], 2);
  write_file("broken", "");
  EXPECT_EQ(run_tierq(rollout + " --resume"), 0) << output;
  EXPECT_THAT(output, HasSubstr("11 of 11 nodes done; finished"));
  EXPECT_EQ(run_script("seq 0 10 | cmp - done"), 0) << output;
  EXPECT_EQ(run_tierq(rollout + " --resume"), 2);

  EXPECT_EQ(run_for_json("tierq plan --lose 0 node-1")["groups"]["unwritable"], 0);
  EXPECT_GT(run_for_json("tierq plan --lose 0 1 node:2")["groups"]["interrupted"], 0);
  EXPECT_GT(run_for_json("tierq plan --lose 0 1 2 3")["groups"]["unwritable"], 0);
  EXPECT_GT(run_for_json("tierq plan --lose 0 1 2 3")["groups"]["unwritable"], 0);
  EXPECT_EQ(run_tierq("plan --add 2"), 0) << output;
  EXPECT_EQ(run_tierq("plan --lose rack-1"), 2);
}

TEST_F(CliTest, StatusPrintsQuotationMarksUnescaped) {
  write_file("racks.toml", "[cluster]\ndisks_per_node = 1\ngroups_per_disk = 4\ncontrollers = 1\nracks = 9\n");
  ASSERT_EQ(run_script(R"(tierq cluster up --directory "$DIR" --nodes 9 --gateways 1 --config racks.toml
      tierq status --directory "$DIR")"),
            0)
      << output;
  EXPECT_THAT(output, HasSubstr(R"(without rack "rack-)"));
}

TEST_F(CliTest, DeclaresOnlyAStoppedNodeLost) {
  ASSERT_EQ(run_script("tierq cluster up --directory \"$DIR\" --nodes 10 --gateways 1 --config small.toml"), 0)
      << output;
  EXPECT_EQ(run_script("tierq node declare-lost 9 --directory \"$DIR\""), 1) << output;
  EXPECT_NE(output.find("node 9 is up"), std::string::npos) << output;
  ASSERT_EQ(kill(list_running_processes().at("node-9")["pid"], SIGKILL), 0);
  run_for_json("tierq node declare-lost 9");
  EXPECT_EQ(run_for_json("tierq node list")[9]["declared_lost"], true);
}

TEST_F(CliTest, ConcurrentTenantFilesAreNotMixed) {
  ASSERT_EQ(run_script("tierq cluster up --directory \"$DIR\" --nodes 9 --gateways 1 --config small.toml"), 0)
      << output;
  for (const auto& [name, first, second] : {std::tuple("initial", 1, 1), {"first", 2, 1}, {"second", 1, 2}}) {
    write_file(
        name, fmt::format("[[tenant]]\nname = 'a'\nweight = {}\n[[tenant]]\nname = 'b'\nweight = {}\n", first, second));
  }
  for (int round = 0; round < 20; ++round) {
    ASSERT_EQ(run_script(R"(. "./$DIR/env"; tierq tenant apply initial
                            tierq tenant apply first & tierq tenant apply second; wait $!)"),
              0)
        << output;
    const nlohmann::json tenants = run_for_json("tierq tenant list");
    ASSERT_NE(tenants[1]["weight"], tenants[2]["weight"]) << "round " << round;
  }
}

TEST_F(CliTest, BackupIsEncryptedAndOutlivesTheControllersAndTheirSecrets) {
  const auto run_commands = [&](const std::string& script) {
    return run_script(R"(run_tierq() { tierq "$@" --directory "$DIR"; }; )" + script);
  };
  // Under the new secret, the nodes cannot read their copies of the tenants, so only the backup has the keys.
  ASSERT_EQ(run_commands(R"(run_tierq cluster up --nodes 9 --gateways 1 --config small.toml
      . "./$DIR/env"; tierq secret generate key; tierq backup state.backup --key-file key; cp "$DIR/env" earlier-env
      if grep -qF -e "$AWS_SECRET_ACCESS_KEY" state.backup; then exit 1; fi
      run_tierq cluster down; rm -r "$DIR/etcd-0/data" "$DIR/controller-0" "$DIR/state/secret" "$DIR/state/admin-token"
      tierq secret generate "$DIR/state/secret"; ! run_tierq cluster up)"),
            0)
      << output;
  EXPECT_EQ(run_commands("run_tierq recover --backup state.backup"), 2);
  EXPECT_THAT(output, HasSubstr("backup-key did not encrypt it"));
  ASSERT_EQ(run_commands(R"(run_tierq recover --backup state.backup --key-file key --timeout 2m; run_tierq cluster up
      grep AWS_SECRET earlier-env | grep -Ff - "$DIR/env"; run_tierq cluster down)"),
            0)
      << output;

  EXPECT_EQ(run_commands(R"(echo 'correct horse battery staple' > "$DIR/state/secret"
      tierq config check controller "$DIR/controller-0/config.toml" || run_tierq cluster up
      grep ^tierq_v1_ "$DIR/state/secret"; grep AWS_SECRET earlier-env | grep -Ff - "$DIR/env")"),
            0)
      << output;
  EXPECT_THAT(output, HasSubstr("`tierq secret generate` did not write the secret in"));
  EXPECT_EQ(run_script("TIERQ_ADMIN_TOKEN=correct-horse-battery-staple tierq status --controllers 127.0.0.1:1"), 2);
  EXPECT_THAT(output, HasSubstr("did not write the token in TIERQ_ADMIN_TOKEN"));
}

TEST_F(CliTest, BackupReplacesTheTargetOfASymbolicLink) {
  ASSERT_EQ(run_script("tierq cluster up --directory \"$DIR\" --nodes 9 --gateways 1 --config small.toml"), 0)
      << output;
  EXPECT_EQ(run_script(R"(. "./$DIR/env"; mkdir links; ln -s ../target links/backup
                          tierq backup links/backup; cp target earlier; tierq tenant add web; tierq backup links/backup
                          test -L links/backup; if cmp target earlier; then exit 1; fi)"),
            0)
      << output;
  EXPECT_EQ(run_script(R"(. "./$DIR/env"; ln -s loop loop; tierq backup loop)"), 2) << output;
}

TEST_F(CliTest, BackupRefusesASpecialFileAndItsOwnKey) {
  ASSERT_EQ(run_script("tierq cluster up --directory \"$DIR\" --nodes 9 --gateways 1 --config small.toml"), 0)
      << output;
  ASSERT_EQ(run_script("mkfifo fifo; ln -s fifo link; mkdir directory"), 0) << output;
  for (const std::string path : {"fifo", "link", "directory"}) {
    EXPECT_EQ(run_script(R"(. "./$DIR/env"; tierq backup )" + path), 2) << output;
    EXPECT_NE(output.find(path + " is not a regular file"), std::string::npos) << output;
  }
  EXPECT_EQ(run_script("test -p fifo; test -L link"), 0) << output;

  EXPECT_EQ(run_script(R"(. "./$DIR/env"; tierq secret generate key; cp key copy; tierq backup key --key-file key)"),
            2);
  EXPECT_THAT(output, HasSubstr("key holds a secret or a key"));
  EXPECT_EQ(run_script("cmp key copy"), 0) << output;
}

TEST_F(CliTest, ClusterWithTlsServesAndRefusesPlainClientsAndWrongTokens) {
  write_file("tls.toml", std::string(kSmallCluster) + "tls = true\n");
  ASSERT_EQ(run_script("tierq cluster up --directory \"$DIR\" --nodes 9 --gateways 1 --config tls.toml"), 0) << output;
  EXPECT_EQ(
      run_script(R"(. "./$DIR/env"; run_aws() { aws --endpoint-url "$AWS_ENDPOINT_URL" s3 "$@"; }; seq 300000 > file
                          run_aws mb s3://bucket; run_aws cp file s3://bucket/key; run_aws cp s3://bucket/key copy
                          cmp file copy; tierq node list; tierq node list --directory "$DIR")"),
      0)
      << output;
  EXPECT_EQ(run_script(R"(. "./$DIR/env"; unset TIERQ_CA_FILE; tierq node list --timeout 200ms)"), 1);
  EXPECT_EQ(run_script(R"(. "./$DIR/env"; tierq node list --token-file "$DIR/state/secret")"), 1);
  EXPECT_THAT(output, HasSubstr("needs the admin token"));

  write_file("plain.toml", "cluster.tls = false");
  EXPECT_EQ(run_script("tierq cluster up --directory \"$DIR\" --config plain.toml"), 1);
  EXPECT_THAT(output, HasSubstr("run `tierq cluster down`"));
}

TEST_F(CliTest, FailedUpLeavesNothingRunning) {
  write_file("bad.toml", std::string(kSmallCluster) + "[s3]\ntls_certificate_file = 'no.pem'\ntls_key_file = 'no.pem'");
  EXPECT_EQ(run_script("tierq cluster up --directory \"$DIR\" --nodes 9 --config bad.toml"), 1);
  EXPECT_THAT(output, HasSubstr("no.pem"));
  EXPECT_TRUE(list_running_processes().empty());
}

TEST_F(CliTest, InvalidInputStartsNothing) {
  write_file("bad.toml", "[cluster]\nout_timeout = 2");
  EXPECT_EQ(run_script("tierq cluster up --directory new --config bad.toml"), 2);
  EXPECT_THAT(output, HasSubstr("bad.toml:2: cluster.out_timeout = 2: expected a duration"));
  EXPECT_EQ(run_script("tierq cluster up --directory new --nodes 8"), 2);
  EXPECT_THAT(output, HasSubstr("--nodes"));
  EXPECT_FALSE(std::filesystem::exists(directory.get_path() / "new"));

  EXPECT_EQ(run_script("tierq node --config missing.toml"), 2);
  EXPECT_THAT(output, HasSubstr("missing.toml"));
  EXPECT_EQ(run_script("tierq status"), 2);
  EXPECT_THAT(output, HasSubstr("no cluster is selected"));
  EXPECT_EQ(run_script("tierq"), 2);
  EXPECT_EQ(run_script("tierq cluster stop"), 2);
  EXPECT_THAT(output, HasSubstr(R"(tierq cluster: unknown command "stop"; expected one of up, list,)"));
  EXPECT_EQ(run_script("tierq stats"), 2);
  EXPECT_THAT(output, HasSubstr(R"(tierq: unknown command "stats"; expected one of cluster,)"));
  EXPECT_EQ(run_script("tierq rebalance"), 2);
  EXPECT_THAT(output, HasSubstr("a command is required; expected one of pause, resume"));
  EXPECT_EQ(run_script("tierq cluster --help; tierq config check cluster small.toml"), 0);
}

TEST_F(CliTest, RefusesEmptyValuesAndReadsIntegersAsDecimal) {
  for (const char* arguments :
       {"recover --lost ''", "recover --backup ''", "tenant key add web --bucket b --prefix= --read-only",
        "group abandon '' --accept-data-loss", "disk drain 3 ''", "tenant key add web --bucket ''",
        "node import old --config file --tenant-id ''"}) {
    EXPECT_EQ(run_script(fmt::format("tierq {}", arguments)), 2) << arguments;
    EXPECT_THAT(output, HasSubstr("expected a value that is not empty"));
  }
  EXPECT_EQ(run_script("tierq group abandon 0x10 --accept-data-loss"), 2);
  EXPECT_THAT(output, HasSubstr("expected a decimal integer"));
  EXPECT_EQ(run_script("tierq disk drain 3 0300"), 2);  // As an octal number, it is in range.
  EXPECT_THAT(output, HasSubstr("300 not in range"));
}

TEST_F(CliTest, FailsIfItsOutputCannotBeWritten) {
  ASSERT_EQ(run_script("tierq cluster up --directory \"$DIR\" --nodes 9 --gateways 1 --config small.toml"), 0)
      << output;
  std::string tenants;
  for (int index = 0; index < 100; ++index) tenants += fmt::format("[[tenant]]\nname = \"t{}\"\n", index);
  write_file("tenants.toml", tenants);
  for (const char* arguments : {"tenant add web", "tenant apply tenants.toml --json"}) {
    EXPECT_EQ(run_script(fmt::format(". \"./$DIR/env\"; tierq {} > /dev/full", arguments)), 1) << arguments;
    EXPECT_THAT(output, HasSubstr("its output could not be written: No space left on device"));
  }
}

TEST_F(CliTest, ACrashWritesItsStack) {
  ASSERT_EQ(run_script("tierq cluster up --directory \"$DIR\" --nodes 9 --gateways 1 --config small.toml"), 0)
      << output;
  ASSERT_EQ(kill(list_running_processes()["gateway-0"]["pid"], SIGABRT), 0);
  while (list_running_processes().contains("gateway-0")) continue;
  EXPECT_EQ(run_script("cat \"$DIR/gateway-0/log\""), 0);
  EXPECT_THAT(output, testing::AllOf(HasSubstr("SIGABRT received"), HasSubstr("tierq::cli::")));
}

}  // namespace
}  // namespace tierq
