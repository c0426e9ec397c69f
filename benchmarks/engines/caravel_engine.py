"""Caravel with default settings, through its public client."""

import argparse
import asyncio
import functools
import os
import random
import signal
import time
from collections import Counter
from collections.abc import Callable
from typing import Any

import caravel
from benchmarks.engines import EngineClient, EngineCluster
from benchmarks.workloads.workflow import Graph
from caravel.client.critical_path import find_critical_path
from caravel.cluster.layout import get_log_file
from caravel.configuration.cluster_file import load_cluster_config
from caravel.transport.metrics import fetch_metrics

FAULT_NAMES = "kill-worker", "pause-worker", "kill-leader", "pause-leader"
FAULT_DURATION_S = 5.0


class Cluster(EngineCluster):
    def __init__(self, options: argparse.Namespace) -> None:
        self._cluster = None
        self.address = options.cluster
        if options.cluster is None:
            self._cluster = caravel.LocalCluster(
                workers=options.workers, slots=options.slots, shards=options.shards
            )
            self.address = str(self._cluster.cluster_file)

    def list_process_roles(self) -> dict[int, str]:
        nodes = self._cluster.list_nodes() if self._cluster else []
        store_roles = {True: "leader", False: "follower"}
        return {
            node.pid: node.role if node.role == "worker" else store_roles[bool(node.is_leader)]
            for node in nodes
        }

    def read_counters(self) -> dict[str, float]:
        """Sum the metrics of all nodes. A restarted node has lost its earlier counts."""
        credentials = load_cluster_config(self.address).credentials
        nodes = self._cluster.list_nodes() if self._cluster else []
        totals: Counter[str] = Counter()
        with asyncio.Runner() as runner:
            for node in nodes:
                if not node.is_alive:
                    log_text = get_log_file(self._cluster.directory, node.name).read_text()
                    raise RuntimeError(f"node={node.name} exited; its log ends: {log_text[-1800:]}")
                totals.update(runner.run(fetch_metrics(node.address, credentials, 60)).values)
        return {
            name.removesuffix("_total").partition("_")[2]: round(total)
            for name, total in totals.items()
            if total and name.endswith(("_total", "_term"))
        }

    def inject_fault(self, fault_name: str, generator: random.Random) -> float:
        """Kill or pause a node, bring it back after `FAULT_DURATION_S`, return the fault's time."""
        action, _, role = fault_name.partition("-")
        nodes = self._cluster.list_nodes()
        node = generator.choice(
            [node for node in nodes if (node.is_leader if role == "leader" else node.role == role)]
        )
        fault_time = time.time()
        os.kill(node.pid, signal.SIGKILL if action == "kill" else signal.SIGSTOP)
        time.sleep(FAULT_DURATION_S)
        if action == "kill":
            self._cluster.restart_node(node.name)
        else:
            os.kill(node.pid, signal.SIGCONT)
        return fault_time

    def close(self) -> None:
        if self._cluster:
            self._cluster.close()


class Client(EngineClient):
    def __init__(self, options: argparse.Namespace, address: str) -> None:
        self._client = caravel.connect(address)

    def submit_graph(self, graph: Graph, user: str) -> tuple[str, Callable[[], Any]]:
        run = self._client.submit_graph(graph, next(reversed(graph)), user=user)
        return run.id, run.result

    def describe_run(self, run_id: str | None) -> dict[str, Any]:
        run = self._client.get_run(run_id)
        tasks = run.list_tasks()
        edges = [(tasks[index], task) for task in tasks for index in task.inputs]

        @functools.cache
        def compute_recomputation_s(task_index: int) -> float:
            """Return the duration of the longest chain of restores that ends at the task."""
            sources = [tasks[index] for index in tasks[task_index].inputs]
            return max(
                (
                    source.finished_at - source.started_at + compute_recomputation_s(source.index)
                    for source in sources
                    if source.restore_count
                ),
                default=0.0,
            )

        return {
            "phases_s": find_critical_path(run.get_info(), tasks).phase_durations_s,
            "edge_size": sum(source.size for source, _ in edges),
            "local_edge_size": sum(a.size for a, b in edges if a.worker == b.worker),
            "commits_per_second": Counter(int(task.committed_at) for task in tasks),
            "is_touched": any(task.loss_count or task.restore_count for task in tasks),
            "takeovers": [
                (task.started_at, task.committed_at, compute_recomputation_s(task.index))
                for task in tasks
                if task.loss_count and not task.restore_count
            ],
        }
