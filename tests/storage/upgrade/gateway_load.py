"""Clients that never retry, and check every object that they read."""

import itertools
import threading

import boto3
from botocore.config import Config
from upgrade_test import complete_upload, make_content, wait_until

OBJECT_SIZES = [100, 300_000]
KEY_COUNT = 8


class GatewayLoad:
    """The requests to one gateway. Holding `lock` takes the gateway out of service, as a load balancer would."""

    def __init__(self, process, tenant):
        self.name = process["id"]
        self.s3 = boto3.client(
            "s3", endpoint_url=process["s3_url"], region_name="us-east-1",
            aws_access_key_id=tenant["access_key"], aws_secret_access_key=tenant["secret_key"],
            config=Config(s3={"addressing_style": "path"}, retries={"total_max_attempts": 1}))
        self.lock = threading.Lock()
        self.contents = {}
        self.write_count = 0

    def check_object(self, key, content):
        assert self.s3.get_object(Bucket="bucket", Key=key)["Body"].read() == content, f"{key} has wrong bytes"

    def write_permanent_objects(self, key):
        """Leaves a plain object, a multipart object and a deleted key, which no later request writes."""
        content = self.contents[key] = self.contents[f"{key}/multipart"] = make_content(key, 100_000)
        self.s3.put_object(Bucket="bucket", Key=key, Body=content)
        upload = {"Bucket": "bucket", "Key": f"{key}/multipart"}
        upload["UploadId"] = self.s3.create_multipart_upload(**upload)["UploadId"]
        self.s3.upload_part(**upload, PartNumber=1, Body=content)
        complete_upload(self.s3, upload)
        self.s3.put_object(Bucket="bucket", Key=f"{key}/deleted", Body=content)
        self.s3.delete_object(Bucket="bucket", Key=f"{key}/deleted")

    def run_requests(self, stop_event):
        for index in itertools.count():
            if stop_event.wait(0.01):
                return
            key = f"{self.name}/{index % KEY_COUNT}"
            with self.lock:
                if key in self.contents:
                    self.check_object(key, self.contents[key])
                self.contents[key] = make_content(f"{key}/{index}", OBJECT_SIZES[index % len(OBJECT_SIZES)])
                self.s3.put_object(Bucket="bucket", Key=key, Body=self.contents[key])
                if index % 25 == 0:
                    self.write_permanent_objects(f"{self.name}/permanent/{index}")
            self.write_count += 1


def wait_for_requests(loads, futures):
    expected_counts = {name: load.write_count + 2 * len(OBJECT_SIZES) for name, load in loads.items()}
    wait_until(lambda: any(future.done() for future in futures)
               or all(loads[name].write_count >= count for name, count in expected_counts.items()), "progress")
    for future in futures:
        if future.done():
            future.result()
