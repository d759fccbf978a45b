#!/usr/bin/env python3
"""Measures how long a node takes to vote after it has missed many writes, on nine nodes that each hold every record.

Needs boto3 and etcd. DIRECTORY takes about 2 kB per record, and each fill job 500 bytes of memory per record.
"""

import argparse
import concurrent.futures
import http.client
import os
import pathlib
import random
import shutil
import signal
import subprocess
import time
import urllib.parse
from typing import Callable

import boto3  # type: ignore
from measure import Cluster, read_cpu_seconds, read_metric, wait_until

NODE_COUNT = 9
GROUP_COUNT = 10
WRITER_COUNT = 16
SETTINGS = (f"[cluster]\nnodes = {NODE_COUNT}\ngateways = 1\ncontrollers = 1\ndisks_per_node = 1\n"
            f'groups_per_disk = {GROUP_COUNT}\nout_timeout = "1h"\nsweep_interval = "1d"\n[disk]\nio_time = "0.05ms"\n')


def create_client(cluster: Cluster) -> "boto3.client":
    credentials = {name.lower(): value for name, value in cluster.get_credentials().items()}
    return boto3.client("s3", endpoint_url=cluster.list_processes("gateway")[0]["s3_url"], region_name="us-east-1",
                        config=boto3.session.Config(signature_version="s3v4"), **credentials)


def fill_cluster(cluster: Cluster, options: argparse.Namespace, settings: str) -> None:
    tool, placement_path = options.build_directory / "bin/data_scale_tool", options.directory / "placement"
    cluster.start(settings)
    create_client(cluster).create_bucket(Bucket="data")
    wait_until(cluster.is_whole)
    secrets = {"CLUSTER_SECRET": (cluster.directory / "state/secret").read_text().strip(),
               "ADMIN_TOKEN": (cluster.directory / "state/admin-token").read_text().strip()}
    subprocess.run([tool, "save-placement", placement_path, cluster.list_processes("controller")[0]["address"]],
                   check=True, env=secrets)
    nodes = cluster.list_processes("node")
    cluster.run_command("cluster", "down")

    def fill_node(index: int) -> None:
        subprocess.run([tool, "fill", placement_path, str(index), nodes[index]["data_directory"],
                        str(options.record_count)], check=True)

    with concurrent.futures.ThreadPoolExecutor(options.jobs) as pool:
        list(pool.map(fill_node, range(len(nodes))))
    cluster.start(settings)


def put_objects(urls: list[str]) -> None:
    connection = http.client.HTTPConnection(urllib.parse.urlsplit(urls[0]).netloc)
    for url in urls:
        connection.request("PUT", url[url.index("/data/"):], bytes(16))
        response = connection.getresponse()
        if response.read() or response.status != 200:
            raise RuntimeError(f"a PUT got status {response.status}")


def measure_outage(cluster: Cluster, options: argparse.Namespace, index: int) -> None:
    """The time includes the start of the process."""
    client = create_client(cluster)
    urls = [client.generate_presigned_url("put_object", Params={"Bucket": "data", "Key": f"{key:08x}"})
            for key in random.sample(range(options.record_count), options.missed * GROUP_COUNT)]
    sources = cluster.list_processes("node")
    node = sources.pop(index)
    os.kill(node["pid"], signal.SIGKILL)
    with concurrent.futures.ThreadPoolExecutor(WRITER_COUNT) as pool:
        list(pool.map(put_objects, (urls[first::WRITER_COUNT] for first in range(WRITER_COUNT))))
        start_cpu_seconds, start_time = read_cpu_seconds(sources), time.monotonic()
        restart = pool.submit(cluster.run_command, "cluster", "restart", node["id"])
        vote_time = wait_until(lambda: read_metric(node, "node_unsynced_groups") == 0)
        source_cpu_seconds = read_cpu_seconds(sources) - start_cpu_seconds
        cpu_seconds = read_cpu_seconds([cluster.list_processes("node")[index]])
        restart.result()
    whole_time = wait_until(cluster.is_whole, 0.2)
    print(f"{options.record_count} records, {options.missed} missed per group: votes after "
          f"{vote_time - start_time:.2f} s with {cpu_seconds:.2f} s of its CPU and {source_cpu_seconds:.2f} s of the "
          f"others'; whole after {whole_time - start_time:.1f} s", flush=True)


def make_parser(description: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("build_directory", type=pathlib.Path)
    parser.add_argument("directory", type=pathlib.Path, help="is created, and deleted at the end")
    parser.add_argument("record_count", type=int)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--jobs", type=int, default=2, help="stores that are filled at a time")
    return parser


def run_measurements(options: argparse.Namespace, settings: str, measure_run: Callable[[Cluster, int], None]) -> None:
    """Calls `measure_run` with a filled, whole cluster and the index of each run."""
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
    options.directory.mkdir()
    cluster = Cluster(options.build_directory / "bin/tierq", options.directory / "cluster")
    try:
        fill_cluster(cluster, options, settings)
        for run in range(options.runs):
            wait_until(cluster.is_whole, 0.5)
            measure_run(cluster, run)
    finally:
        cluster.run_command("cluster", "down")
        shutil.rmtree(options.directory)


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--missed", type=int, default=5000, help="keys per group")
    options = parser.parse_args()
    run_measurements(options, SETTINGS, lambda cluster, run: measure_outage(cluster, options, run % NODE_COUNT))


if __name__ == "__main__":
    main()
