"""The faults of a run on one machine. No schedule loses more than two disks between two states of full redundancy."""

import random
import time

from competing_tenants import OVERCOMMIT_RESERVATION
from workload import wait_until

OUT_TIMEOUT_SECONDS = 6
CLUSTER_SETTINGS = {
    "short": "[cluster]\nnodes = 11\ngateways = 2\ncontrollers = 1\ndisks_per_node = 1\ngroups_per_disk = 20\n",
    "full": f"""[cluster]
nodes = 12
gateways = 3
controllers = 3
disks_per_node = 4
out_timeout = "{OUT_TIMEOUT_SECONDS}s"
collection_delay = "10s"
sweep_interval = "20s"
write_timeout = "60s"
""",
    "operator": f"""[cluster]
nodes = 12
gateways = 2
controllers = 1
disks_per_node = 2
groups_per_disk = 30
out_timeout = "{OUT_TIMEOUT_SECONDS}s"
collection_delay = "5s"
sweep_interval = "10s"
write_timeout = "60s"
""",
    "slow-disks": """[cluster]
nodes = 12
gateways = 3
controllers = 3
disks_per_node = 2
out_timeout = "3s"
[disk]
io_time = "10ms"
""",
    "scarce-cpu": "[cluster]\nnodes = 12\ngateways = 2\ncontrollers = 1\ndisks_per_node = 2\n",
}
LONG_LIVED_IDS = ("node-0", "node-1", "node-2", "gateway-0", "controller-0")


class FaultInjector:
    def __init__(self, cluster, workload):
        self.cluster = cluster
        self.workload = workload
        self.timeout = cluster.options.recovery_timeout
        self.random = random.Random(cluster.options.seed)

    def choose_ids(self, role, count, excluded_ids=()):
        return self.random.sample([name for name in self.cluster.list_ids(role) if name not in excluded_ids], count)

    def run_load(self, seconds):
        """Also waits for 50 successes, so that a slow machine still tests the current state."""
        target = self.workload.success_count.value + 50
        time.sleep(seconds)
        wait_until(lambda: self.workload.success_count.value >= target, self.timeout, "50 successful requests")

    def crash_processes(self, ids, seconds, *restart_flags):
        self.cluster.kill_processes(ids)
        self.run_load(seconds)
        self.cluster.restart_processes(ids, *restart_flags)

    def pause_processes(self, ids, seconds):
        self.cluster.pause_processes(ids)
        time.sleep(seconds)
        self.cluster.resume_processes(ids)

    def recover_cluster(self, seconds=3):
        self.run_load(seconds)
        self.cluster.wait_for_redundancy()

    def roll_back_disks(self, ids, seconds):
        self.cluster.kill_processes(ids)
        self.cluster.save_disks(ids)
        self.cluster.restart_processes(ids)
        self.recover_cluster(seconds)
        self.cluster.kill_processes(ids)
        self.cluster.restore_disks(ids)
        self.cluster.restart_processes(ids)

    def crash_cluster(self):
        self.cluster.kill_processes(list(self.cluster.list_processes()))
        self.cluster.restart_all_processes()

    def run_short_schedule(self):
        self.run_load(0.5)
        self.crash_processes(self.choose_ids("node", 2), 1, "--empty-disk")
        self.recover_cluster(0.5)
        self.roll_back_disks(self.choose_ids("node", 2), 0.5)
        self.recover_cluster(0.5)
        self.crash_processes(self.cluster.list_ids("controller", "etcd"), 0.5)
        self.pause_processes(self.choose_ids("node", 1) + self.choose_ids("gateway", 1), 1)
        wait_until(lambda: self.workload.busy_count.value > 0, self.timeout, "a busy reply")
        self.crash_cluster()
        self.run_load(0.5)

    def run_full_schedule(self):
        cluster = self.cluster
        self.run_load(11)
        steps = [
            lambda: self.crash_processes(self.choose_ids("node", 2), 3),
            lambda: self.crash_processes(self.choose_ids("node", 2), OUT_TIMEOUT_SECONDS + 6),
            lambda: self.crash_processes(self.choose_ids("node", 2), 2, "--empty-disk"),
            lambda: self.roll_back_disks(self.choose_ids("node", 2), 8),
            lambda: self.pause_processes(self.choose_ids("node", 2), 5),
            lambda: self.pause_processes(self.choose_ids("gateway", 1) + [cluster.find_leader_id()], 5),
            lambda: self.crash_processes(self.choose_ids("gateway", 1), 3),
            self.crash_control_plane_and_nodes,
            lambda: self.pause_processes(cluster.list_ids("node"), 5),
            self.crash_five_nodes,
            self.crash_cluster,
        ]
        self.random.shuffle(steps)
        for run_step in steps:
            run_step()
            self.recover_cluster()
        self.run_load(13)

    def run_slow_disks_schedule(self, competitors):
        """No step leaves more than 80% of the capacity reserved, except the overcommit and the pause of all nodes."""
        cluster = self.cluster
        time.sleep(35)
        lost_ids = self.choose_ids("node", 1)
        cluster.kill_processes(lost_ids)
        time.sleep(15)
        self.crash_processes(self.choose_ids("node", 1, lost_ids), 2)
        time.sleep(12)
        self.crash_processes(self.choose_ids("gateway", 1), 3)
        cluster.restart_processes(lost_ids)
        time.sleep(12)
        competitors.set_reservation(cluster.run_command, "overcommit", OVERCOMMIT_RESERVATION)
        time.sleep(22)
        competitors.set_reservation(cluster.run_command, "overcommit", 0)
        time.sleep(15)
        self.pause_processes(cluster.list_ids("node"), 5)
        time.sleep(15)
        self.pause_processes(self.choose_ids("gateway", 1) + [cluster.find_leader_id()], 5)
        time.sleep(15)

    def run_scarce_cpu_schedule(self):
        time.sleep(35)
        self.crash_processes(self.choose_ids("node", 2), 5)
        time.sleep(12)
        self.pause_processes(self.cluster.list_ids("gateway"), 5)
        time.sleep(15)

    def run_soak_schedule(self, seconds):
        """Never kills `LONG_LIVED_IDS`, because a restart would hide a leak."""

        def crash_processes(role, count, *arguments):
            self.crash_processes(self.choose_ids(role, count, LONG_LIVED_IDS), *arguments)

        steps = [
            lambda: crash_processes("node", 2, 2),
            lambda: crash_processes("node", 1, OUT_TIMEOUT_SECONDS + 4),
            lambda: crash_processes("node", 1, 1, "--empty-disk"),
            lambda: crash_processes("gateway", 1, 2),
            lambda: crash_processes("controller", 1, 2),
            lambda: self.pause_processes(self.choose_ids("node", 2), 4),
            lambda: self.pause_processes(self.choose_ids("gateway", 1) + [self.cluster.find_leader_id()], 4),
        ]
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            self.random.choice(steps)()
            self.recover_cluster()

    def crash_control_plane_and_nodes(self):
        control_ids = self.cluster.list_ids("controller", "etcd")
        self.cluster.kill_processes(control_ids)
        self.run_load(4)
        self.cluster.kill_processes(self.choose_ids("node", 2))
        self.run_load(8)
        self.cluster.restart_all_processes()

    def crash_five_nodes(self):
        ids = self.choose_ids("node", 5)
        self.cluster.kill_processes(ids)
        time.sleep(OUT_TIMEOUT_SECONDS + 2)
        self.cluster.restart_processes(ids)
