#!/usr/bin/env python3
"""Runs the operator's procedures on large indexes, and prints the longest pass that a node has logged during each.

Needs boto3 and etcd. With 3,900,000 records each index has 10 million keys, and DIRECTORY takes about 8 GB. The next
procedure starts after --seconds, even if the repair that the last one has caused is still running.
"""

import argparse
import pathlib
import re
import shutil
import subprocess
import time
from typing import Callable

from catch_up import create_client, make_parser, run_measurements
from measure import Cluster

SETTINGS = ("[cluster]\nnodes = 10\ngateways = 1\ncontrollers = 1\ndisks_per_node = 2\ngroups_per_disk = 10\n"
            'out_timeout = "1h"\nsweep_interval = "20s"\n[disk]\nio_time = "0.05ms"\n')


def list_procedures(cluster: Cluster) -> dict[str, Callable[[], object]]:
    client = create_client(cluster)

    def put_objects() -> None:
        for index in range(200):
            client.put_object(Bucket="data", Key=f"new/{index}", Body=bytes(100_000))

    def list_objects() -> None:
        for index in range(50):
            client.list_objects_v2(Bucket="data", StartAfter=f"{index * 10_000:08x}")

    def replace_disk() -> None:
        volume = pathlib.Path(cluster.list_processes("node")[0]["data_directory"]) / "disk-1"
        shutil.rmtree(volume)
        while cluster.run_command("disk", "list", "0")[1]["state"] != "failed":
            put_objects()
        cluster.run_command("disk", "detach", "0", "1")
        volume.mkdir()
        (volume / "empty-disk").touch()
        cluster.run_command("disk", "replace", "0", "1")

    def restart_node() -> None:
        cluster.run_command("node", "maintenance", "1")
        cluster.run_command("cluster", "restart", "node-1")
        cluster.run_command("node", "maintenance", "1", "--end")

    return {"start and write": put_objects,
            "list": list_objects,
            "back up": lambda: cluster.run_command("backup", cluster.directory / "backup"),
            "restart a node": restart_node,
            "replace a disk": replace_disk,
            "drain a disk": lambda: cluster.run_command("disk", "drain", "2", "0"),
            "add nodes": lambda: cluster.run_command("cluster", "add-nodes", "12"),
            "drain a node": lambda: cluster.run_command("node", "drain", "3"),
            "replace a volume": lambda: cluster.run_command("cluster", "restart", "node-4", "--empty-disk")}


def take_passes(cluster: Cluster, log_sizes: dict[str, int]) -> list[tuple[int, int, str]]:
    """Returns the CPU time and the duration, in ms, and the node of each pass that was logged since the last call."""
    passes = []
    for node in cluster.list_processes("node"):
        log = pathlib.Path(node["log_file"]).read_text()
        for match in re.finditer(r"took (\d+) ms, with (\d+) ms of CPU", log[log_sizes.get(node["id"], 0):]):
            passes.append((int(match[2]), int(match[1]), node["id"]))
        log_sizes[node["id"]] = len(log)
    return passes


def measure_procedures(cluster: Cluster, options: argparse.Namespace) -> None:
    log_sizes: dict[str, int] = {}
    for name, run_procedure in list_procedures(cluster).items():
        try:
            run_procedure()
        except subprocess.CalledProcessError:
            name += " (refused)"
        time.sleep(options.seconds)
        longest = max(take_passes(cluster, log_sizes), default=None)
        print(f"{name}: " + ("{} ms of CPU time in {} ms, at {}".format(*longest) if longest else "no pass over 50 ms"),
              flush=True)


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--seconds", type=float, default=30)
    parser.set_defaults(runs=1)
    options = parser.parse_args()
    run_measurements(options, SETTINGS, lambda cluster, _: measure_procedures(cluster, options))


if __name__ == "__main__":
    main()
