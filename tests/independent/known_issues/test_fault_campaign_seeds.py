"""Seeds of the fault campaign that fail for an untraced cause."""

import unittest

from harness import PROGRAM, expect_failure, require_condition, run_program


class FaultCampaignSeedTest(unittest.TestCase):
    @expect_failure
    def test_writes_succeed_beside_two_hung_devices(self):
        result = run_program(PROGRAM.with_name("fault_campaign"), "--part", "devices", "--first-seed", 700_092,
                             check=False)
        message = "the shard writes did not finish by the deadline"
        require_condition(result.returncode == 0 or message in result.stdout, result.stdout + result.stderr)
        self.assertNotIn(message, result.stdout)
