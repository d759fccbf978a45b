"""An operator's ordinary mistakes, under load. The data checks judge the objects, and observations the commands."""

import json
import shutil
import time
from contextlib import suppress

from local_cluster import run_program
from record import Observation, append_to_record, generate_body
from recording_client import BUCKET, create_s3_client
from workload import try_create_bucket, wait_until

PROBE_SIZE = 2_000_000


def observe_result(cluster, description, expected, actual):
    append_to_record(cluster.options.output_directory, "observations.jsonl", Observation(description, expected, actual))


def observe_final_result(cluster, description, expected, get_result):
    with suppress(TimeoutError):
        wait_until(lambda: get_result() == expected, cluster.options.recovery_timeout, description)
    observe_result(cluster, description, expected, get_result())


def add_tenant(cluster, name):
    return json.loads(cluster.run_command("tenant", "add", name, "--json"))


def store_probes(cluster, tenant, count=1):
    s3 = create_s3_client(cluster.options.endpoints[0], tenant, cluster.options.request_timeout)
    wait_until(lambda: try_create_bucket(s3), cluster.options.recovery_timeout, f"the bucket of {tenant['name']}")
    for index in range(count):
        s3.put_object(Bucket=BUCKET, Key=f"probe-{index}", Body=generate_body(tenant["name"], PROBE_SIZE))


def read_probe(cluster, tenant):
    """Returns the distinct results of all gateways: `intact`, `wrong bytes` or an error code."""
    results = set()
    for endpoint in cluster.options.endpoints:
        s3 = create_s3_client(endpoint, tenant, cluster.options.request_timeout)
        try:
            body = s3.get_object(Bucket=BUCKET, Key="probe-0")["Body"].read()
            results.add("intact" if body == generate_body(tenant["name"], PROBE_SIZE) else "wrong bytes")
        except s3.exceptions.ClientError as error:
            results.add(error.response["Error"]["Code"])
    return " and ".join(sorted(results))


def observe_refusal(cluster, *arguments):
    observe_result(cluster, f"`tierq {' '.join(map(str, arguments))}` succeeds", False, cluster.try_command(*arguments))


def observe_probe(cluster, description, expected, tenant):
    observe_final_result(cluster, description, expected, lambda: read_probe(cluster, tenant))


def remove_tenant_with_objects(cluster):
    """Needs an empty cluster, in which the freed space shows."""

    def get_used_bytes():
        return cluster.get_status()["storage"]["used_bytes"]

    tenant = add_tenant(cluster, "removed")
    store_probes(cluster, tenant, count=10)
    observe_refusal(cluster, "tenant", "remove", "removed")
    observe_probe(cluster, "the object after a refused removal", "intact", tenant)
    observe_final_result(cluster, "the objects use space", True, lambda: get_used_bytes() >= 10 * PROBE_SIZE)
    cluster.run_command("tenant", "remove", "removed", "--delete-objects")
    leader_ids = [cluster.find_leader_id()]
    cluster.kill_processes(leader_ids)
    cluster.restart_processes(leader_ids)
    observe_probe(cluster, "a removed tenant's key", "InvalidAccessKeyId", tenant)
    observe_probe(cluster, "a new tenant with the removed name", "NoSuchBucket", add_tenant(cluster, "removed"))
    observe_final_result(cluster, "used bytes after the removal", 0, get_used_bytes)


class OperatorMistakes:
    def __init__(self, injector):
        self.injector = injector
        self.cluster = injector.cluster

    def run_schedule(self):
        self.injector.run_load(5)
        self.cluster.run_command("backup", self.cluster.directory / "old.backup")
        steps = [
            self.start_without_volumes,
            self.declare_volumes_lost,
            self.restore_old_etcd,
            lambda: self.lose_etcd("--backup", self.cluster.directory / "old.backup"),
            self.lose_etcd,
        ]
        self.injector.random.shuffle(steps)
        for run_step in steps:
            run_step()
            self.injector.recover_cluster()
        self.retire_node_beside_full_nodes()

    def unmount_volumes(self, ids):
        """Leaves empty directories, as a failed mount does."""
        self.cluster.save_disks(ids)
        for name in ids:
            self.clear_directory(name)

    def clear_directory(self, name):
        directory = self.cluster.directory / name / "data"
        shutil.rmtree(directory)
        directory.mkdir(mode=0o700)

    def start_without_volumes(self):
        cluster = self.cluster
        ids = self.injector.choose_ids("node", 5)
        cluster.kill_processes(list(cluster.list_processes()))
        self.unmount_volumes(ids)
        observe_refusal(cluster, "cluster", "up")
        for name in cluster.list_processes():
            cluster.try_command("cluster", "restart", name)
        time.sleep(8)
        observe_final_result(cluster, "nodes that exit", sorted(ids), lambda: sorted(cluster.find_crashed_ids()))
        cluster.restore_disks(ids)
        cluster.restart_all_processes()

    def declare_volumes_lost(self):
        """Five volumes are declared lost by mistake. They are imported, as docs/operators/recovery.md requires."""
        cluster = self.cluster
        ids = self.injector.choose_ids("node", 5)
        cluster.kill_processes(ids)
        self.unmount_volumes(ids)
        for name in ids:
            cluster.run_command("cluster", "restart", name, "--empty-disk")
        time.sleep(8)
        for name in ids:
            run_program(cluster.options.tierq, "node", "import", cluster.directory / f"{name}-old",
                        "--config", cluster.directory / name / "config.toml")
            shutil.rmtree(cluster.directory / f"{name}-old")
        cluster.wait_for_redundancy()
        cluster.end_outages(ids)

    def recover_control_state(self, replace_etcd_data, *recover_flags):
        """Nodes and gateways keep running. Before the damage, a tenant is added and its keys are replaced."""
        cluster = self.cluster
        name = f"late-{self.injector.random.getrandbits(32)}"
        tenant = add_tenant(cluster, name)
        store_probes(cluster, tenant)
        rotated_tenant = tenant | json.loads(cluster.run_command("tenant", "rotate-keys", name, "--json"))
        observe_probe(cluster, "a rotated key", "intact", rotated_tenant)
        control_ids = cluster.list_ids("etcd", "controller")
        node_ids = cluster.list_ids("node")
        cluster.kill_processes(control_ids)
        replace_etcd_data()
        # The documented effect is that nothing is served until the recovery.
        cluster.begin_outages(node_ids, "stop")
        observe_refusal(cluster, "cluster", "up")
        observe_refusal(cluster, "tenant", "add", "before-recovery")
        observe_refusal(cluster, "status", "--check")
        time.sleep(8)
        cluster.run_command("recover", *recover_flags)
        cluster.restart_all_processes()
        observe_probe(cluster, "the object of a tenant that etcd had lost", "intact", rotated_tenant)
        observe_probe(cluster, "a revoked key after the recovery", "InvalidAccessKeyId", tenant)
        observe_probe(cluster, "a tenant added after the recovery", "NoSuchBucket", add_tenant(cluster, f"{name}-next"))

    def restore_old_etcd(self):
        """The snapshot also predates the cluster's growth."""
        cluster = self.cluster
        etcd_ids = cluster.list_ids("etcd")
        cluster.kill_processes(etcd_ids)
        cluster.save_disks(etcd_ids)
        cluster.restart_processes(etcd_ids)
        cluster.run_command("cluster", "add-nodes", 2)
        self.injector.run_load(3)
        self.recover_control_state(lambda: cluster.restore_disks(etcd_ids))

    def lose_etcd(self, *recover_flags):
        self.recover_control_state(lambda: self.clear_directory("etcd-0"), *recover_flags)

    def set_min_free_space(self, size):
        """Only nodes that start later take the setting."""
        path = self.cluster.directory / "min-free-space.toml"
        path.write_text(f'[cluster]\nmin_free_space = "{size}"\n')
        self.cluster.run_command("cluster", "up", "--config", path)

    def retire_node_beside_full_nodes(self):
        """The retired node holds shards as a substitute. The final read-back then lacks it and two more nodes."""
        cluster = self.cluster
        *full_ids, retired_id = self.injector.choose_ids("node", 4)
        self.set_min_free_space("1000TB")
        for name in full_ids:
            self.injector.crash_processes([name], 0)
            self.injector.recover_cluster(1)
        self.set_min_free_space("256MiB")
        self.injector.run_load(8)
        index = int(retired_id.split("-")[1])
        observe_refusal(cluster, "node", "remove", index)
        cluster.run_command("node", "drain", index)

        def get_slot_count():
            nodes = json.loads(cluster.run_command("node", "list", "--json"))
            return next(node["slots"] for node in nodes if node["id"] == index)

        observe_final_result(cluster, "slots of the drained node", 0, get_slot_count)
        cluster.retire_node(retired_id)
        wait_until(lambda: cluster.try_command("node", "remove", index), self.injector.timeout, "the node's removal")
        self.injector.run_load(3)
