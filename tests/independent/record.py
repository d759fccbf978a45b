"""The record of a run: what S3 clients sent and received, the tenants' policies and the outages.

All times are Unix seconds. The clients of one record run on one machine and share its monotonic clock.
"""

import json
import random
from dataclasses import dataclass, field
from pathlib import Path

from hardware import Hardware

SUCCESS_OUTCOMES = ("ok", "not_found")
# The replies 412, 404 and 409 to a conditional write.
REJECTED_OUTCOMES = ("condition_failed", "condition_not_found", "conflict")
# The gateway never received the request, or promises that it had no effect.
NO_EFFECT_OUTCOMES = ("busy", "connect_failed", *REJECTED_OUTCOMES)
UNANSWERED_OUTCOMES = ("timeout", "disconnected", "connect_failed")


@dataclass
class Request:
    """One attempt. The clients never retry inside an attempt."""

    tenant: str
    gateway: int
    operation: str  # get, put, delete, list, or multipart_step; the completion of an upload is a put
    key: str  # The prefix, for a list.
    sent: float = 0.0
    completed: float = 0.0
    phase: str = "load"  # preload, load, drain (completed after the load stopped) or read_back
    outcome: str = "ok"  # One of the outcomes above, error (an S3 error) or truncated (an incomplete body).
    detail: str = ""
    has_retry_delay: bool = False
    value_id: str | None = None  # The value sent or received; None for a delete or a missing key.
    size: int = 0  # Of the whole object.
    etag: str = ""  # Computed by the client for a write; received for a get.
    response_etag: str = ""  # Received for a put or a part.
    byte_range: list[int] | None = None  # First and last byte of a ranged get.
    body_md5: str = ""  # Of the bytes that a get received.
    entries: list[list] = field(default_factory=list)  # [key, ETag, size] for each listed object.
    start_after: str = ""  # Of a list.
    common_prefixes: list[str] | None = None  # Received by a list with the delimiter "/".
    is_conditional: bool = False
    expected_value_id: str | None = None  # The value whose ETag is in If-Match; None for If-None-Match: *.

    @property
    def is_success(self):
        return self.outcome in SUCCESS_OUTCOMES

    @property
    def is_failure(self):
        return not self.is_success and self.outcome not in REJECTED_OUTCOMES

    @property
    def is_write(self):
        return self.operation in ("put", "delete")

    def describe(self):
        return (
            f"{self.operation} {self.tenant}/{self.key} value={self.value_id} gateway={self.gateway} "
            f"[{self.sent:.3f}, {self.completed:.3f}] {self.outcome} {self.detail}"
        )


@dataclass
class Outage:
    """An interval in which one process was down, paused or partitioned. The role `network` excuses no request."""

    role: str
    index: int
    action: str
    start: float
    end: float


@dataclass
class ReservationChange:
    time: float
    tenant: str
    reservation: float


@dataclass
class MetricSample:
    """One reply of a process's /metrics."""

    time: float
    role: str
    index: int
    values: dict[str, float]  # By series, with labels and without the prefix `tierq_`.
    reply_seconds: float = 0.0  # `time` is the middle of the request.


@dataclass
class Observation:
    """The documented and the actual result of one step of an operator's procedure."""

    description: str
    expected: object
    actual: object


@dataclass
class Record:
    requests: list[Request]
    outages: list[Outage]
    tenants: dict[str, dict]  # By name, as `tierq tenant add --json` prints them, plus a competitor's `load`.
    hardware: Hardware = field(default_factory=Hardware)
    reservation_changes: list[ReservationChange] = field(default_factory=list)
    metric_samples: list[MetricSample] = field(default_factory=list)
    observations: list[Observation] = field(default_factory=list)

    @property
    def is_saturating(self):
        return any("load" in tenant for tenant in self.tenants.values())


def generate_body(value_id, size):
    """Returns the only bytes that a write of `value_id` sends."""
    return random.Random(value_id).randbytes(size)


def append_json_line(file, item):
    file.write(json.dumps(vars(item)) + "\n")
    file.flush()


def append_to_record(directory: Path, file_name, item):
    with open(directory / file_name, "a") as file:
        append_json_line(file, item)


def read_json_lines(paths, item_type):
    return [item_type(**json.loads(line)) for path in sorted(paths) for line in path.read_text().splitlines()]


def load_tenants(directory: Path):
    return json.loads((directory / "tenants.json").read_text())


def load_record(directory: Path):
    return Record(
        requests=read_json_lines(directory.glob("requests-*.jsonl"), Request),
        outages=read_json_lines(directory.glob("outages.jsonl"), Outage),
        tenants=load_tenants(directory),
        hardware=read_json_lines([directory / "hardware.jsonl"], Hardware)[0],
        reservation_changes=read_json_lines(directory.glob("reservations.jsonl"), ReservationChange),
        metric_samples=read_json_lines(directory.glob("metrics-*.jsonl"), MetricSample),
        observations=read_json_lines(directory.glob("observations.jsonl"), Observation),
    )
