"""The operator's commands."""

import unittest

from harness import KnownIssueTest, require_condition, wait_until


class CommandTest(KnownIssueTest):
    def test_an_unchanged_tenant_file_keeps_its_rates_during_an_outage(self):
        cluster = self.create_cluster(node_count=12)
        cluster.start_processes()
        path = self.directory / "tenants.toml"
        path.write_text('[[tenant]]\nname = "web"\nreservation = "10%"\n')

        def apply_file():
            cluster.run_command("tenant", "apply", path)
            return cluster.query_json("tenant", "list")[0]["reservation"]

        reservation = apply_file()
        cluster.stop_process("node-0")
        cluster.stop_process("node-1")
        require_condition(wait_until(lambda: cluster.query_json("status")["nodes"]["up"] == 10, 30), "no node is down")
        self.assertAlmostEqual(apply_file(), reservation, delta=0.05 * reservation)


if __name__ == "__main__":
    unittest.main()
