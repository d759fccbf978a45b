"""Rollouts, maintenance and the stop check."""

import signal
import subprocess
import time
import unittest

from harness import TmpfsTest, require_condition, run_nft, wait_until
from load import start_load

# Steps of a rollout's command. `RolloutTest.apply_steps` stops or starts the node, and then deletes the file.
STOP_NODE, START_NODE = (f"touch {path}; while test -e {path}; do sleep 0.05; done"
                         for path in (f"{action}.node-$TIERQ_NODE_ID.$$.step" for action in ("stop", "start")))


class RolloutTest(TmpfsTest):
    def start_racks(self, racks):
        self.cluster = self.create_cluster(len(racks), controller={"groups_per_disk": 16})
        for index, rack in enumerate(racks):
            self.cluster.settings[f"node-{index}"]["rack"] = rack
        self.cluster.start_processes()
        return self.cluster.add_tenant()

    def start_rollout(self, steps, *flags):
        command = self.cluster.make_command("rollout", "--exec", "; ".join(steps), *flags)
        rollout = self.enterContext(subprocess.Popen(command, cwd=self.directory, stdout=subprocess.DEVNULL))
        self.addCleanup(rollout.kill)
        return rollout

    def apply_steps(self):
        for path in self.directory.glob("*.step"):
            action, name, *_ = path.name.split(".")
            if action == "stop" and name in self.cluster.processes:
                self.cluster.stop_process(name)
            elif action == "start" and name not in self.cluster.processes:
                self.cluster.start_process(name)
            path.unlink()

    def apply_steps_until(self, condition, timeout):
        return wait_until(lambda: self.apply_steps() or condition(), timeout)

    def finish_rollout(self, rollout):
        require_condition(self.apply_steps_until(lambda: rollout.poll() is not None, 150), "the rollout does not end")
        return rollout.returncode

    def test_a_resumed_rollout_waits_for_a_running_command(self):
        client = self.start_racks("abcdeedcba")
        steps = ["touch started-$TIERQ_NODE_ID", "until test $TIERQ_NODE_ID != 1 -o -e installed; do sleep 0.1; done",
                 STOP_NODE]
        self.cluster.stop_process("node-0")  # So node 1 is the first.
        time.sleep(3)
        rollout = self.start_rollout(steps, "--by", "rack")
        require_condition(wait_until((self.directory / "started-1").exists, 20), "no command for node 1")
        rollout.send_signal(signal.SIGINT)
        rollout.wait()
        self.cluster.start_process("node-0")
        self.cluster.wait_until_healthy()
        self.start_rollout(steps, "--by", "rack", "--resume")
        self.apply_steps_until((self.directory / "started-0").exists, 10)
        (self.directory / "installed").touch()
        self.apply_steps_until(lambda: False, 3)
        self.assert_no_failures(client.list_failures("PUT", [f"/bucket/{key}" for key in range(16)], bytes(100_000)))

    def test_a_resumed_rollout_repeats_a_command_that_left_its_node_down(self):
        self.start_racks("abcdefghij")
        steps = ["echo $TIERQ_NODE_ID >> calls", STOP_NODE, "test $TIERQ_NODE_ID != 2 -o -e fixed || exit 1",
                 START_NODE]
        flags = ["--by", "node", "--max-downtime", "15s"]
        require_condition(self.finish_rollout(self.start_rollout(steps, *flags)) == 1, "the rollout has not failed")
        (self.directory / "fixed").touch()
        time.sleep(3)
        self.finish_rollout(self.start_rollout(steps, *flags, "--resume"))
        self.assertEqual((self.directory / "calls").read_text().split().count("2"), 2, "the commands for node 2")

    def test_writes_succeed_during_two_concurrent_rollouts(self):
        client = self.start_racks("abcdeabcde")
        load = start_load(self, client, "PUT", ["/bucket/key"], 1, bytes(100_000), period=0.2)

        def make_delay(rack, duration):
            return f"if test $TIERQ_NODE_RACK = {rack}; then sleep {duration}; fi"

        first = self.start_rollout([make_delay("a", 2), STOP_NODE, make_delay("b", 20), START_NODE],
                                   "--by", "rack", "--state-directory", "first")
        time.sleep(1)
        second = self.start_rollout([make_delay("a", 8), STOP_NODE, make_delay("a", 14), START_NODE],
                                    "--by", "rack", "--state-directory", "second")
        require_condition(self.finish_rollout(first) == 0, "the first rollout has failed")
        self.finish_rollout(second)
        load.stop_requests()
        self.assert_no_failures([sample for sample in load.samples if sample.status != 200])


class MaintenanceTest(TmpfsTest):
    def test_objects_are_readable_after_a_passed_stop_check(self):
        cluster = self.start_cluster(22, controller={"scatter_width": 10, "groups_per_disk": 8})
        client = cluster.add_tenant()
        cluster.cut_links(["gateway-0"], ["node-4", "node-6"])
        time.sleep(2)
        paths = client.put_objects("/bucket/object-", 400, 100_000)
        cluster.stop_process("gateway-0")
        run_nft([])
        cluster.start_process("gateway-0")
        time.sleep(15)
        cluster.wait_until_healthy()
        node_ids = [0, 2, 1, 3]  # Two of each cell.
        require_condition(wait_until(lambda: not cluster.run_command("node", "ok-to-stop", *node_ids,
                                                                     check=False).returncode, 60), "no stop is allowed")
        for node_id in node_ids:
            cluster.run_command("node", "maintenance", node_id)
        cluster.kill_processes(f"node-{node_id}" for node_id in node_ids)
        time.sleep(10)
        self.assert_no_failures(client.list_failures("GET", paths, fields={"x-tierq-timeout-ms": "8000"}))

    def test_the_maximum_downtime_holds_across_restarts_of_the_controllers(self):
        max_downtime, tolerance = 30, 8
        cluster = self.start_cluster(11, controller_count=3, controller={"out_timeout": "4s"})
        cluster.run_command("node", "maintenance", 0, "--max-downtime", f"{max_downtime}s")
        cluster.kill_processes(["node-0"])
        start_time = time.monotonic()
        time.sleep(15)
        for name in cluster.list_names("controller"):
            cluster.restart_process(name)
            cluster.wait_until_ready(name)
            time.sleep(1)
        wait_until(lambda: cluster.query_json("node", "list")[0]["state"] == "out", 90)
        self.assertLess(time.monotonic() - start_time, max_downtime + tolerance, "the seconds until node 0 is out")


if __name__ == "__main__":
    unittest.main()
