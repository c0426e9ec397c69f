"""The Caravel clusters that benchmarks run on."""

import abc
import argparse
import itertools
import os
import random
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter

import psutil

import caravel
from benchmarks.engines import EngineCluster
from benchmarks.harness.cpu_throttle import signal_processes
from benchmarks.harness.hosts import create_hosts, list_slow_workers
from caravel.cluster.inspection import find_leaders, probe_metrics, probe_replicas
from caravel.cluster.layout import get_log_file
from caravel.cluster.polling import poll_until
from caravel.cluster.shard_requests import call_shard
from caravel.configuration.cluster_file import load_cluster_config
from caravel.protocol.client_messages import ListWorkers, WorkerInfo
from caravel.protocol.identifiers import get_worker_address
from caravel.transport.metrics import LATENCY_BOUNDS_S

FAULT_NAMES = "kill-worker", "pause-worker", "lose-machine", "kill-leader", "pause-leader"
CAPPED_FAULT_NAME = "drain-tenth"
NOTICE_S = 30.0
FAULT_DURATION_S = 5.0
# A lost machine resets no connection, so its workers are paused beyond every timeout, then killed.
MACHINE_LOSS_DURATION_S = 9.0
WORKERS_PER_MACHINE = 4
REPLICA_COUNT = 3
STORE_PORT = 7400
START_TIMEOUT_S = 120


def list_node_processes(supervisor_ids: list[int]) -> dict[int, str]:
    """Return the role of each replica and worker whose launcher is a child of a supervisor."""
    processes = {process.pid: process.info for process in psutil.process_iter(["name", "ppid"])}
    launcher_ids = {pid for pid, info in processes.items() if info["ppid"] in supervisor_ids}
    return {
        process_id: role
        for process_id, info in processes.items()
        if info["ppid"] in launcher_ids
        and (role := info["name"].partition("-")[0]) in ("store", "worker")
    }


class RunningCluster(EngineCluster):
    def __init__(self, cluster_file: str) -> None:
        self.address = cluster_file

    def list_workers(self, shard_index: int = 0) -> list[WorkerInfo]:
        config = load_cluster_config(self.address)
        return call_shard(config, shard_index, ListWorkers(), list[WorkerInfo])

    def count_workers(self, shard_index: int = 0) -> int:
        try:
            return len(self.list_workers(shard_index))
        except caravel.ClusterUnavailableError:  # The replicas compete with the workers' starts.
            return 0

    def read_counters(self) -> dict[str, float]:
        """Sum the metrics of all nodes. A restarted node has lost its earlier counts.

        A histogram's bucket is named `commit_ms/SHARD/UPPER_BOUND`.
        """
        config = load_cluster_config(self.address)
        addresses = [get_worker_address(worker.id) for worker in self.list_workers()]
        addresses += [address for shard in config.shards for address in shard]
        totals: Counter[str] = Counter()
        for metrics in probe_metrics(addresses, config.credentials).values():
            for name, value in metrics.values.items():
                if name.endswith(("_total", "_term")):
                    totals[name.removesuffix("_total").partition("_")[2]] += value
            for histogram in (x for x in metrics.histograms if x.name == "worker_commit_seconds"):
                for bound_s, count in zip(LATENCY_BOUNDS_S, histogram.counts, strict=True):
                    totals[f"commit_ms/{histogram.labels['shard']}/{1e3 * bound_s}"] += count
        return {name: round(total, 1) for name, total in totals.items() if total}

    def close(self) -> None:
        return


class SingleMachineCluster(RunningCluster):
    @abc.abstractmethod
    def list_leader_ids(self) -> list[int]:
        """Return the process IDs of the shard leaders."""

    def kill_nodes(self, process_ids: list[int]) -> float:
        """Kill nodes, which their supervisors restart, and return the fault's time."""
        return signal_processes(process_ids, signal.SIGKILL)

    def inject_fault(self, fault_name: str, generator: random.Random) -> float:
        """Inject one of `FAULT_NAMES`, wait for its end, and return its start time."""
        action, _, target = fault_name.partition("-")
        if target == "leader":
            process_ids = self.list_leader_ids()
        else:
            process_ids = [
                pid for pid, role in self.list_process_roles().items() if role == "worker"
            ]
        process_ids = generator.sample(
            process_ids, WORKERS_PER_MACHINE if target == "machine" else 1
        )
        if action == "kill":
            return self.kill_nodes(process_ids)
        fault_time = signal_processes(process_ids, signal.SIGSTOP)
        if action == "pause":
            time.sleep(FAULT_DURATION_S)
            signal_processes(process_ids, signal.SIGCONT)
        else:
            time.sleep(MACHINE_LOSS_DURATION_S)
            self.kill_nodes(process_ids)
        return fault_time


class LoopbackCluster(SingleMachineCluster):
    def __init__(self, options: argparse.Namespace) -> None:
        self._cluster = caravel.LocalCluster(
            workers=options.workers, slots=options.slots, shards=options.shards
        )
        super().__init__(str(self._cluster.cluster_file))

    def list_process_roles(self) -> dict[int, str]:
        store_roles = {True: "leader", False: "follower"}
        return {
            node.pid: node.role if node.role == "worker" else store_roles[bool(node.is_leader)]
            for node in self._cluster.list_nodes()
        }

    def read_counters(self) -> dict[str, float]:
        for node in self._cluster.list_nodes():
            if not node.is_alive:
                log_text = get_log_file(self._cluster.directory, node.name).read_text()
                raise RuntimeError(f"node={node.name} exited; its log ends: {log_text[-1800:]}")
        return super().read_counters()

    def list_leader_ids(self) -> list[int]:
        return [node.pid for node in self._cluster.list_nodes() if node.is_leader]

    def kill_nodes(self, process_ids: list[int]) -> float:
        names = [node.name for node in self._cluster.list_nodes() if node.pid in process_ids]
        fault_time = super().kill_nodes(process_ids)
        time.sleep(FAULT_DURATION_S)
        for name in names:
            self._cluster.restart_node(name)
        return fault_time

    def close(self) -> None:
        self._cluster.close()


class CappedCluster(SingleMachineCluster):
    """Store hosts that take the replicas in turn, and one host per worker."""

    def __init__(self, options: argparse.Namespace) -> None:
        self._directory = tempfile.TemporaryDirectory(ignore_cleanup_errors=True)
        cluster_directory = f"{self._directory.name}/.caravel"
        super().__init__(f"{cluster_directory}/cluster.toml")
        os.environ["CARAVEL_CLUSTER"] = self.address
        hosts = create_hosts(
            options.store_hosts, options.workers, options.link_mbit, list_slow_workers(options)
        )
        store_hosts = itertools.cycle(hosts[: options.store_hosts])
        shards = [
            list(itertools.islice(store_hosts, REPLICA_COUNT)) for _ in range(options.shards or 1)
        ]
        command = [sys.executable, "-m", "caravel", "init", f"--directory={cluster_directory}"]
        if options.object_storage:
            command.append(f"--object-storage={options.object_storage}")
        for shard_index, shard_hosts in enumerate(shards):
            addresses = [f"{host.address}:{STORE_PORT + shard_index}" for host in shard_hosts]
            command.append(f"--shard={','.join(addresses)}")
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        self._supervisors = [
            host.start_module("caravel", "store", f"--shard={shard_index}", f"--replica={index}")
            for shard_index, shard_hosts in enumerate(shards)
            for index, host in enumerate(shard_hosts)
        ]
        self._worker_hosts = hosts[options.store_hosts :]
        self._worker_arguments = (
            f"--slots={options.slots}",
            f"--memory-limit={options.memory_limit_mib}MiB",
        )
        self.worker_supervisors = list(map(self._start_worker, range(options.workers)))
        self._wait_for_workers()

    def inject_fault(self, fault_name: str, generator: random.Random) -> float:
        if fault_name != CAPPED_FAULT_NAME:
            return super().inject_fault(fault_name, generator)
        worker_count, fault_time = len(self.worker_supervisors), time.time()
        indices = generator.sample(range(worker_count), max(worker_count // 10, 1))
        print(f"drain_durations_s={self.drain_workers(indices, NOTICE_S)}", file=sys.stderr)
        self.replace_workers({index: [] for index in indices})
        return fault_time

    def drain_workers(self, indices: list[int], notice_s: float) -> list[float | None]:
        """Return the duration of each drain, or None if it was killed at the end of the notice."""
        supervisors, start_time = [self.worker_supervisors[x] for x in indices], time.monotonic()
        durations_s: dict[subprocess.Popen, float] = {}
        for supervisor in supervisors:
            supervisor.terminate()

        def have_all_exited() -> bool:
            for supervisor in supervisors:
                if supervisor.poll() is not None:
                    durations_s.setdefault(supervisor, round(time.monotonic() - start_time, 1))
            return len(durations_s) == len(supervisors)

        poll_until(have_all_exited, notice_s, 0.05)
        for supervisor in supervisors:
            supervisor.kill()
        return list(map(durations_s.get, supervisors))

    def replace_workers(self, arguments: dict[int, list[str]]) -> None:
        """Drain the workers of these indices, and start others with `arguments` on their hosts."""
        for index, worker_arguments in arguments.items():
            self.worker_supervisors[index].terminate()
            self.worker_supervisors[index].wait()
            self.worker_supervisors[index] = self._start_worker(index, *worker_arguments)
        self._wait_for_workers()

    def _start_worker(self, worker_index: int, *arguments: str) -> subprocess.Popen:
        arguments = f"--name=worker-{worker_index}", *self._worker_arguments, *arguments
        return self._worker_hosts[worker_index].start_module("caravel", "worker", *arguments)

    def _wait_for_workers(self) -> None:
        worker_count = len(self._worker_hosts)
        if not poll_until(lambda: self.count_workers() >= worker_count, START_TIMEOUT_S, 0.2):
            raise TimeoutError(f"the workers did not register within timeout_s={START_TIMEOUT_S}")

    def list_process_roles(self) -> dict[int, str]:
        return list_node_processes([x.pid for x in self._supervisors + self.worker_supervisors])

    def list_leader_ids(self) -> list[int]:
        reports = probe_replicas(load_cluster_config(self.address), checks_health=False)
        leader_names = find_leaders(reports)
        supervisor_ids = [
            supervisor.pid
            for supervisor, report in zip(self._supervisors, reports, strict=False)
            if report.name in leader_names
        ]
        return list(list_node_processes(supervisor_ids))

    def close(self) -> None:
        for supervisor in (supervisors := self._supervisors + self.worker_supervisors):
            supervisor.kill()
        for supervisor in supervisors:
            supervisor.wait()
        self._directory.cleanup()
