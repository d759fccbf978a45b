"""Open issues of block devices and their file systems."""

import contextlib
import os
import pathlib
import shutil
import threading
import time
import unittest

from harness import (KIB, MIB, KnownIssueTest, expect_failure, map_concurrently, require_condition, run_program,
                     wait_until)

# The price of a shard is one I/O. The excess is for the growth of the files.
MAX_WRITES_PER_SHARD = 1.5


def count_device_writes(mount_point):
    """The block layer's write requests less its flushes."""
    device = os.stat(mount_point).st_dev
    fields = pathlib.Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()
    return int(fields[4]) - int(fields[15])


def evict_files(directory):
    for path in filter(pathlib.Path.is_file, directory.rglob("*")):
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


@contextlib.contextmanager
def fill_volume(path):
    """Takes all free space of the volume, and whatever becomes free until the context ends."""
    stop_event = threading.Event()

    def append_blocks():
        with path.open("wb", buffering=0) as file:
            while not stop_event.is_set():
                try:
                    file.write(bytes(MIB))
                except OSError:
                    time.sleep(0.001)

    thread = threading.Thread(target=append_blocks)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()


class DeviceTest(KnownIssueTest):
    def measure_writes_per_shard(self, volume, index_directory):
        """Node 0 has one disk on `volume`. With nine nodes, it stores one shard of each object."""
        put_count = 200
        cluster = self.create_cluster()
        cluster.update_settings("node", {"disks_per_node": 1})
        settings = cluster.settings["node-0"]
        del settings["data_directory"], settings["disks_per_node"]
        settings.update({"index_directory": str(index_directory), "disk": [{"path": str(volume)}]})
        cluster.start_processes()
        client = cluster.add_tenant()
        client.put_object("first", os.urandom(512 * KIB))
        initial_count = count_device_writes(volume)
        for index in range(put_count):
            client.put_object(f"key-{index}", os.urandom(512 * KIB))
            time.sleep(0.01)  # As on a hard disk, each write gives the file a new modification time.
        return (count_device_writes(volume) - initial_count) / put_count

    def test_a_shard_takes_one_device_write(self):
        volume = self.mount_volume("volume", 1024 * MIB)
        self.assertLess(self.measure_writes_per_shard(volume, self.directory / "index"), MAX_WRITES_PER_SHARD)

    @expect_failure
    def test_a_shard_takes_one_device_write_beside_the_index(self):
        volume = self.mount_volume("volume", 1024 * MIB)
        self.assertLess(self.measure_writes_per_shard(volume, volume / "index"), MAX_WRITES_PER_SHARD)

    @expect_failure
    def test_a_shard_takes_one_device_write_without_a_journal(self):
        volume = self.mount_volume("volume", 1024 * MIB, has_journal=False)
        self.assertLess(self.measure_writes_per_shard(volume, self.directory / "index"), MAX_WRITES_PER_SHARD)

    def test_the_status_names_a_hung_device_with_an_uncached_index(self):
        key_count = 3000
        fault_path = self.directory / "fault"
        volume = self.mount_volume("node-0", 1024 * MIB, fault_path)
        cluster = self.create_cluster()
        cluster.start_processes()
        client = cluster.add_tenant()
        keys = [os.urandom(400).hex() for _ in range(key_count)]
        map_concurrently(lambda key: client.put_object(key, bytes(4 * KIB)), keys)
        cluster.restart_process("node-0")
        cluster.wait_until_healthy()
        evict_files(volume)
        fault_path.touch()
        self.addCleanup(fault_path.unlink)
        map_concurrently(lambda key: client.put_object(key, bytes(4 * KIB)), keys[:500])
        is_named = wait_until(lambda: cluster.query_json("status")["failed_disks"], 30)
        self.assertTrue(is_named, cluster.run_command("status").stdout)

    @expect_failure
    def test_deletes_free_a_volume_whose_reserved_space_was_taken(self):
        keys = [f"key-{index}" for index in range(400)]
        volume = self.directory / "node-0"
        volume.mkdir()
        run_program("mount", "-t", "tmpfs", "-o", f"size={600 * MIB}", "volume", volume)
        self.addCleanup(run_program, "umount", volume)
        cluster = self.create_cluster()
        cluster.update_settings("node", {"collection_delay": "1s", "sweep_interval": "2s"})
        cluster.start_processes()
        client = cluster.add_tenant()
        map_concurrently(lambda key: client.put_object(key, os.urandom(MIB)), keys)

        def list_failed_disks():
            return cluster.query_json("status")["failed_disks"]

        with fill_volume(volume / "filler"):
            require_condition(wait_until(lambda: shutil.disk_usage(volume).free == 0, 30), "the volume is not full")
            map_concurrently(lambda key: client.send_request("DELETE", f"/bucket/{key}"), keys)
            require_condition(wait_until(list_failed_disks, 30), "the index of node 0 has not failed")
            time.sleep(2)
        has_recovered = wait_until(lambda: not list_failed_disks(), 30)
        (volume / "filler").unlink()
        cluster.wait_until_healthy()
        self.assertTrue(has_recovered, "node 0 has stayed failed, although its objects are deleted")


if __name__ == "__main__":
    unittest.main()
