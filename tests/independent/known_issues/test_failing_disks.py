"""A node with two disks, of which one hangs, fails slowly or is replaced. The other must go on serving."""

import os
import pathlib
import struct
import subprocess
import time
import unittest

from harness import KIB, MIB, TmpfsTest, require_condition, run_program, wait_until
from load import start_load


class FailingDiskTest(TmpfsTest):
    def start_disks(self, object_count, file_system="ext4", subdirectory="", **options):
        """`self.fault_path` controls the device of disk 0 of node 0. Disk 1 has an equal device, so both get slots."""
        self.fault_path = self.directory / "fault"
        self.volume = self.mount_volume("disk-0", 320 * MIB, self.fault_path, file_system=file_system)
        other_volume = self.mount_volume("disk-1", 320 * MIB, self.directory / "no-fault", file_system=file_system)
        self.new_volume = self.mount_volume("new-disk", 320 * MIB)
        cluster = self.cluster = self.create_cluster(
            node={"index_memory": "16MiB", "reserved_space": "4MiB", "min_free_space": "16MiB"}, **options)
        self.addCleanup(self.fault_path.unlink, missing_ok=True)
        for name in cluster.list_names("node"):
            paths = [self.directory / name / child for child in ["index", "disk-0", "disk-1"]]
            if name == "node-0":
                paths[1:] = [self.volume / subdirectory, other_volume]
            for path in paths:
                path.mkdir(parents=True, exist_ok=True)
            settings = cluster.settings[name]
            del settings["data_directory"], settings["disks_per_node"]
            settings.update(index_directory=str(paths[0]), disk=[{"path": str(path)} for path in paths[1:]])
        cluster.is_healthy = self.is_healthy_or_slow
        cluster.start_processes()
        self.client = cluster.add_tenant()
        self.client.put_objects("/bucket/", object_count, 100 * KIB)
        return cluster

    def is_healthy_or_slow(self):
        """The devices of node 0 are slower than the other nodes' directories."""
        status = self.cluster.get_status()
        return status.get("settled") and all(problem.endswith(" slow") for problem in status["problems"])

    def get_disk_states(self):
        return [disk["state"] for disk in self.cluster.query_json("disk", "list", 0)]

    def restart_node(self):
        self.cluster.restart_process("node-0")
        self.cluster.wait_until_ready("node-0")
        self.cluster.wait_until_healthy()

    def remount_volume(self):
        """Empties the kernel's caches of disk 0."""
        run_program("umount", self.volume)
        run_program("mount", "-o", "loop,noinit_itable", self.directory / "disk-0.device", self.volume)

    def evict_segments(self):
        for path in self.volume.glob("*.shards"):
            with path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def detach_hung_disk(self):
        self.fault_path.touch()
        self.client.put_objects("/bucket/new-", 20, 100 * KIB)
        require_condition(wait_until(lambda: self.get_disk_states() == ["failed", "up"], 30), "disk 0 has not failed")
        self.cluster.run_command("disk", "detach", 0, 0)

    def configure_new_volume(self, disk_index):
        (self.new_volume / "empty-disk").touch()
        self.cluster.settings["node-0"]["disk"][disk_index] = {"path": str(self.new_volume)}
        self.cluster.write_config("node-0")

    def assert_other_disk_serves(self, duration, max_outage=8):
        deadline = time.monotonic() + duration
        while wait_until(lambda: self.get_disk_states()[1] != "up", deadline - time.monotonic()):
            self.assertTrue(wait_until(lambda: self.get_disk_states()[1] == "up", max_outage),
                            f"disk 1 is not up for {max_outage} s: {self.cluster.read_log('node-0').splitlines()[-1]}")

    def test_a_node_starts_beside_slow_read_errors(self):
        cluster = self.start_disks(600)
        self.restart_node()  # Frees the segment's padding, of which a start would read only a few blocks.
        time.sleep(5)
        cluster.stop_process("node-0")
        self.evict_segments()
        self.fault_path.write_text("3 read")
        cluster.start_process("node-0")
        time.sleep(3)
        self.assert_other_disk_serves(0, max_outage=57)  # Until `out_timeout`.

    def test_a_node_serves_beside_io_timeouts(self):
        self.start_disks(600)
        self.evict_segments()
        self.fault_path.write_text("15 read write")
        self.assert_other_disk_serves(75, max_outage=5)

    def test_a_node_serves_after_the_lazy_unmount_of_a_replaced_disk(self):
        cluster = self.start_disks(50)
        self.detach_hung_disk()
        run_program("umount", "--lazy", self.volume)
        self.configure_new_volume(0)
        cluster.run_command("disk", "replace", 0, 0)
        self.fault_path.write_text("15 read write")
        self.assert_other_disk_serves(150)

    def test_a_node_serves_while_it_attaches_a_hung_disk(self):
        cluster = self.start_disks(50, subdirectory="tierq")
        cluster.run_command("disk", "drain", 0, 0)
        require_condition(wait_until(lambda: self.get_disk_states()[0] == "drained", 60), "disk 0 is not drained")
        cluster.run_command("disk", "detach", 0, 0)
        self.remount_volume()
        self.fault_path.touch()
        cluster.run_command("disk", "attach", 0, 0, check=False)
        self.assert_other_disk_serves(20)

    def test_a_node_starts_beside_a_hung_disk(self):
        cluster = self.start_disks(50, subdirectory="tierq")
        cluster.stop_process("node-0")
        self.remount_volume()
        self.fault_path.touch()
        cluster.start_process("node-0")
        time.sleep(20)
        self.assert_other_disk_serves(12)

    def test_a_node_serves_beside_a_hung_probe_on_xfs(self):
        cluster = self.start_disks(0, "xfs", controller={"disk.io_time": "0.1ms", "disk.bandwidth": "2GB/s"})
        body, offsets = os.urandom(120 * KIB), []
        for index in range(200):  # Finds a key with a data shard on disk 0.
            self.client.require_success("PUT", path := f"/bucket/{index}", body := os.urandom(len(body)))
            segments = b"".join(segment.read_bytes() for segment in self.volume.glob("*.shards"))
            if offsets := [offset for offset in range(0, len(body), 20 * KIB) if body[offset:][:32] in segments]:
                break
        require_condition(offsets, "disk 0 has no data shard")
        device = self.volume.stat().st_dev
        in_flight_path = pathlib.Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/inflight")
        for _ in range(3):
            self.restart_node()  # The node predicts the configured speed again.
            self.client.require_success("PUT", path, body)
            time.sleep(3)
            self.fault_path.touch()
            require_condition(wait_until(lambda: int(in_flight_path.read_text().split()[0]), 10, 0.005), "no probe")
            loads = [start_load(self, self.client, "PUT", [path], 1, body, period=60),
                     start_load(self, self.client, "GET", [path], 20, period=0.04,
                                fields={"range": f"bytes={offsets[0]}-{offsets[0] + 99}"})]
            self.assert_other_disk_serves(10)
            self.fault_path.unlink()
            for load in loads:
                load.stop_requests()
            cluster.wait_until_ready("node-0")

    def test_a_node_restarts_beside_a_hung_detached_disk(self):
        cluster = self.start_disks(50)
        self.detach_hung_disk()
        old_process = cluster.processes["old-node-0"] = cluster.processes.pop("node-0")
        old_process.terminate()
        wait_until(lambda: old_process.poll() is not None, 10)
        old_process.kill()

        def start_node():
            cluster.start_process("node-0")
            return not wait_until(lambda: cluster.processes["node-0"].poll() is not None, 2)

        self.assertTrue(wait_until(start_node, 10), cluster.read_log("node-0").splitlines()[-1])
        self.assert_other_disk_serves(10)

    def test_a_node_serves_while_a_disk_with_many_shards_is_replaced(self):
        cluster = self.start_disks(0)
        cluster.stop_process("node-0")
        # Adds catalog keys for disk 1 to the index, because uploading as many shards would take hours.
        with subprocess.Popen(["ldb", f"--db={cluster.settings['node-0']['index_directory']}", "--hex", "load",
                               "--try_load_options=false", "--compression_type=no", "--disable_wal", "--compact"],
                              stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, text=True) as loader:
            for index in range(4_000_000):
                name = struct.pack(">I", 1) + b"obucket/%012d" % index
                key = b"C" + struct.pack(">BH", 1, len(name)) + name + struct.pack(">IQQIB", 2, 1, index, 0, 0)
                value = struct.pack("<QBIII", 2**18, 0, 1 + index // 1024, index % 1024 * 2**18, 2**18)
                loader.stdin.write(f"0x{key.hex()} ==> 0x{value.hex()}\n")
        require_condition(loader.returncode == 0, f"ldb exited with {loader.returncode}")
        cluster.settings["node-0"]["disk"][1]["failed"] = True
        cluster.settings["node-0"]["sweep_interval"] = "3s"
        del cluster.settings["node-0"]["index_memory"]
        cluster.start_process("node-0")
        require_condition(wait_until(lambda: self.get_disk_states() == ["up", "failed"], 60), "node 0 does not serve")
        self.client.put_objects("/bucket/", 80, 1)
        time.sleep(10)
        self.configure_new_volume(1)
        with subprocess.Popen(cluster.make_command("disk", "replace", 0, 1), stdout=subprocess.DEVNULL):
            reply_times = [time.monotonic()]
            for _ in range(300):
                time.sleep(0.05)
                wait_until(lambda: cluster.fetch_monitoring_page("node-0", "/metrics") is not None, 120)
                reply_times.append(time.monotonic())
        require_condition("has the new volume" in cluster.read_log("node-0"), "node 0 has not replaced disk 1")
        self.assertLess(max(later - earlier for earlier, later in zip(reply_times, reply_times[1:])), 1,
                        "the seconds without a reply of node 0")


if __name__ == "__main__":
    unittest.main()
