"""Unreachable nodes, slow name servers and slow clients."""

import collections
import http.client
import socket
import socketserver
import threading
import time
import unittest

from harness import (HOST, KIB, MIB, S3_PORT, KnownIssueTest, map_concurrently, require_condition,
                     run_program, wait_until)

SILENT_NAME_SERVER = "127.0.0.53"
NAME_SERVER = "127.0.0.54"


class DnsHandler(socketserver.BaseRequestHandler):
    """Resolves every name to `HOST`."""

    def handle(self):
        query, connection = self.request
        question = query[12:query.index(0, 12) + 5]
        is_ipv4 = question[-4:-2] == b"\0\1"
        answer = b"\xc0\x0c\0\1\0\1\0\0\0\x3c\0\4" + socket.inet_aton(HOST) if is_ipv4 else b""
        header = query[:2] + b"\x81\x80\0\1\0" + bytes([is_ipv4]) + b"\0\0\0\0"
        connection.sendto(header + question + answer, self.client_address)


class NetworkTest(KnownIssueTest):
    def test_writes_continue_after_an_expansion_by_unreachable_nodes(self):
        cluster = self.create_cluster(node_count=11)
        cluster.start_processes()
        client = cluster.add_tenant()
        for index in range(11, 17):
            cluster.define_node(index)["advertise"] = f"{HOST}:{6000 + index}"  # A closed port.
            cluster.start_process(f"node-{index}")
        time.sleep(15)
        statuses = map_concurrently(
            lambda index: client.send_request("PUT", f"/bucket/key-{index}", b"content").status, range(40), 40)
        self.assertEqual(collections.Counter(statuses), {200: 40}, cluster.query_json("status")["health"])
        self.assertIn("node 11 accepts no connection", str(cluster.query_json("status")["problems"]))

    def start_name_servers(self):
        """Returns a resolv.conf, and the command prefix that gives a program that file."""
        self.enterContext(socket.socket(type=socket.SOCK_DGRAM)).bind((SILENT_NAME_SERVER, 53))
        server = self.enterContext(socketserver.UDPServer((NAME_SERVER, 53), DnsHandler))
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.shutdown)
        config_path = self.directory / "resolv.conf"
        config_path.write_text(f"nameserver {NAME_SERVER}\n")
        prefix = ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /etc/resolv.conf && exec "$@"', config_path]
        return config_path, prefix

    def test_a_controller_reaches_etcd_while_the_first_name_server_is_silent(self):
        config_path, prefix = self.start_name_servers()
        cluster = self.create_cluster()
        cluster.prefixes["controller-0"] = prefix
        cluster.update_settings("controller", {"etcd": ["etcd.tierq.test:2300"], "etcd_allow_plaintext": True})
        cluster.start_processes()

        config_path.write_text(f"nameserver {SILENT_NAME_SERVER}\nnameserver {NAME_SERVER}\n")
        cluster.restart_process("controller-0")
        self.assertTrue(wait_until(lambda: cluster.run_command("status", check=False).returncode == 0, 45),
                        "the controller does not lead 45 s after its restart")

    def test_a_gateway_connects_while_the_first_name_server_is_silent(self):
        config_path, prefix = self.start_name_servers()
        cluster = self.create_cluster()
        cluster.prefixes["gateway-0"] = prefix
        cluster.update_settings("gateway", {"controllers": ["controller.tierq.test:7000"]})
        cluster.start_processes()
        client = cluster.add_tenant()

        config_path.write_text(f"nameserver {SILENT_NAME_SERVER}\nnameserver {NAME_SERVER}\n")
        require_condition(HOST in run_program(*prefix, "getent", "ahosts", "controller.tierq.test").stdout,
                          "the second name server does not answer")
        cluster.restart_process("gateway-0")
        self.assertTrue(wait_until(lambda: client.send_request("GET", "/bucket").status == 200, 45),
                        "the gateway serves nothing 45 s after its restart")

    def test_a_download_at_five_times_the_minimum_rate_completes(self):
        """The minimum is 16 KiB per `client_timeout` (20 s). The small segments and buffer are those of a slow link."""
        size = 16 * MIB
        cluster = self.create_cluster()
        cluster.start_processes()
        client = cluster.add_tenant()
        client.put_object("key", bytes(size))
        connection = http.client.HTTPConnection(HOST, S3_PORT)
        connection.sock = self.enterContext(socket.socket())
        connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32 * KIB)
        connection.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460)
        connection.sock.connect((HOST, S3_PORT))
        connection.request("GET", "/bucket/key", headers=client.sign_request("GET", "/bucket/key"))
        response = connection.getresponse()
        require_condition(response.status == 200, f"GET: {response.status}")
        received_size = len(response.read(4 * MIB))
        for _ in range(4 * 45):
            received_size += len(response.read(KIB))
            time.sleep(0.25)
        while chunk := response.read(MIB):
            received_size += len(chunk)
        self.assertEqual(received_size, size, "the received bytes")


if __name__ == "__main__":
    unittest.main()
