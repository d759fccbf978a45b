"""Checks of what only the metrics show: the status, disk time and queues."""

import bisect
import itertools
import statistics
from collections import defaultdict

from service_checks import EXCUSE_EXTENSION, WINDOW
from share_checks import generate_saturated_periods
from timeline import TIERS, ServiceLog, Timeline, select_load
from verdict import Verdict

SHEDDING_ORDER = ("scrub", "rebalance", "unreserved", "bronze", "silver", "gold")
REPAIR_FLOOR = 0.15
# A slower reply does not say when its counters were read.
MAX_REPLY_SECONDS = 0.1
# With this many groups to repair, nearly every disk of a small cluster holds a source or a target.
MIN_PENDING_GROUPS = 20


def select_leader_samples(record):
    """Omits a controller in an outage, which may not yet know that it is deposed."""
    outages = [outage for outage in record.outages if outage.role == "controller"]
    samples = [
        sample
        for sample in record.metric_samples
        if "cluster_degraded" in sample.values
        and not any(o.index == sample.index and o.start <= sample.time <= o.end + EXCUSE_EXTENSION for o in outages)
    ]
    return sorted(samples, key=lambda sample: sample.time)


def find_status_violations(timeline, sample):
    shed = [name for name in SHEDDING_ORDER if sample.values[f'cluster_shedding{{class="{name}"}}']]
    if shed != list(SHEDDING_ORDER[: len(shed)]):
        yield f"it sheds {shed}"
    is_degraded = bool(sample.values["cluster_degraded"])
    recent_states = timeline.select_states(sample.time - 5, sample.time + sample.reply_seconds)
    states = timeline.select_states(sample.time - 10, sample.time + sample.reply_seconds)
    if not is_degraded and all(state.is_degraded for state in recent_states):
        yield "the state is ok, 5 s after the reservations passed 80% of the capacity"
    if is_degraded and not any(state.is_degraded for state in states):
        yield "the state is degraded, although the reservations have fitted for 10 s"
    if len(states) == 1:
        expected = [tier for tier in TIERS if states[0].fitting_fractions[tier] < 1]
        if [tier for tier in TIERS if tier in shed] != expected:
            yield f"it sheds {shed}, and the tiers that do not fit are {expected}"
        capacity = sample.values["cluster_capacity_units_per_second"]
        if abs(capacity - states[0].capacity) > 0.03 * states[0].capacity:
            yield f"the capacity is {capacity:.0f}, expected {states[0].capacity:.0f}"


def count_changes(values):
    return sum(first != second for first, second in itertools.pairwise(values))


def check_degraded(record):
    timeline = Timeline(record)
    samples = select_leader_samples(record)
    violations = [f"at {s.time:.1f}, {text}" for s in samples for text in find_status_violations(timeline, s)]
    change_count = count_changes(sample.values["cluster_degraded"] for sample in samples)
    expected_count = count_changes(state.is_degraded for state in timeline.states)
    if change_count > expected_count:
        violations.append(f"the state changed {change_count} times, expected at most {expected_count}")
    return Verdict(len(samples), violations, f"{len(samples)} samples, {change_count} changes of state")


class DiskCounters:
    """The differences of the nodes' counters between samples."""

    def __init__(self, record):
        self.record = record
        self.samples_by_node = defaultdict(list)
        for sample in sorted(record.metric_samples, key=lambda sample: sample.time):
            if sample.role == "node" and sample.reply_seconds <= MAX_REPLY_SECONDS:
                self.samples_by_node[sample.index].append(sample)

    def compute_increases(self, start, end):
        """Yields (node, disk, elapsed seconds, busy seconds by class, seconds with repair I/O) of the live disks."""
        outages = [o for o in self.record.outages if o.role == "node" and o.start <= end and o.end >= start]
        for node, samples in self.samples_by_node.items():
            first = bisect.bisect_left(samples, start, key=lambda sample: sample.time)
            last = bisect.bisect_right(samples, end, key=lambda sample: sample.time) - 1
            if last <= first or samples[last].time - samples[first].time < end - start - 1.5:
                continue
            if any(outage.index == node for outage in outages):
                continue
            start_values = samples[first].values
            increases = {name: value - start_values.get(name, 0) for name, value in samples[last].values.items()}
            for disk in range(self.record.hardware.disks_per_node):
                prefix = f'disk_busy_seconds_total{{disk="{disk}",class="'
                busy = {name[len(prefix) : -2]: value for name, value in increases.items() if name.startswith(prefix)}
                pending = increases.get(f'disk_repair_pending_seconds_total{{disk="{disk}"}}')
                if pending is not None:
                    yield node, disk, samples[last].time - samples[first].time, busy, pending


def check_disks_busy(record):
    """The second part of `weight`."""
    counters = DiskCounters(record)
    results = []
    for start, end, _ in [] if record.hardware.is_cpu_bound else generate_saturated_periods(record):
        fractions = [sum(busy.values()) / elapsed for _, _, elapsed, busy, _ in counters.compute_increases(start, end)]
        results += [(statistics.mean(fractions), start)] if fractions else []
    violations = [f"the disks are {busy:.1%} busy from {start:.1f}" for busy, start in results if busy < 0.95]
    return Verdict(len(results), violations, f"{len(results)} periods, at least {min(results, default=[0])[0]:.1%}")


def is_repair_pending(sample):
    group_counts = [value for name, value in sample.values.items() if name.startswith("cluster_groups")]
    incomplete_count = sum(group_counts) - sample.values['cluster_groups{missing_shards="0"}']
    return incomplete_count >= MIN_PENDING_GROUPS and sample.values['cluster_backlog_bytes{class="repair"}'] > 0


def check_repair_floor(record):
    """A window spans 10 to 11 s between two samples. A counter can lag by the one I/O that is in service."""
    timeline = Timeline(record)
    counters = DiskCounters(record)
    longest_io = record.hardware.compute_io_seconds(256 * 1024)
    samples = select_leader_samples(record)
    violations, disk_shares, mean_shares = [], [], []
    for start in [sample.time for sample in samples]:
        end = start + WINDOW + 1
        disks = list(counters.compute_increases(start, end))
        for node, disk, _, busy, pending in disks:
            if pending >= 1:
                disk_shares.append(busy["repair"] / pending)
            if busy["repair"] + longest_io < REPAIR_FLOOR * pending:
                violations.append(f"{node}/{disk} repaired {busy['repair']:.3f} of {pending:.3f} s from {start:.1f}")
        # The leader's figures follow the nodes' by up to a second or two.
        statuses = [sample for sample in samples if start <= sample.time <= end + EXCUSE_EXTENSION]
        is_feasible = all(s.down_node_count <= 2 for s in timeline.select_states(start - EXCUSE_EXTENSION, end))
        if disks and is_feasible and statuses[-1].time > end and all(map(is_repair_pending, statuses)):
            mean_shares.append(statistics.mean(busy["repair"] / elapsed for _, _, elapsed, busy, _ in disks))
            if mean_shares[-1] < REPAIR_FLOOR:
                violations.append(f"the disks averaged {mean_shares[-1]:.1%} of repair from {start:.1f}")
    summary = (
        f"at least {min(disk_shares, default=0):.1%} at a disk; "
        f"a mean of at least {min(mean_shares, default=0):.1%} in {len(mean_shares)} windows"
    )
    return Verdict(min(len(disk_shares), len(mean_shares)), violations, summary)


def check_overload(record):
    """Bounds the sampled queues, and compares the goodput 2 to 4 s after each pause with that of the 5 s before it."""
    lengths_by_second = defaultdict(dict)
    violations = []
    for sample in record.metric_samples:
        length = sample.values.get(f"{sample.role}_queued_requests", 0)
        lengths = lengths_by_second[int(sample.time)]
        lengths[sample.role, sample.index] = max(length, lengths.get((sample.role, sample.index), 0))
        if sample.role == "node" and length >= 1000:
            violations.append(f"node {sample.index} queues {length:.0f} requests at {sample.time:.1f}")
    peak = max((sum(lengths.values()) for lengths in lengths_by_second.values()), default=0)
    if peak >= 10_000:
        violations.append(f"the cluster queues {peak:.0f} requests")
    service = ServiceLog(select_load(record, *record.tenants), record.hardware)
    pauses = {}
    for outage in record.outages:
        if outage.action == "pause":
            pauses.setdefault(round(outage.start), outage)
    ratios = []
    for pause in pauses.values():
        before = service.sum_units(pause.start - 5, pause.start) / 5
        ratios.append(service.sum_units(pause.end + 2, pause.end + 4) / 2 / before if before else 1)
        if ratios[-1] < 0.9:
            violations.append(f"the goodput is {ratios[-1]:.0%} of its earlier value at {pause.end + 2:.1f}")
    summary = f"at most {peak:.0f} queued; goodput after each pause {[f'{ratio:.0%}' for ratio in ratios]}"
    return Verdict(len(ratios), violations, summary)
