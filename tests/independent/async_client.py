"""A minimal S3 client on asyncio that records every attempt. It needs a tenth of boto3's CPU time."""

import asyncio
import hashlib
import hmac
import re
import socket
import time
from urllib.parse import urlsplit

from record import append_json_line, generate_body
from recording_client import BUCKET, classify_error_code, compute_md5, get_time

# Below the gateway's `client_timeout`, so that no request races with the close of its connection.
MAX_IDLE_SECONDS = 5


def build_header(tenant, method, path, fields):
    """Signs `fields`, whose names are in lower case, with SigV4."""
    timestamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
    fields = fields | {"x-amz-content-sha256": "UNSIGNED-PAYLOAD", "x-amz-date": timestamp}
    lines = [f"{name}:{value}" for name, value in sorted(fields.items())]
    names = ";".join(sorted(fields))
    scope = f"{timestamp[:8]}/us-east-1/s3/aws4_request"
    digest = hashlib.sha256("\n".join([method, path, "", *lines, "", names, "UNSIGNED-PAYLOAD"]).encode()).hexdigest()
    key = f"AWS4{tenant['secret_key']}".encode()
    for message in [*scope.split("/"), f"AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n{digest}"]:
        key = hmac.digest(key, message.encode(), "sha256")
    credential = f"Credential={tenant['access_key']}/{scope}, SignedHeaders={names}, Signature={key.hex()}"
    return "\r\n".join([f"{method} {path} HTTP/1.1", *lines, f"authorization: AWS4-HMAC-SHA256 {credential}\r\n\r\n"])


def enable_keepalive(connection):
    """A host that lost power resets a connection only when probed. Without probes, its worker idles until the timeout.

    The probe count is the kernel's maximum, so that a partition ends no request early.
    """
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for option, value in ((socket.TCP_KEEPIDLE, 1), (socket.TCP_KEEPINTVL, 1), (socket.TCP_KEEPCNT, 127)):
        connection.setsockopt(socket.IPPROTO_TCP, option, value)


async def read_response(request, reader):
    """Stores the response in `request`. Returns whether the connection stays open."""
    status_line, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
    fields = {name.lower(): value.strip() for name, _, value in (line.partition(":") for line in lines)}
    request.outcome = "truncated"
    body = await reader.readexactly(int(fields.get("content-length", 0)))
    request.outcome = "ok"
    if status_line.split()[1] != "200":
        request.detail = " ".join(re.findall(r"<(?:Code|Message)>([^<]*)", body.decode()))[:240]
        request.has_retry_delay = "retry-after" in fields
        classify_error_code(request, request.detail.partition(" ")[0])
    elif request.is_write:
        request.response_etag = fields["etag"].strip('"')
    else:
        request.value_id = fields.get("x-amz-meta-value-id", "missing-metadata")
        request.etag, request.size, request.body_md5 = fields["etag"].strip('"'), len(body), compute_md5(body)
    return fields.get("connection", "").lower() != "close"


class AsyncClient:
    """One tenant's plain HTTP connections to all gateways, with one request at a time on each."""

    def __init__(self, tenant, options, file, get_phase):
        self.tenant = tenant
        self.timeout = options.request_timeout
        self.addresses = [urlsplit(url) for url in options.endpoints]
        self.idle_connections = [[] for _ in self.addresses]  # Stacks of (reader, writer, time of the last reply).
        self.file = file
        self.get_phase = get_phase

    async def acquire_connection(self, gateway):
        while self.idle_connections[gateway]:
            reader, writer, reply_time = self.idle_connections[gateway].pop()
            if get_time() - reply_time < MAX_IDLE_SECONDS and not reader.at_eof() and not writer.is_closing():
                return reader, writer
            writer.close()
        reader, writer = await asyncio.open_connection(self.addresses[gateway].hostname, self.addresses[gateway].port)
        enable_keepalive(writer.get_extra_info("socket"))
        return reader, writer

    async def send_request(self, request):
        """`request` is a get or a put."""
        fields = {"host": self.addresses[request.gateway].netloc}
        body = b""
        if request.is_write:
            body = generate_body(request.value_id, request.size)
            request.etag = compute_md5(body)
            fields |= {"content-length": len(body), "x-amz-meta-value-id": request.value_id}
        header = build_header(self.tenant, request.operation.upper(), f"/{BUCKET}/{request.key}", fields)
        request.sent, request.outcome = get_time(), "connect_failed"
        writer = None
        try:
            async with asyncio.timeout(self.timeout):
                reader, writer = await self.acquire_connection(request.gateway)
                request.outcome = "disconnected"
                writer.write(header.encode() + body)
                if await read_response(request, reader):
                    self.idle_connections[request.gateway].append((reader, writer, get_time()))
                    writer = None
        except (OSError, asyncio.IncompleteReadError) as error:
            request.detail = f"{type(error).__name__}: {error}"[:240]
            if writer and isinstance(error, TimeoutError):
                request.outcome = "timeout"
        if writer:
            writer.transport.abort()
        request.completed, request.phase = get_time(), self.get_phase()
        append_json_line(self.file, request)
        return request
