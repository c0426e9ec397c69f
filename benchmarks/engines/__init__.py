"""The engines under test. Each module has `start_cluster` and a `Client`."""

import argparse
import importlib
from collections.abc import Callable
from types import ModuleType
from typing import Any, NamedTuple, Protocol

from benchmarks.workloads.workflow import Graph, Workflow

ENGINE_NAMES = "caravel", "dask", "dask-fused", "ray", "ray-actors"


class Submission(NamedTuple):
    run_id: str | None
    wait_for_completion: Callable[[], object]
    read_outputs: Callable[[], list[Any]]  # Also waits.


class EngineCluster(Protocol):
    address: str

    def list_process_roles(self) -> dict[int, str]:
        return {}

    def read_counters(self) -> dict[str, float]:
        return {}

    def close(self) -> None: ...


class EngineClient(Protocol):
    def submit_graph(self, graph: Graph, keys: list[Any], user: str) -> Submission:
        """Start computing `keys`, which no task of `graph` reads. Thread-safe."""

    def compute_last_key(self, graph: Graph, user: str = "analyst") -> Any:
        [output] = self.submit_graph(graph, [next(reversed(graph))], user).read_outputs()
        return output

    def describe_unfinished_run(self, run_id: str) -> dict[str, Any]:
        return {}

    def describe_run(self, run_id: str | None, workflow: Workflow) -> dict[str, Any]:
        return {}

    def explain_run(self, run_id: str | None) -> dict[str, Any]:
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
        "--link-mbit",
        type=int,
        help="give each node a network namespace with a link of this rate in each direction; "
        "run the command through benchmarks/isolated",
    )
    parser.add_argument(
        "--slow-link-mbit",
        type=int,
        nargs="+",
        default=[],
        help="the link rates of the first workers, with --link-mbit",
    )
    parser.add_argument(
        "--slow-uplink-mbit",
        type=int,
        nargs="+",
        default=[],
        help="the outbound rates of the next workers, with --link-mbit",
    )
    parser.add_argument(
        "--slow-cpu",
        type=float,
        nargs="+",
        default=[],
        metavar="FACTOR",
        help="the next workers are stopped for all but 1 / FACTOR of the time, with --link-mbit",
    )
    parser.add_argument("--store-hosts", type=int, default=3, help="with --link-mbit")
    parser.add_argument(
        "--save-outputs",
        action="store_true",
        help="peers only, in the mix with --link-mbit: sync each output on two store hosts",
    )
    parser.add_argument(
        "--congestion-control", help="peers only, with --link-mbit; Caravel's nodes select reno"
    )
    parser.add_argument(
        "--object-storage", help="Caravel only, with --link-mbit: a file as for `caravel init`"
    )
    parser.add_argument(
        "--memory-limit-mib", type=int, default=512, help="per worker, with --link-mbit"
    )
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
