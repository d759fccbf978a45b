"""A cluster of `tierq cluster up`, and faults that record their outages."""

import json
import os
import select
import shutil
import signal
import subprocess

from record import Outage, append_to_record
from recording_client import get_time
from workload import wait_until


def run_program(*arguments):
    return subprocess.run(list(map(str, arguments)), check=True, stdout=subprocess.PIPE, text=True).stdout


class LocalCluster:
    """Runs the cluster inside a `with` block. Processes are named as by `tierq cluster list`, such as node-3."""

    def __init__(self, options, settings, cpu_list=None):
        self.cpu_list = cpu_list
        self.options = options
        self.settings = settings
        self.directory = options.output_directory / "cluster"
        self.open_outages = {}  # Process id to (action, start time).
        self.retired_ids = set()

    def __enter__(self):
        config_path = self.options.output_directory / "cluster.toml"
        config_path.write_text(self.settings)
        self.run_command("cluster", "up", "--config", config_path)
        return self

    def __exit__(self, *_):
        self.run_command("cluster", "down")

    def run_command(self, *arguments):
        """The processes that a `cluster` command starts inherit its CPU affinity."""
        prefix = ["taskset", "--cpu-list", self.cpu_list] if self.cpu_list and arguments[0] == "cluster" else []
        return run_program(*prefix, self.options.tierq, *arguments, "--directory", self.directory)

    def try_command(self, *arguments):
        try:
            self.run_command(*arguments)
        except subprocess.CalledProcessError:
            return False
        return True

    def list_processes(self):
        processes = json.loads(self.run_command("cluster", "list", "--json"))
        return {process["id"]: process for process in processes if process["id"] not in self.retired_ids}

    def list_ids(self, *roles):
        return [name for name, process in self.list_processes().items() if process["role"] in roles]

    def get_endpoints(self):
        return [process["s3_url"] for process in self.list_processes().values() if process["role"] == "gateway"]

    def get_monitoring_urls(self):
        return [process["monitoring_url"] for process in self.list_processes().values() if "monitoring_url" in process]

    def get_status(self):
        return json.loads(self.run_command("status", "--json", "--timeout", f"{self.options.recovery_timeout}s"))

    def find_leader_id(self):
        address = self.get_status()["leader"]
        return next(name for name, process in self.list_processes().items() if process["address"] == address)

    def is_fully_redundant(self):
        status = self.get_status()
        return status["settled"] and status["groups"]["by_missing_shards"][0] == status["groups"]["total"]

    def wait_for_redundancy(self):
        wait_until(self.is_fully_redundant, self.options.recovery_timeout, "full redundancy")

    def find_crashed_ids(self):
        return [name for name, process in self.list_processes().items() if not process["pid"]]

    def send_signal(self, ids, signal_number):
        processes = self.list_processes()
        crashed_ids = [name for name in ids if not processes[name]["pid"]]
        if crashed_ids:
            raise RuntimeError(f"{crashed_ids} exited without a fault; see the logs in {self.directory}")
        descriptors = [os.pidfd_open(processes[name]["pid"]) for name in ids]
        for descriptor in descriptors:
            signal.pidfd_send_signal(descriptor, signal_number)
        for descriptor in descriptors:
            if signal_number == signal.SIGKILL:
                select.select([descriptor], [], [], self.options.recovery_timeout)
            os.close(descriptor)

    def begin_outages(self, ids, action):
        print(f"{get_time():.3f} {action} {' '.join(ids)}", flush=True)
        self.open_outages = {name: (action, get_time()) for name in ids} | self.open_outages

    def end_outages(self, ids):
        for name in ids:
            role, index = name.split("-")
            outage = Outage(role, int(index), *self.open_outages.pop(name), get_time())
            append_to_record(self.options.output_directory, "outages.jsonl", outage)

    def kill_processes(self, ids):
        self.begin_outages(ids, "kill")
        self.send_signal(ids, signal.SIGKILL)

    def retire_node(self, name):
        """A drained node holds nothing, so its end is no outage."""
        self.send_signal([name], signal.SIGKILL)
        self.retired_ids.add(name)

    def pause_processes(self, ids):
        self.begin_outages(ids, "pause")
        self.send_signal(ids, signal.SIGSTOP)

    def resume_processes(self, ids):
        self.send_signal(ids, signal.SIGCONT)
        self.end_outages(ids)

    def restart_processes(self, ids, *flags):
        for name in ids:
            self.run_command("cluster", "restart", name, *flags)
        self.end_outages(ids)

    def restart_all_processes(self):
        self.run_command("cluster", "up")
        self.end_outages(list(self.open_outages))

    def save_disks(self, ids):
        """The nodes must be down."""
        for name in ids:
            shutil.copytree(self.list_processes()[name]["data_directory"], self.directory / f"{name}-old")

    def restore_disks(self, ids):
        """Replaces the data of nodes that are down by the copy that `save_disks` made."""
        for name in ids:
            data_directory = self.list_processes()[name]["data_directory"]
            shutil.rmtree(data_directory)
            shutil.move(self.directory / f"{name}-old", data_directory)
