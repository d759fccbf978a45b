"""A node that has lost its index, but not its disk."""

import pathlib
import re
import shutil
import time
import unittest

from harness import KIB, TmpfsTest, expect_failure, require_condition


class LostIndexTest(TmpfsTest):
    def restart_node(self, cluster, *flags):
        """Returns the bytes that node 0 has read by the time that it is ready."""
        cluster.start_process("node-0", *flags)
        cluster.wait_until_ready("node-0")
        counters = pathlib.Path(f"/proc/{cluster.processes['node-0'].pid}/io").read_text()
        return int(re.search(r"rchar: (\d+)", counters)[1])

    @expect_failure
    def test_a_node_without_its_index_starts_without_reading_its_shards(self):
        cluster = self.create_cluster()
        index_directory, disk_directory = self.directory / "index", self.directory / "disk"
        for directory in (index_directory, disk_directory):
            directory.mkdir()
        settings = cluster.settings["node-0"]
        del settings["data_directory"], settings["disks_per_node"]
        settings.update(index_directory=str(index_directory), disk=[{"path": str(disk_directory)}])
        cluster.start_processes()
        cluster.add_tenant().put_objects("/bucket/", 200, 1200 * KIB)
        shard_bytes = 200 * 200 * KIB
        time.sleep(3)
        cluster.stop_process("node-0")
        read_bytes = self.restart_node(cluster)
        require_condition(read_bytes < shard_bytes / 2, f"a start with the index has read {read_bytes} bytes")
        cluster.stop_process("node-0")
        shutil.rmtree(index_directory)
        index_directory.mkdir()
        self.assertLess(self.restart_node(cluster, "--empty-disk"), shard_bytes / 2, "the bytes read by the start")


if __name__ == "__main__":
    unittest.main()
