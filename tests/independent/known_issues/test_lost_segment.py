"""Files that are lost under a running node."""

import unittest

from harness import KIB, KnownIssueTest, wait_until


class LostSegmentTest(KnownIssueTest):
    def test_a_running_node_rebuilds_a_deleted_segment_that_nothing_reads(self):
        cluster = self.create_cluster(node_count=9)
        cluster.start_processes()
        client = cluster.add_tenant()
        for index in range(20):
            client.put_object(f"key-{index}", b"x" * 600 * KIB)
        cluster.wait_until_healthy()
        directory = cluster.get_data_directory("node-0")
        for path in directory.glob("*/*.shards"):
            path.unlink()

        def has_all_shards():
            return sum(path.stat().st_size for path in directory.glob("*/*.shards")) >= 20 * 100 * KIB

        self.assertTrue(wait_until(has_all_shards, 30), "the shards are not rebuilt after 30 s")
        cluster.wait_until_healthy()


if __name__ == "__main__":
    unittest.main()
