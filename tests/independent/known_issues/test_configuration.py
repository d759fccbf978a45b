"""Large tenant files, and the check of configuration files."""

import pathlib
import re
import subprocess
import time
import unittest

from harness import HOST, KIB, PROGRAM, TmpfsTest, expect_failure, map_concurrently, run_program


class ConfigurationTest(TmpfsTest):
    def write_tenant_file(self, indices, class_count, settings=""):
        classes = "".join(f'[[tenant.class]]\nname = "class-{index}"\n' for index in range(class_count))
        path = self.directory / "tenants.toml"
        path.write_text("".join(f'[[tenant]]\nname = "tenant-{index}"\n{settings}\n{classes}' for index in indices))
        return path

    def test_a_tenant_file_applies_to_tenants_with_many_keys(self):
        cluster = self.start_cluster()
        cluster.run_command("tenant", "apply", self.write_tenant_file(range(32), 4))
        map_concurrently(lambda index: cluster.run_command("tenant", "key", "add", f"tenant-{index % 32}", "--bucket",
                                                           "bucket", "--prefix", "p" * 1000), range(3200), 32)
        self.assert_command_succeeds(cluster, "tenant", "apply", self.write_tenant_file(range(32), 4, "weight = 2"))

    def test_a_tenant_file_can_have_14000_tenants_with_classes(self):
        path = self.write_tenant_file(range(14_000), 4)
        self.assert_command_succeeds(self.start_cluster(), "tenant", "apply", path, "--timeout", "60s")

    def measure_gateway_mib(self):
        """Returns the resident memory of an idle gateway with eight threads and 65,000 tenants."""
        cluster = self.start_cluster(node={"disks_per_node": 12}, gateway={"threads": 8})
        for first in range(0, 65_000, 5000):
            path = self.write_tenant_file(range(first, first + 5000), 0, 'limit = 200\nquota = "1GiB"')
            cluster.run_command("tenant", "apply", path, "--timeout", "60s")
        time.sleep(15)
        status = pathlib.Path(f"/proc/{cluster.processes['gateway-0'].pid}/status").read_text()
        return int(re.search(r"VmRSS:\s*(\d+)", status)[1]) // KIB

    def test_a_gateway_with_65000_tenants_stays_within_its_memory_bound(self):
        self.assertLess(self.measure_gateway_mib(), 1024 + 256, "the resident MiB")

    @expect_failure
    def test_idle_tenants_take_no_memory_in_each_gateway_thread(self):
        self.assertLess(self.measure_gateway_mib(), 256, "the resident MiB")

    def test_the_config_check_reports_an_expired_certificate(self):
        new_key = "openssl req -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc"
        subprocess.run(["sh", "-ec", f"""umask 077
            {new_key} -x509 -days 3650 -subj /CN=ca -keyout ca.key -out ca.pem
            {new_key} -subj /CN={HOST} -keyout host.key -out host.csr -addext subjectAltName=IP:{HOST}
            openssl x509 -req -in host.csr -copy_extensions copy -CA ca.pem -CAkey ca.key -days -1 -out host.pem"""],
                       cwd=self.directory, check=True, capture_output=True)
        cluster = self.create_cluster(
            controller={"tls": {"ca_file": "ca.pem", "certificate_file": "host.pem", "key_file": "host.key"}})
        cluster.start_process("etcd-0")
        result = run_program(PROGRAM, "config", "check", "controller", cluster.write_config("controller-0"),
                             check=False)
        self.assertIn("expire", result.stderr, result.stdout)


if __name__ == "__main__":
    unittest.main()
