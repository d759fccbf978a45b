"""Checks of answers, availability and rates. Prices follow docs/promises.md."""

import bisect
import itertools
import math
from dataclasses import dataclass

from record import UNANSWERED_OUTCOMES
from verdict import Verdict

WINDOW = 10.0
WINDOW_STEP = 0.1
EXCUSE_EXTENSION = 2.0
MAX_LEASE_DURATION = 3.0
STRIPE_SIZE = 1536 * 1024


@dataclass
class DiskModel:
    io_seconds: float = 0.0005
    bytes_per_second: float = 200e6

    def compute_io_price(self, size):
        return (self.io_seconds + size / self.bytes_per_second) / (self.io_seconds + 4096 / self.bytes_per_second)

    def compute_price(self, request):
        """Valid for objects of at most one stripe, which is all that tenants with a policy send."""
        if request.operation not in ("get", "put") or request.value_id is None:
            return 1.0
        if request.size <= 64 * 1024:
            return (4 if request.is_write else 1) * self.compute_io_price(request.size)
        return (9 if request.is_write else 6) * self.compute_io_price(request.size / 6)


def find_node_outage_intervals(record):
    """Returns (start, end, number of nodes in an outage) for each interval between two changes."""
    outages = [outage for outage in record.outages if outage.role == "node"]
    times = sorted({time for outage in outages for time in (outage.start, outage.end)})
    return [
        (start, end, len({outage.index for outage in outages if outage.start <= start < outage.end}))
        for start, end in itertools.pairwise(times)
    ]


def overlaps_interval(request, start, end):
    return request.completed >= start and request.sent <= end + EXCUSE_EXTENSION


def has_gateway_outage(record, request):
    return any(
        outage.role == "gateway" and outage.index == request.gateway
        for outage in record.outages
        if overlaps_interval(request, outage.start, outage.end)
    )


def select_unexcused_requests(record, requests):
    intervals = [(start, end) for start, end, count in find_node_outage_intervals(record) if count > 2]
    return [
        request
        for request in requests
        if not has_gateway_outage(record, request)
        and not any(overlaps_interval(request, *interval) for interval in intervals)
    ]


def select_unlimited_requests(record):
    return [request for request in record.requests if not record.tenants[request.tenant]["limit"]]


def check_answered(record):
    violations = [
        r.describe()
        for r in record.requests
        if (r.outcome in UNANSWERED_OUTCOMES and not has_gateway_outage(record, r))
        or (r.outcome == "busy" and not r.has_retry_delay)
    ]
    return Verdict(len(record.requests), violations, f"{len(record.requests)} requests")


def check_progress_with_two_down(record):
    """Each interval of a second or more with exactly two nodes down contains a whole read and a whole write."""
    intervals = [(start, end) for start, end, count in find_node_outage_intervals(record) if count == 2]
    intervals = [(start, end) for start, end in intervals if end - start >= 1]
    violations = []
    success_count = 0
    for start, end in intervals:
        operations = [
            r.operation for r in record.requests if r.outcome == "ok" and start <= r.sent <= r.completed <= end
        ]
        success_count += len(operations)
        # The read-back sends no puts, although puts to a gateway that lost power may still be waiting.
        overlapping = [r for r in record.requests if r.sent <= end and r.completed >= start]
        attempted = {r.operation for r in overlapping if not has_gateway_outage(record, r)} & {"get", "put"}
        violations += [f"no {name} succeeded in [{start:.3f}, {end:.3f}]" for name in attempted - set(operations)]
    return Verdict(len(intervals), violations, f"{success_count} successes in {len(intervals)} intervals")


def check_no_unexcused_failure(record):
    """With a live gateway and at most two nodes down, every request of a tenant without a limit succeeds."""
    requests = select_unlimited_requests(record)
    unexcused = select_unexcused_requests(record, requests)
    slowest = max((r.completed - r.sent for r in unexcused), default=0)
    summary = f"{len(unexcused)} requests, the slowest {slowest:.2f} s; {len(requests) - len(unexcused)} excused"
    return Verdict(len(unexcused), [r.describe() for r in unexcused if not r.is_success], summary)


def select_time_range(requests, start, end, get_time):
    return requests[
        bisect.bisect_left(requests, start, key=get_time) : bisect.bisect_right(requests, end, key=get_time)
    ]


def compute_burst_allowance(tenant, disk):
    """Valid for the default burst of 1 s."""
    stripe_price = 9 * disk.compute_io_price(STRIPE_SIZE / 6)
    allowance = max(tenant["limit"], stripe_price)
    if tenant["reservation"]:
        return max(allowance, 4 * stripe_price - (tenant["limit"] - tenant["reservation"]) * WINDOW)
    return allowance


def check_limit(record, disk):
    """Counts requests both sent and answered in a window: only those certainly completed at the gateway inside it."""
    violations = []
    summaries = []
    exercised_count = 0
    for name, tenant in record.tenants.items():
        if not tenant["limit"]:
            continue
        bound = tenant["limit"] * WINDOW + compute_burst_allowance(tenant, disk)
        requests = [r for r in record.requests if r.tenant == name and r.phase == "load" and r.is_success]
        requests.sort(key=lambda r: r.sent)
        peak = 0.0
        for first in requests:
            end = first.sent + WINDOW
            inside = select_time_range(requests, first.sent, end, lambda r: r.sent)
            total = sum(disk.compute_price(r) for r in inside if r.completed <= end)
            peak = max(peak, total)
            if total > bound:
                violations.append(f"{name} completed {total:.1f} units from {first.sent:.3f}; the bound is {bound:.1f}")
        was_refused = any(r.tenant == name and r.outcome == "busy" for r in record.requests)
        exercised_count += was_refused or peak >= 0.9 * tenant["limit"] * WINDOW
        summaries.append(f"{name} peaked at {peak:.0f} of {bound:.0f} units")
    return Verdict(exercised_count, violations, "; ".join(summaries))


def compute_owed_units(requests, rate, deadline, disk):
    """Returns what an initially idle FIFO server at `rate` completes of `requests` by `deadline`."""
    finish_time = -math.inf
    total = 0.0
    for request in requests:
        price = disk.compute_price(request)
        finish_time = max(finish_time, request.sent) + price / rate
        if finish_time > deadline:
            break
        total += price
    return total


def overlaps_lost_lease(record, request):
    """A lost gateway keeps its part of a tenant's limit until its lease ends."""
    return any(
        request.completed >= outage.start and request.sent <= outage.start + MAX_LEASE_DURATION
        for outage in record.outages
        if outage.role == "gateway"
    )


def check_reservation(record, disk):
    violations = []
    ratios = []
    allowance = max(0.1, 10 * disk.io_seconds)
    for name, tenant in record.tenants.items():
        requests = sorted(
            (r for r in record.requests if r.tenant == name and r.phase != "read_back"), key=lambda r: r.sent
        )
        if not tenant["reservation"] or not requests:
            continue
        demand = select_unexcused_requests(record, requests)
        if tenant["limit"]:
            demand = [request for request in demand if not overlaps_lost_lease(record, request)]
        successes = sorted((r for r in requests if r.is_success), key=lambda r: r.completed)
        for step in range(int((requests[-1].sent - requests[0].sent - WINDOW) / WINDOW_STEP) + 1):
            start = requests[0].sent + step * WINDOW_STEP
            end = start + WINDOW
            arrivals = select_time_range(demand, start, end, lambda r: r.sent)
            owed = compute_owed_units(arrivals, tenant["reservation"], end - allowance, disk)
            served = sum(map(disk.compute_price, select_time_range(successes, start, end, lambda r: r.completed)))
            if owed:
                ratios.append(served / owed)
            if served < owed - 1e-6:
                violations.append(f"{name} completed {served:.0f} of {owed:.0f} owed units from {start:.3f}")
    return Verdict(len(ratios), violations, f"{len(ratios)} windows, the worst at {min(ratios, default=0):.0%} of owed")
