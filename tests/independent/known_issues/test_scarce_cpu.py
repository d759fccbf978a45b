"""Scenarios on real processes that lack CPU time. Each runs on a fixed number of the machine's CPUs."""

import json
import os
import pathlib
import subprocess
import sys
import unittest

from harness import PROGRAM, KnownIssueTest, expect_failure, require_condition, run_program

SHIPPED_DIRECTORY = pathlib.Path(__file__).parents[3] / "scenarios"


class ScarceCpuTest(KnownIssueTest):
    def make_affinity_prefix(self, cpu_count):
        cpus = sorted(os.sched_getaffinity(0))
        if len(cpus) < cpu_count:
            self.skipTest(f"needs {cpu_count} CPUs")
        return ["taskset", "--cpu-list", ",".join(map(str, cpus[-cpu_count:]))]

    def start_spinning_processes(self, prefix, process_count):
        for _ in range(process_count):
            process = self.enterContext(subprocess.Popen([*prefix, sys.executable, "-c", "while True: pass"]))
            self.addCleanup(process.kill)

    def check_scenario(self, prefix, scenario_path):
        result = run_program(*prefix, PROGRAM, "bench", scenario_path, "--settle-timeout", "5s",
                             "--out", self.directory, check=False)
        require_condition(result.returncode in (0, 1), result.stderr)
        self.assert_reservations_held(self.directory / "report.json")

    def assert_reservations_held(self, report_path):
        verdict = json.loads(report_path.read_text())["promises"]["reservation"]
        require_condition(verdict["status"] != "not_exercised", verdict["message"])
        self.assertEqual(verdict["status"], "held", verdict["message"])

    @expect_failure
    def test_reservations_hold_with_19_nodes_per_core(self):
        # A quarter of node-loss-600.toml, on a quarter of its 32 cores.
        text = (SHIPPED_DIRECTORY / "node-loss-600.toml").read_text()
        for key, value in [("nodes", 600), ("count", 1000), ("keys", 45000), ("keys", 35000), ("keys", 20000)]:
            require_condition(f"{key} = {value}\n" in text, f"node-loss-600.toml lacks {key} = {value}")
            text = text.replace(f"{key} = {value}\n", f"{key} = {value // 4}\n")
        path = self.directory / "node-loss-150.toml"
        path.write_text(text.replace("gateways = 5", "gateways = 2"))
        self.check_scenario(self.make_affinity_prefix(8), path)

    @expect_failure
    def test_reservations_hold_on_devices_beside_busy_programs(self):
        prefix = self.make_affinity_prefix(2)
        self.start_spinning_processes(prefix, 8)
        self.check_scenario(prefix, SHIPPED_DIRECTORY / "devices.toml")

    @expect_failure
    def test_the_demo_keeps_its_reservations_beside_programs_that_start_later(self):
        prefix = self.make_affinity_prefix(2)
        demo = self.enterContext(subprocess.Popen([*prefix, PROGRAM, "demo", "--out", self.directory],
                                                  stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True))
        self.addCleanup(demo.terminate)
        require_condition(any(" of 30 s" in line for line in demo.stdout), "the load has not started")
        self.start_spinning_processes(prefix, 32)
        require_condition(any(line.startswith("Report:") for line in demo.stdout), "the run of tierq has no report")
        self.assert_reservations_held(self.directory / "tierq/report.json")


if __name__ == "__main__":
    unittest.main()
