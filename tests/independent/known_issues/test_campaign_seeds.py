"""Seeds of the scheduling campaign that break a promise. Each run takes up to a minute."""

import os
import pathlib
import re
import tempfile
import unittest

from harness import PROGRAM, expect_failure, require_condition, run_program

CAMPAIGN = PROGRAM.with_name("qos_campaign")
SHIPPED_DIRECTORY = pathlib.Path(__file__).parents[3] / "scenarios"


def generate_scenario(seed, *flags):
    return run_program(CAMPAIGN, *flags, "--seeds", seed, "--print").stdout


class CampaignSeedTest(unittest.TestCase):
    def assert_promise(self, promise, seeds, *flags, profile="realistic"):
        """Fails if any of `seeds` breaks `promise`. An empty `promise` stands for all."""
        result = run_program(CAMPAIGN, "--profile", profile, "--seeds", ",".join(map(str, seeds)), *flags,
                             "--jobs", len(os.sched_getaffinity(0)), check=False)
        require_condition(f"of {len(seeds)} seeds broke a promise, 0 refused" in result.stdout
                          and "FAILED" not in result.stdout and "CRASHED" not in result.stdout,
                          result.stdout + result.stderr)
        lines = [line for line in result.stdout.splitlines() if f"BROKEN {promise}" in line]
        self.assertFalse(lines, "\n".join(lines))

    def assert_no_failure(self, scenario_text, simulator_seeds, failure_text):
        """Any change of timing moves the outcome of one run, so the scenario runs with each of `simulator_seeds`."""
        path = pathlib.Path(self.enterContext(tempfile.TemporaryDirectory(prefix="tierq-known-issue-"))) / "run.toml"
        for seed in simulator_seeds:
            path.write_text(re.sub(r"(?m)^seed = \d+", f"seed = {seed}", scenario_text))
            result = run_program(CAMPAIGN, "--scenario", path, check=False)
            require_condition("of 1 seeds broke a promise, 0 refused" in result.stdout, result.stdout + result.stderr)
            self.assertNotIn(failure_text, result.stdout.splitlines()[0])

    @expect_failure
    def test_contiguous_seeds_keep_every_promise(self):
        self.assert_promise("", range(110_011, 110_020))

    @expect_failure
    def test_repair_keeps_its_floor_on_disks_that_slow_down_fiftyfold(self):
        self.assert_promise("repair_floor", [100_711])

    @expect_failure
    def test_reservations_hold_beside_empty_disks(self):
        self.assert_promise("reservation", [100_886])

    @expect_failure
    def test_weights_hold_while_a_sequencer_loses_most_feedback(self):
        self.assert_promise("weight", [110_049])

    @expect_failure
    def test_a_burst_beyond_the_queue_bound_gets_its_reservation(self):
        self.assert_promise("reservation", [110_237])

    @expect_failure
    def test_large_gets_with_a_short_timeout_get_their_reservation(self):
        self.assert_promise("transfers", [2], "--transfers", "--unannounced-timeouts", profile="stress")

    @expect_failure
    def test_large_puts_with_an_unannounced_timeout_get_their_reservation(self):
        self.assert_promise("transfers", [5], "--transfers", "--unannounced-timeouts", profile="stress")

    @expect_failure
    def test_tiers_are_shed_as_promised_on_devices(self):
        self.assert_promise("degraded", [21], "--devices")

    @expect_failure
    def test_immediate_retries_get_their_reservation(self):
        self.assert_promise("reservation", [571])

    @expect_failure
    def test_a_class_gets_its_share_by_weight(self):
        text = generate_scenario(12, "--profile", "realistic", "--classes")
        self.assert_no_failure(text, range(12, 18), "BROKEN weight ")

    @expect_failure
    def test_tenants_with_classes_get_their_reservations_after_a_gateways_crash(self):
        text = generate_scenario(42, "--profile", "realistic", "--classes")
        self.assert_no_failure(text, range(42, 48), "BROKEN reservation ")

    @expect_failure
    def test_the_status_does_not_flap_beside_the_busiest_disks(self):
        self.assert_no_failure(generate_scenario(12, "--profile", "stress"), range(1, 13),
                               "flapped between ok and degraded for lack of busiest_disks")

    @expect_failure
    def test_the_status_blames_the_network_only_for_an_unserved_reservation(self):
        self.assert_no_failure((SHIPPED_DIRECTORY / "remote-site.toml").read_text(), range(1, 51),
                               "for lack of network, but every reservation was served")


if __name__ == "__main__":
    unittest.main()
