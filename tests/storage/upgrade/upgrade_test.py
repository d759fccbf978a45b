"""Opens the cluster directory of a released version, with its nodes' stores and its controllers' etcd log.

upgrade_test.py create RELEASED_PROGRAM ARCHIVE   writes the archive
upgrade_test.py check PROGRAM ARCHIVE             tests it
"""

import contextlib
import hashlib
import json
import os
import pathlib
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time

import boto3
from botocore.config import Config

NODE_COUNT = 11
TIMEOUT_SECONDS = 120

# The stored map has the nodes' addresses, so the ports are fixed. `cluster up` allocates none this low.
FIRST_PORT = 11265
LOCK_PORT = 11263

TENANT_OPTIONS = {"first": [], "second": ["--tier", "gold", "--reservation", "100", "--limit", "9000", "--weight", "3"]}
OBJECT_SIZES = {"empty": 0, "ü/small": 100, "largest-small": 65536, "stripe": 70_001, "stripes": 3_300_000}
OBJECT_SIZES.update({f"many/{index}": 5000 * index + 1 for index in range(24)})
PART_SIZES = [5 << 20, 123_456]


def make_content(name, size):
    """Compresses well, but every block of 16 KiB is distinct."""
    blocks = (hashlib.sha256(f"{name}/{index}".encode()).digest()[:8] * 2048 for index in range(size // 16384 + 1))
    return b"".join(blocks)[:size]


def make_parts(name):
    return [make_content(f"{name}/{index}", size) for index, size in enumerate(PART_SIZES)]


def wait_until(condition, description):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline, f"no {description} after {TIMEOUT_SECONDS} s"
        time.sleep(0.1)


def try_binding(lock):
    with contextlib.suppress(OSError):
        lock.bind(("127.0.0.1", LOCK_PORT))
        return True
    return False


class Cluster:
    def __init__(self, program, directory):
        self.program = program
        self.directory = directory

    def run_command(self, *arguments):
        command = [self.program, *arguments, "--directory", self.directory]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout

    def run_json_command(self, *arguments):
        return json.loads(self.run_command(*arguments, "--json"))

    def find_process(self, name):
        return next(process for process in self.run_json_command("cluster", "list") if process["id"] == name)

    def create_client(self, tenant):
        return boto3.client(
            "s3", endpoint_url=self.find_process("gateway-0")["s3_url"], region_name="us-east-1",
            aws_access_key_id=tenant["access_key"], aws_secret_access_key=tenant["secret_key"],
            config=Config(s3={"addressing_style": "path"}))

    def is_whole(self):
        status = self.run_json_command("status")
        return status["settled"] and status["groups"]["by_missing_shards"][0] == status["groups"]["total"]


def write_state(directory, first_port=FIRST_PORT, controller_count=1, gateway_count=1):
    ports = iter(range(first_port, first_port + 63))
    entries = []
    counts = {"etcd": controller_count, "controller": controller_count, "gateway": gateway_count, "node": NODE_COUNT}
    for role, count in counts.items():
        for index in range(count):
            second_port = next(ports) if role in ("etcd", "gateway") else 0
            last_line = "peer_tls = true" if role == "etcd" else f"monitoring_port = {next(ports)}"
            entries.append(f'[[process]]\nrole = "{role}"\nindex = {index}\nport = {next(ports)}\n'
                           f"second_port = {second_port}\n{last_line}\n")
    (directory / "state").mkdir(mode=0o700)
    (directory / "state/processes.toml").write_text("\n".join(entries))
    (directory / "state/settings.toml").write_text(
        f"[cluster]\nnodes = {NODE_COUNT}\ngateways = {gateway_count}\ncontrollers = {controller_count}\n"
        "disks_per_node = 2\ngroups_per_disk = 4\n")
    (directory / "state/secret").touch(mode=0o600)
    (directory / "state/secret").write_text(os.urandom(32).hex())


def upload_parts(s3, name, key):
    upload = {"Bucket": "bucket", "Key": key}
    upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
    for number, part in enumerate(make_parts(name), 1):
        s3.upload_part(**upload, PartNumber=number, Body=part)
    return upload


def complete_upload(s3, upload):
    parts = [{"PartNumber": part["PartNumber"], "ETag": part["ETag"]} for part in s3.list_parts(**upload)["Parts"]]
    s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})


def write_archive(cluster, archive):
    cluster.run_command("cluster", "down")
    excluded = ["log", "pid", "env", "*.tmp", "*.pem", "secret", "admin-token", "config.*"]
    subprocess.run(["tar", "--create", "--xz", "--sparse", "--owner=0", "--group=0", "--numeric-owner",
                    *(f"--exclude={pattern}" for pattern in excluded),
                    "--file", archive, "-C", cluster.directory, "."], check=True)


def create_archive(cluster, archive):
    cluster.run_command("cluster", "up")
    tenants = {name: cluster.run_json_command("tenant", "add", name, *options)
               for name, options in TENANT_OPTIONS.items()}
    cluster.run_command("node", "maintenance", "10")
    for name, tenant in tenants.items():
        # The restart loads the tenants, and moves the earlier records from RocksDB's log to its tables.
        cluster.run_command("cluster", "down")
        cluster.run_command("cluster", "up")
        s3 = cluster.create_client(tenant)
        s3.create_bucket(Bucket="bucket")
        for key in ["deleted", "stripe"]:
            s3.put_object(Bucket="bucket", Key=key, Body=make_content("replaced", 100_000))
        s3.delete_object(Bucket="bucket", Key="deleted")
        for key, size in OBJECT_SIZES.items():
            s3.put_object(Bucket="bucket", Key=key, Body=make_content(name + key, size), Metadata={"owner": name})
        complete_upload(s3, upload_parts(s3, name, "multipart"))
        tenant["open_upload"] = upload_parts(s3, name, "open")
    wait_until(cluster.is_whole, "full redundancy")
    cluster.run_command("backup", cluster.directory / "state.backup")
    (cluster.directory / "tenants.json").write_text(json.dumps(tenants))
    write_archive(cluster, archive)


def check_objects(s3, name):
    expected = {key: make_content(name + key, size) for key, size in OBJECT_SIZES.items()}
    expected["multipart"] = expected["open"] = b"".join(make_parts(name))
    listed = {entry["Key"]: entry["Size"] for entry in s3.list_objects_v2(Bucket="bucket")["Contents"]}
    assert listed == {key: len(content) for key, content in expected.items()}, listed
    for key, content in expected.items():
        response = s3.get_object(Bucket="bucket", Key=key)
        assert response["Body"].read() == content, f"{key} of tenant {name} has wrong bytes"
        if key in OBJECT_SIZES:
            assert response["ETag"] == f'"{hashlib.md5(content).hexdigest()}"', key
            assert response["Metadata"] == {"owner": name}, key


def restore_backup(cluster, backup_file):
    """Deletes the data of etcd and the controllers, and recovers from that."""
    cluster.run_command("cluster", "down")
    for directory in [*cluster.directory.glob("etcd-*"), *cluster.directory.glob("controller-*")]:
        shutil.rmtree(directory)
    with contextlib.suppress(subprocess.CalledProcessError):
        cluster.run_command("cluster", "up")
    assert cluster.run_json_command("recover", "--backup", backup_file, "--timeout", "2m")["recovered"]
    cluster.run_command("cluster", "up")


def check_archive(cluster):
    cluster.run_command("cluster", "up")
    if (cluster.directory / "state.backup").exists():
        restore_backup(cluster, cluster.directory / "state.backup")
    assert cluster.run_json_command("node", "list")[10]["maintenance"] == "30m"
    tenants = json.loads((cluster.directory / "tenants.json").read_text())
    clients = {name: cluster.create_client(tenant) for name, tenant in tenants.items()}
    for name, tenant in tenants.items():
        current = cluster.run_json_command("tenant", "show", name)
        assert all(current[field] == tenant[field] for field in ["tier", "reservation", "weight", "limit"]), current
        complete_upload(clients[name], tenant["open_upload"])
        check_objects(clients[name], name)
    assert not cluster.run_json_command("status")["upgrade"]["finalized"]
    cluster.run_command("upgrade", "finalize", "--timeout", "2m")
    new_client = cluster.create_client(cluster.run_json_command("tenant", "add", "third"))

    # Stripes then mix old shards with those that were rebuilt from them, and reads have to decode both.
    for node in ["node-0", "node-1"]:
        cluster.run_command("cluster", "restart", node, "--empty-disk")
    wait_until(cluster.is_whole, "full redundancy")
    assert new_client.list_buckets()["Buckets"] == [], "a new tenant has the id of a stored one"
    for node in ["node-2", "node-3", "node-4"]:
        os.kill(cluster.find_process(node)["pid"], signal.SIGKILL)
    for name, s3 in clients.items():
        check_objects(s3, name)


def run_action(action, program, archive, create, check):
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
    with socket.socket() as lock, tempfile.TemporaryDirectory() as directory:
        wait_until(lambda: try_binding(lock), f"release of port {LOCK_PORT} by another run of this test")
        cluster = Cluster(program, pathlib.Path(directory))
        if action == "create":
            write_state(cluster.directory)
        else:
            subprocess.run(["tar", "--extract", "--no-same-owner", "--file", archive, "-C", directory], check=True)
            subprocess.run([program, "secret", "generate", cluster.directory / "state/secret"], check=True)
        try:
            create(cluster, archive) if action == "create" else check(cluster)
        finally:
            cluster.run_command("cluster", "down")


if __name__ == "__main__":
    run_action(*sys.argv[1:], create_archive, check_archive)
