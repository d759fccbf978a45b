"""Recoveries, restores, and upgrades of recovered clusters."""

import os
import shutil
import signal
import time
import unittest

from harness import PROGRAM, TmpfsTest, require_condition, run_program, wait_until


def needs_recovery(cluster):
    return "tierq recover" in cluster.run_command("status", check=False).stderr


def replace_etcd(cluster):
    cluster.kill_processes(["etcd-0", "controller-0"])
    cluster.delete_data(["etcd-0"])
    cluster.start_process("etcd-0")
    cluster.start_process("controller-0")
    require_condition(wait_until(lambda: needs_recovery(cluster), 30), "the status does not ask for a recovery")


def take_snapshots(cluster, names):
    """Copies the data directories of `names` to NAME/snapshot."""
    cluster.send_signal(names, signal.SIGSTOP)
    time.sleep(0.05)
    for name in names:
        shutil.rmtree(cluster.directory / name / "snapshot", ignore_errors=True)
        run_program("cp", "-a", cluster.get_data_directory(name), cluster.directory / name / "snapshot")
    cluster.send_signal(names, signal.SIGCONT)


class RecoveryTest(TmpfsTest):
    def test_a_cluster_starts_from_staggered_snapshots(self):
        cluster = self.start_cluster(12, controller={"groups_per_disk": 16})
        client = cluster.add_tenant()
        paths = client.put_objects("/bucket/old-", 30, 100_000)
        names = ["etcd-0", *cluster.list_names("node")]
        time.sleep(2)
        take_snapshots(cluster, names)
        client.put_objects("/bucket/new-", 30, 100_000)
        time.sleep(2)
        take_snapshots(cluster, ["etcd-0"])
        cluster.kill_processes()
        cluster.delete_data(names)
        for name in names:
            (cluster.directory / name / "snapshot").rename(cluster.get_data_directory(name))
        for name in cluster.list_names(""):
            cluster.start_process(name)

        def recover_cluster():
            if needs_recovery(cluster):
                cluster.run_command("recover", check=False)
            return cluster.is_healthy()

        wait_until(recover_cluster, 40)
        self.assert_no_failures(client.list_failures("GET", paths))

    def test_groups_can_be_abandoned_after_a_recovery_without_a_majority(self):
        cluster = self.start_cluster(14, controller={"groups_per_disk": 16, "out_timeout": "5s", "scatter_width": 0})
        client = cluster.add_tenant()
        client.put_objects("/bucket/", 30, 100_000)
        cluster.kill_processes(f"node-{index}" for index in range(11))
        time.sleep(3)
        cluster.run_command("recover", "--lost", ",".join(map(str, range(11))))
        for index in range(14, 25):
            cluster.define_node(index)
            cluster.start_process(f"node-{index}")
        time.sleep(15)
        self.assert_command_succeeds(cluster, "group", "abandon", "--all", "--accept-data-loss")
        self.assertTrue(wait_until(lambda: client.send_request("GET", "/").status == 200, 40), "ListBuckets fails")

    def test_the_health_recovers_after_all_objects_of_abandoned_groups_are_deleted(self):
        cluster = self.start_cluster(
            26, controller={"out_timeout": "4s", "scatter_width": 12, "groups_per_disk": 8, "write_timeout": "6s"},
            node={"sweep_interval": "4s", "collection_delay": "1s", "scrub_interval": "30s"})
        client = cluster.add_tenant()
        paths = [f"/bucket/object-{index}" for index in range(48)]
        for path in paths:
            client.require_success("PUT", path, bytes(7_000_000))
        time.sleep(8)
        cluster.restart_process("gateway-0")  # It would otherwise commit its last writes again.
        names = cluster.list_names("node")[3::2]  # The two cells take the nodes in turn, so node 1 survives.
        cluster.kill_processes(names)
        cluster.delete_data(names)
        for name in names:
            cluster.start_process(name, "--empty-disk")
        time.sleep(9)
        require_condition(cluster.query_json("group", "list-lost"), "no group is lost")
        cluster.run_command("group", "abandon", "--all", "--accept-data-loss")
        client.require_success("GET", "/")
        time.sleep(3)
        client.require_success("PUT", "/bucket")
        for path in paths:
            client.require_success("DELETE", path)
        require_condition(b"<Key>" not in client.require_success("GET", "/bucket"), "objects remain")
        has_recovered = wait_until(lambda: cluster.query_json("status")["health"] != "critical", 120)
        self.assertTrue(has_recovered, cluster.query_json("status")["problems"])


@unittest.skipUnless(os.environ.get("TIERQ_0_6_0"), "needs $TIERQ_0_6_0")
class UpgradeTest(TmpfsTest):
    def setUp(self):
        super().setUp()
        self.cluster = self.create_cluster(controller={"groups_per_disk": 16})
        self.cluster.program = os.environ["TIERQ_0_6_0"]
        for name in self.cluster.list_names("node"):
            del self.cluster.settings[name]["reserved_space"]
        self.cluster.start_processes()
        self.client = self.cluster.add_tenant()
        self.paths = self.client.put_objects("/bucket/", 30, 100_000)
        run_program(PROGRAM, "secret", "generate", self.directory / "backup-key")
        self.backup_arguments = [self.directory / "state.backup", "--key-file", self.directory / "backup-key"]

    def recover_etcd(self, *flags):
        replace_etcd(self.cluster)
        self.cluster.run_command("recover", *flags)
        self.cluster.wait_until_healthy()

    def change_release(self, program, roles):
        """Returns the first process after whose restart the cluster is not healthy, or None."""
        cluster = self.cluster
        cluster.program = program
        for name in [name for role in roles for name in cluster.list_names(role)]:
            cluster.restart_process(name)
            if not wait_until(lambda: cluster.is_ready(name) and cluster.is_healthy(), 25):
                return f"{name}: {cluster.read_log(name).splitlines()[-1]}"

    def test_a_recovered_cluster_serves_during_its_upgrade(self):
        for _ in range(3):  # Raises the map's epoch above the tenant table's version.
            self.cluster.restart_process("node-0")
            self.cluster.wait_until_ready("node-0")
        self.recover_etcd()
        self.client.require_success("GET", self.paths[0])
        self.cluster.program = PROGRAM
        self.cluster.restart_process("controller-0")
        time.sleep(12)
        self.assert_no_failures(self.client.list_failures("GET", self.paths))

    def test_an_upgrade_can_be_reverted_after_a_loss_of_etcd(self):
        self.cluster.run_command("backup", self.backup_arguments[0])  # 0.6.0 takes no key.
        error = self.change_release(PROGRAM, ["controller", "node", "gateway"])
        require_condition(not error, error)
        self.recover_etcd("--backup", *self.backup_arguments)
        require_condition(not self.cluster.get_status()["upgrade"]["finalized"], "the upgrade is finalized")
        self.assertIsNone(self.change_release(os.environ["TIERQ_0_6_0"], ["gateway", "node", "controller"]))
        self.assert_no_failures(self.client.list_failures("GET", self.paths))

    def test_a_recovered_cluster_accepts_its_backup_after_256_terms(self):
        cluster = self.cluster
        self.recover_etcd()
        cluster.kill_processes()
        cluster.program = PROGRAM
        cluster.start_processes()
        cluster.run_command("upgrade", "finalize")
        cluster.run_command("backup", *self.backup_arguments)
        for _ in range(256):
            cluster.kill_processes(["controller-0"])
            cluster.start_process("controller-0")
            wait_until(lambda: "_leader 1" in (cluster.fetch_monitoring_page("controller-0", "/metrics") or ""), 20)
            cluster.run_command("rebalance", "resume")  # Changes the map.
        cluster.wait_until_healthy()
        replace_etcd(cluster)
        self.assert_command_succeeds(cluster, "recover", "--backup", *self.backup_arguments)


if __name__ == "__main__":
    unittest.main()
