"""Records the metrics of every process."""

import multiprocessing
import re
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPException

from competing_tenants import stop_processes
from record import MetricSample, append_to_record
from recording_client import get_time

SAMPLE_INTERVAL = 0.5
SERIES_PATTERN = re.compile(
    r"^tierq_((?:ready|disk_|node_|gateway_queued|controller_|cluster_(?:degraded|shedding|capacity|groups|backlog))"
    r"\S*) (\S+)$",
    re.MULTILINE,
)


class MetricSampler:
    """Samples inside a `with` block. A process's index is its position among the URLs of its role."""

    def __init__(self, options):
        self.options = options
        self.opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        self.stop_event = multiprocessing.Event()
        urls = options.monitoring_urls
        roles = [re.search(r'tierq_ready{role="(\w+)"}', self.fetch_metrics(url, 60))[1] for url in urls]
        self.targets = [(url, roles[index], roles[:index].count(roles[index])) for index, url in enumerate(urls)]
        self.process = multiprocessing.Process(target=self.run_process, daemon=True)

    def __enter__(self):
        self.process.start()
        return self

    def __exit__(self, *_):
        stop_processes(self.stop_event, [self.process])

    def fetch_metrics(self, url, timeout):
        with self.opener.open(f"{url}/metrics", timeout=timeout) as response:
            return response.read().decode()

    def run_process(self):
        with ThreadPoolExecutor(len(self.targets)) as pool:
            list(pool.map(lambda target: self.write_samples(*target), self.targets))

    def write_samples(self, url, role, index):
        while not self.stop_event.wait(SAMPLE_INTERVAL) and multiprocessing.parent_process().is_alive():
            start = get_time()
            try:
                text = self.fetch_metrics(url, 2)
            except (OSError, HTTPException):
                continue
            end = get_time()
            values = {name: float(value) for name, value in SERIES_PATTERN.findall(text)}
            sample = MetricSample((start + end) / 2, role, index, values, end - start)
            append_to_record(self.options.output_directory, f"metrics-{role}-{index}.jsonl", sample)
