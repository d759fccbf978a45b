"""A node whose volume hangs or is full."""

import collections
import concurrent.futures
import os
import pathlib
import re
import time
import unittest

from harness import MIB, KnownIssueTest, map_concurrently, require_condition, run_program, wait_until


def get_anonymous_bytes(process):
    return 1024 * int(re.search(r"RssAnon:\s*(\d+)", pathlib.Path(f"/proc/{process.pid}/status").read_text())[1])


def get_free_bytes(path):
    usage = os.statvfs(path)
    return usage.f_bavail * usage.f_frsize


def evict_values(data_directory):
    """Empties the page cache of the logs, as on a node that stores more than its memory holds."""
    for path in data_directory.glob("*/*.shards"):
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


class VolumeTest(KnownIssueTest):
    def test_reads_use_other_shards_while_one_device_hangs(self):
        key_count = 60
        fault_path = self.directory / "fault"
        self.mount_volume("node-0", 1024 * MIB, fault_path)
        cluster = self.create_cluster(node_count=11)
        cluster.update_settings("node", {"disks_per_node": 12})
        cluster.start_processes()
        client = cluster.add_tenant()
        map_concurrently(lambda index: client.put_object(f"key-{index}", os.urandom(70_000)), range(key_count))
        evict_values(cluster.get_data_directory("node-0"))
        fault_path.touch()
        self.addCleanup(fault_path.unlink)
        with concurrent.futures.ThreadPoolExecutor(600) as pool:
            responses = []
            for index in range(3000):
                responses.append(pool.submit(client.send_request, "GET", f"/bucket/key-{index % key_count}"))
                time.sleep(0.01)
        self.assertEqual(collections.Counter(response.result().status for response in responses), {200: 3000})

    def test_memory_is_bounded_while_writes_hang(self):
        volume = self.mount_volume("node-0", 1024 * MIB)
        cluster = self.create_cluster()
        cluster.update_settings("node", {"collection_delay": "1s"})
        cluster.start_processes()
        client = cluster.add_tenant()
        initial_bytes = get_anonymous_bytes(cluster.processes["node-0"])
        run_program("fsfreeze", "--freeze", volume)
        self.addCleanup(run_program, "fsfreeze", "--unfreeze", volume)
        body = os.urandom(1_500_000)
        map_concurrently(lambda index: client.put_object(f"key-{index % 50}", body), range(2000), 4)
        growth = get_anonymous_bytes(cluster.processes["node-0"]) - initial_bytes
        self.assertLess(growth // MIB, 150, "the growth of node 0 in MiB")

    def test_a_full_node_keeps_its_reserve(self):
        reserve = 64 * MIB
        volume = self.mount_volume("node-0", 300 * MIB)
        cluster = self.create_cluster()
        cluster.update_settings("node", {"disk.simulate": False, "min_free_space": f"{reserve // MIB}MiB"})
        cluster.start_processes()
        client = cluster.add_tenant()
        run_program("fallocate", "--length", get_free_bytes(volume) - reserve + MIB, volume / "filler")
        require_condition(wait_until(lambda: cluster.query_json("status")["full_disks"], 30), "no disk is full")
        for _ in range(36):
            map_concurrently(lambda _: client.put_object(os.urandom(500).hex(), b"content"), range(1000))
            self.assertGreater(get_free_bytes(volume), reserve // 8, "the free bytes of node 0")

    def test_a_new_node_waits_for_the_space_to_create_its_directory(self):
        volume = self.mount_volume("node-0", 600 * MIB)
        cluster = self.create_cluster()
        run_program("dd", "if=/dev/zero", f"of={volume / 'filler'}", "bs=4096", "conv=fsync", check=False)
        run_program("mkdir", *(volume / f"filler-{index}" for index in range(500)), check=False)
        for name in cluster.flags | cluster.settings:
            cluster.start_process(name)
        has_exited = wait_until(lambda: cluster.processes["node-0"].poll() is not None, 3)
        require_condition(not cluster.get_data_directory("node-0").exists(), "the volume is not full")
        self.assertFalse(has_exited, (self.directory / "node-0.log").read_text().splitlines()[-1])
        (volume / "filler").unlink()
        cluster.wait_until_healthy()

    def test_a_node_starts_on_a_full_volume(self):
        volume = self.mount_volume("node-0", 600 * MIB)
        cluster = self.create_cluster()
        cluster.start_processes()
        cluster.add_tenant().put_object("key", bytes(MIB))
        cluster.stop_process("node-0")
        run_program("dd", "if=/dev/zero", f"of={volume / 'filler'}", "bs=4096", check=False)
        require_condition(get_free_bytes(volume) < MIB, "the volume is not full")
        cluster.start_process("node-0")
        has_exited = wait_until(lambda: cluster.processes["node-0"].poll() is not None, 20)
        self.assertFalse(has_exited, (self.directory / "node-0.log").read_text().splitlines()[-1])
        (volume / "filler").unlink()
        cluster.wait_until_healthy()


if __name__ == "__main__":
    unittest.main()
