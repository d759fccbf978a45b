#!/usr/bin/python3
"""Records what S3 clients see while processes fail, and checks the record against the promises.

Exits with 0 if every required promise held, and 1 if one is broken or was not exercised. See docs/independent-check.md.
"""

import argparse
import shutil
import signal
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import data_checks
import resource_usage
import service_checks
import workload
from fault_schedules import CLUSTER_SETTINGS, FaultInjector
from local_cluster import LocalCluster, run_program
from record import load_record, read_json_lines


def check_record(record, disk):
    return {
        "no_write_lost": data_checks.check_no_write_lost(record),
        "linearizable": data_checks.check_linearizability(record),
        "exact_bytes": data_checks.check_exact_bytes(record),
        "upload_etags": data_checks.check_upload_etags(record),
        "busy_not_applied": data_checks.check_busy_not_applied(record),
        "listings": data_checks.check_listings(record),
        "answered": service_checks.check_answered(record),
        "progress_with_two_down": service_checks.check_progress_with_two_down(record),
        "no_unexcused_failure": service_checks.check_no_unexcused_failure(record),
        "limit": service_checks.check_limit(record, disk),
        "reservation": service_checks.check_reservation(record, disk),
    }


def run_check(options):
    record = load_record(options.output_directory)
    print("outcomes:", dict(Counter(request.outcome for request in record.requests)))
    verdicts = check_record(record, service_checks.DiskModel(options.io_seconds, options.bytes_per_second))
    samples_path = options.output_directory / resource_usage.SAMPLES_FILE
    if samples_path.exists():
        samples = read_json_lines([samples_path], resource_usage.Sample)
        verdicts["bounded_resources"] = resource_usage.check_bounded_resources(samples)
    for name, verdict in verdicts.items():
        print(f"{name}: {verdict.status} ({verdict.summary})")
        for violation in verdict.violations[:10]:
            print(f"    {violation}")
        if len(verdict.violations) > 10:
            print(f"    {len(verdict.violations)} violations in all")
    return int(any(verdict.status != "held" for name, verdict in verdicts.items() if name not in options.report_only))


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
    with LocalCluster(options, CLUSTER_SETTINGS[options.schedule]) as cluster:
        options.endpoints = cluster.get_endpoints()
        workload.create_tenants(cluster.run_command, options)
        with workload.Workload(options) as load:
            injector = FaultInjector(cluster, load)
            {"short": injector.run_short_schedule, "full": injector.run_full_schedule}[options.schedule]()
            load.stop_event.set()
            workload.remove_limits(cluster.run_command)
        has_crash = read_back_without_two_nodes(options, cluster, injector)
    exit_code = run_check(options) or int(has_crash)
    if is_temporary and exit_code == 0:
        shutil.rmtree(options.output_directory)
    return exit_code


def run_soak(options):
    options.output_directory.mkdir(parents=True)
    settings = options.config.read_text() if options.config else CLUSTER_SETTINGS["full"]
    with LocalCluster(options, settings) as cluster:
        options.endpoints = cluster.get_endpoints()
        workload.create_tenants(cluster.run_command, options)
        with workload.Workload(options, [workload.Session.send_overwrite_operation]) as load:
            injector = FaultInjector(cluster, load)
            with resource_usage.ResourceSampler(cluster):
                injector.run_soak_schedule(options.duration)
            load.stop_event.set()
            workload.remove_limits(cluster.run_command)
        has_crash = read_back_without_two_nodes(options, cluster, injector)
    return run_check(options) or int(has_crash)


def create_admin_runner(options):
    return lambda *arguments: run_program(
        options.tierq, *arguments, "--controllers", options.controllers, "--token-file", options.token_file
    )


def run_load(options):
    options.output_directory.mkdir(parents=True)
    workload.create_tenants(create_admin_runner(options), options)
    with workload.Workload(options):
        time.sleep(options.duration)
    return 0


def run_read_back(options):
    workload.remove_limits(create_admin_runner(options))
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
    checks.add_argument("--io-seconds", type=float, default=service_checks.DiskModel.io_seconds)
    checks.add_argument("--bytes-per-second", type=float, default=service_checks.DiskModel.bytes_per_second)

    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)

    def add_command(name, run_command, parents, description):
        command = commands.add_parser(name, parents=parents, help=description)
        command.add_argument("--output-directory", type=Path, required=name != "local", help="holds the record")
        command.set_defaults(run_command=run_command, may_lose_power=remote in parents)
        return command

    local = add_command("local", run_local, [clients, checks], "start a cluster, inject faults, read back and check")
    local.add_argument("--schedule", choices=CLUSTER_SETTINGS, default="full")
    soak = add_command("soak", run_soak, [clients, checks], "like local, with overwrites and a check of resource usage")
    soak.add_argument("--duration", type=float, default=1800, help="seconds")
    soak.add_argument("--config", type=Path, help="for `tierq cluster up`; by default that of the full schedule")
    load = add_command("load", run_load, [clients, remote], "create the tenants in a running cluster and record load")
    load.add_argument("--duration", type=float, required=True, help="seconds")
    add_command("read-back", run_read_back, [clients, remote], "remove the limits and read every recorded key")
    add_command("check", run_check, [checks], "check a record")
    return parser.parse_args()


if __name__ == "__main__":
    # Unwinds the `with` blocks, which stop the clients and the cluster.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    parsed_options = parse_options()
    sys.exit(parsed_options.run_command(parsed_options))
