#!/usr/bin/env python3
"""Runs `tierq rollout --by rack` on a local cluster beside a dead node, under a load that checks every reply.

The clients repeat no request. Exits with code 1 if a request fails or a GET has other bytes than the last PUT. Needs
boto3 and etcd.
"""

import argparse
import collections
import concurrent.futures
import http.client
import json
import os
import pathlib
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
import urllib.parse
from typing import Any

import boto3  # type: ignore

CLIENT_COUNT = 8
KEYS_PER_CLIENT = 200
OBJECT_SIZES = [1000, 1000, 1000, 100_000]
REBOOT_COMMAND = ('kill -KILL "$(cat "$PID_DIRECTORY/node-$TIERQ_NODE_ID")" && sleep "$REBOOT_SECONDS" && '
                  'flock "$PID_DIRECTORY" "$PROGRAM" cluster restart --directory "$CLUSTER" "node-$TIERQ_NODE_ID"')


def run_client(s3: Any, index: int, stop_event: threading.Event) -> collections.Counter[str]:
    """Owns its keys, so each GET has one right answer. Reads them all back at the end."""
    outcomes: collections.Counter[str] = collections.Counter()
    values: dict[str, bytes | None] = {f"{index}-{key}": None for key in range(KEYS_PER_CLIENT)}
    connection = http.client.HTTPConnection(urllib.parse.urlsplit(s3.meta.endpoint_url).netloc, timeout=60)

    def send_request(method: str, key: str, body: bytes | None = None) -> None:
        url = s3.generate_presigned_url(f"{method.lower()}_object", Params={"Bucket": "data", "Key": key})
        connection.request(method, url[url.index("/data/"):], body)
        response = connection.getresponse()
        content = response.read()
        if method == "GET":
            is_right = response.status == 404 if values[key] is None else content == values[key]
        else:
            is_right, values[key] = response.status in (200, 204), body
        outcomes["ok" if is_right else f"{method} wrong with status {response.status}"] += 1

    while not stop_event.wait(0.02):
        method = random.choices(["GET", "PUT", "DELETE"], [10, 9, 1])[0]
        body = os.urandom(random.choice(OBJECT_SIZES)) if method == "PUT" else None
        send_request(method, random.choice(list(values)), body)
    for key in values:
        send_request("GET", key)
    return outcomes


def run_rollout(options: argparse.Namespace, cluster: pathlib.Path) -> bool:
    def run_command(*arguments: Any) -> Any:
        return json.loads(subprocess.check_output([options.program, *arguments, "--directory", cluster, "--json"]))

    config_path = options.directory / "cluster.toml"
    config_path.write_text(f"[cluster]\nnodes = {options.nodes}\nracks = {options.racks}\ngateways = 1\n"
                           f'disks_per_node = 1\ngroups_per_disk = 50\nout_timeout = "{options.out_timeout}"\n')
    run_command("cluster", "up", "--config", config_path)
    processes = {process["id"]: process for process in run_command("cluster", "list")}
    for name, process in processes.items():
        (options.directory / name).write_text(str(process["pid"]))
    tenant = run_command("tenant", "show", "default", "--show-secret")
    s3 = boto3.client("s3", endpoint_url=processes["gateway-0"]["s3_url"], region_name="us-east-1",
                      aws_access_key_id=tenant["access_key"], aws_secret_access_key=tenant["secret_key"],
                      config=boto3.session.Config(signature_version="s3v4"))
    s3.create_bucket(Bucket="data")

    stop_event = threading.Event()
    with concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as pool:
        clients = [pool.submit(run_client, s3, index, stop_event) for index in range(CLIENT_COUNT)]
        try:
            time.sleep(10)
            os.kill(processes[f"node-{options.nodes - 1}"]["pid"], signal.SIGKILL)
            environment = os.environ | {"PID_DIRECTORY": str(options.directory), "PROGRAM": str(options.program),
                                        "CLUSTER": str(cluster), "REBOOT_SECONDS": str(options.reboot_seconds)}
            rollout = subprocess.run([options.program, "rollout", "--directory", cluster, "--by", "rack", "--exec",
                                      REBOOT_COMMAND, "--state-directory", options.directory / "state"],
                                     env=environment)
        finally:
            stop_event.set()
    outcomes: collections.Counter[str] = sum((client.result() for client in clients), collections.Counter())
    print(f"requests: {dict(outcomes)}")
    return rollout.returncode == 0 and list(outcomes) == ["ok"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=pathlib.Path)
    parser.add_argument("directory", type=pathlib.Path, help="is created, and deleted at the end")
    parser.add_argument("--nodes", type=int, default=60)
    parser.add_argument("--racks", type=int, default=10)
    parser.add_argument("--reboot-seconds", type=float, default=10)
    parser.add_argument("--out-timeout", default="1h", help="by default, the dead node is not repaired meanwhile")
    options = parser.parse_args()
    options.directory.mkdir()
    cluster = options.directory / "cluster"
    try:
        has_passed = run_rollout(options, cluster)
    finally:
        subprocess.run([options.program, "cluster", "down", "--directory", cluster], check=True)
        shutil.rmtree(options.directory)
    sys.exit(0 if has_passed else 1)


if __name__ == "__main__":
    main()
