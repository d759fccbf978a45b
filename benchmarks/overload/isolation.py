#!/usr/bin/env python3
"""Measures a gold tenant's S3 reads beside each kind of neighbour, on one gateway of a fresh local cluster.

Gold offers 500 reads/s of 4 KiB on a fixed schedule, half of its reservation, and opens a new connection for every
50th. Latency counts from the scheduled time. Prints one Markdown row per neighbour. Data goes to TMPDIR.
"""

import argparse
import asyncio
import base64
import collections
import contextlib
import dataclasses
import hashlib
import hmac
import json
import multiprocessing
import re
import resource
import socket
import subprocess
import tempfile
import time
import urllib.parse
from collections.abc import Callable, Coroutine, Iterator
from pathlib import Path
from typing import Any

KIB = 1024
MIB = 1024 * KIB
GOLD_RATE = 500
WARMUP_SECONDS = 1.5
LISTED_KEY_COUNT = 5000
Counter = collections.Counter[str]


@dataclasses.dataclass
class Tenant:
    host: str
    port: int
    access_key: str
    secret_key: str

    def make_request(self, method: str, target: str, body: bytes = b"", fields: dict[str, str] | None = None) -> bytes:
        """Signs with version 4. The query of `target` must be in canonical form."""
        path, _, query = target.partition("?")
        timestamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
        payload_hash = hashlib.sha256(body).hexdigest()
        signed = {"host": self.host, "x-amz-content-sha256": payload_hash, "x-amz-date": timestamp, **(fields or {})}
        names = ";".join(sorted(signed))
        lines = "".join(f"{name}:{signed[name]}\n" for name in sorted(signed))
        canonical = "\n".join([method, path, query, lines, names, payload_hash])
        scope = f"{timestamp[:8]}/us-east-1/s3/aws4_request"
        key = f"AWS4{self.secret_key}".encode()
        digest = hashlib.sha256(canonical.encode()).hexdigest()
        for part in [*scope.split("/"), f"AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n{digest}"]:
            key = hmac.digest(key, part.encode(), "sha256")
        credential = f"Credential={self.access_key}/{scope}, SignedHeaders={names}, Signature={key.hex()}"
        head = f"{method} {target} HTTP/1.1\n{lines}authorization:AWS4-HMAC-SHA256 {credential}\n"
        return f"{head}content-length:{len(body)}\n\n".replace("\n", "\r\n").encode() + body


RequestFactory = Callable[[Tenant, int], bytes]


class Connection:
    """Reconnects when it is used after a failure."""

    def __init__(self, tenant: Tenant, read_rate: int | None = None) -> None:
        self.tenant = tenant
        self.read_rate = read_rate
        self.streams: tuple[asyncio.StreamReader, asyncio.StreamWriter] | None = None

    def close(self) -> None:
        if self.streams:
            self.streams[1].transport.abort()
        self.streams = None

    async def send_request(self, request: bytes) -> str:
        """Returns the HTTP status, or "closed"."""
        try:
            if not self.streams:
                self.streams = await asyncio.open_connection(self.tenant.host, self.tenant.port)
                if self.read_rate:
                    self.streams[1].get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 * KIB)
            reader, writer = self.streams
            writer.write(request)
            head = await reader.readuntil(b"\r\n\r\n")
            length = re.search(rb"Content-Length: (\d+)", head)
            unread_size = int(length[1]) if length and not request.startswith(b"HEAD") else 0
            while unread_size > 0:
                unread_size -= len(await reader.readexactly(min(unread_size, self.read_rate or MIB)))
                if self.read_rate:
                    await asyncio.sleep(1)
            if b"Connection: close" in head:
                self.close()
            return head[9:12].decode()
        except (OSError, asyncio.IncompleteReadError):
            self.close()
            return "closed"


@dataclasses.dataclass
class Neighbour:
    connection_count: int
    make_request: RequestFactory
    limit: str = "none"
    read_rate: int | None = None
    is_idle: bool = False  # After its first request.


def make_delete_request(tenant: Tenant, _index: int) -> bytes:
    body = f"<Delete>{''.join(f'<Object><Key>gone-{n}</Key></Object>' for n in range(1000))}</Delete>".encode()
    md5 = base64.b64encode(hashlib.md5(body).digest()).decode()
    return tenant.make_request("POST", "/bucket?delete=", body, {"content-md5": md5})


def make_plain_request(method: str, target: str, fields: dict[str, str] | None = None) -> RequestFactory:
    return lambda tenant, index: tenant.make_request(method, target.format(index=index), b"", fields)


def make_upload(size: int) -> RequestFactory:
    return lambda tenant, index: tenant.make_request("PUT", f"/bucket/upload-{index}", bytes(size))


NEIGHBOURS = {
    "none": Neighbour(0, make_upload(0)),
    "listings": Neighbour(64, make_plain_request("GET", "/bucket?list-type=2"), limit="200"),
    "idle-connections": Neighbour(1100, make_plain_request("GET", "/bucket/small"), limit="200", is_idle=True),
    "large-uploads": Neighbour(16, make_upload(16 * MIB)),
    "uploads": Neighbour(256, make_upload(MIB)),
    "slow-readers": Neighbour(800, make_plain_request("GET", "/bucket/large"), read_rate=32 * KIB),
    "immediate-retries": Neighbour(900, make_plain_request("GET", "/bucket/small"), limit="200"),
    "heads": Neighbour(900, make_plain_request("HEAD", "/bucket/small")),
    "missing-keys": Neighbour(900, make_plain_request("GET", "/bucket/missing-{index}")),
    "copies": Neighbour(64, make_plain_request("PUT", "/bucket/copy-{index}", {"x-amz-copy-source": "bucket/medium"})),
    "range-reads": Neighbour(256, make_plain_request("GET", "/bucket/large", {"range": "bytes=5000000-5000099"})),
    "batch-deletes": Neighbour(64, make_delete_request),
}


async def send_neighbour_load(name: str, tenant: Tenant, indexes: range, barrier: Any, seconds: float) -> Counter:
    neighbour = NEIGHBOURS[name]
    outcomes: Counter = collections.Counter()

    async def run_connection(request: bytes) -> None:
        connection = Connection(tenant, neighbour.read_rate)
        while True:
            outcome = await connection.send_request(request)
            outcomes[outcome] += 1
            if neighbour.is_idle:
                await asyncio.sleep(seconds)

    requests = [neighbour.make_request(tenant, index) for index in indexes]
    barrier.wait()
    tasks = [asyncio.create_task(run_connection(request)) for request in requests]
    await asyncio.sleep(seconds)
    for task in tasks:
        task.cancel()
    return outcomes


def run_neighbour_process(name: str, tenant: Tenant, indexes: range, barrier: Any, seconds: float) -> Counter:
    return asyncio.run(send_neighbour_load(name, tenant, indexes, barrier, seconds))


async def measure_gold(tenant: Tenant, seconds: float) -> list[float]:
    """Returns the sorted latencies in milliseconds. A request that fails, or takes over 5 s, is infinitely slow."""
    requests = [tenant.make_request("GET", f"/bucket/key-{index}") for index in range(100)]
    idle_connections: list[Connection] = []

    async def read_object(index: int, start_time: float) -> float:
        is_new = index % 50 == 0
        connection = idle_connections.pop() if idle_connections and not is_new else Connection(tenant)
        try:
            outcome = await asyncio.wait_for(connection.send_request(requests[index % len(requests)]), 5)
        except TimeoutError:
            outcome = "timeout"
        if is_new or outcome != "200":
            connection.close()
        else:
            idle_connections.append(connection)
        return 1000 * (time.monotonic() - start_time) if outcome == "200" else float("inf")

    tasks = []
    first_time = time.monotonic()
    for index in range(int(seconds * GOLD_RATE)):
        start_time = first_time + index / GOLD_RATE
        await asyncio.sleep(start_time - time.monotonic())
        tasks.append(asyncio.create_task(read_object(index, start_time)))
    latencies = sorted(await asyncio.gather(*tasks))
    for connection in idle_connections:
        connection.close()
    return latencies


async def store_objects(tenant: Tenant, sizes: dict[str, int]) -> None:
    async def store_remaining(entries: Iterator[tuple[str, int]]) -> None:
        connection = Connection(tenant)
        for target, size in entries:
            for _ in range(50):  # A new tenant takes a moment to reach the gateway.
                if await connection.send_request(tenant.make_request("PUT", target, bytes(size))) == "200":
                    break
                await asyncio.sleep(0.1)
            else:
                raise RuntimeError(f"cannot store {target}")
        connection.close()

    await store_remaining(iter([("/bucket", 0)]))
    entries = ((f"/bucket/{key}", size) for key, size in sizes.items())
    workers: list[Coroutine[Any, Any, None]] = [store_remaining(entries) for _ in range(16)]
    await asyncio.gather(*workers)


class Cluster:
    def __init__(self, program: str, directory: Path) -> None:
        self.program = program
        self.directory = directory

    def run_command(self, *arguments: str) -> str:
        command = [self.program, *arguments, "--directory", str(self.directory)]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout

    def add_tenant(self, *arguments: str) -> Tenant:
        keys = json.loads(self.run_command("tenant", "add", *arguments, "--json"))
        environment = (self.directory / "env").read_text()
        url = urllib.parse.urlparse(re.findall(r"AWS_ENDPOINT_URL='?([^'\s]+)", environment)[0])
        return Tenant(url.hostname, url.port, keys["access_key"], keys["secret_key"])

    def get_gateway_memory(self) -> int:
        """The resident size in MiB."""
        processes = json.loads(self.run_command("cluster", "list", "--json"))
        pid = next(process["pid"] for process in processes if process["role"] == "gateway")
        return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * resource.getpagesize() // MIB


@contextlib.contextmanager
def start_cluster(program: str) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(program, Path(directory) / "cluster")
        try:
            cluster.run_command("cluster", "up", "--gateways", "1")
            yield cluster
        finally:
            cluster.run_command("cluster", "down")


def measure_neighbour(cluster: Cluster, name: str, gold: Tenant, bronze: Tenant, seconds: float) -> str:
    neighbour = NEIGHBOURS[name]
    cluster.run_command("tenant", "set", "bronze", "--limit", neighbour.limit)
    time.sleep(1)
    process_count = 3
    with multiprocessing.Manager() as manager, multiprocessing.Pool(process_count) as pool:
        barrier = manager.Barrier(process_count + 1)  # type: ignore[attr-defined]
        total_seconds = WARMUP_SECONDS + seconds + 0.5
        jobs = [
            (name, bronze, range(index, neighbour.connection_count, process_count), barrier, total_seconds)
            for index in range(process_count)
        ]
        result = pool.starmap_async(run_neighbour_process, jobs, chunksize=1)
        barrier.wait()
        time.sleep(WARMUP_SECONDS)
        latencies = asyncio.run(measure_gold(gold, seconds))
        memory = cluster.get_gateway_memory()
        cause = json.loads(cluster.run_command("tenant", "show", "bronze", "--json"))["throttle"]["cause"]
        outcomes: Counter = sum(result.get(), collections.Counter())
    rates = ", ".join(f"{outcome}: {count / total_seconds:.0f}" for outcome, count in sorted(outcomes.items()))
    gold_rate = sum(latency < float("inf") for latency in latencies) / seconds
    median, p99 = (latencies[int(len(latencies) * fraction)] for fraction in (0.5, 0.99))
    return f"| {name} | {gold_rate:.0f} | {median:.1f} | {p99:.1f} | {memory} | {rates} | {cause} |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", help="a build of tierq")
    parser.add_argument("--neighbours", nargs="+", choices=NEIGHBOURS, default=list(NEIGHBOURS))
    parser.add_argument("--seconds", type=float, default=10, help="of each measurement")
    options = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with start_cluster(options.program) as cluster:
        gold = cluster.add_tenant("gold", "--tier", "gold", "--reservation", str(2 * GOLD_RATE))
        bronze = cluster.add_tenant("bronze", "--tier", "bronze")
        asyncio.run(store_objects(gold, {f"key-{index}": 4 * KIB for index in range(100)}))
        listed_sizes = {f"listed-{index}": 0 for index in range(LISTED_KEY_COUNT)}
        asyncio.run(store_objects(bronze, {"small": 4 * KIB, "medium": 4 * MIB, "large": 64 * MIB, **listed_sizes}))
        print("| Neighbour | Gold reads/s | p50, ms | p99, ms | Gateway, MiB | Neighbour's replies/s | Throttled by |")
        print("|---|---|---|---|---|---|---|")
        for name in options.neighbours:
            print(measure_neighbour(cluster, name, gold, bronze, options.seconds), flush=True)


if __name__ == "__main__":
    main()
