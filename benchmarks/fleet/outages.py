"""Stops many machines at once, in silence: first those of workers, then those of the store."""

import contextlib
import random
from typing import NamedTuple

import psutil

from benchmarks.engines.caravel_clusters import REPLICA_COUNT
from benchmarks.harness.load import sleep_until

STOPPED_WORKER_SHARE = 0.2


class Outage(NamedTuple):
    """In seconds from the first arrival."""

    start_s: float
    end_s: float


def plan_outages(
    machine_counts: dict[str, int], duration_s: float, generator: random.Random
) -> dict[tuple[str, int], Outage]:
    """Return them by role and role index. No shard loses more than one replica."""
    worker_count, store_count = machine_counts["worker"], machine_counts["store"]
    stopped_count = max(round(STOPPED_WORKER_SHARE * worker_count), 1)
    worker_indices = generator.sample(range(worker_count), stopped_count)
    # A shard's replicas are on consecutive machines, and the first follows the last.
    store_indices = range(0, store_count - REPLICA_COUNT + 1, REPLICA_COUNT)
    return {
        **{("worker", i): Outage(0.2 * duration_s, 0.5 * duration_s) for i in worker_indices},
        **{("store", i): Outage(0.7 * duration_s, 0.9 * duration_s) for i in store_indices},
    }


def stop_nodes_until(supervisor_ids: list[int], end_time: float) -> None:
    """Their connections stay open. A parent is stopped before its children are listed."""
    processes = list(map(psutil.Process, supervisor_ids))
    try:
        for process in processes:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.suspend()
                processes += process.children()
        sleep_until(end_time)
    finally:
        for process in processes:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.resume()
