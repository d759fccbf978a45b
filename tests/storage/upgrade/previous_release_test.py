"""Upgrades a cluster of 0.6.0 or 0.7.0, returns to that release, upgrades again and finalizes.

It replaces one process at a time, while clients that never retry write and check objects.
"""

import argparse
import contextlib
import os
import pathlib
import re
import select
import signal
import subprocess
import tempfile
import threading
import urllib.request
from concurrent.futures import ThreadPoolExecutor

from gateway_load import GatewayLoad, wait_for_requests
from upgrade_test import Cluster, restore_backup, wait_until, write_state


def is_ready(process):
    with contextlib.suppress(OSError), urllib.request.urlopen(process["monitoring_url"] + "/readyz", timeout=5):
        return True
    return False


class RollingCluster(Cluster):
    """Restarts the processes of a local cluster with any program and secrets, as a service manager would."""

    def __init__(self, program, directory):
        super().__init__(program, directory)
        listed = self.run_json_command("cluster", "list")
        self.processes = {process["id"]: process for role in ["controller", "node", "gateway"]
                          for process in listed if process["role"] == role}
        self.children = []
        self.loads = {}
        self.futures = []

    def make_command(self, name, program):
        return [program, self.processes[name]["role"], "--config", self.directory / name / "config.toml"]

    def stop_process(self, name):
        with open(os.pidfd_open(self.processes[name]["pid"])) as pid_descriptor:
            signal.pidfd_send_signal(pid_descriptor.fileno(), signal.SIGTERM)
            assert select.select([pid_descriptor], [], [], 60)[0], f"{name} does not stop"

    def start_process(self, name, program):
        with (self.directory / name / "log").open("a") as log:
            self.children.append(subprocess.Popen(self.make_command(name, program), stdout=log, stderr=log))
        self.processes[name]["pid"] = self.children[-1].pid

    def stop_children(self):
        for child in self.children:
            child.terminate()
        for child in self.children:
            child.wait()

    def set_secrets(self, name, secret, alternate=None):
        path = self.directory / name / "config.toml"
        lines = f'secret_file = "../state/{secret}"\n'
        if alternate:
            lines += f'alternate_secret_file = "../state/{alternate}"\n'
        path.write_text(lines + re.sub(r"(?m)^(alternate_)?secret_file = .*\n", "", path.read_text()))

    @contextlib.contextmanager
    def replace_process(self, name, program):
        """Stops the process for the duration of the block, and then starts it with `program`."""
        with self.loads[name].lock if name in self.loads else contextlib.nullcontext():
            self.stop_process(name)
            yield
            self.start_process(name, program)
            wait_until(lambda: is_ready(self.processes[name]), f"readiness of {name}")
        if name.startswith("node"):
            wait_until(self.is_whole, "full redundancy")
        wait_for_requests(self.loads, self.futures)

    def restart_processes(self, names, program, *secrets):
        for name in names:
            with self.replace_process(name, program):
                if secrets:
                    self.set_secrets(name, *secrets)

    def check_finalization_refused(self, blocker):
        def names_blocker():
            return any(blocker in text for text in self.run_json_command("status")["upgrade"]["blockers"])

        wait_until(names_blocker, f"blocker {blocker!r}")
        check_failure([self.program, "upgrade", "finalize", "--directory", self.directory], "cannot finalize")

    def check_objects(self):
        contents = {key: content for load in self.loads.values() for key, content in load.contents.items()}
        for load in self.loads.values():
            pages = load.s3.get_paginator("list_objects_v2").paginate(Bucket="bucket")
            assert {entry["Key"] for page in pages for entry in page["Contents"]} == contents.keys()
            for key, content in contents.items():
                load.check_object(key, content)
        return len(contents)


def read_version(program):
    return subprocess.run([program, "--version"], capture_output=True, text=True, check=True).stdout.split()[-1]


def check_failure(command, expected_text):
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert result.returncode != 0 and expected_text in result.stderr, result


def rotate_secrets(cluster, previous_program):
    """The next restart drops the earlier secret."""
    state = cluster.directory / "state"
    (state / "admin-token").unlink()
    (state / "secret").rename(state / "earlier-secret")
    for name in cluster.processes:
        cluster.set_secrets(name, "earlier-secret")
    for name in ["admin-token", "secret"]:
        subprocess.run([cluster.program, "secret", "generate", state / name], check=True)
    for secrets in [("earlier-secret", "secret"), ("secret", "earlier-secret")]:
        cluster.restart_processes(cluster.processes, previous_program, *secrets)
    if read_version(previous_program) == "0.6.0":
        for name in ["controller-0", "node-0", "gateway-0"]:
            check_failure(cluster.make_command(name, cluster.program), "`tierq secret generate` did not write")


def check_refusals_after_finalization(cluster, previous_program):
    with cluster.replace_process("node-0", cluster.program):
        check_failure(cluster.make_command("node-0", previous_program), "the storage has format version 6")
    for name, log_name, expected_text in [("gateway-0", "controller-1", "no longer accepts this release"),
                                          ("controller-0", "controller-0", "cannot follow the log")]:
        with cluster.replace_process(name, cluster.program):
            cluster.start_process(name, previous_program)
            wait_until(lambda: expected_text in (cluster.directory / log_name / "log").read_text(), "refusal")
            assert not is_ready(cluster.processes[name]), name
            cluster.stop_process(name)
    check_failure([previous_program, "status", "--directory", cluster.directory], "no longer accepts this release")


def check_long_outages(cluster, previous_program):
    """A node of either release misses enough keys for a replay of the change logs, which only some sources have."""
    s3 = cluster.loads["gateway-0"].s3
    s3.create_bucket(Bucket="outage")
    keys = [str(key) for key in range(1500)]
    for name, program in [("node-0", cluster.program), ("node-10", previous_program)]:
        with ThreadPoolExecutor(8) as executor:
            with cluster.replace_process(name, program):
                list(executor.map(lambda key: s3.put_object(Bucket="outage", Key=key, Body=name + key), keys))
            contents = executor.map(lambda key: s3.get_object(Bucket="outage", Key=key)["Body"].read().decode(), keys)
            assert list(contents) == [name + key for key in keys]


def upgrade_cluster(cluster, previous_program):
    names = list(cluster.processes)
    version = read_version(previous_program)
    print("Replacing the secrets", flush=True)
    rotate_secrets(cluster, previous_program)
    cluster.check_finalization_refused(f"runs {version}")
    print("Upgrading", flush=True)
    cluster.restart_processes(names[:names.index("node-9")], cluster.program, "secret")
    check_long_outages(cluster, previous_program)
    cluster.restart_processes(names[names.index("node-9"):], cluster.program, "secret")
    print("Returning to the previous release", flush=True)
    cluster.run_command("tenant", "add", "added")
    cluster.restart_processes(reversed(names), previous_program)
    Cluster(previous_program, cluster.directory).run_command("tenant", "show", "added")
    print("Upgrading again", flush=True)
    cluster.restart_processes(names, cluster.program)
    for name, blocker in [("node-3", "node 3 at"), ("gateway-1", f"a gateway on 127.0.0.1 runs {version}"),
                          ("controller-2", "controller")]:
        wait_until(lambda: not cluster.run_json_command("status")["upgrade"]["blockers"], "expiry of the blockers")
        cluster.restart_processes([name], previous_program)
        cluster.check_finalization_refused(blocker)
        cluster.restart_processes([name], cluster.program)
    wait_until(lambda: not cluster.run_json_command("status")["upgrade"]["blockers"], "expiry of the blockers")
    print(cluster.run_command("upgrade", "finalize"), end="", flush=True)
    wait_for_requests(cluster.loads, cluster.futures)
    check_refusals_after_finalization(cluster, previous_program)


def check_upgrade(previous, cluster):
    tenant = previous.run_json_command("tenant", "add", "web", "--quota", "100GB")
    previous.run_command("backup", cluster.directory / "state.backup")
    cluster.create_client(tenant).create_bucket(Bucket="bucket")
    cluster.loads = {name: GatewayLoad(process, tenant) for name, process in cluster.processes.items()
                     if process["role"] == "gateway"}
    stop_event = threading.Event()
    with ThreadPoolExecutor() as executor:
        cluster.futures = [executor.submit(load.run_requests, stop_event) for load in cluster.loads.values()]
        try:
            upgrade_cluster(cluster, previous.program)
        finally:
            stop_event.set()
    for future in cluster.futures:
        future.result()
    cluster.check_objects()

    print("Restoring the backup of the previous release", flush=True)
    cluster.stop_children()
    restore_backup(cluster, cluster.directory / "state.backup")
    assert cluster.run_json_command("status")["upgrade"]["finalized"]
    write_count = sum(load.write_count for load in cluster.loads.values())
    print(f"Read {cluster.check_objects()} objects back after {write_count} overwrites")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("previous_program", type=os.path.abspath)
    parser.add_argument("program", type=os.path.abspath)
    parser.add_argument("--first-port", type=int, default=11329)
    options = parser.parse_args()
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as cleanup:
        previous = Cluster(options.previous_program, pathlib.Path(directory))
        write_state(previous.directory, options.first_port, controller_count=3, gateway_count=2)
        cleanup.callback(Cluster(options.program, previous.directory).run_command, "cluster", "down")
        previous.run_command("cluster", "up")
        cluster = RollingCluster(options.program, previous.directory)
        cleanup.callback(cluster.stop_children)
        check_upgrade(previous, cluster)


if __name__ == "__main__":
    main()
