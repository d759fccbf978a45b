"""Tags, lifecycle rules, downloads and dates in the S3 API."""

import contextlib
import http.client
import os
import subprocess
import time
import unittest

from harness import HOST, MIB, S3_PORT, TmpfsTest, map_concurrently, require_condition, wait_until
from load import start_load

PAST_DATE = "<Date>2020-01-01T00:00:00Z</Date>"


def format_rules(*rules):
    """Each rule is a pair of the contents of its Filter and its Expiration."""
    elements = "".join(f"<Rule><Filter>{condition}</Filter><Status>Enabled</Status><Expiration>{expiration}"
                       "</Expiration></Rule>" for condition, expiration in rules)
    return f"<LifecycleConfiguration>{elements}</LifecycleConfiguration>".encode()


def format_tags(tags):
    elements = "".join(f"<Tag><Key>{key}</Key><Value>{value}</Value></Tag>" for key, value in tags.items())
    return f"<Tagging><TagSet>{elements}</TagSet></Tagging>".encode()


class S3Test(TmpfsTest):
    def start_client(self, **options):
        self.cluster = self.start_cluster(**options)
        self.client = self.cluster.add_tenant()
        return self.client

    def assert_put_succeeds(self, path, body, gateway=0):
        response = self.client.send_request("PUT", path, body, gateway=gateway)
        self.assertEqual(response.status, 200, response.body)

    def assert_expires(self, path, timeout=45):
        self.assertTrue(wait_until(lambda: self.client.send_request("HEAD", path).status == 404, timeout, 1),
                        f"{path} exists {timeout} s after its rule was stored")

    def test_the_largest_lifecycle_rules_can_be_stored_repeatedly(self):
        client = self.start_client()

        def format_large_rules(size):
            rules = [(f"<Prefix>{index:x<{size}}</Prefix>", "<Days>30</Days>") for index in range(99)]
            return format_rules(("<Prefix>expired/</Prefix>", PAST_DATE), *rules)

        body = next(body for body in map(format_large_rules, range(144, 0, -1))
                    if client.send_request("PUT", "/bucket?lifecycle", body).status == 200)
        for _ in range(20):
            client.put_object("expired/key", b"")
            self.assert_put_succeeds("/bucket?lifecycle", body)
            self.assert_expires("/bucket/expired/key")
            time.sleep(2)

    def test_the_tags_of_the_largest_record_can_be_changed_repeatedly(self):
        fields = {f"x-amz-meta-{index:02x}": "v" for index in range(240)} | {"content-disposition": "x" * 4800}
        bodies = [format_tags({f"{key:k<128}": f"{index:v<256}" for key in range(10)}) for index in range(40)]
        self.start_client().require_success("PUT", "/bucket/key", b"data", fields)
        self.client.require_success("PUT", "/bucket/key?tagging", bodies[0])
        for body in bodies[1:]:
            self.assert_put_succeeds("/bucket/key?tagging", body)

    def test_the_tags_of_a_large_object_change_within_the_clients_timeout(self):
        self.start_client().put_object("key", os.urandom(150 * MIB))
        self.cluster.run_command("tenant", "set", "tenant", "--limit", 50)
        time.sleep(2)
        self.assert_put_succeeds("/bucket/key?tagging", format_tags({"state": "keep"}))

    def test_tags_change_beside_writers_of_their_key(self):
        client = self.start_client(gateway_count=2)
        client.require_success("PUT", "/bucket/key", b"data", gateway=1)
        start_load(self, client, "PUT", ["/bucket/key"], 6, b"data")
        for index in range(6):
            self.assert_put_succeeds("/bucket/key?tagging", format_tags({"index": index}), gateway=1)

    def test_the_first_pass_starts_after_concurrent_writes_of_the_rules(self):
        client = self.start_client()
        for bucket in (buckets := [f"/bucket-{index}" for index in range(5)]):
            client.require_success("PUT", bucket)
            client.require_success("PUT", f"{bucket}/key")
            map_concurrently(lambda path: client.require_success("PUT", path, format_rules(("", PAST_DATE))),
                             [f"{bucket}?lifecycle"] * 8)
            time.sleep(0.5)
        for bucket in buckets:
            self.assert_expires(f"{bucket}/key")

    def test_the_first_pass_starts_beside_the_pass_of_another_bucket(self):
        client = self.start_client()
        client.put_objects("/bucket/", 2400, 0)
        client.require_success("PUT", "/small")
        client.require_success("PUT", "/small/key")
        self.cluster.run_command("tenant", "set", "tenant", "--limit", 20)
        time.sleep(2)
        for bucket in ["/bucket", "/small"]:
            client.require_success("PUT", f"{bucket}?lifecycle", format_rules(("", PAST_DATE)))
        self.assert_expires("/small/key", 60)

    def test_an_empty_filter_may_contain_whitespace(self):
        self.start_client().require_success("PUT", "/bucket?lifecycle", format_rules(("", "<Days>1</Days>")))
        self.assert_put_succeeds("/bucket?lifecycle", format_rules(("\n    ", "<Days>1</Days>")))

    def test_a_download_outlasts_the_tombstone_of_its_object(self):
        client = self.start_client(node={"collection_delay": "10s", "sweep_interval": "10s"},
                                   controller={"write_timeout": "10s"})
        client.put_object("key", body := os.urandom(60 * MIB))
        connection = self.enterContext(contextlib.closing(http.client.HTTPConnection(HOST, S3_PORT, timeout=60)))
        connection.request("GET", "/bucket/key", headers=client.sign_request("GET", "/bucket/key"))
        response = connection.getresponse()
        require_condition(response.status == 200, f"the GET got {response.status}")
        client.require_success("DELETE", "/bucket/key")
        received_size = 0
        while data := response.read(len(body) // 220):
            received_size += len(data)
            time.sleep(1)
        self.assertEqual(received_size, len(body))

    def test_a_sync_uploads_a_file_that_an_overlapping_sync_has_reverted(self):
        client = self.start_client()
        environment = {
            "PATH": os.environ["PATH"], "AWS_EC2_METADATA_DISABLED": "true", "AWS_DEFAULT_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": client.tenant["access_key"], "AWS_SECRET_ACCESS_KEY": client.tenant["secret_key"]}

        def start_sync(bandwidth):
            config_path = self.directory / f"aws-{bandwidth}"
            config_path.write_text(f"[default]\ns3 =\n  max_bandwidth = {bandwidth}/s\n")
            sync = self.enterContext(subprocess.Popen(
                ["aws", "--endpoint-url", f"http://{HOST}:{S3_PORT}", "s3", "sync", "--quiet", source, "s3://bucket/"],
                env=environment | {"AWS_CONFIG_FILE": str(config_path)}))
            self.addCleanup(sync.kill)
            return sync

        def replace_file():
            (self.directory / "file").write_bytes(content := os.urandom(7 * MIB))
            (self.directory / "file").rename(source / "file")
            return content

        (source := self.directory / "source").mkdir()
        replace_file()
        slow_sync = start_sync("200KB")
        time.sleep(12)
        content = replace_file()
        time.sleep(1)
        require_condition(start_sync("1GB").wait() == 0 and slow_sync.poll() is None, "the syncs do not overlap")
        require_condition(slow_sync.wait() == 0 and start_sync("1GB").wait() == 0, "a sync has failed")
        self.assertTrue(client.require_success("GET", "/bucket/file") == content, "the object has the old content")


if __name__ == "__main__":
    unittest.main()
