"""The loss of a zone or a rack, and the power loss of all nodes."""

import itertools
import signal
import time
import unittest

from harness import S3_PORT, TmpfsTest, map_concurrently, require_condition, run_nft, run_program, wait_until
from load import Load

STRIPED_SIZE = 66_000  # Just above the size up to which objects are replicated.
LARGE_METADATA = {"x-amz-meta-padding": "m" * 1900}


def make_node_names(indices):
    return [f"node-{index}" for index in indices]


def add_node(cluster, index, **labels):
    cluster.define_node(index).update(labels)
    cluster.start_process(f"node-{index}")


def limit_ingress(cluster, names, rate):
    """Limits what each process of `names` receives to `rate`, behind a queue of Linux's default size."""
    run_program("ip", "link", "set", "lo", "mtu", 9000)
    run_program(*"tc qdisc add dev lo root handle 1: htb".split())
    rules, server_ports = [], f"7000-{S3_PORT - 1}"
    for port in map(cluster.get_port, names):
        run_program(*f"tc class add dev lo parent 1: classid 1:{port:x} htb rate {rate}".split(),
                    *"burst 128k cburst 128k quantum 60000".split())
        run_program(*f"tc qdisc add dev lo parent 1:{port:x} bfifo limit 1500000".split())
        rules += [f"meta skgid {port} tcp dport {server_ports} ct mark set {port}",
                  f'tcp sport {server_ports} ct mark {port} meta priority set "1:{port:x}"',
                  f'tcp dport {port} meta priority set "1:{port:x}"']
    run_nft(rules)


class FailureDomainTest(TmpfsTest):
    def start_zones(self, zones, racks=(), **options):
        self.cluster = self.create_cluster(len(zones), **options)
        for label, values in [("zone", zones), ("rack", racks)]:
            for index, value in enumerate(values):
                self.cluster.settings[f"node-{index}"][label] = value
        self.cluster.start_processes()
        self.client = self.cluster.add_tenant()
        return self.cluster

    def start_record_load(self, object_count):
        """Returns the load, which goes on writing new keys, once it has stored `object_count` tiny objects."""
        paths = (f"/bucket/{index * 2654435761 % 2**32:08x}" for index in itertools.count())
        heads = [self.client.encode_request_head("PUT", next(paths), b"x", LARGE_METADATA)
                 for _ in range(object_count + 30_000)]
        indices = itertools.count()
        load = Load(self, lambda: heads[next(indices) % len(heads)] + b"x", 128)
        require_condition(wait_until(lambda: len(load.list_success_times()) >= object_count, 600), "the load is slow")
        return load

    def assert_writes_resume(self, lost_node_ids, timeout=45, size=STRIPED_SIZE):
        """The promise is about 6 s and a copy of the records."""
        self.cluster.kill_processes(make_node_names(lost_node_ids))

        def list_failures():
            return self.client.list_failures("PUT", [f"/bucket/new/{index}" for index in range(60)], bytes(size),
                                             {"x-tierq-timeout-ms": "3000"})

        if not wait_until(lambda: not list_failures(), timeout):
            self.assert_no_failures(list_failures())

    def test_temporary_slots_return_after_outages_of_two_zones(self):
        cluster = self.start_zones("aaaaaabbbbbbcccccc", disk={"io_time": "5ms"},
                                   controller={"groups_per_disk": 100, "max_moves_per_disk": 4})
        self.client.put_objects("/bucket/old/", 1800, STRIPED_SIZE)
        for zone, object_count in enumerate([2400, 100]):
            names = make_node_names(range(6 * zone, 6 * zone + 6))
            cluster.kill_processes(names)
            time.sleep(8)
            cluster.wait_for_status(lambda status: status["serving"])
            self.client.put_objects(f"/bucket/outage-{zone}/", object_count, STRIPED_SIZE)
            for name in names:
                cluster.start_process(name)
            cluster.wait_for_status(lambda status: status["nodes"]["up"] == 18 and status["serving"])

        def get_progress():
            status = cluster.query_json("status")
            return status["groups"], status["repair"]["backlog_bytes"]

        deadline = time.monotonic() + 300
        while not cluster.is_healthy():
            require_condition(time.monotonic() < deadline, "the cluster makes progress, but is not healthy")
            progress = get_progress()
            self.assertTrue(wait_until(lambda: get_progress() != progress or cluster.is_healthy(), 45), progress)

    def test_writes_resume_beside_drained_nodes(self):
        cluster = self.start_zones("aaaabbbbcccc")
        for node_id in [0, 4, 8]:
            cluster.run_command("node", "drain", node_id)
        cluster.wait_until_healthy()
        self.assert_writes_resume([8, 9, 10, 11])

    def test_writes_resume_after_the_loss_of_rebuilding_members(self):
        cluster = self.start_zones("aaaabbbbccc", disk={"io_time": "10ms"},
                                   controller={"groups_per_disk": 2, "out_timeout": "2s"})
        self.client.put_objects("/bucket/old/", 1500, STRIPED_SIZE)
        cluster.wait_until_healthy()
        cluster.kill_processes(make_node_names([8, 9, 10]))
        cluster.wait_for_status(lambda status: status["nodes"]["down"] == 3)
        for node_id in [11, 12, 13]:
            add_node(cluster, node_id, zone="c")
        cluster.wait_for_status(lambda status: status["nodes"]["up"] == 11)
        for node_id in [8, 9, 10]:
            cluster.run_command("node", "declare-lost", node_id)
        cluster.wait_for_status(lambda status: status["nodes"]["out"] == 3 and status["serving"]
                                and status["groups"]["moving_slots"] == 3 * status["groups"]["total"])
        self.client.require_success("PUT", "/bucket/probe", bytes(STRIPED_SIZE))
        self.assert_writes_resume([11, 12, 13])

    def test_the_loss_of_one_of_five_racks_interrupts_no_write(self):
        racks = [rack for rack in ["a1", "a2", "b1", "b2", "c1"] for _ in range(4)]
        cluster = self.start_zones([rack[0] for rack in racks], racks, controller={"groups_per_disk": 50})
        for node_id in [20, 21]:
            add_node(cluster, node_id, zone="a", rack="a1")
        cluster.wait_for_status(lambda status: status["nodes"]["up"] == 22)
        time.sleep(2)
        cluster.wait_until_healthy()
        cluster.kill_processes(make_node_names([0, 1, 2, 3, 20, 21]))
        time.sleep(0.2)

        def measure_write(index):
            start_time = time.monotonic()
            self.client.require_success("PUT", f"/bucket/{index}", b"data")
            return time.monotonic() - start_time

        self.assertLess(max(map_concurrently(measure_write, range(400), 100)), 3, "the seconds of the slowest PUT")

    def test_writes_resume_behind_slow_links(self):
        cluster = self.start_zones("aaaabbbbcccc", disk={"io_time": "100us"}, node={"disks_per_node": 12},
                                   controller={"groups_per_disk": 5})
        self.start_record_load(40_000).stop_requests()
        cluster.wait_until_healthy()
        limit_ingress(cluster, make_node_names(range(8)), "40mbit")  # The links carry all records in about 2 s.
        time.sleep(2)
        self.client.require_success("PUT", "/bucket/probe", b"x")
        self.assert_writes_resume([8, 9, 10, 11], timeout=30, size=1)

    def test_reads_resume_after_a_power_loss_during_writes(self):
        cluster = self.cluster = self.start_cluster(disk={"io_time": "20us"}, node={"index_memory": "64MiB"},
                                                    controller={"groups_per_disk": 100})
        self.client = cluster.add_tenant()
        paths = self.client.put_objects("/bucket/old/", 60, 1)
        load = self.start_record_load(150_000)
        cluster.send_signal(["node-0"], signal.SIGSTOP)  # It misses the last commits.
        time.sleep(0.5)
        names = [*cluster.list_names("node"), "gateway-0"]
        cluster.kill_processes(names)
        load.stop_requests()
        for name in names:
            cluster.start_process(name)
        start_time = time.monotonic()

        def is_readable(path):
            return self.client.send_request("GET", path, fields={"x-tierq-timeout-ms": "300"}).status == 200

        map_concurrently(lambda path: wait_until(lambda: is_readable(path), 60, 0.7), paths, len(paths))
        self.assertLess(time.monotonic() - start_time, 6.5, "the seconds until each object was readable")


if __name__ == "__main__":
    unittest.main()
