"""Usage: stalled_runs.py CLUSTER_FILE

Awaits every user's unfinished runs. In a campaign, the next fault could end a stall and hide it.
"""

import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import caravel
from tests.faults.harness import campaign, faults
from tests.faults.harness.graphs import choose_weighted

STALL_TIMEOUT_S = 30


def list_unfinished_runs(client, submitted_before):
    options = {"limit": None, "submitted_before": submitted_before}
    statuses = "pending", "running"
    return [info for status in statuses for info in client.list_runs(status=status, **options)]


def wait_for_runs(cluster_file):
    """Fail if the runs that are unfinished now commit no task for `STALL_TIMEOUT_S`."""
    started_at = changed_at = time.time()
    counts = {}
    with caravel.connect(cluster_file) as client:
        while infos := list_unfinished_runs(client, started_at):
            if counts != (counts := {info.id: info.committed_count for info in infos}):
                changed_at = time.time()
            if time.time() > changed_at + STALL_TIMEOUT_S:
                print("stalled:", infos[0], flush=True)
                print(*client.get_run(infos[0].id).list_tasks(), sep="\n", flush=True)
                for arguments in ["status", infos[0].id], ["nodes"]:
                    command = [sys.executable, "-m", "caravel", *arguments]
                    subprocess.run([*command, "--cluster", cluster_file], check=False)
                raise AssertionError(f"runs={list(counts)} stalled for {STALL_TIMEOUT_S} s")
            time.sleep(0.2)


def inject_separate_faults(schedule):
    """Replaces `run_threads`: up to one fault of each group at once, and then `wait_for_runs`."""
    cluster, settings = schedule._cluster, schedule._settings
    generator = faults.FaultGenerator(settings.seed)
    groups = [weights for weights, _ in schedule._fault_groups]

    def inject_fault(weights, own_generator):
        fault, is_store_fault = choose_weighted(own_generator, weights), weights is groups[1]
        return campaign.run_step(cluster, "fault", fault, own_generator, is_store_fault)

    deadline = time.monotonic() + settings.duration_s
    with ThreadPoolExecutor() as pool:
        while time.monotonic() < deadline:
            selected = generator.sample(groups, generator.randint(1, len(groups)))
            generators = [faults.FaultGenerator(generator.random()) for _ in selected]
            assert all(pool.map(inject_fault, selected, generators))
            wait_for_runs(cluster.cluster_file)


if __name__ == "__main__":
    wait_for_runs(sys.argv[1])
