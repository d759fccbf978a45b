"""A local cluster with a tenant inside its reservation, "web", and one at its limit, "capped"."""
import http.client
import json
import os
import pathlib
import select
import signal
import ssl
import subprocess
import tempfile
import threading
import time
import unittest
import urllib.parse

import boto3
import botocore.config

PROGRAM = os.environ["TIERQ_PROGRAM"]
TIMEOUT_SECONDS = 90
CONFIG = '[cluster]\nnodes = 11\ngateways = 1\ncontrollers = 1\ndisks_per_node = 1\nout_timeout = "1s"\n'


def wait_until(get_value):
    """Returns the first true result of `get_value`."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not (value := get_value()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"the condition did not hold within {TIMEOUT_SECONDS} s")
        time.sleep(0.1)
    return value


def fetch_url(url, token=None, method="GET", ca_file=None):
    """Returns the status and the body."""
    parts = urllib.parse.urlsplit(url)
    if parts.scheme == "https":
        context = ssl.create_default_context(cafile=ca_file)
        connection = http.client.HTTPSConnection(parts.netloc, timeout=TIMEOUT_SECONDS, context=context)
    else:
        connection = http.client.HTTPConnection(parts.netloc, timeout=TIMEOUT_SECONDS)
    try:
        headers = {"Authorization": f"Bearer {token}"} if token is not None else {}
        connection.request(method, urllib.parse.urlunsplit(("", "", *parts[2:])), headers=headers)
        response = connection.getresponse()
        return response.status, response.read().decode()
    finally:
        connection.close()


class LoadedClusterTest(unittest.TestCase):
    config = CONFIG

    @classmethod
    def setUpClass(cls):
        cls.directory = pathlib.Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        (cls.directory / "cluster.toml").write_text(cls.config)
        cls.addClassCleanup(cls.run_tierq, "cluster", "down")
        cls.startup_output = cls.run_tierq("cluster", "up", "--config", cls.directory / "cluster.toml").stdout
        cls.processes = {process["id"]: process for process in cls.read_json("cluster", "list")}
        cls.token = (cls.directory / "state" / "admin-token").read_text().strip()
        cls.stop_event = threading.Event()
        cls.start_tenant("web", ["--tier", "gold", "--reservation", "2000"], reader_count=1)
        cls.start_tenant("capped", ["--tier", "bronze", "--limit", "20"], reader_count=8)

    @classmethod
    def run_tierq(cls, *arguments, check=True):
        return subprocess.run([PROGRAM, *arguments, "--directory", cls.directory], check=check, errors="replace",
                              stdout=subprocess.PIPE)

    @classmethod
    def read_json(cls, *arguments):
        return json.loads(cls.run_tierq(*arguments, "--json").stdout)

    def stop_process(self, process_id):
        with open(os.pidfd_open(self.processes[process_id]["pid"])) as descriptor:
            signal.pidfd_send_signal(descriptor.fileno(), signal.SIGKILL)
            self.assertTrue(select.select([descriptor], [], [], TIMEOUT_SECONDS)[0])

    @classmethod
    def start_tenant(cls, name, policy, reader_count):
        tenant = cls.read_json("tenant", "add", name, *policy)
        client = boto3.client("s3", endpoint_url=cls.processes["gateway-0"]["s3_url"], region_name="us-east-1",
                              aws_access_key_id=tenant["access_key"], aws_secret_access_key=tenant["secret_key"],
                              config=botocore.config.Config(proxies={}, signature_version="s3v4"))
        wait_until(lambda: fetch_url(client.generate_presigned_url("list_buckets"))[0] == 200)
        client.create_bucket(Bucket="data")
        client.put_object(Bucket="data", Key="object", Body=b"x")
        url = client.generate_presigned_url("get_object", Params={"Bucket": "data", "Key": "object"})

        def read_object():
            while not cls.stop_event.wait(0.02):
                fetch_url(url)

        for _ in range(reader_count):
            reader = threading.Thread(target=read_object, daemon=True)
            reader.start()
            cls.addClassCleanup(reader.join, TIMEOUT_SECONDS)
        cls.addClassCleanup(cls.stop_event.set)
