"""A tenant's keys, traffic classes and reports with boto3 and the aws CLI. client_test.sh supplies the cluster."""

import concurrent.futures
import json
import os
import pathlib
import subprocess
import time
import unittest
import urllib.error
import urllib.request

import boto3
from botocore.config import Config
from botocore.exceptions import ClientError


def run_tierq(*arguments):
    return subprocess.run([os.environ["TIERQ"], *arguments], check=True, stdout=subprocess.PIPE, text=True).stdout


def run_tenant_command(*arguments):
    return json.loads(run_tierq("tenant", *arguments, "--json"))


def run_aws(key, *arguments):
    environment = {**os.environ, "AWS_ACCESS_KEY_ID": key["access_key"], "AWS_SECRET_ACCESS_KEY": key["secret_key"]}
    command = [os.environ["AWS"], "--endpoint-url", os.environ["AWS_ENDPOINT_URL"], *arguments]
    return subprocess.run(command, env=environment, capture_output=True, text=True)


def get_error_code(operation, **arguments):
    try:
        operation(**arguments)
    except ClientError as error:
        return error.response["Error"]["Code"]
    return None


def get_url_status(url):
    try:
        with urllib.request.urlopen(url) as response:
            return response.status
    except urllib.error.HTTPError as error:
        return error.code


def wait_until(condition):
    deadline = time.monotonic() + 30
    while not condition():
        assert time.monotonic() < deadline, "the condition did not hold within 30 s"
        time.sleep(0.1)


def create_client(key, signature_version="s3v4"):
    client = boto3.client(
        "s3",
        endpoint_url=os.environ["AWS_ENDPOINT_URL"],
        aws_access_key_id=key["access_key"],
        aws_secret_access_key=key["secret_key"],
        config=Config(signature_version=signature_version, max_pool_connections=16),
    )
    time.sleep(1)  # A change reaches every thread of the gateway within a second.
    return client


def read_report(client, name="service.json"):
    return json.load(client.get_object(Bucket="_tierq", Key=name)["Body"])


class TenantTest(unittest.TestCase):
    def setUp(self):
        self.tenant = self.id().split(".")[-1]
        self.primary_key = run_tenant_command("add", self.tenant, "--reservation", "100", "--limit", "400")
        self.s3 = create_client(self.primary_key)
        self.s3.create_bucket(Bucket="bucket")
        for key in ("in/a", "out"):
            self.s3.put_object(Bucket="bucket", Key=key, Body=b"data")

    def add_key(self, *options):
        return run_tenant_command("key", "add", self.tenant, *options)

    def test_prefix_key(self):
        key = self.add_key("--bucket", "bucket", "--prefix", "in/")
        client = create_client(key)
        self.assertEqual(run_aws(key, "s3", "cp", "input/multipart", "s3://bucket/in/large").returncode, 0)
        self.assertIn("large", run_aws(key, "s3", "ls", "s3://bucket/in/").stdout)
        self.assertIn("bound to the prefix", run_aws(key, "s3", "ls", "s3://bucket/").stderr)
        copy = {"Bucket": "bucket", "Key": "in/copy"}
        self.assertIsNone(get_error_code(client.copy_object, CopySource="bucket/in/a", **copy))
        self.assertEqual(get_error_code(client.copy_object, CopySource="bucket/out", **copy), "AccessDenied")
        reply = client.delete_objects(Bucket="bucket", Delete={"Objects": [{"Key": "out"}, {"Key": "in/copy"}]})
        self.assertEqual([entry["Key"] for entry in reply["Errors"] + reply["Deleted"]], ["out", "in/copy"])

    def test_presigned_urls_end_with_their_key(self):
        key = self.add_key("--read-only", "--bucket", "bucket", "--prefix", "in/")
        urls = []
        for client in (create_client(key), create_client(key, "s3")):
            self.assertEqual(get_error_code(client.put_object, Bucket="bucket", Key="in/b"), "AccessDenied")
            for name, expected_status in (("out", 403), ("in/a", 200)):
                url = client.generate_presigned_url("get_object", {"Bucket": "bucket", "Key": name})
                self.assertEqual(get_url_status(url), expected_status)
            urls.append(url)
        run_tenant_command("key", "remove", self.tenant, key["access_key"])
        time.sleep(1)
        self.assertEqual([get_url_status(url) for url in urls], [403, 403])
        self.assertEqual([entry["primary"] for entry in run_tenant_command("key", "list", self.tenant)], [True])
        expiring_client = create_client(self.add_key("--expires", "3s"))
        wait_until(lambda: get_error_code(expiring_client.list_buckets) == "AccessDenied")

    def test_an_empty_restriction_is_refused(self):
        for option in ("--class", "--bucket", "--prefix"):
            command = [os.environ["TIERQ"], "tenant", "key", "add", self.tenant, option, ""]
            result = subprocess.run(command, capture_output=True, text=True)
            self.assertRegex(result.stderr, f"{option}.*not empty")
        self.assertEqual(len(run_tenant_command("key", "list", self.tenant)), 1)

    def test_anonymous_reads_have_their_own_limit(self):
        url = f"{os.environ['AWS_ENDPOINT_URL']}/{self.tenant}:bucket/out"
        self.assertEqual(get_error_code(self.s3.put_bucket_acl, Bucket="bucket", ACL="public-read"), "AccessDenied")
        run_tenant_command("class", "set", self.tenant, "anonymous", "--limit", "20")
        time.sleep(1)
        self.assertEqual(get_url_status(url), 403)
        self.s3.put_bucket_acl(Bucket="bucket", ACL="public-read")

        def is_anonymous_read_throttled():
            with urllib.request.urlopen(url) as response:
                self.assertEqual(response.read(), b"data")
                return response.headers["x-tierq-wait-cause"] == "class_limit"

        wait_until(lambda: any(is_anonymous_read_throttled() for _ in range(20)))
        fields = self.s3.get_object(Bucket="bucket", Key="out")["ResponseMetadata"]["HTTPHeaders"]
        self.assertNotEqual(fields.get("x-tierq-wait-cause"), "class_limit")
        self.s3.put_bucket_acl(Bucket="bucket", ACL="private")
        self.assertEqual(get_url_status(url), 403)

    def test_every_stripe_of_an_upload_waits_for_its_class(self):
        run_tenant_command("class", "set", self.tenant, "batch", "--limit", "20")
        client = create_client(self.add_key("--class", "batch"))
        reply = client.put_object(Bucket="bucket", Key="large", Body=pathlib.Path("input/stripes").read_bytes())
        fields = reply["ResponseMetadata"]["HTTPHeaders"]
        self.assertEqual(fields["x-tierq-wait-cause"], "class_limit")
        self.assertGreater(int(fields["x-tierq-wait-ms"]), 1000)

    def test_a_class_at_its_limit_is_reported(self):
        pathlib.Path("tenants.toml").write_text(
            f"[[tenant]]\nname = '{self.tenant}'\nreservation = 100\nlimit = 400\n"
            "[[tenant.class]]\nname = 'batch'\nlimit = '5%'\n"
        )
        self.assertEqual(len(run_tenant_command("apply", "tenants.toml")["changed"]), 1)
        self.assertEqual(run_tenant_command("apply", "tenants.toml")["unchanged_count"], 1)
        classes = run_tenant_command("class", "set", self.tenant, "ui", "--reservation", "50%")
        rates = [(entry["reservation"], entry["limit"]) for entry in classes]
        self.assertEqual(rates, [(0, None), (0, 20), (50, None)])
        batch_client = create_client(self.add_key("--class", "batch"))
        ui_key = self.add_key("--class", "ui", "--read-only")
        ui_client = create_client(ui_key)
        causes = set()
        is_running = True

        def read_objects():
            while is_running:
                fields = batch_client.get_object(Bucket="bucket", Key="out")["ResponseMetadata"]["HTTPHeaders"]
                if int(fields.get("x-tierq-wait-ms", 0)) >= 200:
                    causes.add(fields["x-tierq-wait-cause"])

        with concurrent.futures.ThreadPoolExecutor(8) as pool:
            readers = [pool.submit(read_objects) for _ in range(8)]
            try:
                wait_until(lambda: "class_limit" in causes)
                wait_until(lambda: read_report(ui_client)["throttle"]["cause"] == "class_limit")
                report = json.loads(run_aws(ui_key, "s3", "cp", "s3://_tierq/service.json", "-").stdout)
                top_output = run_tierq("top", "--filter", self.tenant)
            finally:
                is_running = False
            for reader in readers:
                reader.result()
        self.assertEqual((report["name"], report["reservation"], report["limit"]), (self.tenant, 100, 400))
        self.assertGreater(report["classes"][1]["activity"]["units_per_second"], 0)
        self.assertRegex(top_output, r"\n  batch +[0-9.]+ +0 +20 ")
        wait_until(lambda: (read_report(self.s3)["storage"] or {}).get("bytes", 0) >= 8)
        wait_until(lambda: read_report(self.s3, "record-hour.json")["served_units"] > 0)
        self.assertEqual(get_error_code(self.s3.get_object, Bucket="_tierq", Key="other"), "NoSuchKey")


if __name__ == "__main__":
    unittest.main(warnings="ignore")
