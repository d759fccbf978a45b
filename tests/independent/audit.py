#!/usr/bin/python3
"""Records what S3 clients see while processes fail, and checks the record against the promises.

Exits with 0 if every required promise held, and 1 if one is broken or was not exercised.
See docs/developers/independent-check.md.
"""

import argparse
import os
import shutil
import signal
import sys
import tempfile
import time
from collections import Counter
from contextlib import ExitStack, contextmanager
from pathlib import Path

import data_checks
import metric_checks
import resource_usage
import service_checks
import share_checks
import workload
from competing_tenants import CompetingTenants
from fault_schedules import CLUSTER_SETTINGS, FaultInjector
from hardware import Hardware
from local_cluster import LocalCluster, run_program
from metric_sampler import MetricSampler
from operator_mistakes import OperatorMistakes, remove_tenant_with_objects
from record import append_to_record, load_record, read_json_lines
from recording_client import get_time

# By schedule, the checks that it need not exercise. They still fail the run if they are broken.
OPTIONAL_CHECKS = {
    "slow-disks": ("busy_not_applied",),
    "scarce-cpu": ("busy_not_applied", "shedding", "disks_busy", "repair_floor"),
}


def check_record(record):
    verdicts = {
        "no_write_lost": data_checks.check_no_write_lost(record),
        "linearizable": data_checks.check_linearizability(record),
        "exact_bytes": data_checks.check_exact_bytes(record),
        "upload_etags": data_checks.check_upload_etags(record),
        "busy_not_applied": data_checks.check_busy_not_applied(record),
        "conditional_writes": data_checks.check_conditional_writes(record),
        "listings": data_checks.check_listings(record),
        "answered": service_checks.check_answered(record),
        "progress_with_two_down": service_checks.check_progress_with_two_down(record),
        "no_unexcused_failure": service_checks.check_no_unexcused_failure(record),
        "limit": service_checks.check_limit(record),
        "reservation": share_checks.check_reservation(record),
    }
    if record.observations:
        verdicts["operator_mistakes"] = data_checks.check_operator_mistakes(record)
    if record.is_saturating:
        verdicts |= {
            "weight": share_checks.check_weight(record),
            "isolation": share_checks.check_isolation(record),
            "shedding": share_checks.check_shedding(record),
            "degraded": metric_checks.check_degraded(record),
            "disks_busy": metric_checks.check_disks_busy(record),
            "repair_floor": metric_checks.check_repair_floor(record),
            "overload": metric_checks.check_overload(record),
        }
    return verdicts


def run_check(options):
    record = load_record(options.output_directory)
    print("outcomes:", dict(Counter(request.outcome for request in record.requests)))
    verdicts = check_record(record)
    samples_path = options.output_directory / resource_usage.SAMPLES_FILE
    if samples_path.exists():
        samples = read_json_lines([samples_path], resource_usage.Sample)
        verdicts["bounded_resources"] = resource_usage.check_bounded_resources(samples)
    for name, verdict in verdicts.items():
        print(f"{name}: {verdict.status} ({verdict.summary})")
        for violations in verdict.group_violations()[:12]:
            print(f"    {violations[0]}" + (f" (and {len(violations) - 1} similar)" if violations[1:] else ""))
    return int(
        any(
            verdict.status == "broken" or (verdict.status == "not_exercised" and name not in options.optional_checks)
            for name, verdict in verdicts.items()
            if name not in options.report_only
        )
    )


@contextmanager
def run_clients(options, run_admin_command, is_soak=False):
    """Yields the `Workload`, and the `CompetingTenants` if `options.saturate` is set."""
    append_to_record(options.output_directory, "hardware.jsonl", options.hardware)
    workload.create_tenants(run_admin_command, options)
    with ExitStack() as stack:
        competitors = None
        if options.saturate:
            stack.enter_context(MetricSampler(options))
            competitors = stack.enter_context(CompetingTenants(options))
        load = stack.enter_context(workload.Workload(options, is_soak))
        print(f"{get_time():.3f} all tenants run", flush=True)
        try:
            yield load, competitors
        finally:
            for clients in filter(None, (load, competitors)):
                clients.stop_event.set()
        workload.remove_limits(run_admin_command, options)
    (options.output_directory / workload.LOAD_FINISHED_FILE).touch()


def read_back_without_two_nodes(options, cluster, injector):
    """Returns whether any process exited without a fault."""
    cluster.wait_for_redundancy()
    # Whatever was acknowledged or repaired must be readable without any two nodes.
    node_ids = injector.choose_ids("node", 2)
    cluster.kill_processes(node_ids)
    workload.read_back_all_keys(options)
    cluster.end_outages(node_ids)
    crashed_ids = sorted(set(cluster.find_crashed_ids()) - set(node_ids))
    if crashed_ids:
        print(f"{crashed_ids} exited without a fault")
    return bool(crashed_ids)


def run_local(options):
    """Keeps the record, the data and the logs, unless a run in a temporary directory passes."""
    is_temporary = options.output_directory is None
    if is_temporary:
        options.output_directory = Path(tempfile.mkdtemp(prefix="tierq-audit-"))
    else:
        options.output_directory.mkdir(parents=True)
    print(f"output directory: {options.output_directory}", flush=True)
    options.optional_checks = OPTIONAL_CHECKS.get(options.schedule, ())
    options.saturate = options.schedule in ("slow-disks", "scarce-cpu")
    if options.schedule == "slow-disks":
        options.hardware = Hardware(io_seconds=0.01, disks_per_node=2)
    cpu_list = None
    if options.schedule == "scarce-cpu":
        options.hardware = Hardware(disks_per_node=2, is_cpu_bound=True)
        *client_cpus, cluster_cpu = sorted(os.sched_getaffinity(0))
        os.sched_setaffinity(0, client_cpus)
        cpu_list = str(cluster_cpu)
    settings = CLUSTER_SETTINGS[options.schedule].replace("[cluster]", f'[cluster]\npolicy = "{options.policy}"')
    with LocalCluster(options, settings, cpu_list) as cluster:
        options.endpoints = cluster.get_endpoints()
        options.monitoring_urls = cluster.get_monitoring_urls()
        if options.schedule == "operator":
            remove_tenant_with_objects(cluster)
        with run_clients(options, cluster.run_command) as (load, competitors):
            injector = FaultInjector(cluster, load)
            {
                "short": injector.run_short_schedule,
                "full": injector.run_full_schedule,
                "operator": OperatorMistakes(injector).run_schedule,
                "slow-disks": lambda: injector.run_slow_disks_schedule(competitors),
                "scarce-cpu": injector.run_scarce_cpu_schedule,
            }[options.schedule]()
        has_crash = read_back_without_two_nodes(options, cluster, injector)
    exit_code = run_check(options) or int(has_crash)
    if is_temporary and exit_code == 0:
        shutil.rmtree(options.output_directory)
    return exit_code


def run_soak(options):
    options.output_directory.mkdir(parents=True)
    options.optional_checks = ("conditional_writes",)
    settings = options.config.read_text() if options.config else CLUSTER_SETTINGS["full"]
    with LocalCluster(options, settings) as cluster:
        options.endpoints = cluster.get_endpoints()
        with run_clients(options, cluster.run_command, is_soak=True) as (load, _):
            injector = FaultInjector(cluster, load)
            with resource_usage.ResourceSampler(cluster):
                injector.run_soak_schedule(options.duration)
        has_crash = read_back_without_two_nodes(options, cluster, injector)
    return run_check(options) or int(has_crash)


def create_admin_runner(options):
    return lambda *arguments: run_program(
        options.tierq, *arguments, "--controllers", options.controllers, "--token-file", options.token_file
    )


def run_load(options):
    options.output_directory.mkdir(parents=True)
    options.saturate = bool(options.monitoring_urls)
    options.hardware = Hardware(options.io_seconds, options.bytes_per_second, options.nodes, options.disks_per_node)
    with run_clients(options, create_admin_runner(options)):
        time.sleep(options.duration)
    return 0


def run_read_back(options):
    workload.read_back_all_keys(options)
    return 0


def parse_options():
    clients = argparse.ArgumentParser(add_help=False)
    clients.add_argument("--tierq", required=True, help="the tierq program")
    clients.add_argument("--mixed-processes", type=int, default=3, help="client processes of the tenant `mixed`")
    clients.add_argument("--burst-processes", type=int, default=0, help="client processes of 12 simultaneous uploads")
    clients.add_argument("--request-timeout", type=int, default=60, help="seconds without a byte of the reply")
    clients.add_argument("--recovery-timeout", type=int, default=300, help="seconds for a recovery or the read-back")
    clients.add_argument("--seed", type=int, default=1)
    remote = argparse.ArgumentParser(add_help=False)
    remote.add_argument("--endpoints", nargs="+", required=True, metavar="URL", help="S3 endpoints of the gateways")
    remote.add_argument("--controllers", required=True, metavar="HOST:PORT,...")
    remote.add_argument("--token-file", type=Path, required=True)
    checks = argparse.ArgumentParser(add_help=False)
    checks.add_argument("--report-only", nargs="*", default=[], metavar="CHECK", help="do not affect the exit code")

    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)

    def add_command(name, run_command, parents, description):
        command = commands.add_parser(name, parents=parents, help=description)
        command.add_argument("--output-directory", type=Path, required=name != "local", help="holds the record")
        command.set_defaults(run_command=run_command, may_lose_power=remote in parents)
        command.set_defaults(optional_checks=(), saturate=False, hardware=Hardware())
        return command

    local = add_command("local", run_local, [clients, checks], "start a cluster, inject faults, read back and check")
    local.add_argument("--schedule", choices=CLUSTER_SETTINGS, default="full")
    local.add_argument("--policy", default="tierq", help="a baseline shows that the checks of rates can fail")
    soak = add_command("soak", run_soak, [clients, checks], "like local, with overwrites and a check of resource usage")
    soak.add_argument("--duration", type=float, default=1800, help="seconds")
    soak.add_argument("--config", type=Path, help="for `tierq cluster up`; by default that of the full schedule")
    load = add_command("load", run_load, [clients, remote], "create the tenants in a running cluster and record load")
    load.add_argument("--duration", type=float, required=True, help="seconds")
    load.add_argument("--monitoring-urls", nargs="+", metavar="URL", help="of all processes; adds competing tenants")
    load.add_argument("--io-seconds", type=float, default=Hardware.io_seconds)
    load.add_argument("--bytes-per-second", type=float, default=Hardware.bytes_per_second)
    load.add_argument("--nodes", type=int, default=Hardware.node_count)
    load.add_argument("--disks-per-node", type=int, default=Hardware.disks_per_node)
    add_command("read-back", run_read_back, [clients, remote], "read every recorded key")
    add_command("check", run_check, [checks], "check a record")
    return parser.parse_args()


if __name__ == "__main__":
    # Unwinds the `with` blocks, which stop the clients and the cluster.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    parsed_options = parse_options()
    sys.exit(parsed_options.run_command(parsed_options))
