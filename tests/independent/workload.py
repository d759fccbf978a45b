"""The tenants, their load and the final read-back."""

import itertools
import json
import multiprocessing
import random
import time
from concurrent.futures import ThreadPoolExecutor

import competing_tenants
from hardware import STRIPE_SIZE
from record import load_record, load_tenants
from recording_client import BUCKET, PART_SIZE, RecordingClient, create_s3_client, get_time

KIB = 1024
# Each pair of bounds is one layout, or the boundary between two. The last one is uploaded in parts.
SIZE_BOUNDS = [
    (0, 1),
    (2, 64 * KIB),
    (64 * KIB, 64 * KIB + 1),
    (64 * KIB + 2, STRIPE_SIZE - 2),
    (STRIPE_SIZE - 1, STRIPE_SIZE + 1),
    (STRIPE_SIZE + 2, 3 * STRIPE_SIZE),
    (PART_SIZE + 1, PART_SIZE + STRIPE_SIZE),
]
SIZE_WEIGHTS = [3, 60, 4, 24, 2, 6, 1]
# Prefix, key count and size bounds. No object is uploaded in parts, whose garbage stays for 30 minutes or more.
OVERWRITE_KEY_SETS = [
    ("small/", 1000, (0, 64 * KIB)),
    ("medium/", 300, (100 * KIB, STRIPE_SIZE)),
    ("large/", 60, (STRIPE_SIZE, PART_SIZE)),
]
OVERWRITE_WEIGHTS = [84, 14, 2]
OVERWRITE_INTERVAL = 0.08
BURST_INTERVAL = 3
BURST_SIZE_WEIGHTS = [2, 20, 3, 40, 10, 17, 8]
BURST_THREAD_COUNT = 12
LARGE_SIZE_BOUNDS = (2 * STRIPE_SIZE, 13 * STRIPE_SIZE)
RESERVATION = 100
TENANT_FLAGS = {
    "mixed": [],
    "limited": ["--limit", "200"],
    # One small write per second, so that most of this tenant's writes are refused as busy.
    "throttled": ["--limit", "4"],
    # Its burst allowance is that of a reservation close to the limit.
    "fixed_rate": ["--reservation", "20", "--limit", "20"],
    "reserved": ["--tier", "gold", "--reservation", str(RESERVATION)],
}
RESERVED_THREAD_COUNT = 24
LOAD_FINISHED_FILE = "load-finished"


class Session:
    """One client thread. Each `send_*` method sends one operation and returns its last request."""

    def __init__(self, client, name, thread_index, seed):
        self.client = client
        self.name = name
        self.thread_index = thread_index
        self.random = random.Random(f"{seed}-{name}")
        self.value_ids = (f"{name}-{number}" for number in itertools.count())
        self.unique_keys = []  # (key, size)
        self.copy_source = None
        self.next_send_time = get_time() + self.random.random()

    def choose_gateway(self):
        return self.random.randrange(len(self.client.s3_clients))

    def choose_size(self, weights=SIZE_WEIGHTS):
        return self.random.randint(*self.random.choices(SIZE_BOUNDS, weights)[0])

    def write_key(self, key, size):
        return self.write_key_at_gateway(self.choose_gateway(), key, size)

    def write_key_at_gateway(self, gateway, key, size):
        put = self.client.put_multipart_object if size > PART_SIZE else self.client.put_object
        return put(gateway, key, next(self.value_ids), size)

    def write_unique_key(self, size):
        """No later put hides the loss of this write."""
        count = len(self.unique_keys)
        self.unique_keys.append((f"unique/{self.name}/{count // 20}/{count}", size))
        return self.write_key(*self.unique_keys[-1])

    def send_unique_key_operation(self):
        draw = self.random.random()
        if draw < 0.5 or not self.unique_keys:
            return self.write_unique_key(self.choose_size())
        key, size = self.random.choice(self.unique_keys)
        if draw < 0.6:
            return self.client.delete_object(self.choose_gateway(), key)
        if draw < 0.65:
            return self.client.list_objects(self.choose_gateway(), key[: key.rindex("/") + 1], page_size=1000)
        byte_range = sorted(self.random.choices(range(size), k=2)) if size and draw < 0.8 else None
        return self.client.get_object(self.choose_gateway(), key, byte_range)

    def send_mixed_operation(self):
        if self.random.random() < 0.35:
            return self.send_unique_key_operation()
        # Hot keys have concurrent writers. Warm keys stay unchanged for long enough to outlive a fault.
        prefix, key_count = self.random.choice([("hot/", 6), ("warm/", 400)])
        key = f"{prefix}{self.random.randrange(key_count)}"
        draw = self.random.random()
        if draw < 0.35:
            return self.write_key(key, self.choose_size())
        if draw < 0.43:
            return self.client.delete_object(self.choose_gateway(), key)
        if draw < 0.46:
            return self.client.list_objects(self.choose_gateway(), "hot/", page_size=4)
        return self.client.get_object(self.choose_gateway(), key)

    def send_conditional_operation(self):
        """Read-modify-write cycles race with each other, and with plain puts and deletes."""
        key = f"conditional/{self.random.randrange(3)}"
        size = self.random.choices([100, 100 * KIB, STRIPE_SIZE + 100], [80, 17, 3])[0]
        draw = self.random.random()
        if draw < 0.08:
            return self.write_key(key, size)
        if draw < 0.16:
            return self.client.delete_object(self.choose_gateway(), key)
        read = self.client.get_object(self.choose_gateway(), key)
        if not read.is_success:
            return read
        return self.client.put_object(self.choose_gateway(), key, next(self.value_ids), size, base_read=read)

    def send_listing_operation(self):
        """Keys and whole directories appear and disappear, so that listings cross many tombstones."""
        key = f"tree/{self.random.randrange(30)}" + self.random.choice(["", "/a", "/b", "/c/d"])
        draw = self.random.random()
        if draw < 0.3:
            return self.write_key(key, 100)
        if draw < 0.85:
            return self.client.delete_object(self.choose_gateway(), key)
        arguments = self.random.choice([{}, {"start_after": key}, {"has_delimiter": True}])
        return self.client.list_objects(self.choose_gateway(), "tree/", self.random.choice([5, 1000]), **arguments)

    def send_large_operation(self):
        """Objects of many stripes are overwritten while they are read, and ranges end beside stripe boundaries."""
        time.sleep(0.3)
        key = f"large/{self.random.randrange(5)}"
        gateway = self.choose_gateway()
        size = self.random.randint(*LARGE_SIZE_BOUNDS)
        draw = self.random.random()
        if not self.copy_source:
            request = self.client.put_object(gateway, f"source/{self.name}", next(self.value_ids), size)
            self.copy_source = request if request.is_success else None
            return request
        if draw < 0.02:
            return self.client.copy_object(gateway, f"copy/{next(self.value_ids)}", self.copy_source)
        if draw < 0.15:
            return self.client.put_object(gateway, key, next(self.value_ids), size)
        if draw < 0.2:
            return self.write_key(key, size)
        if draw < 0.23:
            return self.client.delete_object(gateway, key)
        if draw < 0.45:
            return self.client.get_object(gateway, key)
        first = self.random.choice([0, STRIPE_SIZE - 1, STRIPE_SIZE, self.random.randrange(LARGE_SIZE_BOUNDS[0])])
        boundary = self.random.choice([STRIPE_SIZE * self.random.randint(1, 13), PART_SIZE])
        last = max(first, boundary + self.random.randint(-2, 1))
        return self.client.get_object(gateway, key, [first, last])

    def send_overwrite_operation(self):
        """Paces operations on a fixed set of keys, so that the live bytes stay constant on average."""
        time.sleep(OVERWRITE_INTERVAL)
        prefix, key_count, size_bounds = self.random.choices(OVERWRITE_KEY_SETS, OVERWRITE_WEIGHTS)[0]
        key = f"{prefix}{self.random.randrange(key_count)}"
        draw = self.random.random()
        if draw < 0.45:
            return self.write_key(key, self.random.randint(*size_bounds))
        if draw < 0.52:
            return self.client.delete_object(self.choose_gateway(), key)
        return self.client.get_object(self.choose_gateway(), key)

    def send_burst_operation(self):
        """All threads upload to one gateway at the same time, so that it computes their MD5s concurrently."""
        key = f"burst/{self.name}/{self.random.randrange(4)}"
        self.client.get_object(self.choose_gateway(), key)
        burst_index = int(get_time() / BURST_INTERVAL) + 1
        time.sleep(max(0, burst_index * BURST_INTERVAL - get_time()))
        size = self.choose_size(BURST_SIZE_WEIGHTS)
        return self.write_key_at_gateway(burst_index % len(self.client.s3_clients), key, size)

    def send_limited_operation(self):
        key = f"shared/{self.random.randrange(20)}"
        if self.random.random() < 0.5:
            return self.write_key(key, self.random.choice([4 * KIB, 4 * KIB, 128 * KIB]))
        return self.client.get_object(self.choose_gateway(), key)

    def send_throttled_operation(self):
        return self.write_unique_key(4 * KIB)

    def send_reserved_operation(self):
        """Paces writes and reads of 4 KiB (2.5 units on average) at 125% of the reservation."""
        time.sleep(max(0, self.next_send_time - get_time()))
        self.next_send_time = get_time() + RESERVED_THREAD_COUNT * 2.5 / (1.25 * RESERVATION)
        gateway = self.thread_index % len(self.client.s3_clients)
        value_id = next(self.value_ids)
        if int(value_id.rsplit("-", 1)[1]) % 2 == 0:
            return self.client.put_object(gateway, self.name, value_id, 4 * KIB)
        return self.client.get_object(gateway, self.name)


def create_tenants(run_admin_command, options):
    competitors = competing_tenants.TENANTS if options.saturate else {}
    flags_by_name = {name: tenant.build_flags() for name, tenant in competitors.items()}
    flags_by_name |= {"mixed": ["--weight", "4"]} if options.saturate else TENANT_FLAGS
    tenants = {
        name: json.loads(run_admin_command("tenant", "add", name, "--json", *flags))
        for name, flags in flags_by_name.items()
    }
    for name, tenant in competitors.items():
        tenants[name]["load"] = tenant.load
    path = options.output_directory / "tenants.json"
    path.touch(mode=0o600)
    path.write_text(json.dumps(tenants))
    for tenant in tenants.values():
        s3 = create_s3_client(options.endpoints[0], tenant, options.request_timeout)
        wait_until(lambda: try_create_bucket(s3), options.recovery_timeout, f"the bucket of {tenant['name']}")
        s3.close()
    # A new tenant reaches each gateway separately.
    for endpoint in options.endpoints[1:]:
        s3 = create_s3_client(endpoint, list(tenants.values())[-1], options.request_timeout)
        wait_until(lambda: try_create_bucket(s3), options.recovery_timeout, f"the tenants at {endpoint}")
        s3.close()


def try_create_bucket(s3):
    try:
        return bool(s3.create_bucket(Bucket=BUCKET))
    except s3.exceptions.ClientError:
        return False


def remove_limits(run_admin_command, options):
    for name, tenant in load_tenants(options.output_directory).items():
        if tenant["limit"]:
            run_admin_command("tenant", "set", name, "--limit", "none")


def wait_until(is_done, timeout, description):
    deadline = get_time() + timeout
    while not is_done():
        if get_time() > deadline:
            raise TimeoutError(f"waited {timeout} s for {description}")
        time.sleep(0.1)


class Workload:
    """Runs the client processes inside a `with` block."""

    def __init__(self, options, is_soak=False):
        self.options = options
        self.stop_event = multiprocessing.Event()
        self.success_count = multiprocessing.Value("q", 0)  # Of the tenant `mixed`.
        self.busy_count = multiprocessing.Value("q", 0)
        mixed_operation = Session.send_overwrite_operation if is_soak else Session.send_mixed_operation
        groups = [("mixed", mixed_operation, 6)] * options.mixed_processes
        if not is_soak:
            groups += [
                ("mixed", Session.send_conditional_operation, 5),
                ("mixed", Session.send_listing_operation, 3),
                ("mixed", Session.send_large_operation, 2),
            ]
        if not options.saturate:
            groups += [
                ("limited", Session.send_limited_operation, 6),
                ("fixed_rate", Session.send_limited_operation, 3),
                ("throttled", Session.send_throttled_operation, 32),
                ("reserved", Session.send_reserved_operation, RESERVED_THREAD_COUNT),
            ]
        groups += [("mixed", Session.send_burst_operation, BURST_THREAD_COUNT)] * options.burst_processes
        self.processes = [
            multiprocessing.Process(target=self.run_process, args=(index, *group), daemon=True)
            for index, group in enumerate(groups)
        ]

    def __enter__(self):
        for process in self.processes:
            process.start()
        return self

    def __exit__(self, *_):
        competing_tenants.stop_processes(self.stop_event, self.processes)

    def get_phase(self):
        return "drain" if self.stop_event.is_set() else "load"

    def run_process(self, process_index, tenant_name, send_operation, thread_count):
        options = self.options
        tenant = load_tenants(options.output_directory)[tenant_name]
        with open(options.output_directory / f"requests-{process_index}.jsonl", "x") as file:
            client = RecordingClient(tenant, options, file, self.get_phase)
            sessions = [Session(client, f"p{process_index}t{i}", i, options.seed) for i in range(thread_count)]
            with ThreadPoolExecutor(thread_count) as pool:
                list(pool.map(lambda session: self.run_session(session, send_operation), sessions))

    def run_session(self, session, send_operation):
        while not self.stop_event.is_set() and multiprocessing.parent_process().is_alive():
            request = send_operation(session)
            if request.outcome == "busy":
                increment_counter(self.busy_count)
            if request.is_failure:
                time.sleep(0.1)
            elif request.tenant == "mixed":
                increment_counter(self.success_count)


def increment_counter(counter):
    with counter.get_lock():
        counter.value += 1


def read_back_keys(options, tenant, keys, file_name, should_list):
    deadline = get_time() + options.recovery_timeout
    gateways = itertools.cycle(range(len(options.endpoints)))

    def retry_request(send_request, *arguments):
        while not send_request(next(gateways), *arguments).is_success and get_time() < deadline:
            time.sleep(0.2)

    with open(options.output_directory / file_name, "a") as file:
        client = RecordingClient(tenant, options, file, lambda: "read_back")
        with ThreadPoolExecutor(6) as pool:
            list(pool.map(lambda key: retry_request(client.get_object, key), keys))
        if should_list:
            retry_request(client.list_objects, "", 1000)


def read_back_all_keys(options):
    """Reads every key that any write named, and lists every bucket."""
    if not (options.output_directory / LOAD_FINISHED_FILE).exists():
        raise RuntimeError(f"the load in {options.output_directory} has not finished, so some keys are not recorded")
    record = load_record(options.output_directory)
    count = options.mixed_processes
    tasks = []
    for name, tenant in record.tenants.items():
        keys = sorted({r.key for r in record.requests if r.tenant == name and r.operation != "list"})
        tasks += [
            (options, tenant, keys[i::count], f"requests-read-back-{name}-{i}.jsonl", i == 0) for i in range(count)
        ]
    with multiprocessing.Pool(count) as pool:
        pool.starmap(read_back_keys, tasks, chunksize=1)
        pool.close()
        pool.join()
