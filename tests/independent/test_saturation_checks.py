"""Each check of a saturating run must pass a correct record and fail a deliberately broken one."""

import unittest

import metric_checks
import share_checks
from hardware import Hardware
from record import MetricSample, Outage, Record, Request, ReservationChange

# The capacity is about 1,200 units per second. Requests are reads of one unit.
HARDWARE = Hardware(io_seconds=0.01, node_count=12, disks_per_node=1)


def make_tenant(tier="silver", reservation=0, weight=1, load="saturating"):
    return {"tier": tier, "reservation": reservation, "weight": weight, "limit": None, "load": load}


def make_requests(tenant, rate, start, end, latency=0.5, outcome="ok"):
    times = [start + index / rate for index in range(round((end - start) * rate))]
    return [Request(tenant, 0, "get", "a", time, time + latency, outcome=outcome, size=4096) for time in times]


def make_status(time, shed_count=0, is_degraded=False, capacity=1198, incomplete_count=0):
    values = {
        "cluster_degraded": is_degraded,
        "cluster_capacity_units_per_second": capacity,
        'cluster_groups{missing_shards="0"}': 100,
        'cluster_groups{missing_shards="1"}': incomplete_count,
        'cluster_backlog_bytes{class="repair"}': incomplete_count,
    }
    for index, name in enumerate(metric_checks.SHEDDING_ORDER):
        values[f'cluster_shedding{{class="{name}"}}'] = index < shed_count
    return MetricSample(time, "controller", 0, values)


def make_disk_samples(node, tenant_share, repair_share=0.0, pending_share=0.0):
    shares = {
        'disk_busy_seconds_total{disk="0",class="silver"}': tenant_share,
        'disk_busy_seconds_total{disk="0",class="repair"}': repair_share,
        'disk_repair_pending_seconds_total{disk="0"}': pending_share,
    }
    return [MetricSample(i / 2, "node", node, {n: share * i / 2 for n, share in shares.items()}) for i in range(80)]


class WeightTest(unittest.TestCase):
    def build_record(self, reserved_rate):
        tenants = {"reserved": make_tenant(reservation=20, weight=3), "greedy": make_tenant()}
        requests = make_requests("reserved", reserved_rate, 0, 35) + make_requests("greedy", 10, 0, 35)
        return Record(requests, [], tenants, HARDWARE)

    def test_only_spare_service_follows_the_weights(self):
        for reserved_rate, expected in [(50, "held"), (30, "broken"), (42, "broken"), (60, "broken")]:
            with self.subTest(reserved_rate=reserved_rate):
                self.assertEqual(share_checks.check_weight(self.build_record(reserved_rate)).status, expected)

    def test_idle_disks(self):
        record = self.build_record(50)
        for share, expected in [(0.96, "held"), (0.94, "broken")]:
            record.metric_samples = make_disk_samples(0, share)
            self.assertEqual(metric_checks.check_disks_busy(record).status, expected)


class IsolationTest(unittest.TestCase):
    def check_latency(self, latency, outages=(), outcome="ok"):
        """The bound is 2 x 20 ms + 10 ms + 10 ms."""
        requests = make_requests("steady", 101, 0, 11, 0.02) + make_requests("steady", 101, 11, 11.5, latency, outcome)
        requests += make_requests("steady", 101, 11.5, 13, 0.02) + make_requests("greedy", 1, 10.9, 13)
        tenants = {"steady": make_tenant(reservation=200, load="steady"), "greedy": make_tenant()}
        return share_checks.check_isolation(Record(requests, list(outages), tenants, HARDWARE)).status

    def test_latency_bound(self):
        self.assertEqual(self.check_latency(0.059), "held")
        self.assertEqual(self.check_latency(0.061), "broken")

    def test_busy_reply_is_infinitely_slow(self):
        self.assertEqual(self.check_latency(0.001, outcome="busy"), "broken")

    def test_fault_is_not_judged(self):
        self.assertEqual(self.check_latency(1, [Outage("node", 0, "kill", 10, 12)]), "not_exercised")


class SheddingTest(unittest.TestCase):
    def check_rates(self, **changed_rates):
        """Of 96 reservable units per second, gold has 60, and the silver tenants can keep 45% of theirs."""
        tenants = {"gold": make_tenant("gold", 60), "bronze": make_tenant("bronze", 20), "greedy": make_tenant()}
        tenants |= {name: make_tenant("silver", 40) for name in ("first", "second")}
        requests = []
        for name, rate in ({"gold": 61, "first": 27, "second": 27, "bronze": 1, "greedy": 1} | changed_rates).items():
            requests += make_requests(name, rate, 0, 12, 0.01) + make_requests(name, 30, 0, 12, outcome="busy")
        hardware = Hardware(io_seconds=0.1, node_count=12, disks_per_node=1)
        return share_checks.check_shedding(Record(requests, [], tenants, hardware)).status

    def test_published_order_holds(self):
        self.assertEqual(self.check_rates(), "held")

    def test_each_deviation_is_reported(self):
        for rates in ({"gold": 58}, {"first": 17, "second": 17}, {"first": 35}, {"bronze": 4}, {"greedy": 4}):
            with self.subTest(rates=rates):
                self.assertEqual(self.check_rates(**rates), "broken")


class DegradedTest(unittest.TestCase):
    def setUp(self):
        """Bronze does not fit from 10 s to 30 s. The status follows 3 s later."""
        tenants = {"gold": make_tenant("gold", 500), "bronze": make_tenant("bronze", 400)}
        changes = [ReservationChange(10, "gold", 700), ReservationChange(30, "gold", 500)]
        self.samples = [make_status(t, 4, True) if 13 <= t < 33 else make_status(t) for t in range(50)]
        self.record = Record([], [], tenants, HARDWARE, changes)

    def check_with_samples(self, *changed_samples):
        self.record.metric_samples = list(self.samples)
        for sample in changed_samples:
            self.record.metric_samples[sample.time] = sample
        return metric_checks.check_degraded(self.record).status

    def test_timely_status_holds(self):
        self.assertEqual(self.check_with_samples(), "held")

    def test_each_deviation_is_reported(self):
        out_of_order = make_status(14, 4, True)
        out_of_order.values['cluster_shedding{class="scrub"}'] = 0
        cases = {
            "late degraded": [make_status(time) for time in range(13, 17)],
            "late ok": [make_status(time, 4, True) for time in range(33, 42)],
            "flapping": [make_status(35, 4, True)],
            "a tier that fits": [make_status(25, 6, True)],
            "an unnamed tier": [make_status(25, 3, True)],
            "order": [out_of_order],
            "capacity": [make_status(45, capacity=1150)],
        }
        for name, samples in cases.items():
            with self.subTest(name):
                self.assertEqual(self.check_with_samples(*samples), "broken")


class RepairFloorTest(unittest.TestCase):
    def check_shares(self, *shares, incomplete_count=50):
        samples = [make_status(time, incomplete_count=incomplete_count) for time in range(30)]
        for node, (repair_share, pending_share) in enumerate(shares):
            samples += make_disk_samples(node, 0.5, repair_share, pending_share)
        return metric_checks.check_repair_floor(Record([], [], {}, HARDWARE, metric_samples=samples)).status

    def test_floor_holds(self):
        self.assertEqual(self.check_shares((0.151, 1), (0.151, 1)), "held")

    def test_one_disk_starves_repair(self):
        self.assertEqual(self.check_shares((0.14, 1), (0.3, 1)), "broken")

    def test_repair_issues_too_little(self):
        self.assertEqual(self.check_shares((0.1, 0.2), (0.1, 0.2)), "broken")
        self.assertEqual(self.check_shares((0.1, 0.2), (0.1, 0.2), incomplete_count=1), "not_exercised")


class OverloadTest(unittest.TestCase):
    def check_pause(self, recovery_time=11.9, node_length=999, gateway_length=9000):
        requests = make_requests("greedy", 50, 0, 5, 0) + make_requests("greedy", 50, recovery_time, 20, 0)
        samples = [
            MetricSample(10.2, "node", 0, {"node_queued_requests": node_length}),
            MetricSample(10.4, "gateway", 0, {"gateway_queued_requests": gateway_length}),
        ]
        outages = [Outage("node", 0, "pause", 5, 10)]
        record = Record(requests, outages, {"greedy": make_tenant()}, HARDWARE, metric_samples=samples)
        return metric_checks.check_overload(record).status

    def test_bounds(self):
        self.assertEqual(self.check_pause(), "held")
        self.assertEqual(self.check_pause(recovery_time=12.5), "broken")
        self.assertEqual(self.check_pause(node_length=1000, gateway_length=0), "broken")
        self.assertEqual(self.check_pause(gateway_length=9001), "broken")


if __name__ == "__main__":
    unittest.main()
