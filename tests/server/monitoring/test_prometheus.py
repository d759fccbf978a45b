"""Prometheus, with the shipped config, scrapes a controller that has the [monitoring] table of the packaged example."""
import json
import pathlib
import re
import shutil
import socket
import subprocess
import tomllib
import unittest
import urllib.parse

from loaded_cluster import PROGRAM, LoadedClusterTest, fetch_url, wait_until

SOURCE_DIRECTORY = pathlib.Path(__file__).parents[3]


def read_monitoring_table(role):
    return tomllib.loads((SOURCE_DIRECTORY / f"packaging/examples/{role}.toml").read_text())["monitoring"]


class PrometheusTest(LoadedClusterTest):
    def get_address(self, process_id):
        return urllib.parse.urlsplit(self.processes[process_id]["monitoring_url"]).netloc

    def start_process(self, *command):
        process = self.enterContext(subprocess.Popen(command))
        self.addCleanup(process.kill)

    def start_packaged_controller(self):
        """Replaces the cluster's controller by one with the example's table and the files that it names."""
        directory = self.directory / "controller-0"
        table = read_monitoring_table("controller") | {"listen": self.get_address("controller-0")}
        new_key = ["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-noenc"]
        for arguments in (
                ["-subj", "/CN=tierq-ca", "-keyout", "ca.key", "-out", "ca.pem"],
                ["-subj", "/CN=127.0.0.1", "-CA", "ca.pem", "-CAkey", "ca.key", "-keyout", table["tls_key_file"],
                 "-out", table["tls_certificate_file"], "-addext", "subjectAltName=IP:127.0.0.1",
                 "-addext", "basicConstraints=CA:FALSE"]):
            subprocess.run(new_key + arguments, cwd=directory, check=True, stderr=subprocess.DEVNULL)
        subprocess.run([PROGRAM, "secret", "generate", directory / table["token_file"]], check=True)
        shutil.copy(directory / "ca.pem", self.directory / "tierq-ca.pem")
        shutil.copy(directory / table["token_file"], self.directory / "tierq-monitoring-token")

        text = re.sub(r"\[monitoring\]\n(\w.*\n)*", "", (directory / "config.toml").read_text())
        settings = "".join(f"{key} = {json.dumps(value)}\n" for key, value in table.items())
        (directory / "packaged.toml").write_text(f"{text}\n[monitoring]\n{settings}")
        self.stop_process("controller-0")
        self.start_process(PROGRAM, "controller", "--config", directory / "packaged.toml")

    def start_prometheus(self):
        """Only the addresses and the intervals differ from the shipped file. Returns the URL of the API."""
        text = (SOURCE_DIRECTORY / "monitoring/prometheus.yml").read_text().replace("15s", "1s")
        for role in ("controller", "node", "gateway"):
            address = re.escape(read_monitoring_table(role)["listen"])
            text, count = re.subn(rf'targets: \["{address}".*', f'targets: ["{self.get_address(role + "-0")}"]', text)
            self.assertEqual(count, 1, role)
        self.assertNotIn("10.0.", text)
        (self.directory / "prometheus.yml").write_text(text)
        shutil.copy(SOURCE_DIRECTORY / "monitoring/alerts.yml", self.directory)
        with socket.create_server(("127.0.0.1", 0)) as listener:
            address = f"127.0.0.1:{listener.getsockname()[1]}"
        self.start_process("prometheus", f"--config.file={self.directory / 'prometheus.yml'}",
                           f"--storage.tsdb.path={self.directory / 'tsdb'}", f"--web.listen-address={address}",
                           "--log.level=warn")
        return f"http://{address}/api/v1/"

    def query_values(self, expression):
        try:
            status, body = fetch_url(self.api_url + "query?" + urllib.parse.urlencode({"query": expression}))
        except ConnectionError:
            return []
        return [float(series["value"][1]) for series in json.loads(body)["data"]["result"]] if status == 200 else []

    def test_scrapes_every_job_and_alerts(self):
        self.start_packaged_controller()
        self.api_url = self.start_prometheus()
        wait_until(lambda: self.query_values("up") == [1] * 4)
        wait_until(lambda: self.query_values('tierq_tenant_reservation_units_per_second{tenant="web"}') == [2000])
        wait_until(lambda: self.query_values('tierq_cluster_nodes{state="up"}') == [11])
        wait_until(lambda: self.query_values('ALERTS{alertname=~"TierqNoLeader|TierqProcessDown"}') == [])

        self.stop_process("node-0")
        wait_until(lambda: self.query_values('ALERTS{alertname="TierqProcessDown"}') == [1])
        groups = json.loads(fetch_url(self.api_url + "rules")[1])["data"]["groups"]
        self.assertEqual({rule["health"] for group in groups for rule in group["rules"]}, {"ok"})


if __name__ == "__main__":
    unittest.main()
