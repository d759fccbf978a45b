"""The capacity and the reservations at each time of a record, computed without the cluster's own status."""

import bisect
import itertools
import math
from dataclasses import dataclass

TIERS = ("gold", "silver", "bronze")
RESERVABLE_FRACTION = 0.8


@dataclass
class State:
    down_node_count: int
    capacity: float
    reservations: dict[str, float]  # By tenant.
    fitting_fractions: dict[str, float]  # By tier: the part of its reservations that fits after the higher tiers.

    @property
    def is_degraded(self):
        return min(self.fitting_fractions.values()) < 1


def compute_state(record, time):
    down_node_count = len({o.index for o in record.outages if o.role == "node" and o.start <= time < o.end})
    capacity = record.hardware.compute_capacity(down_node_count)
    reservations = {name: tenant["reservation"] for name, tenant in record.tenants.items()}
    reservations |= {change.tenant: change.reservation for change in record.reservation_changes if change.time <= time}
    available = RESERVABLE_FRACTION * capacity
    fractions = {}
    for tier in TIERS:
        total = sum(rate for name, rate in reservations.items() if record.tenants[name]["tier"] == tier)
        fractions[tier] = min(1, max(0, available) / total) if total else 1
        available -= total
    return State(down_node_count, capacity, reservations, fractions)


class Timeline:
    def __init__(self, record):
        self.record = record
        times = {time for outage in record.outages if outage.role == "node" for time in (outage.start, outage.end)}
        self.change_times = sorted(times | {change.time for change in record.reservation_changes} | {-math.inf})
        self.states = [compute_state(record, time) for time in self.change_times]

    def select_states(self, start, end):
        return self.states[bisect.bisect(self.change_times, start) - 1 : bisect.bisect(self.change_times, end)]

    def has_outage(self, start, end, roles=("node", "gateway", "controller", "etcd", "network")):
        return any(o.role in roles and o.start <= end and o.end >= start for o in self.record.outages)


class ServiceLog:
    """The completions of some requests."""

    def __init__(self, requests, hardware):
        successes = sorted((r for r in requests if r.is_success), key=lambda r: r.completed)
        self.times = [request.completed for request in successes]
        self.cumulative_units = [0, *itertools.accumulate(map(hardware.compute_price, successes))]
        self.largest_price = max(map(hardware.compute_price, requests), default=0)

    def sum_units(self, start, end):
        first, last = bisect.bisect_left(self.times, start), bisect.bisect_right(self.times, end)
        return self.cumulative_units[last] - self.cumulative_units[first]


def select_load(record, *names):
    """Returns the requests of the named tenants, without preload and read-back, in the order of sending."""
    requests = [r for r in record.requests if r.tenant in names and r.phase in ("load", "drain")]
    return sorted(requests, key=lambda r: r.sent)


def generate_windows(requests, length, step=0.1):
    """Yields (start, end) from the first of the sorted `requests` until the load stops."""
    last_time = max((r.sent for r in requests if r.phase == "load"), default=None)
    if last_time is not None:
        for index in range(math.floor((last_time - requests[0].sent - length) / step) + 1):
            start = requests[0].sent + index * step
            yield start, start + length
