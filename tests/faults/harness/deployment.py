"""The parts of a soak for a cluster that `caravel store` and `caravel worker` run."""

import itertools
import random
import time
from pathlib import Path

import psutil

from tests.faults.harness import operations
from tests.faults.harness.campaign import run_step
from tests.faults.harness.cluster import run_cluster_command
from tests.faults.harness.resources import ResourceSampler, draw_sample_interval

_OPERATION_INTERVAL_S = 10
_MAX_SAMPLE_INTERVAL_S = 4
_RETENTION_S = 120


class DeployedCluster:
    """What the operations that need no access to a node's machine use of a cluster."""

    def __init__(self, cluster_file, directory):
        self.cluster_file, self.directory = cluster_file, directory
        self.data_directory = cluster_file.parent

    def run_command(self, *arguments):
        return run_cluster_command(self.cluster_file, *arguments)


def repeat_operations(cluster, duration_s, drained_names):
    """The machines of the workers in `drained_names` must start them again after a drain."""
    generator = random.Random()

    def drain_worker(cluster, generator):
        cluster.run_command("drain", generator.choice(drained_names))

    def balance_leaders(cluster, generator):
        cluster.run_command("shard", "balance")

    def delete_old_runs(cluster, generator):
        operations.delete_old_runs(cluster, _RETENTION_S)

    steps = itertools.cycle(
        [drain_worker, operations.revoke_user, balance_leaders, delete_old_runs]
    )
    for _ in _iterate_intervals(duration_s, lambda: _OPERATION_INTERVAL_S):
        run_step(cluster, "operation", next(steps), generator, waits_for_store=False)


def sample_machine(data_directory, output_directory, duration_s):
    """Sample every Caravel process of this machine, and return the rows of resource growth."""
    sampler = ResourceSampler(output_directory)
    for _ in _iterate_intervals(duration_s, lambda: draw_sample_interval(_MAX_SAMPLE_INTERVAL_S)):
        processes = _list_processes()
        sampler.sample_nodes((name, pid, Path(data_directory, name)) for name, pid in processes)
    return sampler.summarize_growth()


def _iterate_intervals(duration_s, get_interval_s):
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        yield
        time.sleep(get_interval_s())


def _list_processes():
    """Yield the name, which starts with the role, and the pid of each Caravel process."""
    infos = [process.info for process in psutil.process_iter(["pid", "ppid", "name", "cmdline"])]
    launched_pids = {
        info["pid"]
        for info in infos
        if "caravel.cluster.launcher_process" in (info["cmdline"] or ())
    }
    for info in infos:
        pid, parent_pid = info["pid"], info["ppid"]
        if "caravel.executor.templates" in (info["cmdline"] or ()):
            yield f"executor-{pid}", pid
        elif pid in launched_pids and parent_pid in launched_pids:
            yield info["name"] if info["name"].startswith("store-") else f"worker-{pid}", pid
        elif pid in launched_pids:
            yield f"launcher-{pid}", pid
            yield f"supervisor-{parent_pid}", parent_pid
