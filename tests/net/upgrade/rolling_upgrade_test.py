"""Replaces the processes of a cluster one at a time, while clients that never retry write and read objects.

rolling_upgrade_test.py PROGRAM NEXT_PROGRAM
"""

import itertools
import os
import pathlib
import sys
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor

from gateway_load import GatewayLoad, wait_for_requests
from upgrade_test import Cluster, wait_until

SETTINGS = "[cluster]\nnodes = 11\ngateways = 2\ncontrollers = 3\ndisks_per_node = 1\ngroups_per_disk = 4\n"
ADDED_FIELD = b"added by the next build"


def upgrade_cluster(cluster, next_cluster):
    cluster.run_command("cluster", "up", "--config", cluster.directory.parent / "cluster.toml")
    tenant = cluster.run_json_command("tenant", "add", "web")
    processes = [process for process in cluster.run_json_command("cluster", "list") if process["role"] != "etcd"]
    loads = {process["id"]: GatewayLoad(process, tenant) for process in processes if process["role"] == "gateway"}
    cluster.create_client(tenant).create_bucket(Bucket="bucket")

    # One gateway goes first and the other last, so that old and new senders meet old and new receivers.
    names = ["gateway-0", *(process["id"] for process in processes if process["role"] != "gateway"), "gateway-1"]
    stop_event = threading.Event()
    with ThreadPoolExecutor() as executor:
        futures = [executor.submit(load.run_requests, stop_event) for load in loads.values()]
        try:
            for name in names:
                wait_for_requests(loads, futures)
                with loads[name].lock if name in loads else threading.Lock():
                    next_cluster.run_command("cluster", "restart", name)
                wait_until(cluster.is_whole, "full redundancy")
                assert os.path.samefile(f"/proc/{cluster.find_process(name)['pid']}/exe", next_cluster.program)
            wait_for_requests(loads, futures)
        finally:
            stop_event.set()
    for future in futures:
        future.result()
    for reader, writer in itertools.permutations(loads.values()):
        for key, content in writer.contents.items():
            reader.check_object(key, content)
    print(f"{len(names)} processes replaced during {sum(load.write_count for load in loads.values())} writes")


def main(program, next_program):
    assert ADDED_FIELD in pathlib.Path(next_program).read_bytes()
    with tempfile.TemporaryDirectory() as parent:
        pathlib.Path(parent, "cluster.toml").write_text(SETTINGS)
        cluster = Cluster(program, pathlib.Path(parent, "cluster"))
        try:
            upgrade_cluster(cluster, Cluster(next_program, cluster.directory))
        finally:
            cluster.run_command("cluster", "down")


if __name__ == "__main__":
    main(*sys.argv[1:])
