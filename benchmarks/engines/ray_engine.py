"""Ray as plain tasks, one process per slot, or as threaded actors that bypass its scheduler."""

import argparse
import contextlib
import fcntl
import functools
import itertools
import os
import pkgutil
import random
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import psutil

from benchmarks.engines import EngineClient, EngineCluster
from benchmarks.engines.isolation import prepare_peer_environment
from benchmarks.workloads.workflow import Graph

# Ray reads these when it is imported, so this module imports it late. The first three, with a
# bootstrap file in HOME, stop its usage reports, metadata queries and public route look-up.
SETTINGS = {
    "RAY_USAGE_STATS_ENABLED": "0",
    "RAY_USAGE_STATS_REPORT_URL": "",
    "RAY_ENABLE_WINDOWS_OR_OSX_CLUSTER": "0",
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
        from ray import cluster_utils

        process_count = options.workers * (1 if options.engine == "ray-actors" else options.slots)
        self._cluster = cluster_utils.Cluster(shutdown_at_exit=False, enable_token_auth=False)
        for node_index in range(options.ray_nodes):
            self._cluster.add_node(
                node_ip_address=f"127.0.0.{node_index + 1}",
                num_cpus=process_count // options.ray_nodes,
                object_store_memory=psutil.virtual_memory().total // 3 // options.ray_nodes,
                include_dashboard=False,
                include_log_monitor=False,
                no_monitor=True,
            )
        self.address = self._cluster.address

    def close(self) -> None:
        self._cluster.shutdown()
        self._directory.cleanup()


class Client(EngineClient):
    def __init__(self, options: argparse.Namespace, address: str) -> None:
        import ray

        ray.init(
            address,
            namespace="benchmark",
            log_to_driver=False,
            logging_level="error",
            _node_ip_address="127.0.0.1",
        )
        self._ray = ray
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

    def submit_graph(self, graph: Graph, user: str) -> tuple[None, Callable[[], Any]]:
        with self._lock:
            return None, functools.partial(self._ray.get, self._submit_tasks(graph))

    def _submit_tasks(self, graph: Graph) -> Any:
        """Return only the output's reference, so that Ray frees intermediate objects."""
        references: dict[Any, Any] = {}
        for key, (function, *arguments) in graph.items():
            values = [references[item] if type(item) is tuple else item for item in arguments]
            if self._actor_methods:
                function_name = f"{function.__module__}:{function.__name__}"
                references[key] = next(self._actor_methods).remote(function_name, *values)
            else:
                references[key] = self._get_remote_function(function).remote(*values)
        return references[next(reversed(graph))]

    def close(self) -> None:
        self._ray.shutdown()
