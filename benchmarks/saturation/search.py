"""Finds the saturation rate: the highest rate of a node-loss scenario that keeps every promise and a bound on the p99.

The disks grow with the rate, so the CPU time is the limit. Run it on an idle machine, or under taskset on fixed cores.
It prints one row for each run, and then the result.
"""

import argparse
import json
import math
import subprocess
import sys
import tempfile
import tomllib
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Optional

SCENARIO_DIRECTORY = Path(__file__).resolve().parents[2] / "scenarios"

# What the scenarios' loads, which are percentages of the capacity, come to for one reference disk.
REQUESTS_PER_SECOND_PER_DISK = 278
STEP_FACTOR = 1.2


@dataclass(frozen=True)
class Workload:
    scenario_file: str
    is_encrypted: bool
    max_p99_ms: float
    start_rate: float
    gateway_counts: tuple[int, ...]
    client_count: int
    cold_per_node: str


WORKLOADS = {
    "native": Workload("node-loss.toml", False, 20, 100_000, (8, 6), 3, "30GB"),
    "http": Workload("node-loss-s3.toml", False, 40, 18_000, (12, 16), 3, "1GB"),
    "https": Workload("node-loss-s3.toml", True, 40, 10_000, (12, 16), 4, "1GB"),
}


def format_toml_value(value: Any) -> str:
    if isinstance(value, dict):
        return "{" + ", ".join(f"{json.dumps(key)} = {format_toml_value(item)}" for key, item in value.items()) + "}"
    if isinstance(value, list):
        return "[" + ", ".join(map(format_toml_value, value)) + "]"
    return json.dumps(value)


def make_scenario(workload: Workload, rate: float, gateway_count: int) -> str:
    """Returns the workload's scenario with the fewest disks that carry `rate` at no more than its utilization."""
    scenario = tomllib.loads((SCENARIO_DIRECTORY / workload.scenario_file).read_text())
    cluster = scenario["cluster"]
    exact_disk_count = rate / REQUESTS_PER_SECOND_PER_DISK / cluster["nodes"]
    cluster.update(disks_per_node=math.ceil(exact_disk_count), gateways=gateway_count, clients=workload.client_count,
                   encrypt=workload.is_encrypted)
    for group in scenario["tenants"]:
        if isinstance(group["load"], str):
            percentage = float(group["load"].removesuffix("%")) * exact_disk_count / cluster["disks_per_node"]
            group["load"] = f"{percentage:.3f}%"
    scenario["data"]["cold_per_node"] = workload.cold_per_node
    scenario["duration"] = "15s"
    scenario["events"][0]["at"] = "3s"
    return "".join(f"{key} = {format_toml_value(value)}\n" for key, value in scenario.items())


def run_scenario(program: Path, workload: Workload, rate: float, gateway_count: int) -> Optional[float]:
    """Returns the completed requests per second, or None if the run broke a promise or the bound on the p99."""
    with tempfile.TemporaryDirectory() as directory:
        scenario_path = Path(directory) / "saturation.toml"
        scenario_path.write_text(make_scenario(workload, rate, gateway_count))
        result = subprocess.run([program, "bench", scenario_path, "--out", directory, "--settle-timeout", "1s"],
                                capture_output=True, text=True, check=False)
        if result.returncode not in (0, 1):
            sys.exit(f"tierq bench failed at {rate:.0f} requests/s: {result.stderr[-500:]}")
        report = json.loads((Path(directory) / "report.json").read_text())
    if report["promises"]["saved"]["status"] != "held":
        print("saved:", report["promises"]["saved"]["message"])  # Under overload, a read can fail.
    p99_ms = report["stripe_read_ms"]["during_repair"]["p99"]
    broken = [name for name, verdict in report["promises"].items() if verdict["status"] == "broken"]
    repair_rate = report["repair"]["modeled_bytes_per_second"] / 1e9
    print(f"{report['requests_per_second']:.0f}/s of {rate:.0f}, {gateway_count} gateways:",
          f"p99 {min(p99_ms, 1e5):.1f} ms, {report['cpu_us_per_request']:.0f} us, repair {repair_rate:.1f} GB/s",
          *broken, flush=True)
    return None if broken or p99_ms > workload.max_p99_ms else float(report["requests_per_second"])


def find_saturation_rate(program: Path, workload: Workload, start_rate: float, bisection_count: int) -> float:
    gateway_counts = list(workload.gateway_counts)
    best_rate = 0.0

    def try_rate(rate: float) -> bool:
        nonlocal best_rate
        for gateway_count in gateway_counts:
            completed_rate = run_scenario(program, workload, rate, gateway_count)
            if completed_rate is not None:
                best_rate = max(best_rate, completed_rate)
                gateway_counts.sort(key=lambda count: count != gateway_count)
                return True
        return False

    has_held = try_rate(start_rate)
    factor = STEP_FACTOR if has_held else 1 / STEP_FACTOR
    rate = start_rate
    while try_rate(rate * factor) == has_held:
        rate *= factor
        if rate < start_rate / 8:
            sys.exit(f"no rate from {start_rate:.0f} down to {rate:.0f} requests/s held")
    low_rate, high_rate = sorted([rate, rate * factor])
    for _ in range(bisection_count):
        rate = math.sqrt(low_rate * high_rate)
        low_rate, high_rate = (rate, high_rate) if try_rate(rate) else (low_rate, rate)
    return best_rate


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path, help="the tierq program")
    parser.add_argument("workload", choices=WORKLOADS)
    parser.add_argument("--start-rate", type=float, help="requests/s of the first run")
    parser.add_argument("--bisections", type=int, default=2, help="each halves the step of 20%%")
    arguments = parser.parse_args()
    workload = WORKLOADS[arguments.workload]
    rate = find_saturation_rate(arguments.program, workload, arguments.start_rate or workload.start_rate,
                                arguments.bisections)
    print(f"saturation rate: {rate:.0f} requests/s")


if __name__ == "__main__":
    main()
