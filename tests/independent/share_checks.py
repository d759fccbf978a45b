"""Checks of how tenants share the cluster: reservations, shedding, weights and isolation."""

import math

from service_checks import EXCUSE_EXTENSION, WINDOW, find_outage_intervals, select_time_range, select_unexcused_requests
from timeline import TIERS, ServiceLog, Timeline, generate_windows, select_load
from verdict import Verdict

MAX_LEASE_DURATION = 3.0
WEIGHT_PERIOD = 30.0
SHEDDING_DELAY = 5.0
ISOLATION_REQUEST_COUNT = 1000


def compute_owed_units(requests, rate, start, end, hardware):
    """Returns what a FIFO server at `rate` must complete of `requests` between `start` and `end`."""
    deadline = end - max(0.1, 10 * hardware.io_seconds)
    finish_time = start
    is_backlogged = end == start + WINDOW
    total = 0.0
    for request in (r for r in requests if r.completed >= start):
        is_backlogged = is_backlogged and request.sent <= finish_time
        price = hardware.compute_price(request)
        finish_time = max(finish_time, request.sent) + price / rate
        if finish_time <= deadline:
            total += price
        elif finish_time >= end:
            return rate * WINDOW if is_backlogged else total
    return total


def find_total_outages(record):
    """Returns the sorted (start, end) in which every request is excused, so that refused ones cannot be made up."""
    gateway_count = len({request.gateway for request in record.requests})
    intervals = [(start, end) for start, end, count in find_outage_intervals(record, "node") if count > 2]
    intervals += [(s, e) for s, e, count in find_outage_intervals(record, "gateway") if count == gateway_count > 1]
    return sorted(intervals)


def split_window(start, end, total_outages):
    for outage_start, outage_end in total_outages:
        if outage_start < end and outage_end > start:
            if outage_start > start:
                yield start, outage_start
            start = outage_end
    if start < end:
        yield start, end


def overlaps_lost_lease(record, request):
    """A lost gateway keeps its part of a tenant's limit until its lease ends."""
    return any(
        request.completed >= outage.start and request.sent <= outage.start + MAX_LEASE_DURATION
        for outage in record.outages
        if outage.role == "gateway"
    )


def generate_owed_windows(record, name):
    """Yields (start, whether the cluster is degraded, served units, owed units) for each window that owes any."""
    tenant = record.tenants[name]
    timeline = Timeline(record)
    requests = select_load(record, name)
    service = ServiceLog(requests, record.hardware)
    demand = select_unexcused_requests(record, requests)
    if tenant["limit"]:
        demand = [request for request in demand if not overlaps_lost_lease(record, request)]
    total_outages = find_total_outages(record)
    longest_latency = max((r.completed - r.sent for r in demand), default=0)
    for start, end in generate_windows(requests, WINDOW):
        # With more than two nodes down, the requests themselves are excused.
        states = [s for s in timeline.select_states(start - EXCUSE_EXTENSION, end) if s.down_node_count <= 2]
        rate = min((s.reservations[name] * s.fitting_fractions[tenant["tier"]] for s in states), default=0)
        if rate:
            candidates = select_time_range(demand, start - longest_latency, end, lambda r: r.sent)
            parts = split_window(start, end, total_outages)
            owed = sum(compute_owed_units(candidates, rate, *part, record.hardware) for part in parts)
            if owed:
                yield start, any(state.is_degraded for state in states), service.sum_units(start, end), owed


def check_owed_units(record, is_degraded):
    violations = []
    ratios = []
    changed_names = {change.tenant for change in record.reservation_changes}
    for name in [name for name, tenant in record.tenants.items() if tenant["reservation"] or name in changed_names]:
        windows = [window for window in generate_owed_windows(record, name) if window[1] == is_degraded]
        ratios += [(served / owed, name) for _, _, served, owed in windows]
        short = [(served / owed, start, served, owed) for start, _, served, owed in windows if served < owed - 1e-6]
        if short:
            _, start, served, owed = min(short)
            violations.append(
                f"{name} is short in {len(short)} windows from {short[0][1]:.1f} to {short[-1][1]:.1f}; "
                f"at worst it completed {served:.1f} of {owed:.1f} owed units from {start:.1f}"
            )
    ratio, name = min(ratios, default=(0, "none"))
    return Verdict(len(ratios), violations, f"{len(ratios)} windows, the worst at {ratio:.1%} of owed ({name})")


def check_reservation(record):
    return check_owed_units(record, is_degraded=False)


def select_names(record, *loads):
    return [name for name, tenant in record.tenants.items() if tenant.get("load") in loads]


def build_service_logs(record):
    return {name: ServiceLog(select_load(record, name), record.hardware) for name in record.tenants}


def find_shedding_violations(record, logs, state, start):
    """Judges the order of the classes, and the proportion within each tier, in one window."""
    served = {name: log.sum_units(start, start + WINDOW) for name, log in logs.items()}
    reserved = {name: rate * WINDOW for name, rate in state.reservations.items()}
    earlier_units = sum(units for name, units in served.items() if not reserved[name])
    earlier_units += sum(max(0, units - 1.03 * reserved[name]) for name, units in served.items() if reserved[name])
    for tier in reversed(TIERS):
        tier_names = [name for name, tenant in record.tenants.items() if tenant["tier"] == tier and reserved[name]]
        names = [name for name in tier_names if name in select_names(record, "saturating")]
        kept = {name: min(served[name], reserved[name]) for name in tier_names}
        shortfall = sum(reserved[name] - kept[name] for name in names)
        if min(shortfall, earlier_units) > 0.03 * state.capacity * WINDOW:
            yield f"{tier} lacks {shortfall:.0f} units from {start:.1f}, and earlier classes got {earlier_units:.0f}"
        for name in names:
            fraction = sum(kept[other] for other in names) / sum(reserved[other] for other in names)
            tolerance = max(2 * logs[name].largest_price, 0.1 * max(fraction, 1 - fraction) * reserved[name])
            if abs(kept[name] - fraction * reserved[name]) > tolerance:
                yield f"{name} kept {kept[name] / reserved[name]:.0%} from {start:.1f}, and its tier {fraction:.0%}"
        earlier_units += sum(kept.values())


def check_shedding(record):
    """While the reservations do not fit, each tier keeps the part that does, and the published order holds."""
    verdict = check_owed_units(record, is_degraded=True)
    timeline = Timeline(record)
    logs = build_service_logs(record)
    for start, end in generate_windows(select_load(record, *select_names(record, "saturating")), WINDOW):
        state, *later_states = timeline.select_states(start - SHEDDING_DELAY, end)
        has_excuse = state.down_node_count > 2 or timeline.has_outage(start - EXCUSE_EXTENSION, end, ["gateway"])
        if state.is_degraded and not later_states and not has_excuse:
            verdict.violations += find_shedding_violations(record, logs, state, start)
    return verdict


def generate_saturated_periods(record):
    """Yields (start, end, reservations) for each period in which all saturating tenants are judged by weight."""
    timeline = Timeline(record)
    for start, end in generate_windows(select_load(record, *select_names(record, "saturating")), WEIGHT_PERIOD, 1):
        states = timeline.select_states(start - EXCUSE_EXTENSION, end)
        if not timeline.has_outage(start - EXCUSE_EXTENSION, end, ["gateway"]) and all(
            not s.is_degraded and s.down_node_count <= 2 and s.reservations == states[0].reservations for s in states
        ):
            yield start, end, states[0].reservations


def check_weight(record):
    """Some spare service per unit of weight must explain every tenant's service, within the published tolerances."""
    logs = build_service_logs(record)
    names = [name for name in select_names(record, "saturating") if not record.tenants[name]["limit"]]
    violations = []
    periods = list(generate_saturated_periods(record))
    for start, end, reservations in periods:
        lower_bounds, upper_bounds = [], []
        for name in names:
            rate, price, weight = reservations[name], logs[name].largest_price, record.tenants[name]["weight"]
            spare = logs[name].sum_units(start, end) - rate * WEIGHT_PERIOD
            in_flight = rate * max(0.1, 32 * record.hardware.io_seconds)
            margin = 0.03 * rate * WEIGHT_PERIOD + price * WEIGHT_PERIOD / WINDOW if rate else 0
            least, most = spare - margin - in_flight, spare + in_flight
            lower_bounds.append((min(least / 1.1, least - 2 * price) / weight, name, spare / weight))
            upper_bounds.append((max(most / 0.9, most + 2 * price) / weight, name, spare / weight))
        (lower_bound, *highest), (upper_bound, *lowest) = max(lower_bounds), min(upper_bounds)
        if lower_bound > upper_bound:
            text = "{} got {:.0f} spare units per weight, and {} {:.0f}".format(*highest, *lowest)
            violations.append(f"from {start:.1f}, {text}")
    return Verdict(len(periods), violations, f"{len(periods)} periods of {len(names)} tenants")


def compute_p99(requests):
    """The clients never retry, so a failed request counts as infinitely slow."""
    latencies = sorted(r.completed - r.sent if r.is_success else math.inf for r in requests)
    return latencies[math.ceil(0.99 * len(latencies)) - 1]


def check_isolation(record):
    timeline = Timeline(record)
    hardware = record.hardware
    violations, summaries = [], []
    window_count = 0
    for name in select_names(record, "steady"):
        requests = select_load(record, name)
        others = select_load(record, *record.tenants.keys() - {name})
        alone = [r for r in requests if others and r.completed < others[0].sent]
        if len(alone) < ISOLATION_REQUEST_COUNT:
            continue
        longest_io = hardware.compute_io_seconds(min(max(r.size for r in record.requests) / 6, 256 * 1024))
        bound = 2 * compute_p99(alone) + 0.01 + longest_io
        results = []
        for start, end in generate_windows(requests, WINDOW):
            inside = select_time_range(requests, start, end, lambda r: r.sent)
            if (
                len(inside) >= ISOLATION_REQUEST_COUNT
                and end > others[0].sent
                and not timeline.has_outage(start - EXCUSE_EXTENSION, max(r.completed for r in inside))
                and not any(state.is_degraded for state in timeline.select_states(start - EXCUSE_EXTENSION, end))
            ):
                results.append((compute_p99(inside), start))
        window_count += len(results)
        violations += [f"{name}'s p99 is {p99 * 1e3:.1f} ms from {start:.1f}" for p99, start in results if p99 > bound]
        worst, _ = max(results, default=(0, 0))
        summaries.append(f"p99 {compute_p99(alone) * 1e3:.1f} ms alone and {worst * 1e3:.1f} ms at worst")
        summaries.append(f"the bound is {bound * 1e3:.1f} ms")
    return Verdict(window_count, violations, "; ".join([f"{window_count} windows", *summaries]))
