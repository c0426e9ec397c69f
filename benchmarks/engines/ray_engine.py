"""Ray as plain tasks, one process per slot, or as threaded actors that bypass its scheduler."""

import argparse
import contextlib
import fcntl
import functools
import itertools
import os
import pkgutil
import random
import subprocess
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import psutil

from benchmarks.engines import EngineClient, EngineCluster, Submission
from benchmarks.engines.isolation import prepare_peer_environment
from benchmarks.engines.saving_peers import create_peer_hosts
from benchmarks.harness.hosts import CLIENT_ADDRESS, Host
from benchmarks.workloads.workflow import Graph

GCS_PORT = 6379
NODE_START_CONCURRENCY = 16
# Ray reads these when it is imported, so this module imports it late. The first three, with a
# bootstrap file in HOME, stop its usage reports, metadata queries and public route look-up.
SETTINGS = {
    "RAY_USAGE_STATS_ENABLED": "0",
    "RAY_USAGE_STATS_REPORT_URL": "",
    "RAY_ENABLE_WINDOWS_OR_OSX_CLUSTER": "0",
    "RAY_AUTH_MODE": "disabled",
    "RAY_enable_metrics_collection": "0",
    "RAY_enable_timeline": "0",
    "RAY_event_stats": "0",
    "RAY_task_events_report_interval_ms": "0",
    "RAY_kill_idle_workers_interval_ms": "0",
    "RAY_worker_num_grpc_internal_threads": "1",
    "RAY_worker_register_timeout_seconds": "180",
}


@functools.cache
def resolve_function(name: str) -> Callable[..., Any]:
    return pkgutil.resolve_name(name)


class SlotActor:
    def call_function(self, function_name: str, *arguments: Any) -> Any:
        # Ray serializes a string with msgpack, but a function with cloudpickle.
        return resolve_function(function_name)(*arguments)


def get_process_id(delay_s: float) -> int:
    time.sleep(delay_s)
    return os.getpid()


class Cluster(EngineCluster):
    def __init__(self, options: argparse.Namespace) -> None:
        prepare_peer_environment()
        self._directory = tempfile.TemporaryDirectory(ignore_cleanup_errors=True)
        Path(self._directory.name, "ray_bootstrap_config.yaml").write_text("{}\n")
        os.environ.update(SETTINGS, HOME=self._directory.name, RAY_TMPDIR=self._directory.name)
        self._resources = contextlib.ExitStack()
        self._resources.callback(self._directory.cleanup)
        processes_per_worker = 1 if options.engine == "ray-actors" else options.slots
        if options.link_mbit:
            self._start_capped_nodes(options, processes_per_worker)
        else:
            self._start_loopback_nodes(options, options.workers * processes_per_worker)

    def _start_capped_nodes(self, options: argparse.Namespace, cpu_count: int) -> None:
        hosts = create_peer_hosts(options, self._resources)
        self.address = f"{hosts[0].address}:{GCS_PORT}"
        # A driver attaches to a node in its own network namespace.
        cpu_counts = dict.fromkeys(hosts[1:], cpu_count) | {Host(CLIENT_ADDRESS): 0}
        for group in {hosts[0]: 0}, cpu_counts:
            with ThreadPoolExecutor(NODE_START_CONCURRENCY) as pool:
                list(pool.map(self._start_node, group, group.values(), itertools.repeat(options)))

    def _start_node(self, host: Host, cpu_count: int, options: argparse.Namespace) -> None:
        arguments = self.address, host.address, cpu_count, options.memory_limit_mib * 2**20
        process = host.start_module(f"{__package__}.ray_node", *arguments, stdout=subprocess.PIPE)
        self._resources.callback(process.kill)
        if b"ready\n" not in process.stdout:
            raise RuntimeError(f"the Ray node at address={host.address} did not start")

    def _start_loopback_nodes(self, options: argparse.Namespace, process_count: int) -> None:
        from ray import cluster_utils

        cluster = cluster_utils.Cluster(shutdown_at_exit=False, enable_token_auth=False)
        self._resources.callback(cluster.shutdown)
        for node_index in range(options.ray_nodes):
            cluster.add_node(
                node_ip_address=f"127.0.0.{node_index + 1}",
                num_cpus=process_count // options.ray_nodes,
                object_store_memory=psutil.virtual_memory().total // 3 // options.ray_nodes,
                include_dashboard=False,
                include_log_monitor=False,
                no_monitor=True,
            )
        self.address = cluster.address

    def close(self) -> None:
        self._resources.close()


start_cluster = Cluster


class Client(EngineClient):
    def __init__(self, options: argparse.Namespace, address: str) -> None:
        import ray

        ray.init(
            address,
            namespace="benchmark",
            log_to_driver=False,
            logging_level="error",
            _node_ip_address=CLIENT_ADDRESS if options.link_mbit else "127.0.0.1",
        )
        self._ray = ray
        self._has_capped_links = bool(options.link_mbit)
        self._get_remote_function = functools.cache(ray.remote(enable_task_events=False))
        self._lock = threading.Lock() if options.submission_lock else contextlib.nullcontext()
        self._actor_methods = None
        if options.engine == "ray-actors":
            self._actor_methods = itertools.cycle(self._start_actors(options))
        else:
            # Each client has its own worker processes, and needs every CPU to start them all.
            with Path(os.environ["RAY_TMPDIR"], "start.lock").open("w") as lock_file:
                fcntl.flock(lock_file, fcntl.LOCK_EX)
                self._start_workers(options.workers * options.slots)

    def close(self) -> None:
        self._ray.shutdown()

    def _start_actors(self, options: argparse.Namespace) -> list[Any]:
        actor_class = self._ray.remote(
            num_cpus=1, max_concurrency=options.slots, enable_task_events=False
        )(SlotActor)
        methods = [
            actor_class.options(name=f"slots-{index}", get_if_exists=True, lifetime="detached")
            .remote()
            .call_function
            for index in range(options.workers)
        ]
        self._ray.get([method.remote("os:getpid") for method in methods])
        random.shuffle(methods)
        return methods

    def _start_workers(self, process_count: int) -> None:
        function = self._get_remote_function(get_process_id)
        process_ids: set[int] = set()
        while len(process_ids) < process_count:
            process_ids |= {
                *self._ray.get([function.remote(0.5) for _ in range(2 * process_count)])
            }

    def submit_graph(self, graph: Graph, keys: list[Any], user: str) -> Submission:
        with self._lock:
            outputs = self._submit_tasks(graph, keys)
        return Submission(
            None,
            functools.partial(self._ray.wait, outputs, num_returns=len(keys), fetch_local=False),
            functools.partial(self._ray.get, outputs),
        )

    def _submit_tasks(self, graph: Graph, keys: list[Any]) -> list[Any]:
        """Return only the outputs' references, so that Ray frees intermediate objects."""
        references: dict[Any, Any] = {}
        actor_methods = self._assign_actors(graph) if self._actor_methods else None
        for key, (function, *arguments) in graph.items():
            values = [references[item] if type(item) is tuple else item for item in arguments]
            if actor_methods:
                function_name = f"{function.__module__}:{function.__name__}"
                references[key] = actor_methods[key].remote(function_name, *values)
            else:
                references[key] = self._get_remote_function(function).remote(*values)
        return [references[key] for key in keys]

    def _assign_actors(self, graph: Graph) -> dict[Any, Any]:
        """Go round-robin, but on capped links keep an output's only reader on its actor."""
        methods = dict(zip(graph, self._actor_methods, strict=False))
        if self._has_capped_links:
            edges = [
                (key, item) for key, call in graph.items() for item in call if type(item) is tuple
            ]
            reader_counts = Counter(input_key for _, input_key in edges)
            for key, input_key in edges:
                if reader_counts[input_key] == 1:
                    methods[key] = methods[input_key]
        return methods
