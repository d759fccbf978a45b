"""Checks of answers, availability and limits."""

import bisect
import itertools

from record import UNANSWERED_OUTCOMES
from verdict import Verdict

WINDOW = 10.0
EXCUSE_EXTENSION = 2.0


def find_outage_intervals(record, role):
    """Returns (start, end, number of processes of `role` in an outage) for each interval between two changes."""
    outages = [outage for outage in record.outages if outage.role == role]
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
    intervals = [(start, end) for start, end, count in find_outage_intervals(record, "node") if count > 2]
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
    intervals = [(start, end) for start, end, count in find_outage_intervals(record, "node") if count == 2]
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


def is_overtaken_conditional_put(record, request):
    """docs/tenants/s3.md: the outcome is unknown if a plain write replaced the key during a conditional one."""
    return (
        request.is_conditional
        and "the key changed again before the conditional write learned its outcome" in request.detail
        and any(
            r.is_write and not r.is_conditional and r.sent <= request.completed and r.completed >= request.sent
            for r in record.requests
            if r.key == request.key
        )
    )


def check_no_unexcused_failure(record):
    """With a live gateway and at most two nodes down, every request of a tenant without a limit succeeds.

    Only if tenants saturate the cluster may such a request be refused as busy.
    """
    requests = select_unlimited_requests(record)
    unexcused = select_unexcused_requests(record, requests)
    slowest = max((r.completed - r.sent for r in unexcused), default=0)
    summary = f"{len(unexcused)} requests, the slowest {slowest:.2f} s; {len(requests) - len(unexcused)} excused"
    failures = [r for r in unexcused if r.is_failure and not (r.outcome == "busy" and record.is_saturating)]
    violations = [r.describe() for r in failures if not is_overtaken_conditional_put(record, r)]
    summary += f"; {len(failures) - len(violations)} conditional puts of unknown outcome"
    return Verdict(len(unexcused), violations, summary)


def select_time_range(requests, start, end, get_time):
    return requests[
        bisect.bisect_left(requests, start, key=get_time) : bisect.bisect_right(requests, end, key=get_time)
    ]


def compute_burst_allowance(tenant, hardware):
    """Valid for the default burst of 1 s."""
    return max(tenant["limit"], hardware.compute_stripe_write_price())


def check_limit(record):
    """Counts requests both sent and answered in a window: only those certainly completed at the gateway inside it."""
    violations = []
    summaries = []
    exercised_count = 0
    for name, tenant in record.tenants.items():
        if not tenant["limit"]:
            continue
        bound = tenant["limit"] * WINDOW + compute_burst_allowance(tenant, record.hardware)
        requests = [r for r in record.requests if r.tenant == name and r.phase == "load" and r.is_success]
        requests.sort(key=lambda r: r.sent)
        peak = 0.0
        for first in requests:
            end = first.sent + WINDOW
            inside = select_time_range(requests, first.sent, end, lambda r: r.sent)
            total = sum(record.hardware.compute_price(r) for r in inside if r.completed <= end)
            peak = max(peak, total)
            if total > bound:
                violations.append(f"{name} completed {total:.1f} units from {first.sent:.3f}; the bound is {bound:.1f}")
        was_refused = any(r.tenant == name and r.outcome == "busy" for r in record.requests)
        exercised_count += was_refused or peak >= 0.9 * tenant["limit"] * WINDOW
        summaries.append(f"{name} peaked at {peak:.0f} of {bound:.0f} units")
    return Verdict(exercised_count, violations, "; ".join(summaries))
