"""A load of S3 requests in background threads, which records their responses."""

import bisect
import concurrent.futures
import http.client
import itertools
import random
import socket
import threading
import time
import typing

from harness import HOST, S3_PORT

WINDOW_DURATION = 10


class Sample(typing.NamedTuple):
    end_time: float
    latency: float
    status: int  # 0 after a transport error or the client's timeout.


def receive_status(connection):
    """Reads a whole response that is not to a HEAD."""
    with http.client.HTTPResponse(connection) as response:
        response.begin()
        response.read()
        return response.status


def count_by_window(times, start_time, end_time):
    """Returns the number of `times` in each window of `WINDOW_DURATION` seconds, in steps of 0.1 s."""
    times = sorted(times)
    starts = [start_time + step / 10 for step in range(int(10 * (end_time - start_time - WINDOW_DURATION)) + 1)]
    return [bisect.bisect(times, start + WINDOW_DURATION) - bisect.bisect(times, start) for start in starts]


class Load:
    """Each connection sends the bytes of `get_request()`, at most once per `period`, and waits for the response."""

    def __init__(self, test, get_request, connection_count, gateway=0, period=0, timeout=65, retry_delay=0.05):
        self.get_request, self.address = get_request, (HOST, S3_PORT + gateway)
        self.period, self.timeout, self.retry_delay = period, timeout, retry_delay
        self.samples = []
        self.stop_event = threading.Event()
        self.pool = concurrent.futures.ThreadPoolExecutor(connection_count)
        self.workers = [self.pool.submit(self.run_worker, index / connection_count * period)
                        for index in range(connection_count)]
        test.addCleanup(self.stop_event.set)

    def run_worker(self, delay):
        while not self.stop_event.wait(delay):
            with socket.socket() as connection:
                connection.settimeout(self.timeout)
                delay = self.send_requests(connection)

    def send_requests(self, connection):
        """Returns the delay of the next connection after the first failure."""
        for index in itertools.count():
            request, start_time = self.get_request(), time.monotonic()
            try:
                if index == 0:
                    connection.connect(self.address)
                connection.sendall(request)
                status = receive_status(connection)
            except (OSError, http.client.HTTPException):
                status = 0
            latency = time.monotonic() - start_time
            self.samples.append(Sample(start_time + latency, latency, status))
            if not 200 <= status < 300 or self.stop_event.wait(max(0, self.period - latency)):
                return max(self.retry_delay, self.period - latency)

    def stop_requests(self):
        """Waits for the outstanding responses."""
        self.stop_event.set()
        for worker in self.workers:
            worker.result()

    def list_success_times(self):
        """Raises the exception of a worker that has failed."""
        for worker in self.workers:
            if worker.done():
                worker.result()
        return [sample.end_time for sample in list(self.samples) if 200 <= sample.status < 300]

    def count_by_window(self, start_time, end_time):
        return count_by_window(self.list_success_times(), start_time, end_time)


def start_load(test, client, method, paths, connection_count, body=b"", fields=None, gateway=0, **options):
    """Each request is for a random one of `paths`. They are signed once, which saves most of the client's CPU time."""
    heads = [client.encode_request_head(method, path, body, fields, gateway) for path in paths]
    return Load(test, lambda: random.choice(heads) + body, connection_count, gateway, **options)
