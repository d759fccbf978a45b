"""A boto3 client that records every attempt."""

import hashlib
import os
import threading
import time

import boto3
from botocore import exceptions
from botocore.config import Config
from urllib3.exceptions import HTTPError

from record import Request, append_json_line, generate_body

BUCKET = "audit"
PART_SIZE = 5 * 1024 * 1024
# Computed before any fork, so that all client processes agree on it.
UNIX_TIME_OFFSET = time.time() - time.monotonic()
REJECTION_BY_CODE = {
    "PreconditionFailed": "condition_failed",
    "NoSuchKey": "condition_not_found",
    "ConditionalRequestConflict": "conflict",
}


def get_time():
    return time.monotonic() + UNIX_TIME_OFFSET


def compute_md5(data):
    return hashlib.md5(data).hexdigest()


def create_s3_client(endpoint, tenant, timeout):
    """Uses only the given endpoint and keys: no profile, proxy or instance metadata."""
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        del os.environ[name]
    os.environ.update(
        AWS_EC2_METADATA_DISABLED="true", AWS_CONFIG_FILE=os.devnull, AWS_SHARED_CREDENTIALS_FILE=os.devnull
    )
    config = Config(
        retries={"total_max_attempts": 1},
        connect_timeout=timeout,
        read_timeout=timeout,
        max_pool_connections=64,
        proxies={},
        s3={"addressing_style": "path"},
    )
    client = boto3.client(
        "s3",
        endpoint_url=endpoint,
        region_name="us-east-1",
        aws_access_key_id=tenant["access_key"],
        aws_secret_access_key=tenant["secret_key"],
        config=config,
    )
    # The parameter `Headers` adds header fields, because boto3 1.26 has no parameters for conditional writes.
    client.meta.events.register(
        "provide-client-params.s3", lambda params, context, **_: context.update(headers=params.pop("Headers", {}))
    )
    client.meta.events.register(
        "before-call.s3", lambda params, context, **_: params["headers"].update(context["headers"])
    )
    return client


def classify_error_code(request, code):
    if code == "NoSuchKey" and request.operation == "get":
        request.outcome, request.detail = "not_found", ""
    elif request.is_conditional and code in REJECTION_BY_CODE:
        request.outcome, request.detail = REJECTION_BY_CODE[code], ""
    else:
        request.outcome = "busy" if code == "SlowDown" else "error"


def classify_exception(request, error):
    request.detail = f"{type(error).__name__}: {error}"[:240]
    if isinstance(error, exceptions.ClientError):
        classify_error_code(request, error.response["Error"]["Code"])
        request.has_retry_delay = "retry-after" in error.response["ResponseMetadata"]["HTTPHeaders"]
    elif isinstance(error, (exceptions.EndpointConnectionError, exceptions.ConnectTimeoutError)):
        request.outcome = "connect_failed"
    elif isinstance(error, exceptions.ReadTimeoutError):
        request.outcome = "timeout"
    elif isinstance(error, (exceptions.IncompleteReadError, exceptions.ResponseStreamingError)):
        request.outcome = "truncated"
    else:
        request.outcome = "disconnected"


class RecordingClient:
    """One tenant's connections to all gateways. Thread-safe. Each operation returns its `Request`."""

    def __init__(self, tenant, options, file, get_phase):
        self.tenant_name = tenant["name"]
        self.s3_clients = [create_s3_client(url, tenant, options.request_timeout) for url in options.endpoints]
        self.may_lose_power = options.may_lose_power
        self.file = file
        self.file_lock = threading.Lock()
        self.get_phase = get_phase

    def record_attempt(self, request, send_request):
        s3 = self.s3_clients[request.gateway]
        request.sent = get_time()
        try:
            send_request(s3)
        except (exceptions.ClientError, exceptions.ConnectionError, exceptions.HTTPClientError) as error:
            classify_exception(request, error)
        except (exceptions.IncompleteReadError, HTTPError) as error:
            classify_exception(request, error)
        request.completed = get_time()
        request.phase = self.get_phase()
        if request.outcome in ("disconnected", "timeout"):
            # After a power loss the pooled connections are dead too, and would fail long after the outage. That
            # includes those to a gateway that had no request in flight. Otherwise the connections to other gateways
            # stay, so that a gateway that drops an old connection, or leaks memory on one, is noticed.
            for pooled_client in self.s3_clients if self.may_lose_power else [s3]:
                pooled_client.close()
        with self.file_lock:
            append_json_line(self.file, request)
        return request

    def record_upload(self, request, send_request):
        def send_and_store_etag(s3):
            request.response_etag = send_request(s3)["ETag"].strip('"')

        return self.record_attempt(request, send_and_store_etag)

    def put_object(self, gateway, key, value_id, size, base_read=None):
        """With `base_read`, a successful get, the put requires that the key is still as that get found it."""
        body = generate_body(value_id, size)
        request = Request(self.tenant_name, gateway, "put", key, value_id=value_id, size=size, etag=compute_md5(body))
        arguments = {"Bucket": BUCKET, "Key": key, "Body": body, "Metadata": {"value-id": value_id}}
        if base_read:
            request.is_conditional, request.expected_value_id = True, base_read.value_id
            arguments["Headers"] = {"If-Match": f'"{base_read.etag}"'} if base_read.value_id else {"If-None-Match": "*"}
        return self.record_upload(request, lambda s3: s3.put_object(**arguments))

    def copy_object(self, gateway, key, source):
        """Is recorded as a put. `source` is the acknowledged put of a single-part object that is never overwritten."""
        request = Request(self.tenant_name, gateway, "put", key, value_id=source.value_id, size=source.size)
        request.etag = source.etag
        arguments = {"Bucket": BUCKET, "Key": key, "CopySource": {"Bucket": BUCKET, "Key": source.key}}
        return self.record_upload(request, lambda s3: s3.copy_object(**arguments)["CopyObjectResult"])

    def put_multipart_object(self, gateway, key, value_id, size):
        """Sends each step to the next gateway, and abandons the upload at the first failure."""
        body = generate_body(value_id, size)
        parts = [body[offset : offset + PART_SIZE] for offset in range(0, size, PART_SIZE)]
        digests = [compute_md5(part) for part in parts]
        upload = {"Bucket": BUCKET, "Key": key}

        def create_upload(s3):
            upload["UploadId"] = s3.create_multipart_upload(**upload, Metadata={"value-id": value_id})["UploadId"]

        step = self.record_attempt(Request(self.tenant_name, gateway, "multipart_step", key), create_upload)
        for number, part in enumerate(parts, 1):
            if step.is_success:
                part_gateway = (gateway + number) % len(self.s3_clients)
                step = self.record_upload(
                    Request(self.tenant_name, part_gateway, "multipart_step", key, etag=digests[number - 1]),
                    lambda s3: s3.upload_part(**upload, PartNumber=number, Body=part),
                )
        if not step.is_success:
            return step
        etag = f"{compute_md5(bytes.fromhex(''.join(digests)))}-{len(parts)}"
        manifest = {"Parts": [{"PartNumber": number, "ETag": digest} for number, digest in enumerate(digests, 1)]}
        return self.record_upload(
            Request(self.tenant_name, gateway, "put", key, value_id=value_id, size=size, etag=etag),
            lambda s3: s3.complete_multipart_upload(**upload, MultipartUpload=manifest),
        )

    def get_object(self, gateway, key, byte_range=None):
        request = Request(self.tenant_name, gateway, "get", key, byte_range=byte_range)
        arguments = {"Range": "bytes={}-{}".format(*byte_range)} if byte_range else {}

        def send_request(s3):
            response = s3.get_object(Bucket=BUCKET, Key=key, **arguments)
            request.value_id = response["Metadata"].get("value-id", "missing-metadata")
            request.etag = response["ETag"].strip('"')
            request.size = int(response["ContentRange"].split("/")[1]) if byte_range else response["ContentLength"]
            request.body_md5 = compute_md5(response["Body"].read())

        return self.record_attempt(request, send_request)

    def delete_object(self, gateway, key):
        request = Request(self.tenant_name, gateway, "delete", key)
        return self.record_attempt(request, lambda s3: s3.delete_object(Bucket=BUCKET, Key=key))

    def list_objects(self, gateway, prefix, page_size, start_after="", has_delimiter=False):
        request = Request(self.tenant_name, gateway, "list", prefix, start_after=start_after)
        arguments = {"Bucket": BUCKET, "Prefix": prefix} | ({"StartAfter": start_after} if start_after else {})
        if has_delimiter:
            arguments["Delimiter"], request.common_prefixes = "/", []

        def send_request(s3):
            paginator = s3.get_paginator("list_objects_v2")
            for page in paginator.paginate(**arguments, PaginationConfig={"PageSize": page_size}):
                if has_delimiter:
                    request.common_prefixes += [entry["Prefix"] for entry in page.get("CommonPrefixes", [])]
                request.entries += [[e["Key"], e["ETag"].strip('"'), e["Size"]] for e in page.get("Contents", [])]

        return self.record_attempt(request, send_request)
