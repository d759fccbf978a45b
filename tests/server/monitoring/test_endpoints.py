"""The health endpoints, the metrics and the monitoring commands of a running cluster."""
import http.client
import json
import os
import pathlib
import pty
import re
import ssl
import subprocess
import unittest

from loaded_cluster import PROGRAM, LoadedClusterTest, fetch_url, wait_until

SOURCE_DIRECTORY = pathlib.Path(__file__).parents[3]
PROMISES = {"saved", "answered", "reservation", "limit", "repair_floor", "degraded", "weight", "overload"}


class EndpointsTest(LoadedClusterTest):
    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        cls.urls = {name: process["monitoring_url"] for name, process in cls.processes.items() if "etcd" not in name}
        wait_until(lambda: cls.read_json("tenant", "show", "capped")["throttle"]["cause"] == "limit")

    def fetch_all_metrics(self):
        urls = [self.urls[name] + "/metrics" for name in ("node-0", "gateway-0", "controller-0")]
        return [fetch_url(url, self.token)[1] for url in [*urls, self.urls["controller-0"] + "/metrics/tenants"]]

    def start_follower(self, monitoring_settings):
        """Starts a second controller. Returns its process and its monitoring address."""
        directory = self.directory / "controller-0"
        config = re.sub(r'(?m)^listen = ".*"', 'listen = "127.0.0.1:0"', (directory / "config.toml").read_text())
        (directory / "follower.toml").write_text(config.replace("[monitoring]", f"[monitoring]\n{monitoring_settings}"))
        follower = self.enterContext(subprocess.Popen([PROGRAM, "controller", "--config", directory / "follower.toml"],
                                                      stderr=subprocess.PIPE, text=True))
        self.addCleanup(follower.kill)
        return follower, next(line.split()[-1] for line in follower.stderr if "monitoring is served on" in line)

    def test_every_process_is_live_and_ready(self):
        for url in self.urls.values():
            for path in ("/healthz", "/readyz"):
                wait_until(lambda: fetch_url(url + path) == (200, "ok\n"))
        self.assertEqual(fetch_url(self.urls["node-0"] + "/api/overview")[0], 404)
        self.assertEqual(fetch_url(self.urls["node-0"] + "/healthz", method="POST")[0], 405)

    def test_metrics_pass_the_linter_and_reflect_the_load(self):
        node, gateway, controller, tenants = texts = self.fetch_all_metrics()
        for text in texts:
            subprocess.run(["promtool", "check", "metrics"], input=text, text=True, check=True)
        self.assertRegex(gateway, r'tierq_gateway_requests_total{outcome="ok"} [1-9]')
        self.assertRegex(gateway, r'operation_duration_seconds_count{class="gold",operation="read"} [1-9]')
        self.assertIn('tierq_cluster_reservation_units_per_second{class="gold"} 2000\n', controller)
        self.assertIn('tierq_tenant_throttled{tenant="capped",cause="limit"} 1\n', tenants)
        self.assertNotIn("tenant=", node + gateway + controller)
        self.assertNotIn("disk=", tenants)

    def test_alerts_use_exported_metrics_and_are_tested_and_documented(self):
        rules = (SOURCE_DIRECTORY / "monitoring/alerts.yml").read_text()
        tests = (SOURCE_DIRECTORY / "tests/server/monitoring/alerts_test.yml").read_text()
        manual = (SOURCE_DIRECTORY / "docs/operators/monitoring.md").read_text()
        exported = set(re.findall(r"^# TYPE (\w+)", "".join(self.fetch_all_metrics()), re.MULTILINE))
        self.assertEqual(set(re.findall(r"(?<!:)tierq_\w+", rules)) - exported, set())
        self.assertEqual({name for name in exported if name.removeprefix("tierq_") not in manual}, set())
        self.assertEqual(set(re.findall(r"promise: (\w+)", rules)), PROMISES)
        alerts = set(re.findall(r"alert: (\w+)", rules))
        self.assertEqual(alerts, set(re.findall(r"alertname: (\w+)\n +exp_alerts", tests)))
        self.assertEqual(alerts, set(re.findall(r"^### (Tierq\w+)", manual, re.MULTILINE)))

    def test_tenants_need_a_token_that_is_never_logged(self):
        cluster_secret = (self.directory / "state/secret").read_text().strip()
        for path in ("/metrics/tenants", "/api/overview"):
            for token in (None, "", self.token[:-1], cluster_secret):
                self.assertEqual(fetch_url(self.urls["controller-0"] + path, token)[0], 401)
        for query in ("sort=size", "count=10001", "filter=%zz", "unknown=1"):
            self.assertEqual(fetch_url(f"{self.urls['controller-0']}/api/overview?{query}", self.token)[0], 400)
        self.assertIn("Dashboard: " + self.urls["controller-0"], self.startup_output)
        self.assertNotIn(self.token, self.startup_output + (self.directory / "controller-0/log").read_text())

    def test_follower_serves_the_overview_for_a_token_that_cannot_administer(self):
        directory = self.directory / "controller-0"
        subprocess.run([PROGRAM, "secret", "generate", directory / "token"], check=True, capture_output=True)
        token = (directory / "token").read_text().strip()
        follower, address = self.start_follower('token_file = "token"')
        url = f"http://{address}"
        wait_until(lambda: fetch_url(url + "/readyz")[0] == 200)
        overview = json.loads(fetch_url(url + "/api/overview?filter=app&count=1", token)[1])
        self.assertEqual([tenant["name"] for tenant in overview["tenants"]], ["capped"])
        self.assertIn("tierq_controller_leader 0\n", fetch_url(url + "/metrics")[1])
        self.assertEqual(fetch_url(url + "/metrics/tenants", token), (200, ""))
        leader = overview["status"]["leader"]
        command = [PROGRAM, "status", "--controllers", leader, "--token-file", directory / "token"]
        self.assertEqual(subprocess.run(command, capture_output=True).returncode, 1)
        follower.terminate()
        self.assertEqual(follower.wait(), 0)

    def test_listener_with_a_certificate_serves_https_only(self):
        certificate, key = self.directory / "monitoring.pem", self.directory / "monitoring.key"
        subprocess.run(["openssl", "req", "-x509", "-noenc", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256",
                        "-subj", "/CN=monitoring", "-addext", "subjectAltName=IP:127.0.0.1",
                        "-out", certificate, "-keyout", key], check=True, capture_output=True)
        follower, address = self.start_follower(f'tls_certificate_file = "{certificate}"\ntls_key_file = "{key}"')
        url = f"https://{address}"
        wait_until(lambda: fetch_url(url + "/readyz", ca_file=certificate)[0] == 200)
        self.assertRaises(ssl.SSLCertVerificationError, fetch_url, url + "/healthz")
        self.assertRaises((ConnectionError, http.client.BadStatusLine), fetch_url, f"http://{address}/healthz")
        self.assertIn("tierq_controller_leader 0\n", fetch_url(url + "/metrics", ca_file=certificate)[1])
        self.assertEqual(fetch_url(url + "/", ca_file=certificate), fetch_url(self.urls["controller-0"] + "/"))
        self.assertEqual(fetch_url(url + "/api/overview", ca_file=certificate)[0], 401)
        self.assertIn("capped", fetch_url(url + "/api/overview", self.token, ca_file=certificate)[1])
        follower.terminate()
        self.assertEqual(follower.wait(), 0)

    def test_commands_explain_the_throttling(self):
        self.assertRegex(self.run_tierq("tenant", "show", "capped").stdout, r"throttle +limit: .* 20 units/s")
        self.assertGreaterEqual(self.read_json("tenant", "show", "capped")["credit_units"], 0)
        self.assertRegex(self.run_tierq("top", "--sort", "THROTTLE").stdout, r"THROTTLE\ncapped +bronze .* limit\n")
        lines = self.run_tierq("top", "--json", "--iterations", "2", "--interval", "100ms", "--filter", "web").stdout
        self.assertEqual([json.loads(line)["tenants"][0]["name"] for line in lines.splitlines()], ["web", "web"])
        self.assertEqual(self.run_tierq("top", "--interval", "0s", check=False).returncode, 2)
        wait_until(lambda: self.run_tierq("status", "--check", check=False).returncode == 0)

    def test_top_redraws_a_terminal_until_it_is_ended(self):
        primary, secondary = pty.openpty()
        command = [PROGRAM, "top", "--interval", "100ms", "--directory", self.directory]
        top = self.enterContext(subprocess.Popen(command, stdout=secondary))
        self.addCleanup(top.kill)
        os.close(secondary)
        output = b""
        while output.count(b"\x1b[H") < 3:
            output += os.read(primary, 4096)
        self.assertIn(b"capped", output)
        self.assertIsNone(top.poll())


if __name__ == "__main__":
    unittest.main()
