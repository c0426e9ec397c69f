# marks: slow
"""A drain ends after 5 s without a leader, not 300 s. It drops its outputs, and a run fails.

Two of three replicas pause for 10 s while a worker receives SIGTERM. Another worker is connected.
The control has the drain without the pause. `--pause-only` has the pause without the drain.
"""

import os
import signal
import sys
import time

from _deployment import Cluster
from _support import HANG_TIMEOUT_S, IS_CONTROL, report_outcome, wait_until

import caravel


@caravel.task
def download_tile():
    return os.urandom(1_000_000)


@caravel.task(cpus=3)  # Only worker-b has that many slots.
def wait_for_file(path, size):
    while not os.path.exists(path):
        time.sleep(0.1)


@caravel.task
def build_map(tile, size):
    return len(tile)


with Cluster() as cluster:
    cluster.initialize_cluster([cluster.allocate_addresses(3)])
    cluster.start_replicas()
    cluster.wait_until_healthy()
    options = ["worker", "--name", "worker-b", "--slots", 3, "--memory-limit", "256MiB"]
    with caravel.connect(cluster.cluster_file) as client:
        tile, path = download_tile.bind(), cluster.root / "gate"
        size = caravel.task(len).bind(tile)
        gate = wait_for_file.bind(str(path), size)
        for _ in range(3):  # Otherwise worker-b fetches the tile early, for the join.
            gate = caravel.task(str).bind(gate)
        run = client.submit(build_map.bind(tile, gate))
        cluster.start_worker("worker-a")  # A pool with only this worker would refuse `cpus=3`.
        wait_until(lambda: run.get_info().committed_count == 2, description="two commits")
        cluster.start_process("worker-b", *options)
        wait_until(
            lambda: "3/3 slots" in cluster.run_command("nodes").stdout, description="worker-b"
        )
        nodes = cluster.list_nodes()
        paused_pids = [] if IS_CONTROL else [node["pid"] for node in nodes[:2]]
        for pid in paused_pids:
            os.kill(pid, signal.SIGSTOP)
        time.sleep(1.5)
        if "--pause-only" not in sys.argv:
            cluster.processes["worker-a"].terminate()
        time.sleep(8.5)
        print("exit code of worker-a:", cluster.processes["worker-a"].poll())
        for pid in paused_pids:
            os.kill(pid, signal.SIGCONT)
        path.touch()
        try:
            outcome = run.result(HANG_TIMEOUT_S)
        except caravel.CaravelError as error:
            outcome = repr(error)[:200]
sys.exit(report_outcome(1_000_000, outcome, outcome == 1_000_000))
