"""Seeds of the scheduling campaign that break a promise. Each run takes up to a minute."""

import os
import unittest

from harness import PROGRAM, expect_failure, require_condition, run_program

CAMPAIGN = PROGRAM.with_name("qos_campaign")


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


if __name__ == "__main__":
    unittest.main()
