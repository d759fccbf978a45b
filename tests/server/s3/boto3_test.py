"""Drives boto3 with its default settings. client_test.sh supplies the cluster, the keys and the directory `input`."""

import concurrent.futures
import hashlib
import os
import pathlib
import subprocess
import time
import tomllib
import unittest
import urllib.parse

import boto3
from botocore.config import Config
from botocore.exceptions import ClientError

INPUT = pathlib.Path("input")


def create_client(**options):
    return boto3.client("s3", endpoint_url=os.environ["AWS_ENDPOINT_URL"], **options)


def run_curl(*arguments):
    return subprocess.run(["curl", "--silent", "--show-error", *arguments], check=True, stdout=subprocess.PIPE).stdout


class Boto3Test(unittest.TestCase):
    def setUp(self):
        self.s3 = create_client()
        self.bucket = self.id().split(".")[-1].replace("_", "-")
        self.s3.create_bucket(Bucket=self.bucket)
        self.object = {"Bucket": self.bucket, "Key": "key"}

    def read_object(self, **arguments):
        return self.s3.get_object(**{**self.object, **arguments})["Body"].read()

    def assert_error(self, code, operation, **arguments):
        with self.assertRaises(ClientError) as caught:
            operation(**{**self.object, **arguments})
        self.assertEqual(caught.exception.response["Error"]["Code"], code)

    def test_transfers_and_copies_files(self):
        for path in [path for path in INPUT.rglob("*") if path.is_file()]:
            self.s3.upload_file(str(path), self.bucket, str(path))
            self.s3.copy({"Bucket": self.bucket, "Key": str(path)}, self.bucket, "copy")
            self.s3.download_file(self.bucket, "copy", "downloaded")
            self.assertTrue(pathlib.Path("downloaded").read_bytes() == path.read_bytes(), path)

    def test_metadata_ranges_and_conditions(self):
        body = (INPUT / "stripes").read_bytes()
        etag = self.s3.put_object(**self.object, Body=body, Metadata={"color": "blue"}, ContentType="a/b")["ETag"]
        self.assertEqual(etag, f'"{hashlib.md5(body).hexdigest()}"')
        head = self.s3.head_object(**self.object)
        self.assertEqual((head["Metadata"], head["ContentType"]), ({"color": "blue"}, "a/b"))
        self.assertTrue(self.read_object(Range="bytes=1500000-1699999", IfMatch=etag) == body[1500000:1700000])
        self.assert_error("PreconditionFailed", self.s3.get_object, IfMatch='"other"')

    def test_metrics_count_the_requests_of_all_threads(self):
        address = tomllib.loads(pathlib.Path("cluster/gateway-0/config.toml").read_text())["monitoring"]["listen"]

        def count_requests():
            lines = run_curl(f"http://{address}/metrics").decode().splitlines()
            return sum(float(line.split()[-1]) for line in lines if line.startswith("tierq_gateway_requests_total"))

        self.s3.put_object(**self.object, Body=b"x")
        url = self.s3.generate_presigned_url("get_object", Params=self.object)
        initial_count = count_requests()
        for _ in range(30):
            self.assertEqual(run_curl(url), b"x")  # Each has a new connection, and so any thread.
        self.assertEqual(count_requests() - initial_count, 30)

    def test_checksums(self):
        body = (INPUT / "stripes").read_bytes()
        for algorithm in ["CRC32", "SHA1", "SHA256"]:
            self.s3.put_object(**self.object, Body=body, ChecksumAlgorithm=algorithm)
            response = self.s3.get_object(**self.object, ChecksumMode="ENABLED")
            self.assertIn(f"Checksum{algorithm}", response)
            self.assertTrue(response["Body"].read() == body)  # Reading verifies the checksum.

    def test_lists_and_deletes_in_pages(self):
        keys = sorted(f"{directory}/{name}" for directory in "abc" for name in ["1", "a b+c", "ü%2F"])
        for key in keys:
            self.s3.put_object(Bucket=self.bucket, Key=key)
        for operation in ["list_objects", "list_objects_v2"]:
            paginator = self.s3.get_paginator(operation)
            arguments = {"Bucket": self.bucket, "PaginationConfig": {"PageSize": 2}}
            self.assertEqual(list(paginator.paginate(**arguments).search("Contents[].Key")), keys)
            prefixes = paginator.paginate(**arguments, Delimiter="/").search("CommonPrefixes[].Prefix")
            self.assertEqual(list(prefixes), ["a/", "b/", "c/"])
        versions = self.s3.list_object_versions(Bucket=self.bucket)["Versions"]
        objects = [{"Key": version["Key"], "VersionId": version["VersionId"]} for version in versions]
        self.s3.delete_objects(Bucket=self.bucket, Delete={"Objects": objects})
        self.s3.delete_bucket(Bucket=self.bucket)
        self.assert_error("NoSuchBucket", self.s3.get_object)

    def test_presigned_urls(self):
        # By default boto3 presigns with SigV2.
        for client in [self.s3, create_client(config=Config(signature_version="s3v4"))]:
            self.s3.delete_object(**self.object)
            url = client.generate_presigned_url("put_object", self.object)
            run_curl("--fail", "--upload-file", INPUT / "stripe", url)
            url = client.generate_presigned_url("get_object", self.object)
            self.assertTrue(run_curl(url) == (INPUT / "stripe").read_bytes())
            self.assertIn(b"SignatureDoesNotMatch", run_curl(url.replace("/key?", "/other?")))

    def test_virtual_hosted_urls(self):
        port = urllib.parse.urlparse(os.environ["AWS_ENDPOINT_URL"]).port
        endpoint = os.environ["AWS_ENDPOINT_URL"].replace("127.0.0.1", "localhost")
        for version in ["s3", "s3v4"]:
            config = Config(signature_version=version, s3={"addressing_style": "virtual"})
            client = boto3.client("s3", endpoint_url=endpoint, config=config)
            url = client.generate_presigned_url("put_object", self.object)
            self.assertIn(f"://{self.bucket}.localhost:", url)
            self.s3.delete_object(**self.object)
            # The local cluster's certificate has no wildcard name.
            run_curl("--fail", "--insecure", "--connect-to", f"::127.0.0.1:{port}", "-T", INPUT / "stripe", url)
            self.assertTrue(self.read_object() == (INPUT / "stripe").read_bytes())

    def test_one_of_concurrent_conditional_puts_wins(self):
        def put_object(client_and_body):
            client, body = client_and_body
            try:
                client.put_object(**self.object, Body=body)
                return "OK"
            except ClientError as error:
                return error.response["Error"]["Code"]

        for name in ["If-None-Match", "If-Match"]:
            value = "*" if name == "If-None-Match" else self.s3.head_object(**self.object)["ETag"]
            client = create_client()
            # boto3 1.26 has no parameters for these fields.
            client.meta.events.register("before-call.s3.PutObject",
                                        lambda params, **_: params["headers"].update({name: value}))
            bodies = [f"{name} {index}".encode() for index in range(8)]
            with concurrent.futures.ThreadPoolExecutor(len(bodies)) as pool:
                outcomes = list(pool.map(put_object, [(client, body) for body in bodies]))
            self.assertEqual(sorted(outcomes), ["OK"] + ["PreconditionFailed"] * 7)
            self.assertEqual(self.read_object(), bodies[outcomes.index("OK")])

    def test_tags_select_the_objects_that_expire(self):
        tags = {"TagSet": [{"Key": "state", "Value": "old"}]}
        body = (INPUT / "stripes").read_bytes()
        self.s3.put_object(Bucket=self.bucket, Key="kept", Tagging="state=new")
        self.s3.put_object(**self.object, Body=body)
        self.s3.put_object_tagging(**self.object, Tagging=tags)
        self.assertEqual(self.s3.get_object_tagging(**self.object)["TagSet"], tags["TagSet"])
        self.assertTrue(self.read_object() == body)
        self.s3.put_bucket_tagging(Bucket=self.bucket, Tagging=tags)
        self.assertEqual(self.s3.get_bucket_tagging(Bucket=self.bucket)["TagSet"], tags["TagSet"])
        rule = {"Status": "Enabled", "Filter": {"Tag": tags["TagSet"][0]}, "Expiration": {"Date": "2020-01-01"}}
        self.s3.put_bucket_lifecycle_configuration(Bucket=self.bucket, LifecycleConfiguration={"Rules": [rule]})
        deadline = time.monotonic() + 30
        while self.s3.list_objects_v2(Bucket=self.bucket)["KeyCount"] == 2 and time.monotonic() < deadline:
            time.sleep(0.1)
        self.assertEqual([entry["Key"] for entry in self.s3.list_objects_v2(Bucket=self.bucket)["Contents"]], ["kept"])

    def test_cross_origin_forms(self):
        rule = {"AllowedOrigins": ["https://example.org"], "AllowedMethods": ["POST", "PUT"]}
        self.s3.put_bucket_cors(Bucket=self.bucket, CORSConfiguration={"CORSRules": [rule]})
        options = ["--fail", "--include", "--header", "Origin: https://example.org"]
        for client in [self.s3, create_client(config=Config(signature_version="s3v4"))]:
            url = client.generate_presigned_url("put_object", self.object)
            preflight = run_curl(*options, "-X", "OPTIONS", "--header", "Access-Control-Request-Method: PUT", url)
            self.assertIn(b"Access-Control-Allow-Methods: POST, PUT", preflight)
            self.s3.delete_object(**self.object)
            form = client.generate_presigned_post(self.bucket, "key")
            fields = [part for name, value in form["fields"].items() for part in ["--form-string", f"{name}={value}"]]
            response = run_curl(*options, *fields, "--form", f"file=@{INPUT / 'stripes'}", form["url"])
            self.assertIn(b"Access-Control-Allow-Origin: https://example.org", response)
            self.assertTrue(self.read_object() == (INPUT / "stripes").read_bytes())

    def test_refuses_unsupported_features(self):
        for feature in [{"ACL": "public-read"}, {"ServerSideEncryption": "AES256"}]:
            self.assert_error("NotImplemented", self.s3.put_object, Body=b"data", **feature)
        self.assert_error("NoSuchKey", self.s3.get_object)


if __name__ == "__main__":
    unittest.main()
