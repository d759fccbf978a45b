"""Scenarios that are too slow for CI, or that break their promise by a small margin or with only some seeds."""

import json
import pathlib
import tempfile
import unittest

from harness import PROGRAM, expect_failure, require_condition, run_program

SCENARIO_DIRECTORY = pathlib.Path(__file__).with_name("scenarios")


class ScenarioTest(unittest.TestCase):
    def run_scenario(self, name, seed=1):
        """Runs the scenario in the simulator, and returns its report."""
        directory = pathlib.Path(self.enterContext(tempfile.TemporaryDirectory(prefix="tierq-known-issue-")))
        path = directory / f"{name}.toml"
        path.write_text(f"seed = {seed}\n" + (SCENARIO_DIRECTORY / path.name).read_text())
        result = run_program(PROGRAM, "bench", path, "--runtime", "sim", "--settle-timeout", "5s",
                             "--out", directory, check=False)
        require_condition(result.returncode in (0, 1), result.stderr)
        return json.loads((directory / "report.json").read_text())

    def assert_promise(self, name, promise, seed_count=5, min_margin=-1):
        """A margin below `min_margin` is an error, not the expected failure."""
        for seed in range(1, seed_count + 1):
            verdict = self.run_scenario(name, seed)["promises"][promise]
            message = f"{name}, seed {seed}, margin {verdict.get('margin')}: {verdict['message']}"
            require_condition(verdict["status"] != "not_exercised", message)
            require_condition((verdict.get("margin") or 0) >= min_margin, message)
            self.assertEqual(verdict["status"], "held", message)

    def test_the_queues_keep_their_bound_after_a_pause_of_all_gateways(self):
        self.assert_promise("gateway-pause", "overload", seed_count=2)

    @expect_failure
    def test_early_releases_leave_quota_for_the_reservation(self):
        self.assert_promise("full-quota", "reservation", min_margin=-0.7)

    @expect_failure
    def test_a_tenant_with_a_short_timeout_gets_its_reservation(self):
        self.assert_promise("short-timeout", "reservation", min_margin=-0.2)

    @expect_failure
    def test_tiny_tenants_get_their_reservations_with_lossy_feedback(self):
        self.assert_promise("lossy-feedback", "reservation")

    @expect_failure
    def test_weights_hold_with_lossy_feedback(self):
        self.assert_promise("lossy-feedback", "weight", min_margin=-10)

    @expect_failure
    def test_tenants_that_start_at_once_get_their_reservations(self):
        self.assert_promise("simultaneous-start", "reservation")

    @expect_failure
    def test_a_tier_is_shed_only_after_the_earlier_classes(self):
        self.assert_promise("shedding-order", "degraded", min_margin=-1.5)

    @expect_failure
    def test_goodput_returns_after_a_pause_on_saturated_cores(self):
        self.assert_promise("pause-on-saturated-cores", "overload")

    @expect_failure
    def test_the_queues_keep_their_bound_in_the_repair_of_a_saturated_cluster(self):
        verdict = self.run_scenario("saturation-during-repair")["promises"]["overload"]
        self.assertNotEqual(verdict["status"], "broken", verdict["message"])  # Only a pause makes it "held".

    @expect_failure
    def test_a_repair_on_slow_disks_raises_the_p99_by_at_most_30_percent(self):
        latencies = self.run_scenario("tail-during-repair")["stripe_read_ms"]
        self.assertLessEqual(latencies["during_repair"]["p99"], 1.3 * latencies["before_fault"]["p99"])


if __name__ == "__main__":
    unittest.main()
