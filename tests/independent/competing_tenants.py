"""Reserved, capped and greedy tenants that saturate a cluster. The rates suit a capacity of 2,400 units per second."""

import asyncio
import itertools
import multiprocessing
import random
import time
from dataclasses import dataclass

from async_client import AsyncClient
from record import Request, ReservationChange, append_to_record, load_tenants
from recording_client import get_time

KIB = 1024
# In this time, the steady tenant sends over 1,000 requests alone.
WARM_UP_SECONDS = 12
STEADY_REQUEST_RATE = 115
MAX_OUTSTANDING_REQUESTS = 500
# With it, the gold reservations alone are 72% of the capacity.
OVERCOMMIT_RESERVATION = 1080


@dataclass
class Tenant:
    tier: str = "silver"
    reservation: int = 0
    limit: int | None = None
    weight: float = 1
    # saturating: always has `worker_count` requests outstanding, and sends at least its reserved rate.
    # hot_key: the same on one key. steady: Poisson arrivals. idle: only stores objects, for repair to restore.
    load: str = "saturating"
    worker_count: int = 60
    read_fraction: float = 0.8
    sizes: tuple = (4 * KIB, 4 * KIB, 96 * KIB)  # A key's index selects its size.
    key_count: int = 300

    def build_flags(self):
        limit = self.limit or "none"
        return ["--tier", self.tier, "--reservation", self.reservation, "--limit", limit, "--weight", self.weight]


# The reservations are 64% of the capacity, and 77% with two of 12 nodes down.
TENANTS = {
    "steady": Tenant("gold", 200, load="steady", read_fraction=1, sizes=(4 * KIB,)),
    "gold": Tenant("gold", 380),
    "hot": Tenant("gold", 60, load="hot_key", worker_count=12, read_fraction=1, key_count=1),
    "tiny": Tenant("gold", 5, weight=0.1, worker_count=6, key_count=15),
    "silver_writer": Tenant("silver", 190, read_fraction=0),
    "silver_reader": Tenant("silver", 250, read_fraction=1),
    "fixed_rate": Tenant("silver", 50, limit=50, worker_count=9, key_count=45),
    "bronze_small": Tenant("bronze", 130),
    "bronze_large": Tenant("bronze", 270, weight=2),
    "capped": Tenant(limit=30, weight=8, worker_count=6, key_count=30),
    "greedy": Tenant(weight=3, worker_count=120),
    "bulk": Tenant(worker_count=24, sizes=(1024 * KIB,), key_count=100),
    "overcommit": Tenant("gold"),
    "cold": Tenant(load="idle", sizes=(70 * KIB,), key_count=1500),
}


class TenantDriver:
    """Sends the requests of one tenant, in a process of its own."""

    def __init__(self, name, group, file):
        self.name = name
        self.tenant = TENANTS[name]
        self.group = group
        self.random = random.Random(f"{group.options.seed}-{name}")
        self.value_ids = (f"{name}-{number}" for number in itertools.count())
        self.is_preloading = True
        keys = load_tenants(group.options.output_directory)[name]
        self.client = AsyncClient(keys, group.options, file, self.get_phase)
        self.gateway_count = len(group.options.endpoints)
        self.unsent_units = 0.0  # The reserved rate's lead over the requests that were sent.
        self.tasks = set()

    def get_phase(self):
        return "preload" if self.is_preloading else "drain" if self.group.stop_event.is_set() else "load"

    def is_running(self):
        return not self.group.stop_event.is_set() and multiprocessing.parent_process().is_alive()

    def create_request(self, gateway, key_index, is_read):
        size = self.tenant.sizes[key_index % len(self.tenant.sizes)]
        operation, value_id = ("get", None) if is_read else ("put", next(self.value_ids))
        return Request(self.name, gateway % self.gateway_count, operation, str(key_index), value_id=value_id, size=size)

    def draw_request(self, gateway):
        is_read = self.random.random() < self.tenant.read_fraction
        request = self.create_request(gateway, self.random.randrange(self.tenant.key_count), is_read)
        self.unsent_units -= self.group.options.hardware.compute_price(request)
        return request

    def start_request(self):
        task = asyncio.create_task(self.client.send_request(self.draw_request(self.random.getrandbits(16))))
        self.tasks.add(task)
        task.add_done_callback(self.tasks.discard)

    async def preload_keys(self, key_indexes):
        for index in key_indexes:
            while self.is_running():
                if (await self.client.send_request(self.create_request(index, index, is_read=False))).is_success:
                    break
                await asyncio.sleep(0.1)

    async def run_worker(self, gateway):
        while self.is_running():
            if not (await self.client.send_request(self.draw_request(gateway))).is_success:
                await asyncio.sleep(0.1)

    async def send_reserved_rate(self):
        """Workers slow down with the cluster, which would hide a shortfall. These requests keep up the demand."""
        last_time = get_time()
        while self.is_running():
            await asyncio.sleep(0.02)
            elapsed, last_time = get_time() - last_time, get_time()
            rate = self.group.reservations[self.name].value
            self.unsent_units = min(max(self.unsent_units + rate * elapsed, -rate), rate)
            while self.unsent_units > 0 and len(self.tasks) < MAX_OUTSTANDING_REQUESTS:
                self.start_request()

    async def send_steady_rate(self):
        arrival_time = get_time()
        while self.is_running():
            # Arrivals that a stall of this process delayed are not sent as a burst.
            arrival_time = max(arrival_time, get_time() - 0.05) + self.random.expovariate(STEADY_REQUEST_RATE)
            await asyncio.sleep(arrival_time - get_time())
            if len(self.tasks) < MAX_OUTSTANDING_REQUESTS:
                self.start_request()

    async def run_load(self):
        key_indexes = iter(range(self.tenant.key_count))
        await asyncio.gather(*(self.preload_keys(key_indexes) for _ in range(min(self.tenant.worker_count, 24))))
        self.is_preloading = False
        self.group.preload_barrier.wait(self.group.options.recovery_timeout)
        if self.tenant.load == "steady":
            await self.send_steady_rate()
        elif self.tenant.load != "idle":
            await asyncio.sleep(WARM_UP_SECONDS)
            await asyncio.gather(self.send_reserved_rate(), *map(self.run_worker, range(self.tenant.worker_count)))
        await asyncio.gather(*self.tasks)


class CompetingTenants:
    """Runs the tenants inside a `with` block, which is entered after the preload and the warm-up."""

    def __init__(self, options):
        self.options = options
        self.stop_event = multiprocessing.Event()
        self.preload_barrier = multiprocessing.Barrier(len(TENANTS) + 1)
        self.reservations = {name: multiprocessing.Value("d", tenant.reservation) for name, tenant in TENANTS.items()}
        self.processes = [multiprocessing.Process(target=self.run_process, args=[n], daemon=True) for n in TENANTS]

    def __enter__(self):
        for process in self.processes:
            process.start()
        self.preload_barrier.wait(self.options.recovery_timeout)
        time.sleep(WARM_UP_SECONDS)
        return self

    def __exit__(self, *_):
        stop_processes(self.stop_event, self.processes)

    def run_process(self, name):
        with open(self.options.output_directory / f"requests-{name}.jsonl", "x") as file:
            asyncio.run(TenantDriver(name, self, file).run_load())

    def set_reservation(self, run_admin_command, name, reservation):
        run_admin_command("tenant", "set", name, "--reservation", reservation, "--allow-overcommit")
        change = ReservationChange(get_time(), name, reservation)
        print(f"{change.time:.3f} reservation of {name} {reservation}", flush=True)
        append_to_record(self.options.output_directory, "reservations.jsonl", change)
        self.reservations[name].value = reservation


def stop_processes(stop_event, processes):
    stop_event.set()
    for process in processes:
        process.join()
    if any(process.exitcode for process in processes):
        raise RuntimeError("a recording process failed, so the record is incomplete")
