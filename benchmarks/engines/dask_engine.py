"""Dask distributed: one process per worker and one thread per slot, with monitoring reduced."""

import argparse
import contextlib
import os
import subprocess
import tempfile
from typing import Any

import distributed

from benchmarks.engines import EngineClient, EngineCluster, Submission
from benchmarks.engines.dask_graph import convert_graph
from benchmarks.engines.isolation import prepare_peer_environment
from benchmarks.engines.saving_peers import create_peer_hosts
from benchmarks.harness.hosts import Host
from benchmarks.workloads.workflow import Graph

SCHEDULER_PORT = 8786
PRELOAD_SOURCE = "import gc, benchmarks.workloads.functions; gc.freeze(); gc.set_threshold(100_000)"
# A DASK_DISTRIBUTED__<name> environment variable overrides each of these.
SETTINGS = {
    "ADMIN__EVENT_LOOP": "uvloop",
    "ADMIN__SYSTEM_MONITOR__INTERVAL": "5s",
    "ADMIN__TICK__INTERVAL": "1s",
    "COMM__TIMEOUTS__CONNECT": "120s",
    "WORKER__PROFILE__ENABLED": "False",
}
NO_STEALING_SETTINGS = {"SCHEDULER__WORKER_SATURATION": "inf", "SCHEDULER__WORK_STEALING": "False"}


class Cluster(EngineCluster):
    def __init__(self, options: argparse.Namespace) -> None:
        prepare_peer_environment()
        self._directory = tempfile.TemporaryDirectory(ignore_cleanup_errors=True)
        settings = SETTINGS if options.work_stealing else SETTINGS | NO_STEALING_SETTINGS
        for name, value in settings.items():
            os.environ.setdefault(f"DASK_DISTRIBUTED__{name}", value)
        os.environ["DASK_LOGGING__DISTRIBUTED"] = "error"
        os.environ["DASK_TEMPORARY_DIRECTORY"] = self._directory.name
        self._resources = contextlib.ExitStack()
        scheduler_host, *worker_hosts = create_peer_hosts(options, self._resources)
        self.address = f"tcp://{scheduler_host.address}:{SCHEDULER_PORT}"
        self._processes: dict[subprocess.Popen, str] = {}
        self._start_process(scheduler_host, "scheduler", f"--port={SCHEDULER_PORT}")
        worker_arguments = f"--nthreads={options.slots}", "--no-nanny", "--memory-limit=0"
        for host in worker_hosts:
            self._start_process(host, "worker", self.address, *worker_arguments)
        with distributed.Client(self.address, timeout=120) as client:
            client.wait_for_workers(options.workers)

    def _start_process(self, host: Host, role: str, *arguments: str) -> None:
        process = host.start_module(
            f"distributed.cli.dask_{role}",
            *arguments,
            f"--host={host.address}",
            "--no-dashboard",
            "--dashboard-address=127.0.0.1:0",
            f"--preload={PRELOAD_SOURCE}",
        )
        self._processes[process] = role

    def list_process_roles(self) -> dict[int, str]:
        return {process.pid: role for process, role in self._processes.items()}

    def close(self) -> None:
        for process in self._processes:
            process.kill()
        for process in self._processes:
            process.wait()
        self._resources.close()
        self._directory.cleanup()


start_cluster = Cluster


class Client(EngineClient):
    def __init__(self, options: argparse.Namespace, address: str) -> None:
        self._client = distributed.Client(address, direct_to_workers=True)
        self._fuses_chains = options.engine == "dask-fused"

    def submit_graph(self, graph: Graph, keys: list[Any], user: str) -> Submission:
        tasks, dask_keys = convert_graph(graph, keys, self._fuses_chains)
        futures = self._client.get(tasks, dask_keys, sync=False)
        return Submission(
            None, lambda: distributed.wait(futures), lambda: self._client.gather(futures)
        )

    def close(self) -> None:
        self._client.close()
