"""Open-loop load from several client processes."""

import argparse
import contextlib
import dataclasses
import gc
import importlib
import math
import multiprocessing
import os
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from multiprocessing.connection import Connection
from typing import Any

from benchmarks.engines import EngineClient, Submission, load_engine
from benchmarks.engines.saving_peers import SavingClient
from benchmarks.harness.task_table import TaskTable
from benchmarks.workloads.arrivals import Arrival
from benchmarks.workloads.continent import CONTINENT_USER
from benchmarks.workloads.mixes import MIXES
from benchmarks.workloads.shapes import list_sinks
from benchmarks.workloads.workflow import Graph, Workflow

SLOWEST_RUN_COUNT = 5
BUILD_LEAD_S = 1.0
# A run that is active in this period after a fault counts as exposed to it.
EXPOSURE_S = 1.0
CLIENT_GC_THRESHOLD = 100_000
WARM_UP_TASK_DURATION_S = 1.0
MAX_CHECKSUM_PROCESS_COUNT = 16


@dataclass
class RunOutcome:
    arrival_s: float
    user: str
    shape_name: str
    latency_s: float = math.inf  # From the scheduled arrival until the run is reported complete.
    error: str | None = "unfinished"
    checksum: int | None = None
    run_id: str | None = None
    task_count: int = 0
    work_s: float = 0.0
    critical_path_s: float = 0.0
    details: dict[str, Any] = field(default_factory=dict)
    tasks: TaskTable | None = None  # Of a completed run, if the engine records them.

    def set_workflow(self, workflow: Workflow) -> None:
        self.task_count = len(workflow.shape)
        self.work_s = sum(workflow.durations_s)
        self.critical_path_s = workflow.compute_critical_path_s()

    def is_exposed_to_fault(self, offset_s: float) -> bool:
        return -EXPOSURE_S < offset_s - self.arrival_s < self.latency_s

    def compute_lower_bound_s(self, slot_count: int) -> float:
        return max(self.critical_path_s, self.work_s / slot_count)


class ClientPool:
    """Runs `target(options, address, share, connection)` in one process per share."""

    def __init__(
        self, target: Callable[..., None], options: argparse.Namespace, address: str, shares: list
    ) -> None:
        context = multiprocessing.get_context("spawn")
        self.process_ids = []
        self._connections = []
        for share in shares:
            connection, child_connection = context.Pipe()
            arguments = options, address, share, child_connection
            process = context.Process(target=target, args=arguments, daemon=True)
            process.start()
            child_connection.close()
            self.process_ids.append(process.pid)
            self._connections.append(connection)

    def send_to_all(self, message: object) -> None:
        for connection in self._connections:
            connection.send(message)

    def receive_from_all(self) -> list[Any]:
        return [connection.recv() for connection in self._connections]


def sleep_until(wall_time: float) -> None:
    time.sleep(max(wall_time - time.time(), 0))


def connect_client(options: argparse.Namespace, address: str) -> EngineClient:
    gc.set_threshold(CLIENT_GC_THRESHOLD)
    return load_engine(options.engine).Client(options, address)


def submit_warm_up(client: EngineClient, arrival: Arrival, task_count: int) -> Submission:
    """Submit independent tasks that call the first function of `arrival`."""
    workflow = dataclasses.replace(
        arrival.build_workflow(),
        shape=[[]] * task_count,
        durations_s=[WARM_UP_TASK_DURATION_S] * task_count,
        sizes=[8] * task_count,
    )
    graph = workflow.build_graph(importlib.import_module(arrival.module_name))
    return client.submit_graph(graph, list(graph), "warm-up")


def warm_up_cluster(options: argparse.Namespace, address: str, arrival: Arrival) -> None:
    """Run a task on every slot, so that each worker has imported the libraries of `arrival`."""
    with contextlib.closing(load_engine(options.engine).Client(options, address)) as client:
        submit_warm_up(client, arrival, options.workers * options.slots).wait_for_completion()


def submit_arrivals(
    options: argparse.Namespace, address: str, arrivals: list[Arrival], connection: Connection
) -> None:
    """Submit `arrivals` on schedule. `collect_outcomes` checks the results."""
    client = connect_client(options, address)
    if getattr(options, "save_outputs", False):
        client = SavingClient(options, client)
    outcomes = [RunOutcome(item.time_s, item.user, item.shape_name) for item in arrivals]
    for arrival in {arrival.shape_name: arrival for arrival in arrivals}.values():
        arrival.build_workflow()  # Loads the traces.
    modules = {item.module_name: importlib.import_module(item.module_name) for item in arrivals}
    if MIXES[options.mix].needs_warm_up and arrivals:
        submit_warm_up(client, arrivals[0], 1)  # A process's first submission inspects the imports.
    connection.send("ready")
    start_time = connection.recv()

    def execute_run(
        workflow: Workflow, graphs: list[Graph], keys: list[Any], outcome: RunOutcome
    ) -> None:
        sleep_until(start_time + outcome.arrival_s)
        try:
            submission = client.submit_graph(graphs.pop(), keys, outcome.user)
            outcome.run_id = submission.run_id
            submission.wait_for_completion()
            latency_s = time.time() - start_time - outcome.arrival_s
            outcome.error = "unread"  # Until the result is checked, the latency stays infinite.
            outcome.checksum = workflow.compute_checksum(submission.read_outputs())
            outcome.latency_s, outcome.error = latency_s, None
        except Exception as error:
            outcome.error = f"{type(error).__name__}: {error}"[:300]

    threads = []
    for arrival, outcome in zip(arrivals, outcomes, strict=True):
        sleep_until(start_time + arrival.time_s - BUILD_LEAD_S)
        workflow = arrival.build_workflow()
        graphs = [workflow.build_graph(modules[arrival.module_name])]
        keys = list(graphs[0])
        output_keys = [keys[index] for index in list_sinks(workflow.shape)]
        arguments = workflow, graphs, output_keys, outcome
        threads.append(threading.Thread(target=execute_run, args=arguments, daemon=True))
        threads[-1].start()
    end_time = start_time + options.duration + options.timeout
    for thread in threads:
        thread.join(max(end_time - time.time(), 0))
    outcomes = [RunOutcome(**vars(outcome)) for outcome in outcomes]  # Ignores late results.
    connection.send("finished")
    connection.recv()
    for arrival, outcome in zip(arrivals, outcomes, strict=True):
        outcome.set_workflow(arrival.build_workflow())
    arguments = client, arrivals, outcomes, options.workers * options.slots
    thread = threading.Thread(target=describe_runs, args=arguments, daemon=True)
    thread.start()
    thread.join(options.timeout)  # An overloaded engine may not answer.
    connection.send([dataclasses.replace(outcome) for outcome in outcomes])


def describe_runs(
    client: EngineClient, arrivals: list[Arrival], outcomes: list[RunOutcome], slot_count: int
) -> None:
    for arrival, outcome in zip(arrivals, outcomes, strict=True):
        if outcome.error is None:
            details = client.describe_run(outcome.run_id, arrival.build_workflow())
            outcome.tasks, outcome.details = details.pop("tasks", None), details
    for outcome in select_slowest_runs(
        [x for x in outcomes if x.user != CONTINENT_USER], slot_count
    ):
        outcome.details = outcome.details | {"explanation": client.explain_run(outcome.run_id)}
    for outcome in outcomes:
        if outcome.error == "unfinished" and outcome.run_id:
            outcome.details = client.describe_unfinished_run(outcome.run_id)


def sort_by_slowdown(outcomes: list[RunOutcome], slot_count: int) -> list[RunOutcome]:
    """Return the completed runs, the slowest first."""
    completed = [outcome for outcome in outcomes if outcome.error is None]
    return sorted(
        completed, key=lambda item: item.compute_lower_bound_s(slot_count) / item.latency_s
    )


def select_slowest_runs(outcomes: list[RunOutcome], slot_count: int) -> list[RunOutcome]:
    return sort_by_slowdown(outcomes, slot_count)[:SLOWEST_RUN_COUNT]


def compute_expected_checksum(arrival: Arrival) -> tuple[float, int]:
    return arrival.time_s, arrival.build_workflow().compute_expected_checksum()


@contextlib.contextmanager
def compute_expected_checksums(arrivals: list[Arrival]) -> Iterator[Iterator[tuple[float, int]]]:
    """Yield each arrival's time and checksum, which processes of the lowest priority compute."""
    process_count = min(len(os.sched_getaffinity(0)), MAX_CHECKSUM_PROCESS_COUNT)
    with multiprocessing.get_context("spawn").Pool(process_count, os.nice, [19]) as pool:
        yield pool.imap_unordered(compute_expected_checksum, arrivals)


def collect_outcomes(
    clients: ClientPool, expected_checksums: Iterable[tuple[float, int]]
) -> list[RunOutcome]:
    """Return the checked outcomes of clients that have finished, in the order of arrival."""
    clients.send_to_all("describe")
    outcomes = [outcome for share in clients.receive_from_all() for outcome in share]
    checksums = dict(expected_checksums)
    for outcome in outcomes:
        if outcome.error is None and outcome.checksum != checksums[outcome.arrival_s]:
            outcome.error, outcome.latency_s, outcome.tasks = "wrong result", math.inf, None
    return sorted(outcomes, key=lambda outcome: outcome.arrival_s)
