"""What the defaults allow a client without a key, and another user of the machine."""

import collections
import subprocess
import unittest

from harness import S3Client, TmpfsTest, expect_failure, map_concurrently, require_condition

UNPRIVILEGED_USER_ID = 65534


class SecurityDefaultsTest(TmpfsTest):
    def setUp(self):
        super().setUp()
        self.cluster = self.start_cluster()
        self.client = self.cluster.add_tenant()

    @expect_failure
    def test_failed_signatures_of_one_address_are_throttled(self):
        client = S3Client(self.client.tenant | {"secret_key": "incorrect"})
        require_condition(client.send_request("GET", "/bucket").status == 403, "the first request did not get 403")
        statuses = collections.Counter(
            map_concurrently(lambda _: client.send_request("GET", "/bucket").status, range(3000)))
        self.assertNotEqual(set(statuses), {403}, f"the statuses of 3,000 connections: {statuses}")

    @expect_failure
    def test_another_local_user_finds_no_secret_key_in_etcd(self):
        result = subprocess.run(
            ["etcdctl", "--endpoints", self.cluster.settings["controller-0"]["etcd"][0], "get", "--prefix", ""],
            capture_output=True, user=UNPRIVILEGED_USER_ID, cwd="/")
        require_condition(result.returncode == 0, result.stderr)
        self.assertFalse(self.client.tenant["secret_key"].encode() in result.stdout, "etcd returns the secret key")


if __name__ == "__main__":
    unittest.main()
