"""The block devices, page cache limits and processes of one run of compare_peers.py."""

import contextlib
import multiprocessing
import os
import re
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any, Callable

DISK_COUNT = 11
BANDWIDTH = 200_000_000
CACHE_BYTES_PER_DISK = 2 << 20


def wait_until(condition: Callable[[], bool], description: str, timeout: float = 120) -> None:
    deadline = time.monotonic() + timeout
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f'the condition "{description}" did not hold within {timeout} s')
        time.sleep(0.25)


def run_command(*command: object) -> str:
    result = subprocess.run(list(map(str, command)), capture_output=True, text=True, timeout=120)
    if result.returncode != 0:
        raise RuntimeError(f"{command} exited with code {result.returncode}: {result.stderr[-2000:]}")
    return result.stdout


def trim_page_caches(cache_limits: dict[Path, int]) -> None:
    """Lowers each cgroup's memory limit for a moment. A lasting limit would also count anonymous memory."""
    while True:
        for cgroup, max_byte_count in cache_limits.items():
            excess = int(re.findall(r"^cache (\d+)", (cgroup / "memory.stat").read_text(), re.M)[0]) - max_byte_count
            if excess <= 0:
                continue
            limit = int((cgroup / "memory.usage_in_bytes").read_text()) - excess
            with contextlib.suppress(OSError), open(cgroup / "memory.limit_in_bytes", "wb", buffering=0) as file:
                file.write(b"%d" % limit)
                file.write(b"-1")
        time.sleep(0.05)


class Testbed:
    """`cleanup` undoes everything that is started or mounted through this object."""

    def __init__(self, program_directory: Path, io_time_ms: float, cleanup: contextlib.ExitStack) -> None:
        self.program_directory = program_directory
        self.io_time_ms = io_time_ms
        self.cleanup = cleanup
        self.cache_limits: dict[Path, int] = {}
        self.directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="peers-")))
        self.mount("-t", "tmpfs", "-o", "mode=700", "tmpfs", self.directory)

        # The last device replaces a failed one.
        server_pid = self.start_process("devices", program_directory / "device_images", self.directory,
                                        "--serve", DISK_COUNT + 1, "--io-time-ms", io_time_ms).pid
        time.sleep(1)
        wait_until(lambda: len(self.control_images()) == DISK_COUNT + 1, "the images are served")
        self.devices = [self.attach_device(server_pid, path) for _, path in self.control_images()]

    def control_images(self, *options: object) -> list[list[str]]:
        output = run_command(self.program_directory / "device_images", self.directory, *options)
        return [line.split(maxsplit=1) for line in output.splitlines()]

    def attach_device(self, server_pid: int, image_path: str) -> Path:
        device = Path(run_command("nsenter", "--mount", "--target", server_pid, "losetup", "--find", "--show",
                                  "--direct-io=on", "--sector-size", 4096, image_path).strip())
        self.cleanup.callback(run_command, "losetup", "--detach", device)
        # Ceph chooses its settings by this flag.
        flag_path = Path("/sys/block", device.name, "queue/rotational")
        self.cleanup.callback(flag_path.write_text, flag_path.read_text())
        flag_path.write_text("1" if self.io_time_ms >= 4 else "0")
        return device

    def get_busy_seconds(self) -> float:
        return sum(float(seconds) for seconds, _ in self.control_images())

    def mount(self, *arguments: object) -> None:
        run_command("mount", *arguments)
        self.cleanup.callback(run_command, "umount", "--lazy", arguments[-1])

    def format_device(self, index: int) -> Path:
        run_command("mkfs.xfs", "-q", "-f", self.devices[index])
        return self.devices[index]

    def mount_new_file_system(self, index: int, mount_point: Path) -> None:
        mount_point.mkdir(parents=True)
        self.mount("-o", "noatime", self.format_device(index), mount_point)

    def start_process(self, name: str, *command: object, **options: Any) -> subprocess.Popen[bytes]:
        with open(self.directory / f"{name}.log", "wb") as log:
            options = {"stdout": log, "stderr": log, **options}
            process: subprocess.Popen[bytes] = subprocess.Popen(list(map(str, command)), **options)
        self.cleanup.callback(process.wait)
        self.cleanup.callback(process.kill)
        return process

    def create_cache_limit(self, disk_count: int) -> Path:
        """Returns the file that takes the ids of the processes. Call it before they start, so that they end first."""
        parent = re.findall(r":memory:/(.*)", Path("/proc/self/cgroup").read_text())[0]
        cgroup = Path("/sys/fs/cgroup/memory", parent, f"peers-{os.getpid()}-{len(self.cache_limits)}")
        cgroup.mkdir()
        self.cleanup.callback(cgroup.rmdir)
        (cgroup / "memory.oom_control").write_text("1")  # A process waits while the limit is lowered.
        self.cache_limits[cgroup] = disk_count * CACHE_BYTES_PER_DISK
        return cgroup / "cgroup.procs"

    def start_cache_trimmer(self) -> None:
        trimmer = multiprocessing.Process(target=trim_page_caches, args=(self.cache_limits,), daemon=True)
        trimmer.start()
        for cgroup in self.cache_limits:
            self.cleanup.callback((cgroup / "memory.limit_in_bytes").write_text, "-1")
        self.cleanup.callback(trimmer.join)
        self.cleanup.callback(trimmer.kill)
