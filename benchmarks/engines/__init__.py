"""The engines under test. Each module has a `Cluster` and a `Client`."""

import argparse
import importlib
from collections.abc import Callable
from types import ModuleType
from typing import Any, Protocol

from benchmarks.workloads.workflow import Graph

ENGINE_NAMES = "caravel", "dask", "dask-fused", "ray", "ray-actors"


class EngineCluster(Protocol):
    address: str

    def list_process_roles(self) -> dict[int, str]:
        return {}

    def read_counters(self) -> dict[str, float]:
        return {}

    def close(self) -> None: ...


class EngineClient(Protocol):
    def submit_graph(self, graph: Graph, user: str) -> tuple[str | None, Callable[[], Any]]:
        """Return the run ID and a function that waits for the last key's value. Thread-safe."""

    def describe_run(self, run_id: str | None) -> dict[str, Any]:
        return {}

    def close(self) -> None:
        return


def load_engine(name: str) -> ModuleType:
    return importlib.import_module(f"{__name__}.{name.partition('-')[0]}_engine")


def add_engine_arguments(parser: argparse.ArgumentParser, workers: int, slots: int) -> None:
    parser.add_argument("--engine", choices=ENGINE_NAMES, default="caravel")
    parser.add_argument("--workers", type=int, default=workers)
    parser.add_argument("--slots", type=int, default=slots, help="per worker")
    parser.add_argument("--shards", type=int, help="Caravel only")
    parser.add_argument(
        "--work-stealing",
        action="store_true",
        help="Dask only: keep its work stealing and root task queue, which help with large data",
    )
    parser.add_argument("--ray-nodes", type=int, default=1, help="Ray only")
    parser.add_argument(
        "--submission-lock", action="store_true", help="Ray only: submit one graph at a time"
    )
    parser.add_argument("--cluster", help="use the running Caravel cluster of this cluster file")
