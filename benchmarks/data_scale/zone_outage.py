#!/usr/bin/env python3
"""Measures how long writes wait after one of three zones is killed, and how long its return takes.

Needs boto3 and etcd. DIRECTORY takes about 1.5 kB per record.
"""

import concurrent.futures
import http.client
import os
import signal
import time
import urllib.parse

from catch_up import create_client, make_parser, run_measurements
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
    run_measurements(make_parser(__doc__).parse_args(), SETTINGS,
                     lambda cluster, run: measure_outage(cluster, run % ZONE_COUNT))


if __name__ == "__main__":
    main()
