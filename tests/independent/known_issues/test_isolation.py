"""Loads that stall their own tenant or others, and replies after their deadline."""

import base64
import hmac
import json
import random
import socket
import statistics
import time
import unittest

from harness import HOST, KIB, S3_PORT, TmpfsTest, map_concurrently, require_condition
from load import Load, receive_status, start_load


def encode_anonymous_get(path):
    return f"GET {path} HTTP/1.1\r\nHost: {HOST}\r\n\r\n".encode()


def encode_form_upload(tenant, key, size):
    policy = base64.b64encode(json.dumps({
        "expiration": time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 3600)),
        "conditions": [{"bucket": "bucket"}, {"key": key}]}).encode())
    signature = base64.b64encode(hmac.digest(tenant["secret_key"].encode(), policy, "sha1"))
    fields = {"key": key, "AWSAccessKeyId": tenant["access_key"], "policy": policy.decode(),
              "signature": signature.decode(), "file": "x" * size}
    body = "".join(f'--boundary\r\nContent-Disposition: form-data; name="{name}"\r\n\r\n{value}\r\n'
                   for name, value in fields.items()) + "--boundary--\r\n"
    return (f"POST /bucket HTTP/1.1\r\nHost: {HOST}\r\nContent-Type: multipart/form-data; boundary=boundary\r\n"
            f"Content-Length: {len(body)}\r\n\r\n{body}").encode()


def measure_duration(function, *arguments, **options):
    start_time = time.monotonic()
    function(*arguments, **options)
    return time.monotonic() - start_time


class IsolationTest(TmpfsTest):
    def start_public_bucket(self, limit):
        """Returns the client of a tenant with the public bucket "site", whose class `anonymous` has `limit`."""
        cluster = self.start_cluster(node={"disks_per_node": 2})
        client = cluster.add_tenant()
        cluster.run_command("tenant", "class", "set", "tenant", "anonymous", "--limit", limit)
        time.sleep(1)
        client.require_success("PUT", "/site", fields={"x-amz-acl": "public-read"})
        return client

    def test_listings_take_no_node_down(self):
        cluster = self.start_cluster(node={"disks_per_node": 12}, gateway={"threads": 4})
        gold = cluster.add_tenant("--tier", "gold", "--reservation", 2000)
        clients = [cluster.add_tenant("--tier", "bronze", "--reservation", 130, name=f"lister-{index}")
                   for index in range(8)]
        fields = {"x-amz-meta-note": "m" * 2000,
                  "x-amz-tagging": "&".join(f"{index}{'k' * 120}={'v' * 250}" for index in range(10))}
        for client in clients:
            client.put_objects("/bucket/", 1000, 1, fields)
        log_size = len(cluster.read_log("controller-0"))
        loads = [start_load(self, gold, "PUT", ["/bucket/key"], 10, bytes(100), period=1),
                 *(start_load(self, client, "GET", ["/bucket?list-type=2"], 128, retry_delay=1) for client in clients)]
        time.sleep(30)
        map_concurrently(Load.stop_requests, loads)
        self.assertEqual(cluster.read_log("controller-0")[log_size:].count("is down"), 0, "nodes marked down")
        self.assert_no_failures([sample for sample in loads[0].samples if sample.status != 200])

    def test_a_hot_key_keeps_its_goodput_past_the_collection_delay(self):
        client = self.start_cluster(node={"disks_per_node": 12}, gateway={"threads": 8}).add_tenant()
        start_time = time.monotonic()
        load = start_load(self, client, "PUT", ["/bucket/key"], 32, bytes(100))
        start_load(self, client, "GET", ["/bucket/key"], 4)
        time.sleep(160)
        early_count = statistics.mean(load.count_by_window(start_time + 20, start_time + 50))
        require_condition(early_count > 3000, f"the machine carries only {early_count:.0f} PUTs per window")
        # The manual promises 85%. The tolerance is for a shared machine.
        self.assertGreater(min(load.count_by_window(start_time + 70, start_time + 160)), 0.3 * early_count)

    def test_concurrent_form_uploads_make_progress(self):
        cluster = self.start_cluster(node={"disks_per_node": 12, "collection_delay": "5s"},
                                     gateway={"buffer_memory": "128MiB"})
        client = cluster.add_tenant("--tier", "gold", "--reservation", "20%")
        request = encode_form_upload(client.tenant, "photo", 3_500_000)
        success_times = []

        def upload_file():
            """Sends 2 MB/s."""
            with socket.create_connection((HOST, S3_PORT), 70) as connection:
                try:
                    for offset in range(0, len(request), 100_000):
                        connection.sendall(request[offset:offset + 100_000])
                        time.sleep(0.05)
                    return receive_status(connection) == 204
                except OSError:
                    return False

        def run_browser(_):
            time.sleep(random.random())
            while time.monotonic() < end_time:
                if upload_file():
                    success_times.append(min(time.monotonic(), end_time))
                else:
                    time.sleep(random.uniform(1, 2))

        require_condition(upload_file(), "a single upload fails")
        end_time = time.monotonic() + 40
        map_concurrently(run_browser, range(40), 40)
        times = sorted([end_time - 40, *success_times, end_time])
        self.assertLess(max(later - earlier for earlier, later in zip(times, times[1:])), 8,
                        "the seconds without a successful upload")

    def test_abandoned_anonymous_requests_are_cancelled(self):
        requests = [encode_anonymous_get(f"/tenant:{path[1:]}")
                    for path in self.start_public_bucket(limit=20).put_objects("/site/", 150, 4 * KIB)]

        def read_object():
            with socket.create_connection((HOST, S3_PORT), 60) as connection:
                connection.sendall(requests[0])
                return receive_status(connection)

        require_condition(read_object() == 200, "the bucket is not public")
        connections = [socket.create_connection((HOST, S3_PORT)) for _ in requests]
        for connection, request in zip(connections, requests):
            connection.sendall(request)
        time.sleep(0.5)
        for connection in connections:
            connection.close()
        time.sleep(1.5)
        self.assertLess(measure_duration(read_object), 2, "the seconds of the only live request")

    def test_anonymous_listings_do_not_delay_the_tenants_own(self):
        client = self.start_public_bucket(limit=50)
        client.put_objects("/site/" + "k" * 200, 1000, 0, {"x-amz-meta-note": "m" * 2000})
        load = Load(self, lambda: encode_anonymous_get("/tenant:site"), 64, retry_delay=0.5)
        time.sleep(5)
        latencies = [measure_duration(client.require_success, "GET", "/bucket?max-keys=1") for _ in range(7)]
        require_condition(load.list_success_times(), "no anonymous listing has succeeded")
        self.assertLess(statistics.median(latencies), 1.5, "the seconds of a listing of one key")

    def test_completions_are_answered_by_their_deadline_during_a_pause(self):
        cluster = self.start_cluster(12, node={"disks_per_node": 2}, disk={"io_time": "1ms"})
        client = cluster.add_tenant("--reservation", 10_000)  # Allows concurrent listings.
        for attempt in range(5):
            uploads = map_concurrently(client.prepare_completion, [f"/bucket/{attempt}-{key}" for key in range(600)])
            client.require_success("POST", *uploads[0])
            requests = [client.encode_request_head("POST", path, body, {"x-tierq-timeout-ms": "1000"}) + body
                        for path, body in uploads]
            remaining = iter(requests)
            load = Load(self, lambda: requests[0] if random.random() < 0.7 else next(remaining, requests[0]), 40)
            time.sleep(0.5)
            cluster.pause_processes(cluster.list_names("node"), 5)
            load.stop_requests()
            self.assertLess(max(sample.latency for sample in load.samples), 2.5, "the seconds of the slowest reply")
            cluster.wait_until_healthy()

    def test_requests_are_answered_by_their_deadline_after_an_interrupted_bucket_deletion(self):
        client = self.start_cluster(disk={"io_time": "2ms"}).add_tenant()
        fields, latencies = {"x-tierq-timeout-ms": "200"}, []
        for index, (method, suffix) in enumerate([("PUT", ""), ("POST", "/key?uploads")] * 3):
            client.require_success("PUT", f"/bucket{index}")
            client.send_request("DELETE", f"/bucket{index}", fields=fields)
            time.sleep(0.5)
            latencies.append(measure_duration(client.send_request, method, f"/bucket{index}{suffix}", fields=fields))
        self.assertLess(sorted(latencies)[-2], 0.5, "the seconds of the second slowest reply")


if __name__ == "__main__":
    unittest.main()
