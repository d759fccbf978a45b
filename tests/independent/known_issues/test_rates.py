"""Reservations and limits, as a client measures them. Each bound has a tolerance for a shared machine."""

import contextlib
import http.client
import random
import re
import time
import unittest

from harness import (HOST, KIB, MIB, S3_PORT, S3Client, TmpfsTest, expect_failure, require_condition, run_nft,
                     run_program)
from load import WINDOW_DURATION, Load, count_by_window, start_load

STRIPE_SIZE = 1536 * KIB
SMALL_SIZE = 4 * KIB  # A read costs 1 unit, and a write 4.
SMALL_WRITE_PRICE = 4


def make_paths(prefix, count):
    return [f"/bucket/{prefix}{index}" for index in range(count)]


class RateTest(TmpfsTest):
    def start_disks(self, io_time_ms, gateway_count=1):
        self.io_time = io_time_ms / 1000
        self.cluster = self.start_cluster(12, gateway_count=gateway_count, node={"disks_per_node": 2},
                                          disk={"io_time": f"{io_time_ms}ms", "bandwidth": "200MB/s"})
        return self.cluster

    def get_shard_price(self, stripe_size):
        """A read of a stripe costs six times this number of units."""
        return (self.io_time + stripe_size / 6 / 200e6) / (self.io_time + SMALL_SIZE / 200e6)

    def set_tenant(self, name, tier, reservation):
        self.cluster.run_command("tenant", "set", name, "--tier", tier, "--reservation", reservation)

    def add_class(self, name, *flags, tenant="tenant"):
        self.cluster.run_command("tenant", "class", "set", tenant, name, *flags)
        return S3Client(self.cluster.query_json("tenant", "key", "add", tenant, "--class", name))

    def find_sequencer_node(self):
        """Returns the node that receives most packets from gateway 0 while a limited class has a queue."""
        self.cluster.add_tenant(name="probe")
        client = self.add_class("slow", "--limit", 10, tenant="probe")
        time.sleep(1)
        load = start_load(self, client, "DELETE", make_paths("", 200), 20)
        names, get_port = self.cluster.list_names("node"), self.cluster.get_port
        run_nft(f"meta skgid {get_port('gateway-0')} tcp dport {get_port(name)} counter" for name in names)
        time.sleep(2)
        counts = map(int, re.findall(r"packets (\d+)", run_program("nft", "list", "ruleset").stdout))
        load.stop_requests()
        return max(zip(counts, names))[1]

    def assert_reservations_hold(self, start_fault, demands, duration=25, min_fraction=0.9):
        """Each of `demands` has a load, the price of its requests, and the units per second that it must complete."""
        def measure_min_fraction(delay, duration):
            start_time = time.monotonic() + delay
            time.sleep(delay + duration)
            return min(min(load.count_by_window(start_time, start_time + duration)) * price / rate / WINDOW_DURATION
                       for load, price, rate in demands)

        fraction = measure_min_fraction(4, 11)
        require_condition(fraction >= min_fraction, f"a tenant gets {fraction:.0%} of its reservation before the fault")
        start_fault()
        self.assertGreaterEqual(measure_min_fraction(2, duration), min_fraction, "the part of a reservation")

    def test_reservations_hold_beside_abandoned_writes(self):
        cluster = self.start_disks(25)
        writer, reader, bronze = (cluster.add_tenant(name=name) for name in ["writer", "reader", "bronze"])
        paths = reader.put_objects("/bucket/", 40, 128 * KIB)
        for name, tier, reservation in [("bronze", "bronze", 620), ("writer", "gold", 70), ("reader", "gold", 70)]:
            self.set_tenant(name, tier, reservation)
        self.assert_reservations_hold(
            lambda: start_load(self, bronze, "PUT", make_paths("", 2000), 110, bytes(70_000), period=0.55, timeout=0.5),
            [(start_load(self, writer, "PUT", make_paths("", 2000), 60, bytes(SMALL_SIZE)), SMALL_WRITE_PRICE, 70),
             (start_load(self, reader, "GET", paths, 60), 6 * self.get_shard_price(128 * KIB), 70)], 45, 0.95)

    def test_a_reservation_holds_with_uneven_demand_and_a_cut_link(self):
        cluster = self.start_disks(20, gateway_count=2)
        sequencer = self.find_sequencer_node()
        client, flood = cluster.add_tenant(), cluster.add_tenant("--tier", "bronze", "--weight", 20, name="flood")
        paths = client.put_objects("/bucket/", 100, SMALL_SIZE)
        flood.put_objects("/bucket/", 100, SMALL_SIZE)
        self.set_tenant("tenant", "gold", 600)
        for gateway in range(2):
            start_load(self, flood, "GET", paths, 150, gateway=gateway)
        start_load(self, client, "GET", paths, 5, gateway=1, period=1)
        self.assert_reservations_hold(lambda: cluster.cut_links(["gateway-1"], [sequencer]),
                                      [(start_load(self, client, "GET", paths, 200), 1, 600 - 5)])

    def assert_rates_beside_reconstructed_ranges(self, bronze_rate):
        """Gold must keep its reservation, and bronze `bronze_rate` of its 620 units/s."""
        cluster = self.start_disks(20)
        bronze, gold = cluster.add_tenant(name="bronze"), cluster.add_tenant(name="gold")
        paths = bronze.put_objects("/bucket/", 1000, 96 * KIB)
        self.set_tenant("bronze", "bronze", 620)  # With that of gold, 77% of the capacity of ten nodes.
        self.set_tenant("gold", "gold", 150)
        requests = [bronze.encode_request_head("GET", path, fields={"range": f"bytes={offset}-{offset + KIB - 1}"})
                    for path in paths for offset in range(0, 96 * KIB, 16 * KIB)]
        reads = Load(self, lambda: random.choice(requests), 400)
        writes = start_load(self, gold, "PUT", make_paths("", 2000), 60, bytes(SMALL_SIZE))
        self.assert_reservations_hold(lambda: cluster.kill_processes(["node-2", "node-5"]),
                                      [(reads, self.get_shard_price(96 * KIB), bronze_rate),
                                       (writes, SMALL_WRITE_PRICE, 150)])

    @expect_failure
    def test_reservations_hold_beside_reconstructed_ranges(self):
        self.assert_rates_beside_reconstructed_ranges(620)

    def test_only_bronze_is_shed_beside_reconstructed_ranges(self):
        # What fits into 80% of the capacity of 1,000 after gold, if a sixth of the ranges takes six reads.
        self.assert_rates_beside_reconstructed_ranges((800 - 150) / (11 / 6))
        status = self.cluster.get_status()
        self.assertEqual((status["scarce_resources"], status["shedding"][-1]), (["reconstruction"], "bronze"))

    def download_during_class_removal(self, classes, *tenant_flags):
        """Returns the units per second of a download of the first of the two `classes`, in each window."""
        cluster = self.start_disks(10)
        cluster.add_tenant().put_object("large", bytes(300 * MIB))
        cluster.run_command("tenant", "set", "tenant", "--reservation", 70, *tenant_flags)
        cluster.run_command("tenant", "class", "set", "tenant", "unused")
        client, _ = (self.add_class(*arguments) for arguments in classes)
        time.sleep(2)
        with contextlib.closing(http.client.HTTPConnection(HOST, S3_PORT, timeout=60)) as connection:
            connection.request("GET", "/bucket/large", headers=client.sign_request("GET", "/bucket/large"))
            response = connection.getresponse()
            require_condition(response.status == 200, f"the GET got {response.status}")
            response.read(6 * STRIPE_SIZE)
            cluster.run_command("tenant", "class", "remove", "tenant", "unused")
            start_time, times = time.monotonic(), []
            while time.monotonic() < start_time + 15 and response.length > 0:
                require_condition(response.read(STRIPE_SIZE), "the download was truncated")
                times.append(time.monotonic())
        return [count * 6 * self.get_shard_price(STRIPE_SIZE) / WINDOW_DURATION
                for count in count_by_window(times, start_time, start_time + 15)]

    def test_a_class_keeps_its_limit_after_the_removal_of_another(self):
        rates = self.download_during_class_removal([["batch", "--limit", 20], ["web", "--reservation", 60]])
        self.assertLess(max(rates), 1.2 * 20, "units per second")  # With the burst.

    def test_a_class_keeps_its_reservation_after_the_removal_of_another(self):
        rates = self.download_during_class_removal([["web", "--reservation", 60], ["batch", "--limit", 14]],
                                                   "--limit", 90)
        self.assertGreater(min(rates), 0.9 * 60, "units per second")

    def assert_class_limit_holds(self, run_fault, limit=50):
        self.cluster.add_tenant("--reservation", 200)
        client = self.add_class("batch", "--limit", limit)
        time.sleep(2)
        start_time, gateway_count = time.monotonic(), len(self.cluster.list_names("gateway"))
        loads = [start_load(self, client, "DELETE", make_paths("", 2000), 300 // gateway_count, gateway=gateway)
                 for gateway in range(gateway_count)]
        time.sleep(6)
        run_fault()
        time.sleep(13)
        times = [end_time for load in loads for end_time in load.list_success_times()]
        self.assertLess(max(count_by_window(times, start_time, time.monotonic())),
                        1.02 * limit * (WINDOW_DURATION + 1), "the units of a window, which has a burst of 1 s")

    def test_a_class_keeps_its_limit_after_a_pause(self):
        cluster = self.start_disks(10)
        self.assert_class_limit_holds(lambda: cluster.pause_processes(cluster.list_names("node"), 5))

    def test_a_class_keeps_its_limit_over_a_flapping_link(self):
        cluster = self.start_disks(10, gateway_count=3)
        sequencer = self.find_sequencer_node()

        def flap_links():
            for _ in range(5):
                cluster.cut_links(["gateway-1", "gateway-2"], [sequencer])
                time.sleep(1.3)
                run_nft([])
                time.sleep(1.7)

        self.assert_class_limit_holds(flap_links)


if __name__ == "__main__":
    unittest.main()
