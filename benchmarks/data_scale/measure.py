#!/usr/bin/env python3
"""Measures a restart, an idle sweep and the loss of a node on a local cluster whose stores hold many small objects.

Needs boto3, etcd and ss. 12 nodes take 2 kB per object in DIRECTORY, and each fill job 400 bytes of memory per object.
"""

import argparse
import concurrent.futures
import dataclasses
import json
import os
import pathlib
import re
import shutil
import signal
import statistics
import subprocess
import time
import urllib.request
from typing import Any, Callable

import boto3  # type: ignore

TIMEOUT_SECONDS = 900
SWEEP_INTERVAL_SECONDS = 40
DOWNTIME_SECONDS = 3
OUT_TIMEOUT_SECONDS = 10
PHASE_SECONDS = 15
CONTENT_SIZE = 16
COPY_THREAD_COUNT = 4
STEPS = ["sweep", "restart", "loss"]


def wait_until(condition: Callable[[], bool], interval: float = 0.02) -> float:
    """Returns the time at which `condition` held."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"the condition did not hold within {TIMEOUT_SECONDS} s")
        time.sleep(interval)
    return time.monotonic()


@dataclasses.dataclass
class Cluster:
    program: pathlib.Path
    directory: pathlib.Path

    def run_command(self, *arguments: Any) -> Any:
        command = [self.program, *arguments, "--directory", self.directory, "--json"]
        return json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout or "null")

    def list_processes(self, role: str) -> list[dict[str, Any]]:
        return [process for process in self.run_command("cluster", "list") if process["role"] == role]

    def start(self, settings: str) -> None:
        path = self.directory.with_suffix(".toml")
        path.write_text(settings)
        self.run_command("cluster", "up", "--config", path)

    def is_whole(self) -> bool:
        status = self.run_command("status")
        return bool(status["settled"] and status["groups"]["by_missing_shards"][0] == status["groups"]["total"])

    def get_credentials(self) -> dict[str, str]:
        tenant = self.run_command("tenant", "show", "default", "--show-secret")
        return {"AWS_ACCESS_KEY_ID": tenant["access_key"], "AWS_SECRET_ACCESS_KEY": tenant["secret_key"]}


def read_metric(process: dict[str, Any], name: str) -> float | None:
    try:
        with urllib.request.urlopen(process["monitoring_url"] + "/metrics", timeout=5) as response:
            match = re.search(rf"^tierq_{re.escape(name)} (\S+)$", response.read().decode(), re.MULTILINE)
    except OSError:
        return None
    return float(match[1]) if match else None


def read_cpu_seconds(processes: list[dict[str, Any]]) -> float:
    paths = (path for process in processes for path in pathlib.Path(f"/proc/{process['pid']}/task").glob("*/schedstat"))
    return sum(int(path.read_text().split()[0]) for path in paths) / 1e9


def read_traffic_bytes(process: dict[str, Any]) -> int:
    sockets = subprocess.run(["ss", "-HOtinp"], check=True, stdout=subprocess.PIPE, text=True).stdout.splitlines()
    return sum(int(count) for line in sockets if f"pid={process['pid']}," in line
               for count in re.findall(r"bytes_(?:sent|received):(\d+)", line))


def make_settings(options: argparse.Namespace, sweep_interval: str) -> str:
    return (f"[cluster]\nnodes = {options.nodes}\ngateways = 1\ncontrollers = 1\ndisks_per_node = 2\n"
            f'groups_per_disk = 600\nout_timeout = "{OUT_TIMEOUT_SECONDS}s"\nsweep_interval = "{sweep_interval}"\n'
            f'[disk]\nio_time = "{options.io_time}"\n')


def create_cluster(cluster: Cluster, options: argparse.Namespace) -> None:
    cluster.start(make_settings(options, "1d"))
    credentials = {name.lower(): value for name, value in cluster.get_credentials().items()}
    s3_url = cluster.list_processes("gateway")[0]["s3_url"]
    boto3.client("s3", endpoint_url=s3_url, region_name="us-east-1", **credentials).create_bucket(Bucket="data")
    wait_until(cluster.is_whole)
    nodes = cluster.list_processes("node")
    cluster.run_command("cluster", "down")

    # The tool cannot talk to an older version, so it reads the map from an upgraded copy.
    copy = Cluster(options.build_directory / "bin/tierq", cluster.directory.with_name("copy"))
    shutil.copytree(cluster.directory, copy.directory)
    placement_path = cluster.directory.with_name("placement")
    try:
        copy.run_command("cluster", "up")
        secrets = {"CLUSTER_SECRET": (copy.directory / "state/secret").read_text().strip(),
                   "ADMIN_TOKEN": (copy.directory / "state/admin-token").read_text().strip()}
        address = copy.list_processes("controller")[0]["address"]
        subprocess.run([options.tool, "save-placement", placement_path, address], check=True, env=secrets)
    finally:
        copy.run_command("cluster", "down")

    def fill_node(index: int) -> None:
        subprocess.run([options.tool, "fill", placement_path, str(index), nodes[index]["data_directory"],
                        str(options.object_count), *(["--format1"] if options.baseline else [])], check=True)

    with concurrent.futures.ThreadPoolExecutor(options.jobs) as pool:
        list(pool.map(fill_node, range(len(nodes))))


def copy_cluster(source: pathlib.Path, destination: pathlib.Path) -> None:
    with concurrent.futures.ThreadPoolExecutor(COPY_THREAD_COUNT) as pool:
        copies = []
        shutil.copytree(source, destination,
                        copy_function=lambda *paths: copies.append(pool.submit(shutil.copy, *paths)))
    for copy in copies:
        copy.result()


def start_load(cluster: Cluster, options: argparse.Namespace, seconds: float) -> subprocess.Popen[bytes]:
    address = cluster.list_processes("gateway")[0]["s3_url"].removeprefix("http://")
    with cluster.directory.with_name("latencies").open("w") as output:
        return subprocess.Popen([options.tool, "load", address, str(options.object_count), str(options.rate),
                                 str(seconds)], stdout=output, env=cluster.get_credentials())


def finish_load(load: subprocess.Popen[bytes]) -> None:
    if load.wait() != 0:
        raise RuntimeError(f"the load failed with exit code {load.returncode}")


def measure_restart(cluster: Cluster, options: argparse.Namespace, index: int) -> None:
    """The node is killed under load, and misses DOWNTIME_SECONDS of writes."""
    nodes = cluster.list_processes("node")
    node = nodes.pop(index)
    load = start_load(cluster, options, DOWNTIME_SECONDS + 4)
    time.sleep(1)
    os.kill(node["pid"], signal.SIGKILL)
    time.sleep(DOWNTIME_SECONDS)
    start_time = time.monotonic()
    with concurrent.futures.ThreadPoolExecutor() as pool:
        restart = pool.submit(cluster.run_command, "cluster", "restart", node["id"])
        vote_time = wait_until(lambda: read_metric(node, "node_unsynced_groups") == 0)
        restart.result()
    whole_time = wait_until(cluster.is_whole, 0.1)
    cpu_seconds = read_cpu_seconds([cluster.list_processes("node")[index]])
    finish_load(load)
    print(f"restart: votes after {vote_time - start_time:.2f} s, whole after {whole_time - start_time:.2f} s, "
          f"{cpu_seconds:.2f} s of its CPU", flush=True)


def measure_sweep(cluster: Cluster, options: argparse.Namespace) -> None:
    """Only node 0 sweeps. Its sweep is the run of seconds with several times its idle traffic or CPU time."""
    cluster.start(make_settings(options, f"{SWEEP_INTERVAL_SECONDS}s"))
    cluster.run_command("cluster", "restart", "node-0")
    cluster.start(make_settings(options, "1d"))
    nodes = cluster.list_processes("node")

    def take_sample() -> tuple[float, ...]:
        return time.monotonic(), read_traffic_bytes(nodes[0]), read_cpu_seconds(nodes), read_cpu_seconds(nodes[:1])

    sample = take_sample()

    def observe_second() -> list[float]:
        nonlocal sample
        time.sleep(1)
        previous, sample = sample, take_sample()
        return [after - before for before, after in zip(previous, sample)]

    def has_traffic(second: list[float]) -> bool:
        return second[1] / second[0] > 50_000

    def is_busy(second: list[float]) -> bool:
        return has_traffic(second) or second[3] / second[0] > 0.03

    idle: list[list[float]] = []
    sweep: list[list[float]] = []
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        second = observe_second()
        if len(idle) >= 3 and (is_busy(second) if sweep else has_traffic(second)):
            sweep.append(second)
        elif sweep:
            sweep.append(second)
            break
        elif not is_busy(second):
            idle.append(second)
    seconds, traffic, cpu_seconds, _ = (sum(column) for column in zip(*sweep))
    idle_traffic, idle_cpu = (statistics.median(second[column] / second[0] for second in idle) for column in (1, 2))
    print(f"idle sweep of one node: {seconds:.0f} s, {(traffic - idle_traffic * seconds) / 1e6:.2f} MB, "
          f"{cpu_seconds - idle_cpu * seconds:.2f} s of all nodes' CPU beyond {idle_cpu:.2f} idle cores", flush=True)
    cluster.run_command("cluster", "restart", "node-0")


def measure_node_loss(cluster: Cluster, options: argparse.Namespace) -> None:
    *nodes, victim = cluster.list_processes("node")
    load = start_load(cluster, options, 3 * PHASE_SECONDS + OUT_TIMEOUT_SECONDS)
    time.sleep(PHASE_SECONDS)
    kill_time = time.monotonic()
    os.kill(victim["pid"], signal.SIGKILL)

    def count_repaired_bytes() -> float:
        return sum(read_metric(node, 'node_restored_bytes_total{class="repair"}') or 0 for node in nodes)

    previous = count_repaired_bytes()
    out_time = wait_until(lambda: bool(cluster.run_command("status")["nodes"]["out"]), 0.1)
    start_cpu_seconds = read_cpu_seconds(nodes)
    rates: list[int] = []
    while load.poll() is None:
        time.sleep(max(0.0, out_time + len(rates) + 1 - time.monotonic()))
        total = count_repaired_bytes()
        rates.append(round((total - previous) / CONTENT_SIZE))
        previous = total
    cores = (read_cpu_seconds(nodes) - start_cpu_seconds) / len(rates)
    finish_load(load)
    lines = cluster.directory.with_name("latencies").read_text().splitlines()
    samples = [(float(arrival), float(latency)) for arrival, latency in map(str.split, lines)]

    def describe_phase(begin: float, end: float) -> str:
        percentiles = statistics.quantiles((latency for arrival, latency in samples if begin <= arrival < end), n=100)
        return f"{percentiles[49] * 1e3:.1f}/{percentiles[98] * 1e3:.1f} ms"

    print(f"node loss: GET p50/p99 {describe_phase(kill_time - PHASE_SECONDS + 2, kill_time)} before, "
          f"{describe_phase(out_time, float('inf'))} during repair with {cores:.2f} cores; "
          f"shards restored per second {rates}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build_directory", type=pathlib.Path)
    parser.add_argument("directory", type=pathlib.Path, help="is created, and deleted at the end")
    parser.add_argument("object_count", type=int)
    parser.add_argument("--baseline", type=pathlib.Path, help="the program of version 0.3.0, to measure instead")
    parser.add_argument("--nodes", type=int, default=12)
    parser.add_argument("--io-time", default="4ms", help="of the 2 disks of each node")
    parser.add_argument("--rate", type=float, default=1000, help="requests per second")
    parser.add_argument("--jobs", type=int, default=2, help="stores that are filled at a time")
    parser.add_argument("--steps", nargs="*", default=STEPS, choices=STEPS)
    parser.add_argument("--snapshot", type=pathlib.Path, help="keeps the filled cluster, and supplies it if it exists")
    options = parser.parse_args()
    options.tool = options.build_directory / "bin/data_scale_tool"
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
    options.directory.mkdir()
    cluster = Cluster(options.baseline or options.build_directory / "bin/tierq", options.directory / "cluster")
    try:
        if options.snapshot and options.snapshot.exists():
            copy_cluster(options.snapshot, cluster.directory)
        else:
            create_cluster(cluster, options)
            if options.snapshot:
                copy_cluster(cluster.directory, options.snapshot)
        start_time = time.monotonic()
        cluster.start(make_settings(options, "1d"))
        print(f"start of all nodes: whole after {wait_until(cluster.is_whole, 0.5) - start_time:.1f} s", flush=True)
        if "sweep" in options.steps:
            measure_sweep(cluster, options)
        for index in range(1, 4) if "restart" in options.steps else []:
            wait_until(cluster.is_whole, 0.5)
            measure_restart(cluster, options, index)
        if "loss" in options.steps:
            wait_until(cluster.is_whole, 0.5)
            measure_node_loss(cluster, options)
    finally:
        cluster.run_command("cluster", "down")
        shutil.rmtree(options.directory)


if __name__ == "__main__":
    main()
