#!/usr/bin/env python3
"""Offers 1, 2 and 4 times what the CPUs carry, then 4 times with a lost node, and with a 5 s pause of all nodes.

Takes the load of sweep.py, and prints one Markdown row for each size, program and case. A short flood of the first
program determines the base rate of a size, of which gold offers a tenth.
Goodput counts the successes inside the measured seconds, so a backlog that is served later adds nothing.
"""

import argparse
import dataclasses
import os
import re
import tempfile
from pathlib import Path
from typing import Any

import sweep

PROBE_RATE = 80_000
STEP_SECONDS = 8
SETTLING_SECONDS = 2


@dataclasses.dataclass
class Size:
    gateway_count: int
    cluster_core_count: int
    client_core_count: int


SIZES = {18: Size(2, 4, 2), 120: Size(4, 12, 4), 600: Size(8, 28, 4)}


@dataclasses.dataclass
class Case:
    fault: str
    multiples: list[int]  # Of the base rate, one after the other.
    seconds: int
    intervals: dict[str, tuple[int, int]]  # The measured seconds of each row.


PROBE = Case("none", [1], 5, {"probe": (SETTLING_SECONDS, 5)})
STEP_INTERVALS = {
    f"{2**index}x": (index * STEP_SECONDS + SETTLING_SECONDS, (index + 1) * STEP_SECONDS) for index in range(3)
}
CASES = [
    Case("none", [1, 2, 4], 3 * STEP_SECONDS, STEP_INTERVALS),
    Case("node-loss", [4], 16, {"4x, loss": (5, 16)}),
    Case("pause", [4], 15, {"4x, pause": (12, 15)}),
]

# If gold alone misses its reservation beside repair, then the CPUs are too few, and the flood is not the cause.
CONTROL = Case("node-loss", [], 16, {"gold only, loss": (5, 16)})


@dataclasses.dataclass
class Result:
    report: dict[str, Any]
    goodputs: dict[str, float]
    gold_p99s: dict[str, float]  # Of the successes, in milliseconds.
    out_count: int


def read_result(report: dict[str, Any], case: Case, directory: Path) -> Result:
    counts = [0] * case.seconds
    latencies: list[list[float]] = [[] for _ in counts]
    with (directory / "history.csv").open() as history:
        for line in history:
            if ",ok," not in line:
                continue
            scheduled, _, completed = line.split(",")[6:9]
            second = int(completed) // 1_000_000
            if 0 <= second < case.seconds:
                counts[second] += 1
                if line.startswith("gold"):
                    latencies[second].append((int(completed) - int(scheduled)) / 1000)
    logs = "".join(path.read_text() for path in directory.glob("logs/controller*"))
    result = Result(report, {}, {}, len(set(re.findall(r"node (\d+) is (?:marked )?out", logs))))
    for name, (begin, end) in case.intervals.items():
        result.goodputs[name] = sum(counts[begin:end]) / (end - begin)
        values = sorted(value for second in latencies[begin:end] for value in second)
        result.gold_p99s[name] = values[len(values) * 99 // 100] if values else float("inf")
    return result


def run_case(program: str, node_count: int, rate: int, case: Case) -> Result:
    size = SIZES[node_count]
    options = sweep.make_parser().parse_args([program, str(rate), "--fault", case.fault, "--cold-per-node", "5GB"])
    options.nodes, options.gateways, options.seconds = node_count, size.gateway_count, case.seconds
    options.clients = size.client_core_count
    options.gold_rate = 1000 if case is PROBE else rate // 10
    cpus = sorted(os.sched_getaffinity(0))
    core_count = size.cluster_core_count + size.client_core_count
    if core_count > len(cpus):
        raise SystemExit(f"{node_count} nodes need {core_count} CPUs, but {len(cpus)} are available")
    options.cluster_cpus, options.client_cpus = cpus[: size.cluster_core_count], cpus[-size.client_core_count :]
    with tempfile.TemporaryDirectory() as directory:
        rates = [multiple * rate for multiple in case.multiples]
        report = sweep.run_scenario(options, rates, Path(directory), ["--history"])
        return read_result(report, case, Path(directory))


def print_rows(prefix: str, result: Result) -> None:
    """The counts and verdicts are those of the whole run, and are in its last row."""
    report = result.report
    clients = {True: "yes", False: "no", None: "?"}[report.get("clients", {}).get("kept_up")]
    totals = [report["timeouts"] + report["errors"], result.out_count, clients, sweep.format_broken_promises(report)]
    for index, (name, goodput) in enumerate(result.goodputs.items(), 1):
        cells = [prefix, name, round(goodput), f"{result.gold_p99s[name]:.0f}"]
        cells += totals if index == len(result.goodputs) else [""] * len(totals)
        print(f"| {' | '.join(map(str, cells))} |", flush=True)


def run_size(programs: list[str], node_count: int) -> None:
    """One run at a time, because runs on disjoint virtual CPUs still slow each other down."""
    rate = int(round(run_case(programs[0], node_count, PROBE_RATE, PROBE).goodputs["probe"], -2))
    for number, program in enumerate(programs, 1):
        prefix = f"{node_count} | {rate} | {number}"
        for case in CASES + ([CONTROL] if number == 1 else []):
            try:
                print_rows(prefix, run_case(program, node_count, rate, case))
            except sweep.RunError as error:
                print(f"| {prefix} | {case.fault} | failed: {str(error).splitlines()[-1]} |", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", nargs="+", help="builds of tierq")
    parser.add_argument("--nodes", type=int, nargs="+", choices=SIZES, default=list(SIZES))
    options = parser.parse_args()
    columns = ["Nodes", "1x", "Program", "Case", "Goodput/s", "Gold p99, ms", "Errors", "Out", "Kept up", "Broken"]
    print(f"| {' | '.join(columns)} |\n{'|---' * len(columns)}|")
    for node_count in options.nodes:
        run_size(options.programs, node_count)


if __name__ == "__main__":
    main()
