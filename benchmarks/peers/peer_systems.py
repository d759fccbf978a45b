"""Starts tierq, Ceph or MinIO on the devices of a `Testbed`, and drives the loss and the repair of one device."""

import abc
import json
import os
import re
import secrets
import shutil
import signal
import urllib.request
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Optional

from peer_testbed import BANDWIDTH, CACHE_BYTES_PER_DISK, DISK_COUNT, Testbed, run_command, wait_until

VICTIM_INDEX = DISK_COUNT - 1
REPAIR_DELAY_SECONDS = 10
SMALL_SIZE, LARGE_SIZE = 4 << 10, 512 << 10


def fetch_text(url: str) -> Optional[str]:
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=5) as response:
            return str(response.read().decode())
    except OSError:
        return None


class System(abc.ABC):
    """The constructor starts the cluster, and sets `address`."""

    def __init__(self, testbed: Testbed, key_count: int) -> None:
        self.testbed = testbed
        self.key_count = key_count
        self.address = ""
        self.access_key, self.secret_key = "benchmark", secrets.token_hex(16)

    @abc.abstractmethod
    def inject_fault(self) -> None: ...

    @abc.abstractmethod
    def start_repair(self) -> None:
        """Is called `REPAIR_DELAY_SECONDS` after the fault."""

    @abc.abstractmethod
    def get_repair_progress(self) -> tuple[float, bool]:
        """Returns the bytes of lost shards that have been rebuilt, and whether that is all."""


class Tierq(System):
    """Each node's index shares the device with its shards, as Ceph's does."""

    def __init__(self, testbed: Testbed, key_count: int, is_modeled: bool = False) -> None:
        super().__init__(testbed, key_count)
        cache_limits = []
        for index in range(0 if is_modeled else DISK_COUNT):
            cache_limits.append(testbed.create_cache_limit(1))
            testbed.mount_new_file_system(index, testbed.directory / f"cluster/node-{index}/data")
        settings_path = testbed.directory / "cluster.toml"
        settings_path.write_text(
            f"[cluster]\nnodes = {DISK_COUNT}\ndisks_per_node = 1\ngateways = 1\ngateway_threads = 2\n"
            f'controllers = 1\nout_timeout = "{REPAIR_DELAY_SECONDS}s"\n'
            f'[disk]\nsimulate = {json.dumps(is_modeled)}\nio_time = "{testbed.io_time_ms}ms"\n')
        testbed.cleanup.callback(self.run_tierq, "cluster", "down")
        self.run_tierq("cluster", "up", "--config", settings_path)
        processes = self.run_tierq("cluster", "list")
        self.nodes = [process for process in processes if process["role"] == "node"]
        for cache_limit, node in zip(cache_limits, self.nodes):
            cache_limit.write_text(str(node["pid"]))
        self.address = next(process["s3_url"] for process in processes if process["role"] == "gateway").split("//")[1]
        # The devices have no delay yet, so a percentage of their measured capacity would be too high.
        reservation = round(0.6 * DISK_COUNT * 1000 / testbed.io_time_ms)
        tenant = self.run_tierq("tenant", "add", "benchmark", "--tier", "gold", "--reservation", reservation)
        self.access_key, self.secret_key = tenant["access_key"], tenant["secret_key"]
        wait_until(self.is_redundant, "no shard is missing")

    def run_tierq(self, *arguments: object) -> Any:
        return json.loads(run_command(self.testbed.program_directory / "tierq", *arguments, "--json",
                                      "--directory", self.testbed.directory / "cluster") or "null")

    def is_redundant(self) -> bool:
        status = self.run_tierq("status")
        return bool(status["settled"] and status["groups"]["by_missing_shards"][0] == status["groups"]["total"])

    def count_repaired_bytes(self) -> float:
        metrics = "".join(fetch_text(node["monitoring_url"] + "/metrics") or "" for node in self.nodes)
        return sum(map(float, re.findall(r'^tierq_node_restored_bytes_total\{class="repair"\} (\S+)$', metrics, re.M)))

    def inject_fault(self) -> None:
        os.kill(self.nodes.pop(VICTIM_INDEX)["pid"], signal.SIGKILL)
        self.initial_byte_count = self.count_repaired_bytes()

    def start_repair(self) -> None:
        """The controller starts it after `out_timeout`."""

    def get_repair_progress(self) -> tuple[float, bool]:
        byte_count = self.count_repaired_bytes() - self.initial_byte_count
        return byte_count, byte_count > 0 and self.is_redundant()


class Ceph(System):
    """BlueStore, a 6+3 pool and one radosgw, with the release's default scheduler and recovery settings."""

    def __init__(self, testbed: Testbed, key_count: int) -> None:
        super().__init__(testbed, key_count)
        self.address = "127.0.0.1:7480"
        self.max_degraded_count = 1
        cluster_id, monitor_map = uuid.uuid4(), testbed.directory / "monmap"
        self.write_config(cluster_id)
        (testbed.directory / "mgr").mkdir()
        self.run_tool("monmaptool", "--create", "--fsid", cluster_id, "--addv", "a", "[v2:127.0.0.1:3300]", monitor_map)
        self.run_tool("ceph-mon", "--mkfs", "-i", "a", "--monmap", monitor_map)
        self.start_daemon("ceph-mon", "mon.a")
        self.start_daemon("ceph-mgr", "mgr.a")
        with ThreadPoolExecutor(DISK_COUNT) as executor:
            self.osd_pids = list(executor.map(self.start_osd, range(DISK_COUNT)))
            list(executor.map(self.run_ceph, [
                "osd erasure-code-profile set ec63 plugin=isa k=6 m=3 crush-failure-domain=osd", "osd set noscrub",
                "osd set nodeep-scrub", "config set mgr mgr/balancer/active false --force"]))
            wait_until(lambda: int(self.get_status()["osdmap"]["num_up_osds"]) == DISK_COUNT, "all OSDs are up")
            list(executor.map(self.run_ceph, [
                "osd pool create default.rgw.buckets.data 128 128 erasure ec63",
                "osd pool create default.rgw.buckets.index 32 32",
                *(f"osd pool create default.rgw.{name} 4 4" for name in ("log", "control", "meta"))]))
        self.run_tool("radosgw-admin", "user", "create", "--uid", "benchmark", "--display-name", "benchmark",
                      "--access-key", self.access_key, "--secret-key", self.secret_key)
        self.start_daemon("radosgw", "client.rgw")
        wait_until(lambda: fetch_text(f"http://{self.address}/") is not None, "radosgw responds")
        wait_until(lambda: self.is_redundant(self.get_status()["pgmap"]), "all placement groups are clean")

    def run_tool(self, program: str, *arguments: object) -> str:
        return run_command(program, "-c", self.testbed.directory / "ceph.conf", *arguments)

    def run_ceph(self, command: str) -> str:
        return self.run_tool("ceph", *command.split())

    def start_daemon(self, program: str, name: str) -> int:
        config_path = self.testbed.directory / "ceph.conf"
        return self.testbed.start_process(name, program, "-c", config_path, "-f", "-n", name).pid

    def start_osd(self, index: int) -> int:
        osd_id, directory = uuid.uuid4(), self.testbed.directory / f"osd-{index}"
        self.run_ceph(f"osd new {osd_id} {index}")
        directory.mkdir()
        (directory / "block").symlink_to(self.testbed.devices[index])
        self.run_tool("ceph-osd", "--mkfs", "-i", index, "--osd-uuid", osd_id, "--no-mon-config")
        return self.start_daemon("ceph-osd", f"osd.{index}")

    def write_config(self, cluster_id: uuid.UUID) -> None:
        directory, cache_size = self.testbed.directory, 128 << 20
        iops = round(1 / (self.testbed.io_time_ms / 1000 + SMALL_SIZE / BANDWIDTH))
        settings = {
            "fsid": cluster_id, "mon_host": "v2:127.0.0.1:3300", "public_addr": "127.0.0.1", "ms_bind_msgr1": "false",
            **{f"auth_{peer}_required": "none" for peer in ("cluster", "service", "client")},
            "ms_mon_client_mode": "crc", "run_dir": directory, "crash_dir": directory, "rgw_data": directory,
            "admin_socket": f"{directory}/$name.$pid.asok", "log_file": f"{directory}/$name.ceph.log",
            "mon_cluster_log_file": f"{directory}/cluster.log", "mon_data": f"{directory}/mon",
            "mgr_data": f"{directory}/mgr", "osd_data": f"{directory}/osd-$id",
            "mgr_initial_modules": "iostat", "mgr_stats_period": 1, "mgr_tick_period": 1,
            "osd_crush_chooseleaf_type": 0, "osd_pool_default_pg_autoscale_mode": "off", "osd_pool_default_pg_num": 4,
            "mon_max_pg_per_osd": 500, "osd_enable_op_tracker": "false", "osd_mclock_skip_benchmark": "true",
            **{f"osd_mclock_max_capacity_iops_{kind}": iops for kind in ("hdd", "ssd")},
            **{f"osd_mclock_max_sequential_bandwidth_{kind}": BANDWIDTH for kind in ("hdd", "ssd")},
            # What the ratios leave caches object data.
            "bluestore_cache_autotune": "false", "bluestore_cache_size": cache_size, "bluestore_cache_kv_ratio": 0.25,
            "bluestore_cache_kv_onode_ratio": 0.04,
            "bluestore_cache_meta_ratio": 0.71 - CACHE_BYTES_PER_DISK / cache_size,
            "rgw_frontends": f"beast endpoint={self.address} tcp_nodelay=1", "rgw_dynamic_resharding": "false",
            **{f"debug_{subsystem}": "0/0"
               for subsystem in ("ms", "osd", "bluestore", "bluefs", "bdev", "rocksdb", "rgw", "rgw_access", "auth")},
        }
        lines = "".join(f"{key} = {value}\n" for key, value in settings.items())
        (directory / "ceph.conf").write_text("[global]\n" + lines)

    def get_status(self) -> Any:
        return json.loads(self.run_ceph("status --format json"))

    @staticmethod
    def is_redundant(pg_map: Any) -> bool:
        states = pg_map["pgs_by_state"]
        return bool(states) and all(state["state_name"].startswith("active+clean") for state in states)

    def inject_fault(self) -> None:
        os.kill(self.osd_pids[VICTIM_INDEX], signal.SIGKILL)

    def start_repair(self) -> None:
        self.run_ceph(f"osd out {VICTIM_INDEX}")

    def get_repair_progress(self) -> tuple[float, bool]:
        """An estimate. The count of degraded shards first rises, because Ceph also moves surviving shards."""
        pg_map = self.get_status()["pgmap"]
        degraded_count = pg_map.get("degraded_objects", 0)
        self.max_degraded_count = max(self.max_degraded_count, degraded_count)
        lost_bytes = self.key_count * 9 / DISK_COUNT * (0.7 * SMALL_SIZE + 0.3 * LARGE_SIZE / 6)
        return (1 - degraded_count / self.max_degraded_count) * lost_bytes, self.is_redundant(pg_map)


class Minio(System):
    """One process with all drives and parity 3, because MinIO refuses a cluster on loopback addresses."""

    def __init__(self, testbed: Testbed, key_count: int) -> None:
        super().__init__(testbed, key_count)
        self.address = "127.0.0.1:9000"
        Path(str(shutil.which("minio"))).read_bytes()  # This charges the program's pages to no limited cgroup.
        cache_limit = testbed.create_cache_limit(DISK_COUNT)
        self.drives = [testbed.directory / f"drive-{index}" for index in range(DISK_COUNT)]
        for index, drive in enumerate(self.drives):
            testbed.mount_new_file_system(index, drive)
        testbed.format_device(DISK_COUNT)
        environment = {"PATH": os.environ["PATH"], "HOME": str(testbed.directory), "MINIO_ROOT_USER": self.access_key,
                       "MINIO_ROOT_PASSWORD": self.secret_key, "MINIO_STORAGE_CLASS_STANDARD": "EC:3",
                       "MINIO_UPDATE": "off", "MINIO_BROWSER": "off", "MINIO_CALLHOME_ENABLE": "off"}
        server = testbed.start_process("minio", "minio", "server", "--quiet", "--address", self.address, *self.drives,
                                       env=environment)
        cache_limit.write_text(str(server.pid))
        wait_until(lambda: fetch_text(f"http://{self.address}/minio/health/cluster") is not None, "MinIO is healthy")

    def inject_fault(self) -> None:
        run_command("xfs_io", "-x", "-c", "shutdown", self.drives[VICTIM_INDEX])

    def start_repair(self) -> None:
        run_command("umount", "--lazy", self.drives[VICTIM_INDEX])
        run_command("mount", "-o", "noatime", self.testbed.devices[DISK_COUNT], self.drives[VICTIM_INDEX])

    def get_repair_progress(self) -> tuple[float, bool]:
        sizes = [int(path.name.split("-")[0]) for path in self.drives[VICTIM_INDEX].glob("benchmark/*/*")]
        return sum(max(size / (DISK_COUNT - 3), SMALL_SIZE) for size in sizes), len(sizes) == self.key_count
