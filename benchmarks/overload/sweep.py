#!/usr/bin/env python3
"""Prints goodput against offered load, for a cluster that has fewer CPUs than its disks need.

Twenty gold tenants offer 80% of their reservations, and 100 unreserved bronze tenants offer the rest of each load.
The cluster runs on --cluster-cpus, and the load generators on --client-cpus, so that they take none of its CPU time.
With --sim, the simulator gives each process a fixed part of a core instead.
"""

import argparse
import contextlib
import json
import os
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

# I/O units of a mean request of the reference load: 90% reads; 70% of 4 KiB and 30% of 512 KiB.
MEAN_PRICE = 4.24

FAULTS = {
    "none": "",
    "node-loss": '[[events]]\nat = "5s"\naction = "kill"\n',
    "pause": '[[events]]\nat = "5s"\naction = "pause"\ncount = "all"\nduration = "5s"\n',
}

SCENARIO = """
duration = "{options.seconds}s"
[cluster]
nodes = {options.nodes}
disks_per_node = {options.disks_per_node}
gateways = {options.gateways}
clients = {options.clients}
out_timeout = "{out_timeout}"
{cluster_settings}
[data]
cold_per_node = "{cold_size}"
max_cold_objects = 100000
size_scale = {options.size_scale}
[[tenants]]
name = "gold"
count = 20
tier = "gold"
reservation = {gold_reservation}
load = {gold_load}
keys = 2000
key_skew = 0.5
"""

BRONZE_GROUP = """
[[tenants]]
name = "bronze{index}"
start = "{start}s"
stop = "{stop}s"
count = 100
tenant_skew = 1.0
tier = "bronze"
load = {bronze_load}
keys = 10000
key_skew = 0.5
retry = "{options.retry}"
"""


class RunError(Exception):
    """Has the output of a run that gave no report."""


def parse_cpus(text: str) -> list[int]:
    first, _, last = text.partition("-")
    return list(range(int(first), int(last or first) + 1))


def make_scenario(options: argparse.Namespace, rates: list[int]) -> str:
    """Offers each of `rates` for an equal part of the run."""
    settings = f'protocol = "{options.protocol}"\n' if options.protocol != "native" else ""
    if options.sim:
        settings += f"[cpu]\ngateway = {options.sim[0]}\nnode = {options.sim[1]}"
    is_node_lost = options.fault == "node-loss"
    text = SCENARIO.format(
        options=options,
        cluster_settings=settings,
        out_timeout="2s" if is_node_lost else "60s",
        cold_size=options.cold_per_node if is_node_lost else "0B",
        gold_reservation=options.gold_rate * MEAN_PRICE / 0.8,
        gold_load=options.gold_rate * MEAN_PRICE,
    )
    for index, rate in enumerate(rates):
        start, stop = (options.seconds * step / len(rates) for step in (index, index + 1))
        load = (rate - options.gold_rate) * MEAN_PRICE
        text += BRONZE_GROUP.format(options=options, index=index, start=start, stop=stop, bronze_load=load)
    return text + FAULTS[options.fault]


def move_load_generators(parent_pid: int, cpus: list[int]) -> None:
    for children in Path(f"/proc/{parent_pid}/task").glob("*/children"):
        with contextlib.suppress(OSError):  # The process has ended.
            for pid in children.read_text().split():
                if b"load-generator" in Path(f"/proc/{pid}/cmdline").read_bytes():
                    os.sched_setaffinity(int(pid), cpus)


def run_scenario(options: argparse.Namespace, rates: list[int], directory: Path, flags: list[str]) -> dict[str, Any]:
    directory.mkdir(parents=True, exist_ok=True)
    (directory / "overload.toml").write_text(make_scenario(options, rates))
    command = [options.program, "bench", str(directory / "overload.toml"), "--out", str(directory)]
    command += ["--policy", options.policy, "--settle-timeout", "20s", *flags]
    command += ["--runtime", "sim", "--threads", "2"] if options.sim else ["--no-pin-cpus"]
    if not options.sim:
        command = ["taskset", "--cpu-list", ",".join(map(str, options.cluster_cpus)), *command]
    with (directory / "output.txt").open("w") as output, subprocess.Popen(command, stdout=output, stderr=output) as run:
        while run.poll() is None:
            move_load_generators(run.pid, options.client_cpus)
            time.sleep(0.5)
    if run.returncode not in (0, 1):
        raise RunError((directory / "output.txt").read_text())
    report: dict[str, Any] = json.loads((directory / "report.json").read_text())
    return report


def format_broken_promises(report: dict[str, Any]) -> str:
    return " ".join(name for name, verdict in report["promises"].items() if verdict["status"] == "broken") or "none"


def format_row(rate: int, report: dict[str, Any]) -> str:
    cores = [report.get("cpu_seconds", {}).get(role, 0) / report["duration_s"] for role in ("gateways", "nodes")]
    cells = [rate, round(report["requests_per_second"]), report["busy_replies"], report["timeouts"], report["errors"]]
    cells += [f"{cores[0]:.2f} + {cores[1]:.2f}", f"{report['repair']['disk_share']:.0%}"]
    cells.append(format_broken_promises(report))
    return f"| {' | '.join(map(str, cells))} |"


def make_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", help="a build of tierq")
    parser.add_argument("rates", type=int, nargs="+", help="offered requests per second")
    parser.add_argument("--gold-rate", type=int, default=2000, help="the part of each rate that gold offers")
    parser.add_argument("--nodes", type=int, default=18)
    parser.add_argument("--disks-per-node", type=int, default=12)
    parser.add_argument("--gateways", type=int, default=2)
    parser.add_argument("--clients", type=int, default=2)
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("--size-scale", type=int, default=256)
    parser.add_argument("--cold-per-node", default="20GB", help="with --fault node-loss")
    parser.add_argument("--fault", choices=FAULTS, default="none")
    parser.add_argument("--retry", choices=["none", "backoff", "immediate"], default="none", help="of bronze")
    parser.add_argument("--protocol", choices=["native", "s3"], default="native")
    parser.add_argument("--policy", default="tierq")
    parser.add_argument("--cluster-cpus", type=parse_cpus, default="0-3", help="a range")
    parser.add_argument("--client-cpus", type=parse_cpus, default="4-5", help="a range")
    parser.add_argument("--sim", type=float, nargs=2, metavar=("GATEWAY_CORES", "NODE_CORES"))
    parser.add_argument("--out", type=Path, help="keeps the reports")
    return parser


def main() -> None:
    options = make_parser().parse_args()
    print("| Offered/s | Goodput/s | Busy | Timeouts | Errors | Cores: gateways + nodes | Repair | Broken promises |")
    print("|---|---|---|---|---|---|---|---|")
    with tempfile.TemporaryDirectory() as temporary_directory:
        for rate in options.rates:
            report = run_scenario(options, [rate], (options.out or Path(temporary_directory)) / str(rate), [])
            print(format_row(rate, report), flush=True)


if __name__ == "__main__":
    main()
