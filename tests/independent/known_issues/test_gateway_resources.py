"""A gateway's connections and memory."""

import collections
import contextlib
import hmac
import pathlib
import signal
import socket
import struct
import time
import unittest

from harness import (HOST, KIB, MIB, S3_PORT, KnownIssueTest, S3Client, map_concurrently,
                     require_condition, wait_until)

NATIVE_PORT = 8000
BUFFER_MEMORY = 64 * MIB
STRIPE_SIZE = 3 * MIB // 2
HELLO, GET_CHALLENGE, GET, PUT = 0, 96, 97, 99  # Message types of the native protocol.
PROTOCOL_VERSION = 4


def compute_crc32c(data):
    table = list(range(256))
    for _ in range(8):
        table = [value >> 1 ^ 0x82F63B78 * (value & 1) for value in table]
    crc = 0xFFFFFFFF
    for byte in data:
        crc = crc >> 8 ^ table[(crc ^ byte) & 0xFF]
    return crc ^ 0xFFFFFFFF


def encode_frame(message_type, body):
    content = struct.pack("<BQ", message_type, message_type != HELLO) + body + bytes(8)
    return struct.pack("<I", len(content) + 4) + content + struct.pack("<I", compute_crc32c(content))


def call_gateway(connection, frame):
    """Returns the body of the reply."""
    connection.sendall(frame)
    (size,) = struct.unpack("<I", connection.recv(4, socket.MSG_WAITALL))
    return connection.recv(size, socket.MSG_WAITALL)[9:-12]


def receive_status(connection):
    """Reads a response that has no body."""
    try:
        return connection.recv(16 * KIB)[9:12].decode() or "closed"
    except ConnectionResetError:
        return "reset"


class GatewayResourceTest(KnownIssueTest):
    def start_cluster(self, settings):
        self.cluster = self.create_cluster()
        self.cluster.update_settings("gateway", settings)
        self.cluster.start_processes()
        self.gateway = self.cluster.processes["gateway-0"]

    def open_connection(self, port=S3_PORT):
        connection = self.enterContext(socket.socket())
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32 * KIB)
        connection.connect((HOST, port))
        return connection

    def open_native_connection(self, tenant):
        """Returns the connection, and the header of its requests for the key "k"."""
        connection = self.open_connection(NATIVE_PORT)
        connection.sendall(encode_frame(HELLO, struct.pack("<I", PROTOCOL_VERSION)))
        nonce = call_gateway(connection, encode_frame(GET_CHALLENGE, bytes(8)))[4:]
        proof = hmac.digest(tenant["secret_key"].encode(), b"tierq-native:" + nonce, "sha256")
        header = struct.pack("<I20s32sI1sq", 20, tenant["access_key"].encode(), proof, 1, b"k", 3600 * 10**9)
        return connection, bytes([len(header)]) + header

    def add_native_tenant(self):
        tenant = self.cluster.query_json("tenant", "add", "native")
        require_condition(wait_until(lambda: S3Client(tenant).send_request("GET", "/").status == 200, 30),
                          "the gateway does not know the tenant")
        return tenant

    def get_peak_memory(self):
        return int(pathlib.Path(f"/proc/{self.gateway.pid}/status").read_text().split("VmHWM:")[1].split()[0]) * KIB

    @contextlib.contextmanager
    def assert_memory_bound(self, bound):
        """Allows 50% for the allocator. A growth of over ten times `bound` is an error."""
        initial_size = self.get_peak_memory()
        yield
        growth = self.get_peak_memory() - initial_size
        require_condition(growth < 10 * bound, f"the gateway grew by {growth // MIB} MiB")
        self.assertLess(growth // MIB, 1.5 * bound // MIB, "the gateway's growth in MiB")

    def test_other_tenants_leave_a_connection_to_a_reserved_tenant(self):
        self.start_cluster({"s3.max_connections": 64})
        gold = self.cluster.add_tenant("--tier", "gold", "--reservation", "100")
        others = [S3Client(self.cluster.query_json("tenant", "add", f"other-{index}")) for index in range(6)]
        for other in others:
            require_condition(wait_until(lambda: other.send_request("PUT", "/bucket").status == 200, 30),
                              "CreateBucket failed for 30 s")
        for other in others:
            for _ in range(50):
                self.open_connection().sendall(other.encode_request_head("PUT", "/bucket/key", b"delayed body"))
                time.sleep(0.01)
        response = gold.send_request("GET", "/bucket")
        self.assertEqual(response.status, 200, response.body)

    def test_requests_that_arrived_before_sigterm_get_a_response(self):
        self.start_cluster({})
        request = self.cluster.add_tenant().encode_request_head("HEAD", "/bucket")
        connections = [self.open_connection() for _ in range(500)]
        for connection in connections:
            connection.sendall(request)
            require_condition(receive_status(connection) == "200", "the first request of a connection failed")
        self.gateway.send_signal(signal.SIGSTOP)
        for connection in connections:
            connection.sendall(request)
        self.gateway.send_signal(signal.SIGTERM)
        self.gateway.send_signal(signal.SIGCONT)
        statuses = collections.Counter(map(receive_status, connections))
        self.assertEqual(statuses["closed"] + statuses["reset"], 0, statuses)

    def test_unread_listings_stay_within_the_buffer_memory(self):
        connection_count = 60
        self.start_cluster({"buffer_memory": f"{BUFFER_MEMORY // MIB}MiB"})
        client = self.cluster.add_tenant()
        map_concurrently(lambda index: client.put_object(f"{index:04}" + "%26" * 1020, b""), range(1000))
        with self.assert_memory_bound(BUFFER_MEMORY + connection_count * 64 * KIB):
            for _ in range(connection_count):
                connection = self.open_connection()
                connection.sendall(client.encode_request_head("GET", "/bucket?list-type=2"))
                connection.recv(1)

    def test_partial_native_frames_stay_within_the_buffer_memory(self):
        connection_count = 20
        self.start_cluster({"buffer_memory": f"{BUFFER_MEMORY // MIB}MiB"})
        tenant = self.add_native_tenant()
        with self.assert_memory_bound(BUFFER_MEMORY + connection_count * 64 * KIB):
            for _ in range(connection_count):
                connection, header = self.open_native_connection(tenant)
                call_gateway(connection, encode_frame(GET, header))
                connection.settimeout(2)
                with contextlib.suppress(ConnectionError, TimeoutError):
                    connection.sendall(struct.pack("<I", 16 * MIB) + bytes(15 * MIB))

    def test_open_native_write_streams_stay_within_the_buffer_memory(self):
        self.start_cluster({"buffer_memory": f"{BUFFER_MEMORY // MIB}MiB"})
        connection, header = self.open_native_connection(self.add_native_tenant())
        size = STRIPE_SIZE * ((1 << 24) - 1)
        layout = struct.pack("<QQQ", size, size, STRIPE_SIZE)
        first_stripe = struct.pack("<I", STRIPE_SIZE) + bytes(STRIPE_SIZE)
        frame = encode_frame(PUT, header + bytes([len(layout)]) + layout + first_stripe)
        with self.assert_memory_bound(BUFFER_MEMORY):
            for _ in range(100):
                call_gateway(connection, frame)


if __name__ == "__main__":
    unittest.main()
