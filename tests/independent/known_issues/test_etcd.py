"""Faults of etcd, and of the controllers' access to it."""

import contextlib
import http.client
import re
import shutil
import signal
import struct
import time
import unittest

from harness import HOST, MIB, KnownIssueTest, require_condition, run_program, wait_until

# The default disk profile, which follows the four epochs of a stored map. `min_write_epoch` is the third.
DISK_PROFILE = struct.pack("qQ", 500_000, 200_000_000)


def corrupt_min_write_epoch(path):
    """Flips a high bit in every copy of the newest map entry."""
    contents = bytearray(path.read_bytes())
    epochs = {match.start(): struct.unpack_from("I", contents, match.start() - 16)[0]
              for match in re.finditer(re.escape(DISK_PROFILE), contents)}
    require_condition(epochs, f"{path} has no map entry")
    for offset, epoch in epochs.items():
        contents[offset - 6] ^= epoch == max(epochs.values())
    path.write_bytes(contents)


def is_ready(monitoring_port):
    with contextlib.closing(http.client.HTTPConnection(HOST, monitoring_port, timeout=5)) as connection:
        try:
            connection.request("GET", "/readyz")
            return connection.getresponse().status == 200
        except OSError:
            return False


class EtcdTest(KnownIssueTest):
    def test_writes_survive_a_flipped_bit_in_one_member(self):
        cluster = self.create_cluster(etcd_count=3)
        cluster.start_processes()
        client = cluster.add_tenant()
        client.put_object("before", b"content")
        cluster.stop_process("controller-0")
        cluster.stop_process("etcd-0")
        corrupt_min_write_epoch(cluster.get_data_directory("etcd-0") / "member/snap/db")
        cluster.start_process("etcd-0")
        require_condition(
            wait_until(lambda: run_program("etcdctl", "--endpoints", cluster.settings["controller-0"]["etcd"][0],
                                           "endpoint", "health", check=False).returncode == 0, 30),
            "etcd-0 has not returned")
        cluster.start_process("controller-0")
        cluster.wait_until_healthy()
        cluster.restart_process("node-0")  # For a new epoch.
        cluster.run_command("status", "--check", check=False)  # Waits for the heartbeats since the restart.
        cluster.wait_until_healthy()
        response = client.send_request("PUT", "/bucket/after", b"content")
        self.assertEqual(response.status, 200, response.body)

    def test_a_leader_is_elected_after_etcd_has_reached_its_quota(self):
        cluster = self.create_cluster()
        cluster.flags["etcd-0"].append(f"--quota-backend-bytes={8 * MIB}")
        cluster.start_processes()
        path = self.directory / "tenants.toml"
        for weight in range(1, 7):
            path.write_text("".join(f'[[tenant]]\nname = "t{index}"\nweight = {weight}\n' for index in range(20_000)))
            if cluster.run_command("tenant", "apply", path, check=False).returncode != 0:
                break
        cluster.restart_process("controller-0")
        result = cluster.run_command("status", "--timeout", "40s", check=False)
        alarms = run_program("etcdctl", "--endpoints", cluster.settings["controller-0"]["etcd"][0], "alarm", "list")
        require_condition(result.returncode == 0 or "NOSPACE" in alarms.stdout, f"another failure: {result.stderr}")
        self.assertEqual(result.returncode, 0, result.stderr + alarms.stdout)

    def test_a_recovery_directly_after_another_resumes_service(self):
        cluster = self.create_cluster()
        cluster.start_processes()
        client = cluster.add_tenant()
        client.put_object("before", b"content")
        node_processes = [cluster.processes[f"node-{index}"] for index in range(9)]

        def recover_empty_etcd(signal_number):
            for name in ("controller-0", "etcd-0"):
                cluster.stop_process(name, signal.SIGKILL)
            shutil.rmtree(cluster.get_data_directory("etcd-0"))
            for name in ("etcd-0", "controller-0"):
                cluster.start_process(name)
            for process in node_processes:
                process.send_signal(signal.SIGCONT)
            epoch = cluster.query_json("recover", "--timeout", "40s")["epoch"]
            for process in node_processes:
                process.send_signal(signal_number)
            return epoch

        first_epoch = recover_empty_etcd(signal.SIGSTOP)
        time.sleep(2)  # Only the gateway learns of this recovery.
        self.assertGreater(recover_empty_etcd(signal.SIGCONT), first_epoch)
        cluster.wait_until_healthy()
        self.assertTrue(wait_until(lambda: client.send_request("GET", "/bucket/before").body == b"content", 30))

    def test_a_controller_with_another_key_prefix_is_not_ready(self):
        cluster = self.create_cluster()
        for role in ("node", "gateway"):
            cluster.update_settings(role, {"controllers": [f"{HOST}:7000", f"{HOST}:7001"]})
        cluster.start_processes()
        cluster.settings["controller-1"] = cluster.settings["controller-0"] | {
            "listen": f"{HOST}:7001", "monitoring.listen": f"{HOST}:7002"}
        cluster.start_process("controller-1")
        require_condition(wait_until(lambda: is_ready(7002), 30), "controller-1 is not ready with the right prefix")
        cluster.settings["controller-1"]["key_prefix"] = "/tierq"
        cluster.restart_process("controller-1")
        self.assertFalse(wait_until(lambda: is_ready(7002), 15), "/readyz is 200")


if __name__ == "__main__":
    unittest.main()
