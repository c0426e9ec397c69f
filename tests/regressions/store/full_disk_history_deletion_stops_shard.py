# marks: slow
# requires: root
"""`caravel delete --older-than` on a disk that the history has filled stops the shard.

Each replica has a file system of 600 MiB. Runs with outputs of 4 kB, which are saved in
history.sqlite, fill it until `submit` reports a full disk. The documented remedy then deletes the
older half of the runs. Their space must be freed, and the shard must accept and complete runs.
`--control` deletes the same runs one per second.
Needs `unshare` and `mount`.
"""

import os
import tempfile
import time
from pathlib import Path

from _namespaces import enter_mount_namespace, list_free_mib, mount_small_disks
from _nodes import (
    describe_shards,
    list_replicas,
    read_log_messages,
    restart_dead_replicas,
    run_command,
)
from _support import HANG_TIMEOUT_S, IS_CONTROL, MIB, exit_with_verdict, log_message, poll_until

import caravel

DISK_SIZE = 600 * MIB
OUTPUT_COUNT = 2000


@caravel.task
def generate_bytes(index):
    return os.urandom(4000)


def fill_disks(client):
    """Return the finish times of the runs, by run ID."""
    finish_times = {}
    while True:
        try:
            run = client.submit(generate_bytes.map(range(OUTPUT_COUNT)), timeout=15)
        except caravel.ClusterOverloadedError as error:
            log_message(f"submit: {error}")
            return finish_times
        assert run.wait(HANG_TIMEOUT_S) == "completed"
        finish_times[run.id] = run.get_info().finished_at


def delete_older_half(cluster, client, finish_times):
    old_ids = list(finish_times)[: len(finish_times) // 2]
    if IS_CONTROL:
        for run_id in old_ids:
            client.get_run(run_id).delete()
            time.sleep(1)
    else:
        age_s = round(time.time() - finish_times[old_ids[-1]])
        result = run_command(cluster, "delete", "--older-than", f"{age_s}s")
        log_message((result.stdout + result.stderr).strip())


def check_deletion(directory, paths):
    with (
        caravel.LocalCluster(2, 2, directory=directory, memory_limit=2**29) as cluster,
        cluster.connect() as client,
    ):
        finish_times = fill_disks(client)
        log_message(f"{len(finish_times)} runs completed; free MiB: {list_free_mib(paths)}")
        time.sleep(2)
        delete_older_half(cluster, client, finish_times)
        time.sleep(3)

        def complete_run():
            restart_dead_replicas(cluster)
            try:
                return client.submit(generate_bytes.bind(0), timeout=3).wait(3) == "completed"
            except caravel.CaravelError:
                return False

        accepts_runs = poll_until(complete_run)
        if not accepts_runs:
            log_message(f"free MiB: {list_free_mib(paths)}; deleting all other runs")
            result = run_command(cluster, "delete", "--older-than", "1s")
            log_message((result.stdout + result.stderr).strip()[:200])
            log_message(f"after that, accepts_runs={poll_until(complete_run, 15)}")
        for node in list_replicas(cluster):
            for message in list(dict.fromkeys(read_log_messages(cluster, node.name)))[-2:]:
                log_message(f"{node.name}: {message:.200}")
        log_message(f"caravel shard:\n{describe_shards(cluster)}")
        return accepts_runs, list_free_mib(paths)


def main():
    enter_mount_namespace()
    with tempfile.TemporaryDirectory() as parent:
        directory = Path(parent, "cluster")
        with mount_small_disks(directory, DISK_SIZE) as paths:
            accepts_runs, free_sizes = check_deletion(directory, paths)
    exit_with_verdict(
        "the deletion frees about 200 MiB per replica, and the shard accepts runs",
        f"{accepts_runs=}, free_mib={free_sizes}",
        accepts_runs,
    )


if __name__ == "__main__":
    main()
