"""An upgrade from 0.6.0 in which only the controller runs this release yet."""

import os
import time
import unittest

from harness import PROGRAM, TmpfsTest, expect_failure, require_condition


@unittest.skipUnless(os.environ.get("TIERQ_0_6_0"), "needs $TIERQ_0_6_0")
class OldProcessTest(TmpfsTest):
    def assert_no_stale_read(self, data_path_program):
        """Six nodes are cut off with gateway 1 and replaced. Gateway 0 then overwrites an object."""
        cluster = self.create_cluster(gateway_count=2, controller={"groups_per_disk": 4, "out_timeout": "3s"})
        cluster.program = os.environ["TIERQ_0_6_0"]
        del cluster.node_defaults["reserved_space"]
        for name in cluster.list_names("node"):
            del cluster.settings[name]["reserved_space"]
        cluster.start_processes()
        client = cluster.add_tenant()
        client.put_object("key", b"old")
        cluster.program = PROGRAM
        cluster.restart_process("controller-0")
        cluster.wait_until_healthy()
        cluster.program = data_path_program
        for name in cluster.list_names("node") + cluster.list_names("gateway"):
            cluster.restart_process(name)
            cluster.wait_until_ready(name)
            cluster.wait_until_healthy()
        client.require_success("GET", "/bucket/key", gateway=1)

        old_side = ["gateway-1"] + [f"node-{index}" for index in range(6)]
        for index in range(6):
            cluster.define_node(10 + index)["id"] = index
        new_side = [name for name in cluster.settings if name not in old_side]
        cluster.partition_processes(old_side, new_side)
        time.sleep(7)
        for index in range(6):
            cluster.start_process(f"node-{10 + index}", "--empty-disk")
        client.require_success("PUT", "/bucket/key", b"new")
        require_condition(client.send_request("GET", "/bucket/key").body == b"new", "gateway 0 lacks the new value")
        self.assertNotEqual(client.send_request("GET", "/bucket/key", gateway=1).body, b"old")

    def test_upgraded_nodes_and_gateways_serve_no_stale_read(self):
        self.assert_no_stale_read(PROGRAM)

    @expect_failure
    def test_nodes_and_gateways_of_0_6_0_serve_no_stale_read(self):
        self.assert_no_stale_read(os.environ["TIERQ_0_6_0"])


if __name__ == "__main__":
    unittest.main()
