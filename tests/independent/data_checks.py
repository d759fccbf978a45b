"""Checks of what was stored and returned. No outage excuses a violation."""

import bisect
import hashlib
import math
from collections import defaultdict

from linearizability import find_nonlinearizable_request
from record import NO_EFFECT_OUTCOMES, generate_body
from verdict import Verdict


def group_by_key(record):
    histories = defaultdict(list)
    for request in record.requests:
        if request.is_write or request.operation == "get":
            histories[request.tenant, request.key].append(request)
    return histories


def find_possible_writes(history, start, end):
    """Returns the writes that may be current at some time in [start, end]. None stands for the initial absence."""
    writes = [r for r in history if r.is_write and r.outcome not in NO_EFFECT_OUTCOMES and r.sent <= end]
    cutoff = max((r.sent for r in writes if r.is_success and r.completed < start), default=-math.inf)
    return [r for r in writes if not r.is_success or r.completed >= cutoff] + ([None] if cutoff == -math.inf else [])


def check_no_write_lost(record):
    violations = []
    write_count = 0
    histories = group_by_key(record)
    for (tenant, key), history in histories.items():
        write_count += sum(r.is_write and r.is_success for r in history)
        reads = [r for r in history if r.phase == "read_back" and r.is_success]
        if not reads:
            violations.append(f"{tenant}/{key} has no successful read-back")
        for read in reads:
            expected = [write and write.value_id for write in find_possible_writes(history, read.sent, read.completed)]
            if read.value_id not in expected:
                violations.append(f"{read.describe()}: expected one of {expected}")
    return Verdict(write_count, violations, f"{write_count} acknowledged writes, {len(histories)} keys read back")


def check_linearizability(record):
    histories = group_by_key(record).values()
    violations = [request.describe() for request in map(find_nonlinearizable_request, histories) if request]
    read_count = sum(r.operation == "get" and r.is_success for r in record.requests)
    unknown_count = sum(
        r.is_write and not r.is_success and r.outcome not in NO_EFFECT_OUTCOMES for r in record.requests
    )
    return Verdict(read_count, violations, f"{read_count} reads, {unknown_count} writes of unknown outcome")


def check_exact_bytes(record):
    puts = {(r.tenant, r.key, r.value_id): r for r in record.requests if r.operation == "put"}
    reads = [r for r in record.requests if r.operation == "get" and r.outcome == "ok"]
    violations = []
    # The ETag that a client computed for a single-part put is the MD5 of the whole body.
    digests = {(put.value_id, 0, put.size - 1): put.etag for put in puts.values() if "-" not in put.etag}
    for read in reads:
        put = puts.get((read.tenant, read.key, read.value_id))
        if put is None:
            violations.append(f"{read.describe()}: no put sent this value to this key")
            continue
        first, last = read.byte_range or (0, put.size - 1)
        body_id = (put.value_id, first, last)
        if body_id not in digests:
            digests[body_id] = hashlib.md5(generate_body(put.value_id, put.size)[first : last + 1]).hexdigest()
        actual, expected = (read.body_md5, read.size, read.etag), (digests[body_id], put.size, put.etag)
        if actual != expected:
            violations.append(f"{read.describe()}: (MD5, size, ETag) is {actual}, expected {expected}")
    multipart_count = sum("-" in read.etag for read in reads)
    return Verdict(len(reads), violations, f"{len(reads)} bodies, {multipart_count} of multipart objects")


def check_upload_etags(record):
    uploads = [r for r in record.requests if r.operation in ("put", "multipart_step") and r.etag and r.is_success]
    violations = [
        f"{r.describe()}: ETag is {r.response_etag}, expected {r.etag}" for r in uploads if r.response_etag != r.etag
    ]
    part_count = sum(r.operation == "multipart_step" for r in uploads)
    return Verdict(len(uploads), violations, f"{len(uploads)} uploads, {part_count} of them parts")


def check_busy_not_applied(record):
    """A busy delete that applied is a lost write, which the other checks find."""
    busy = {(r.tenant, r.key, r.value_id) for r in record.requests if r.operation == "put" and r.outcome == "busy"}
    violations = [
        r.describe() for r in record.requests if r.operation == "get" and (r.tenant, r.key, r.value_id) in busy
    ]
    return Verdict(len(busy), violations, f"{len(busy)} puts refused as busy")


def select_current_writes(writes, unknown_writes, listing):
    """Omits writes that were superseded before `listing`. `writes` is sorted by completion time."""
    index = bisect.bisect_left(writes, listing.sent, key=lambda r: r.completed)
    earliest = writes[index - 1].sent if index else -math.inf
    return writes[bisect.bisect_left(writes, earliest, key=lambda r: r.completed) :] + unknown_writes


def check_listings(record):
    histories = group_by_key(record)
    keys = sorted(histories)
    acknowledged = {
        key: sorted((r for r in history if r.is_write and r.is_success), key=lambda r: r.completed)
        for key, history in histories.items()
    }
    unknown = {key: [r for r in history if r.is_write and not r.is_success] for key, history in histories.items()}
    listings = [r for r in record.requests if r.operation == "list" and r.is_success]
    violations = []
    for listing in listings:
        entries = {key: (etag, size) for key, etag, size in listing.entries}
        if [entry[0] for entry in listing.entries] != sorted(entries):
            violations.append(f"{listing.describe()}: keys are repeated or out of order")
        first = bisect.bisect_left(keys, (listing.tenant, listing.key))
        last = bisect.bisect_left(keys, (listing.tenant, listing.key + chr(0x10FFFF)))
        for key in keys[first:last]:
            writes = select_current_writes(acknowledged[key], unknown[key], listing)
            expected = [
                (write.etag, write.size) if write and write.operation == "put" else None
                for write in find_possible_writes(writes, listing.sent, listing.completed)
            ]
            actual = entries.pop(key[1], None)
            if actual not in expected:
                violations.append(f"{listing.describe()}: {key[1]} is {actual}, expected one of {expected}")
        violations += [f"{listing.describe()}: {key} was never written under this prefix" for key in entries]
    return Verdict(len(listings), violations, f"{len(listings)} listings")
