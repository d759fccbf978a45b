"""Measures the read latency of tierq, Ceph or MinIO on 11 rate-limited block devices while one of them is rebuilt.

Run it through run.sh. It prints the result as one line of JSON.
"""

import argparse
import contextlib
import functools
import json
import math
import os
import signal
import subprocess
import sys
import time
from pathlib import Path
from typing import Any, Callable, NamedTuple

from peer_systems import LARGE_SIZE, REPAIR_DELAY_SECONDS, Ceph, Minio, System, Tierq
from peer_testbed import DISK_COUNT, Testbed

SYSTEMS: dict[str, Callable[[Testbed, int], System]] = {
    "tierq": Tierq, "tierq-modeled": functools.partial(Tierq, is_modeled=True), "ceph": Ceph, "minio": Minio}
WARM_UP_SECONDS = 5
HEALTHY_SECONDS = 20
TIMEOUT_MS = 10_000


class Sample(NamedTuple):
    arrival_time: float
    latency_ms: float  # Infinite for a failure.
    is_large_read: bool


class Snapshot(NamedTuple):
    time: float
    busy_seconds: float


def summarize_interval(samples: list[Sample], first: Snapshot, last: Snapshot) -> dict[str, float]:
    selected = [sample for sample in samples if first.time <= sample.arrival_time < last.time]
    latencies = sorted(sample.latency_ms for sample in selected if sample.is_large_read)
    return {"large_read_count": len(latencies),
            "p50_ms": round(latencies[len(latencies) // 2], 1),
            "p99_ms": round(latencies[math.ceil(0.99 * len(latencies)) - 1], 1),
            "failure_count": sum(math.isinf(sample.latency_ms) for sample in selected),
            "utilization": round((last.busy_seconds - first.busy_seconds) / DISK_COUNT / (last.time - first.time), 2)}


class Comparison:
    def __init__(self, options: argparse.Namespace, testbed: Testbed) -> None:
        self.options = options
        self.testbed = testbed
        self.system = SYSTEMS[options.system](testbed, options.keys)
        self.stop_file = testbed.directory / "stop"
        self.sample_file = testbed.directory / "samples"

    def take_snapshot(self) -> Snapshot:
        return Snapshot(time.monotonic(), self.testbed.get_busy_seconds())

    def start_load(self, *arguments: object) -> subprocess.Popen[bytes]:
        self.stop_file.unlink(missing_ok=True)
        environment = {"AWS_ACCESS_KEY_ID": self.system.access_key, "AWS_SECRET_ACCESS_KEY": self.system.secret_key}
        with open(self.sample_file, "wb") as output:
            return self.testbed.start_process(
                "load", self.testbed.program_directory / "mixed_load", self.system.address, *arguments,
                "--keys", self.options.keys, "--seed", self.options.seed, "--stop-file", self.stop_file,
                stdout=output, stderr=None, env=environment)

    def collect_samples(self, load: subprocess.Popen[bytes]) -> list[Sample]:
        if load.wait() != 0:
            raise RuntimeError(f"mixed_load exited with code {load.returncode}")
        rows = [line.split() for line in self.sample_file.read_text().splitlines()]
        if any(row[4] == "wrong" for row in rows):
            raise RuntimeError(f"{self.options.system} returned a wrong body")
        return [Sample(float(arrival), float(latency) if outcome == "ok" and float(latency) < TIMEOUT_MS else math.inf,
                       method == "GET" and int(size) == LARGE_SIZE) for arrival, latency, method, size, outcome in rows]

    def visit_keys(self, mode: str) -> None:
        self.testbed.control_images("--slowdown", 0)
        if any(math.isinf(sample.latency_ms) for sample in self.collect_samples(self.start_load(mode))):
            raise RuntimeError(f'a request of the mode "{mode}" failed')

    def run_healthy_load(self, rate: float) -> tuple[subprocess.Popen[bytes], Snapshot, Snapshot]:
        load = self.start_load("mix", "--rate", rate, "--connections", 800)
        time.sleep(WARM_UP_SECONDS)
        first = self.take_snapshot()
        time.sleep(HEALTHY_SECONDS)
        return load, first, self.take_snapshot()

    def stop_load(self, load: subprocess.Popen[bytes]) -> list[Sample]:
        self.stop_file.touch()
        return self.collect_samples(load)

    def find_rate(self) -> float:
        rate = float(self.options.rate)
        if self.options.utilization is None:
            return rate
        load, first, last = self.run_healthy_load(rate)
        utilization = summarize_interval(self.stop_load(load), first, last)["utilization"]
        return rate * float(self.options.utilization) / utilization

    def watch_repair(self) -> tuple[Snapshot, Snapshot, float]:
        """Returns the interval between the first and the last percent of the repaired bytes, and those bytes."""
        progress, is_complete = [(self.take_snapshot(), 0.0)], False
        self.system.start_repair()
        while not is_complete and time.monotonic() < progress[0][0].time + self.options.max_repair_seconds:
            time.sleep(1)
            byte_count, is_complete = self.system.get_repair_progress()
            # Ceph briefly reports no degraded shards while it peers, so progress counts only if it lasts.
            progress = [(snapshot, min(count, byte_count)) for snapshot, count in progress]
            progress.append((self.take_snapshot(), byte_count))
        total = progress[-1][1]
        if total == 0:
            return progress[0][0], progress[-1][0], 0
        return ([snapshot for snapshot, count in progress if count < 0.01 * total][-1],
                next(snapshot for snapshot, count in progress if count >= 0.99 * total), total)

    def measure_loss(self) -> dict[str, Any]:
        self.visit_keys("fill")
        self.testbed.start_cache_trimmer()
        time.sleep(WARM_UP_SECONDS)
        self.testbed.cleanup.callback(self.testbed.control_images, "--slowdown", 0)
        self.testbed.control_images("--slowdown", 1)
        rate = self.find_rate()
        load, start, fault = self.run_healthy_load(rate)
        self.system.inject_fault()
        time.sleep(max(0.0, fault.time + REPAIR_DELAY_SECONDS - time.monotonic()))
        delay_end = self.take_snapshot()
        repair_start, repair_end, byte_count = self.watch_repair()
        samples = self.stop_load(load)
        self.visit_keys("verify")
        return {"system": self.options.system, "rate": round(rate),
                "before_fault": summarize_interval(samples, start, fault),
                "after_fault": summarize_interval(samples, fault, delay_end),
                "during_repair": summarize_interval(samples, repair_start, repair_end),
                "repair_mb_per_s": round(byte_count / 1e6 / (repair_end.time - repair_start.time), 2)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("program_directory", type=Path, help="holds tierq, mixed_load and device_images")
    parser.add_argument("system", choices=SYSTEMS)
    parser.add_argument("--rate", type=float, default=60, help="requests per second")
    parser.add_argument("--utilization", type=float, help="scales the rate until healthy devices are about this busy")
    parser.add_argument("--keys", type=int, default=12_000, help="objects in the store")
    parser.add_argument("--io-time-ms", type=float, default=8, help="of each device")
    parser.add_argument("--max-repair-seconds", type=float, default=45, help="a longer repair is measured in part")
    parser.add_argument("--seed", type=int, default=os.getpid(), help="of the load")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    with contextlib.ExitStack() as cleanup:
        testbed = Testbed(options.program_directory.resolve(), options.io_time_ms, cleanup)
        print(json.dumps(Comparison(options, testbed).measure_loss()), flush=True)


if __name__ == "__main__":
    main()
