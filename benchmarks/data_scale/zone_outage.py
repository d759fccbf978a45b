#!/usr/bin/env python3
"""Measures how long writes wait after one of three zones is killed, and how long its return takes.

Needs boto3 and etcd. DIRECTORY takes about 1.5 kB per record.
"""

import argparse
import concurrent.futures
import http.client
import os
import pathlib
import shutil
import signal
import time
import urllib.parse

from catch_up import create_client, fill_cluster
from measure import Cluster, read_metric, wait_until

ZONE_COUNT = 3
PROBE_COUNT = 64
SETTINGS = (f"[cluster]\nnodes = 15\nzones = {ZONE_COUNT}\ngateways = 1\ncontrollers = 1\ndisks_per_node = 1\n"
            'groups_per_disk = 12\nsweep_interval = "1d"\n[disk]\nio_time = "0.05ms"\n')


def try_put(url: str) -> bool:
    connection = http.client.HTTPConnection(urllib.parse.urlsplit(url).netloc)
    connection.request("PUT", url[url.index("/data/"):], bytes(100_000))
    return connection.getresponse().status == 200


def measure_outage(cluster: Cluster, zone: int) -> None:
    client = create_client(cluster)
    urls = [client.generate_presigned_url("put_object", Params={"Bucket": "data", "Key": f"probe-{index}"})
            for index in range(PROBE_COUNT)]
    nodes = cluster.list_processes("node")
    zone_nodes = nodes[zone::ZONE_COUNT]
    other_nodes = [node for node in nodes if node not in zone_nodes]

    def sum_repaired_bytes() -> float:
        return sum(read_metric(node, 'node_restored_bytes_total{class="repair"}') or 0 for node in other_nodes)

    initial_bytes, start_time = sum_repaired_bytes(), time.monotonic()
    for node in zone_nodes:
        os.kill(node["pid"], signal.SIGKILL)
    with concurrent.futures.ThreadPoolExecutor(PROBE_COUNT) as pool:
        delays = sorted(end - start_time for end in pool.map(lambda url: wait_until(lambda: try_put(url)), urls))
        repaired_bytes, start_time = sum_repaired_bytes() - initial_bytes, time.monotonic()
        for node in zone_nodes:
            cluster.run_command("cluster", "restart", node["id"])
    whole_time = wait_until(cluster.is_whole, 0.5)
    print(f"PUTs succeed after {delays[0]:.1f} to {delays[-1]:.1f} s, with {repaired_bytes:.0f} bytes repaired; "
          f"whole {whole_time - start_time:.1f} s after the restart", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build_directory", type=pathlib.Path)
    parser.add_argument("directory", type=pathlib.Path, help="is created, and deleted at the end")
    parser.add_argument("record_count", type=int)
    parser.add_argument("--jobs", type=int, default=2, help="stores that are filled at a time")
    options = parser.parse_args()
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
    options.directory.mkdir()
    cluster = Cluster(options.build_directory / "bin/tierq", options.directory / "cluster")
    try:
        fill_cluster(cluster, options, SETTINGS)
        for zone in range(ZONE_COUNT):
            wait_until(cluster.is_whole, 0.5)
            measure_outage(cluster, zone)
    finally:
        cluster.run_command("cluster", "down")
        shutil.rmtree(options.directory)


if __name__ == "__main__":
    main()
