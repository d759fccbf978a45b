"""Checks of what was stored and returned. No outage excuses a violation."""

import bisect
import hashlib
import math
from collections import Counter, defaultdict

from linearizability import find_nonlinearizable_request
from record import NO_EFFECT_OUTCOMES, REJECTED_OUTCOMES, generate_body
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
    range_count = sum(read.byte_range is not None for read in reads)
    largest_size = max((read.size for read in reads), default=0)
    summary = f"{len(reads)} bodies, {multipart_count} multipart, {range_count} ranges, the largest of {largest_size} B"
    return Verdict(len(reads), violations, summary)


def check_upload_etags(record):
    uploads = [r for r in record.requests if r.operation in ("put", "multipart_step") and r.etag and r.is_success]
    violations = [
        f"{r.describe()}: ETag is {r.response_etag}, expected {r.etag}" for r in uploads if r.response_etag != r.etag
    ]
    part_count = sum(r.operation == "multipart_step" for r in uploads)
    return Verdict(len(uploads), violations, f"{len(uploads)} uploads, {part_count} of them parts")


def describe_reads_of(record, puts):
    values = {(r.tenant, r.key, r.value_id) for r in puts}
    return [r.describe() for r in record.requests if r.operation == "get" and (r.tenant, r.key, r.value_id) in values]


def check_busy_not_applied(record):
    """A busy delete that applied is a lost write, which the other checks find."""
    puts = [r for r in record.requests if r.operation == "put" and r.outcome == "busy"]
    return Verdict(len(puts), describe_reads_of(record, puts), f"{len(puts)} puts refused as busy")


def check_conditional_writes(record):
    """A rejected put is never read, and a value has at most one successor. `linearizable` judges the conditions."""
    puts = [r for r in record.requests if r.is_conditional]
    rejected = [r for r in puts if r.outcome in REJECTED_OUTCOMES]
    successors = Counter((r.tenant, r.key, r.expected_value_id) for r in puts if r.is_success and r.expected_value_id)
    violations = describe_reads_of(record, rejected)
    violations += [f"{count} puts with If-Match replaced {base}" for base, count in successors.items() if count > 1]
    return Verdict(min(len(rejected), len(successors)), violations, str(dict(Counter(r.outcome for r in puts))))


def check_operator_mistakes(record):
    violations = [
        f"{o.description}: {o.actual!r}, expected {o.expected!r}" for o in record.observations if o.actual != o.expected
    ]
    return Verdict(len(record.observations), violations, f"{len(record.observations)} observations")


def select_current_writes(writes, unknown_writes, listing):
    """Omits writes that were superseded before `listing`. `writes` is sorted by completion time."""
    index = bisect.bisect_left(writes, listing.sent, key=lambda r: r.completed)
    earliest = writes[index - 1].sent if index else -math.inf
    return writes[bisect.bisect_left(writes, earliest, key=lambda r: r.completed) :] + unknown_writes


def find_wrong_common_prefixes(listing, possible_entries):
    """`possible_entries` maps each common prefix to the possible entries of each key below it."""
    is_sorted = listing.common_prefixes == sorted(set(listing.common_prefixes))
    violations = [] if is_sorted else [f"{listing.describe()}: prefixes are repeated or out of order"]
    for prefix in sorted(possible_entries.keys() | set(listing.common_prefixes)):
        entries_by_key = possible_entries.get(prefix, [])
        if prefix in listing.common_prefixes and not any(map(any, entries_by_key)):
            violations.append(f"{listing.describe()}: {prefix} has no object")
        if prefix not in listing.common_prefixes and any(map(all, entries_by_key)):
            violations.append(f"{listing.describe()}: {prefix} is omitted")
    return violations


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
        first = max(first, bisect.bisect_right(keys, (listing.tenant, listing.start_after)))
        entries_by_prefix = defaultdict(list)
        for key in keys[first:last]:
            writes = select_current_writes(acknowledged[key], unknown[key], listing)
            expected = [
                (write.etag, write.size) if write and write.operation == "put" else None
                for write in find_possible_writes(writes, listing.sent, listing.completed)
            ]
            directory, delimiter, _ = key[1].removeprefix(listing.key).partition("/")
            if delimiter and listing.common_prefixes is not None:
                entries_by_prefix[listing.key + directory + delimiter].append(expected)
                continue
            actual = entries.pop(key[1], None)
            if actual not in expected:
                violations.append(f"{listing.describe()}: {key[1]} is {actual}, expected one of {expected}")
        violations += [f"{listing.describe()}: {key} was never written under this prefix" for key in entries]
        if listing.common_prefixes is not None:
            violations += find_wrong_common_prefixes(listing, entries_by_prefix)
    return Verdict(len(listings), violations, f"{len(listings)} listings")
