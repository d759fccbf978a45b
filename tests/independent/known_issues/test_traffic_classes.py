"""Scenarios of the scheduling campaign with traffic classes. Each run takes about half a minute."""

import pathlib
import re
import tempfile
import unittest

from harness import PROGRAM, expect_failure, require_condition, run_program

CAMPAIGN = PROGRAM.with_name("qos_campaign")


class TrafficClassTest(unittest.TestCase):
    def assert_promise(self, scenario_seed, promise):
        """Any change of timing moves the outcome of one run, so the scenario runs with up to six simulator seeds."""
        text = run_program(CAMPAIGN, "--profile", "realistic", "--classes", "--seeds", scenario_seed, "--print").stdout
        path = pathlib.Path(self.enterContext(tempfile.TemporaryDirectory(prefix="tierq-known-issue-"))) / "run.toml"
        for seed in range(scenario_seed, scenario_seed + 6):
            path.write_text(re.sub(r"^seed = \d+", f"seed = {seed}", text))
            result = run_program(CAMPAIGN, "--scenario", path, check=False)
            require_condition("of 1 seeds broke a promise, 0 refused" in result.stdout, result.stdout + result.stderr)
            self.assertNotIn(f"BROKEN {promise} ", result.stdout.splitlines()[0])

    @expect_failure
    def test_a_class_gets_its_share_by_weight(self):
        self.assert_promise(12, "weight")

    @expect_failure
    def test_tenants_with_classes_get_their_reservations_after_a_gateways_crash(self):
        self.assert_promise(42, "reservation")


if __name__ == "__main__":
    unittest.main()
