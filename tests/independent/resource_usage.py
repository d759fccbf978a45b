"""Samples the memory, open files and stored bytes of a local cluster, and checks that they stop growing."""

import os
import statistics
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from fault_schedules import LONG_LIVED_IDS
from record import append_json_line
from recording_client import get_time
from verdict import Verdict

SAMPLE_INTERVAL = 5
SAMPLES_FILE = "resources.jsonl"
# Between the last two thirds of a run. Linear growth from zero gives 1.67.
MAX_GROWTH_RATIO = 1.1


@dataclass
class Sample:
    time: float
    process: str
    resident_bytes: int
    open_files: int
    stored_bytes: int  # Allocated blocks, so holes do not count.
    value_log_bytes: int  # The part of `stored_bytes` in the value log and the disks' logs.


def sum_allocated_bytes(paths):
    total = 0
    for path in paths:
        with suppress(FileNotFoundError):
            total += path.stat().st_blocks * 512
    return total


def take_sample(time, name, process):
    proc_directory = Path("/proc", str(process["pid"]))
    data_directory = process.get("data_directory")
    paths = list(Path(data_directory).rglob("*")) if data_directory else []
    return Sample(
        time,
        name,
        resident_bytes=int((proc_directory / "statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE"),
        open_files=len(os.listdir(proc_directory / "fd")),
        stored_bytes=sum_allocated_bytes(paths),
        value_log_bytes=sum_allocated_bytes(path for path in paths if path.suffix in (".values", ".shards")),
    )


class ResourceSampler:
    """Appends to `SAMPLES_FILE` inside a `with` block."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.stop_event = threading.Event()
        self.executor = ThreadPoolExecutor(1)

    def __enter__(self):
        self.future = self.executor.submit(self.write_samples)
        return self

    def __exit__(self, *_):
        self.stop_event.set()
        self.executor.shutdown()
        self.future.result()

    def write_samples(self):
        with open(self.cluster.options.output_directory / SAMPLES_FILE, "x") as file:
            while not self.stop_event.wait(SAMPLE_INTERVAL):
                time = get_time()
                for name, process in self.cluster.list_processes().items():
                    # A fault can end the process at any moment.
                    with suppress(FileNotFoundError, ProcessLookupError, PermissionError):
                        append_json_line(file, take_sample(time, name, process))


def build_time_series(samples):
    """Maps a name to {time: value}. Restarts reset the memory and open files of the other processes."""
    series = {"stored_bytes": Counter()}
    for sample in samples:
        series["stored_bytes"][sample.time] += sample.stored_bytes
        if sample.process in LONG_LIVED_IDS:
            for field in ("resident_bytes", "open_files"):
                series.setdefault(f"{sample.process} {field}", {})[sample.time] = getattr(sample, field)
    return series


def check_bounded_resources(samples):
    """Compares the medians of the second and the last third of the samples. The first third is the warm-up."""
    violations = []
    summaries = []
    for name, values_by_time in build_time_series(samples).items():
        values = [value for _, value in sorted(values_by_time.items())]
        count = len(values) // 3
        if count == 0:
            continue
        previous, last = statistics.median(values[-2 * count : -count]), statistics.median(values[-count:])
        summaries.append(f"{name} {previous:.0f} to {last:.0f}")
        if last > MAX_GROWTH_RATIO * previous:
            violations.append(f"the median of {name} grew from {previous:.0f} to {last:.0f}")
    return Verdict(len(summaries), violations, "; ".join(summaries))
