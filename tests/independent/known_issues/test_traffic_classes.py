"""Seeds of the scheduling campaign with traffic classes. Each takes about half a minute."""

import unittest

from harness import PROGRAM, expect_failure, require_condition, run_program


class TrafficClassTest(unittest.TestCase):
    def assert_promise(self, seed, promise):
        result = run_program(PROGRAM.with_name("qos_campaign"), "--profile", "realistic", "--classes", "--seeds", seed,
                             check=False)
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
