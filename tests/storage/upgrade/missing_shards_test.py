"""Opens a cluster directory in which a released version has left stripes with 7 of their 9 shards.

missing_shards_test.py create RELEASED_PROGRAM ARCHIVE   writes the archive
missing_shards_test.py check PROGRAM ARCHIVE             tests it
"""

import json
import os
import signal
import subprocess
import sys
import time

from upgrade_test import make_content, run_action, wait_until, write_archive

OBJECT_SIZES = {f"stripe/{index}": 70_000 for index in range(40)}
OBJECT_SIZES.update({f"small/{index}": 100 for index in range(20)}, large=3_300_000)


def send_signal(cluster, names, signal_number):
    for pid in [cluster.find_process(name)["pid"] for name in names]:
        os.kill(pid, signal_number)


def is_healthy(cluster):
    command = [cluster.program, "status", "--check", "--directory", cluster.directory]
    return subprocess.run(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL).returncode == 0


def create_archive(cluster, archive):
    """Two members miss the writes and their notices, and then a substitute gets an empty disk."""
    cluster.run_command("cluster", "up")
    tenant = cluster.run_json_command("tenant", "add", "first")
    cluster.run_command("cluster", "restart", "gateway-0")
    s3 = cluster.create_client(tenant)
    s3.create_bucket(Bucket="bucket")
    send_signal(cluster, ["node-0", "node-1"], signal.SIGSTOP)
    wait_until(lambda: cluster.run_json_command("status")["nodes"]["down"] == 2, "two nodes that are down")
    cluster.run_command("cluster", "restart", "gateway-0")  # No commit may wait in the paused nodes' sockets.
    for key, size in OBJECT_SIZES.items():
        s3.put_object(Bucket="bucket", Key=key, Body=make_content(key, size))
    cluster.run_command("cluster", "restart", "gateway-0")
    send_signal(cluster, ["node-0", "node-1"], signal.SIGCONT)
    cluster.run_command("cluster", "restart", "node-10", "--empty-disk")
    time.sleep(2)  # The released versions do not confirm their status.
    wait_until(cluster.is_whole, "full redundancy")
    (cluster.directory / "tenant.json").write_text(json.dumps(tenant))
    write_archive(cluster, archive)


def check_archive(cluster):
    cluster.run_command("cluster", "up")
    s3 = cluster.create_client(json.loads((cluster.directory / "tenant.json").read_text()))
    wait_until(lambda: is_healthy(cluster), "healthy status")
    # Only a stripe with all nine shards survives this.
    send_signal(cluster, ["node-2", "node-3", "node-4"], signal.SIGKILL)
    for key, size in OBJECT_SIZES.items():
        assert s3.get_object(Bucket="bucket", Key=key)["Body"].read() == make_content(key, size), key


if __name__ == "__main__":
    run_action(*sys.argv[1:], create_archive, check_archive)
