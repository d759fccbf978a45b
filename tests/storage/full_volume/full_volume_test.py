"""Fills the volume under all nodes of a cluster, and frees it. The same processes must then serve every object again.

Usage: full_volume_test.py PROGRAM. Exits with 77 if the machine cannot mount a tmpfs in a namespace of its own.
"""

import contextlib
import os
import pathlib
import subprocess
import sys
import tempfile

import boto3
from botocore.config import Config
from botocore.exceptions import ClientError

sys.path.insert(0, str(pathlib.Path(__file__).parents[1] / "upgrade"))
from upgrade_test import Cluster, make_content, wait_until  # noqa: E402

NODE_COUNT = 9
SETTINGS = f"[cluster]\nnodes = {NODE_COUNT}\ngateways = 1\ncontrollers = 1\ndisks_per_node = 2\ngroups_per_disk = 4\n"
VOLUME_SIZE = 400 << 20
UNSHARE = ["unshare", "--map-root-user", "--mount"]


def try_request(request, **arguments):
    with contextlib.suppress(ClientError):
        return request(Bucket="bucket", **arguments)
    return None


def fill_volume(path):
    with contextlib.suppress(OSError), path.open("wb", buffering=0) as file:
        while True:
            file.write(bytes(1 << 20))


def check_cluster(cluster, volume):
    cluster.run_command("cluster", "up", "--config", volume.parent / "settings.toml")
    tenant = cluster.run_json_command("tenant", "add", "tenant")
    s3 = boto3.client(
        "s3", endpoint_url=cluster.find_process("gateway-0")["s3_url"], region_name="us-east-1",
        aws_access_key_id=tenant["access_key"], aws_secret_access_key=tenant["secret_key"],
        config=Config(s3={"addressing_style": "path"}, retries={"total_max_attempts": 1}))
    objects = {f"key-{index}": make_content(str(index), 10_000 * index) for index in range(20)}
    wait_until(lambda: try_request(s3.create_bucket), "bucket")
    for key, content in objects.items():
        wait_until(lambda: try_request(s3.put_object, Key=key, Body=content), f"write of {key}")

    def list_pids():
        return [process["pid"] for process in cluster.run_json_command("cluster", "list")]

    # A delete needs no free space for shards, so its records reach the nodes' logs.
    def has_failed_storage():
        assert list_pids() == pids, "a process has ended"
        try_request(s3.delete_object, Key=os.urandom(400).hex())
        return "accepts no more writes" in (cluster.directory / "node-0/log").read_text()

    pids = list_pids()
    fill_volume(volume / "filler")
    try_request(s3.delete_object, Key="key-0")
    del objects["key-0"]
    wait_until(has_failed_storage, "failed write")
    (volume / "filler").unlink()
    wait_until(lambda: try_request(s3.put_object, Key="later", Body=bytes(100_000)), "write after the space was freed")
    wait_until(cluster.is_whole, "full redundancy")
    for key, content in objects.items():
        assert s3.get_object(Bucket="bucket", Key=key)["Body"].read() == content, key
    assert list_pids() == pids, "a process has ended"


def run_in_namespace(program, directory):
    volume = directory / "volume"
    volume.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={VOLUME_SIZE}", "volume", volume], check=True)
    (directory / "settings.toml").write_text(SETTINGS)
    cluster = Cluster(program, directory / "cluster")
    for index in range(NODE_COUNT):
        (volume / str(index)).mkdir()
        (cluster.directory / f"node-{index}").mkdir(parents=True)
        (cluster.directory / f"node-{index}/data").symlink_to(volume / str(index))
    try:
        check_cluster(cluster, volume)
    finally:
        cluster.run_command("cluster", "down")


def main(program, directory=None):
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
    if directory:
        return run_in_namespace(program, pathlib.Path(directory))
    with tempfile.TemporaryDirectory() as directory:
        if subprocess.run([*UNSHARE, "mount", "-t", "tmpfs", "volume", directory]).returncode != 0:
            print("skipped: this machine cannot mount a tmpfs in a new namespace")
            return 77
        return subprocess.run([*UNSHARE, sys.executable, "-B", __file__, program, directory]).returncode


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
