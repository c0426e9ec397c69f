"""The operator procedures of docs/deployment.md, through the command line."""

import json
import shutil
import signal
import time

import caravel
from tests.faults.harness.recording_client import record_call
from tests.faults.harness.records import CLUSTER_KEY
from tests.faults.harness.replacements import retire_replica
from tests.support import submit_sum, wait_until


def drain_worker(cluster, generator):
    name = generator.choice(_list_restartable_workers(cluster))
    cluster.wait_until_ready([name])
    process = cluster.get_process(name)
    cluster.run_command("drain", name)
    wait_until(lambda: not process.is_alive)
    assert process.exit_code == 0, f"{name} exited with exit_code={process.exit_code}"
    cluster.start_nodes([name])


def restart_workers(cluster, generator):
    names = _list_restartable_workers(cluster)
    for name in generator.sample(names, min(len(names), 8)):
        _restart_node(cluster, name)


def restart_replicas(cluster, generator):
    for name in cluster.list_replicas():
        _restart_node(cluster, name)
        cluster.wait_until_recovered()


def add_workers(cluster, generator):
    cluster.wait_until_ready(cluster.add_workers(2))


def add_shard(cluster, generator):
    addresses = ",".join(map(cluster.reserve_address, cluster.store_hosts))
    shard = json.loads(cluster.run_command("shard", "init", addresses, "--json"))
    cluster.start_shard(shard["shard_index"])
    cluster.wait_until_recovered()
    cluster.run_command("shard", "add", "--shard", shard["shard_index"])


def replace_replica(cluster, generator):
    name = generator.choice(cluster.list_replicas())
    shutil.rmtree(retire_replica(cluster, name).directory)
    cluster.start_nodes([name])
    cluster.wait_until_recovered()


def grow_shard(cluster):
    addresses = ",".join(map(cluster.reserve_address, cluster.store_hosts[:2]))
    cluster.run_command("shard", "grow", addresses, "--shard", 0)
    for replica_index in (3, 4):
        cluster.add_replica(0, replica_index)
    cluster.wait_until_recovered()


def revoke_user(cluster, generator):
    user = f"user-{generator.randbytes(4).hex()}"
    user_file = cluster.data_directory / f"{user}.toml"
    cluster.run_command("user", "issue", user, "--output", user_file)
    with caravel.connect(user_file) as client, caravel.connect(cluster.cluster_file) as admin:
        run_id = submit_sum(client).id
        cluster.run_command("user", "revoke", user)
        try:
            submit_sum(client)
        except (caravel.AuthenticationError, caravel.PermissionDeniedError):
            assert admin.get_run(run_id).result(timeout=120) == 190
        else:
            raise AssertionError(f"the revoked user={user} submitted a run")


def delete_old_runs(cluster, age_s):
    """Run `caravel delete --older-than`, and record which runs it can have deleted."""
    fields = {"run_ids": []}

    def delete_runs():
        try:
            output = cluster.run_command("delete", "--older-than", f"{age_s:.0f}s", "--json")
            fields["run_ids"] = json.loads(output)["deleted"]
        except AssertionError as error:
            fields["error"] = str(error)
        return fields | {"finished_before": time.time() - round(age_s)}

    record_call(
        cluster.directory, CLUSTER_KEY, "deletion", delete_runs, finished_before=0, **fields
    )


def _restart_node(cluster, name):
    cluster.wait_until_ready([name])
    cluster.stop_nodes([name], signal.SIGTERM)
    exit_code = cluster.get_process(name).exit_code
    cluster.start_nodes([name])
    assert exit_code == 0, f"{name} exited with exit_code={exit_code} after SIGTERM"
    cluster.wait_until_ready([name])


def _list_restartable_workers(cluster):
    # The other half keeps its processes, so that a leak in a worker has time to show.
    names = cluster.list_workers()
    return names[len(names) // 2 :]


# These change the cluster's size or restart replicas, so a soak does them once, at its start.
INITIAL_OPERATIONS = (add_workers, restart_replicas, add_shard, replace_replica)
REPEATED_OPERATIONS = (drain_worker, restart_workers, revoke_user)
