"""Prints one CSV row for each output directory of `tierq bench --history`, as the input of draw_chart.py.

A row has the policy, the repair rate in GB/s, the time of the first fault in seconds, and then the p99 in ms of the
stripe reads that were scheduled in each second. A read that never succeeded has an infinite latency.
"""

import csv
import json
import math
import sys
from pathlib import Path

# The size range of `stripe_read_ms` in report.json.
MIN_STRIPE_BYTES = 64 << 10
MAX_STRIPE_BYTES = 1536 << 10


def read_latencies(history_path: Path, second_count: int) -> list[list[float]]:
    """Returns the latencies in ms, retries included, for each second."""
    latencies: list[dict[tuple[str, str, str], float]] = [{} for _ in range(second_count)]
    with history_path.open(newline="") as history:
        for tenant, _, operation, key, size, _, scheduled_us, _, completed_us, status, _ in csv.reader(history):
            if operation != "get" or status == "not_found" or not MIN_STRIPE_BYTES < int(size) <= MAX_STRIPE_BYTES:
                continue
            second, request = int(scheduled_us) // 1_000_000, (tenant, key, scheduled_us)
            if not 0 <= second < second_count:
                continue
            if status == "ok":
                latencies[second][request] = (int(completed_us) - int(scheduled_us)) / 1000
            else:
                latencies[second].setdefault(request, math.inf)
    return [list(requests.values()) for requests in latencies]


def format_p99(latencies: list[float]) -> str:
    return f"{sorted(latencies)[math.ceil(0.99 * len(latencies)) - 1]:.1f}" if latencies else "nan"


def main() -> None:
    writer = csv.writer(sys.stdout, lineterminator="\n")
    for directory in map(Path, sys.argv[1:]):
        report = json.loads((directory / "report.json").read_text())
        latencies = read_latencies(directory / "history.csv", int(report["duration_s"]))
        writer.writerow([report["policy"], f"{report['repair']['modeled_bytes_per_second'] / 1e9:.1f}",
                         f"{report['faults'][0]['begin_s']:.1f}", *map(format_p99, latencies)])


if __name__ == "__main__":
    main()
