"""A node whose volume hangs or is full."""

import os
import pathlib
import re
import unittest

from harness import MIB, KnownIssueTest, expect_failure, map_concurrently, require_condition, run_program, wait_until


def get_anonymous_bytes(process):
    return 1024 * int(re.search(r"RssAnon:\s*(\d+)", pathlib.Path(f"/proc/{process.pid}/status").read_text())[1])


def get_free_bytes(path):
    usage = os.statvfs(path)
    return usage.f_bavail * usage.f_frsize


class VolumeTest(KnownIssueTest):
    @expect_failure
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

    @expect_failure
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


if __name__ == "__main__":
    unittest.main()
