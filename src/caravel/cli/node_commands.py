"""`caravel nodes` and `caravel drain`."""

import time
from pathlib import Path
from typing import Literal

import click
import msgspec

from caravel.cli.output import cluster_option, json_option, print_json, print_report, print_table
from caravel.client.formatting import format_duration
from caravel.client.options import validate_text
from caravel.cluster.inspection import (
    ReplicaReport,
    find_leaders,
    probe_cluster,
    probe_metrics,
    run_coroutine,
)
from caravel.cluster.polling import poll_until
from caravel.cluster.shard_requests import call_shard
from caravel.configuration.cluster_file import ClusterConfig, load_cluster_config
from caravel.protocol.client_messages import (
    DrainWorker,
    ListWorkerDisconnects,
    ListWorkers,
    WorkerDisconnect,
    WorkerInfo,
)
from caravel.protocol.errors import CaravelError
from caravel.protocol.identifiers import get_worker_address
from caravel.protocol.lifetimes import NodeLifetime
from caravel.protocol.limits import MIB
from caravel.protocol.resources import DEFAULT_POOL
from caravel.protocol.speeds import LINK_DIRECTIONS, WorkerSpeed
from caravel.transport.connection import CONNECT_ERRORS
from caravel.transport.metrics import fetch_metrics

_PROBE_TIMEOUT_S = 2.0
_RECONNECTION_TIMEOUT_S = 15.0  # A worker leaves a silent leader after 10 s.


class _NodeRow(msgspec.Struct):
    name: str
    role: Literal["store", "worker"]
    address: str
    state: str
    detail: str | None
    pid: int | None = None
    shard: int | None = None
    is_leader: bool = False
    worker: WorkerInfo | None = None
    lifetime: NodeLifetime | None = None


@cluster_option
@json_option
def print_nodes(cluster_file: Path | None, as_json: bool) -> None:
    """List the store replicas and the registered workers, with their uptimes and speeds."""
    config, reports = probe_cluster(load_cluster_config(cluster_file))
    leaders = find_leaders(reports)
    rows = [_describe_replica(report, report.name in leaders) for report in reports]
    # Every worker registers with every shard, so one leader knows them all. The first also knows
    # their speeds.
    if leader := next((report for report in reports if report.name in leaders), None):
        workers = _list_workers(config, leader.shard_index)
        workers.sort(key=lambda worker: (len(worker.name), worker.name))
        rows += map(_describe_worker, workers)
    if config.credentials.principal.role == "node":
        metrics = probe_metrics([row.address for row in rows], config.credentials)
        for row in rows:
            row.pid = metrics[row.address].pid if row.address in metrics else None
    if as_json:
        print_json(rows)
    else:
        print_table(
            ["NAME", "ROLE", "ADDRESS", "PID", "STATE", "UPTIME", "RESTARTS", "SPEED", "DETAIL"],
            [_format_cells(row) for row in rows],
        )


@click.argument("worker")
@click.option("--wait/--no-wait", default=True, help="Wait until the worker has left.")
@click.option("--timeout", type=click.FloatRange(min=0), default=600, help="Seconds to wait.")
@cluster_option
@json_option
def drain_worker(
    worker: str, wait: bool, timeout: float, cluster_file: Path | None, as_json: bool
) -> None:
    """Make a worker hand over its tasks and outputs, then exit.

    WORKER: The worker's name, address or ID.
    """
    validate_text("worker", worker)
    config = load_cluster_config(cluster_file)
    worker_id = call_shard(config, 0, DrainWorker(worker), str)

    absent_since: float | None = None

    def has_left() -> bool:
        nonlocal absent_since
        if any(info.id == worker_id for info in _list_workers(config, 0)):
            absent_since = None
            return False
        # A new leader's list also lacks the live workers that have not reconnected yet.
        absent_since = absent_since or time.monotonic()
        address = get_worker_address(worker_id)
        try:
            run_coroutine(fetch_metrics(address, config.credentials, _PROBE_TIMEOUT_S))
        except ConnectionRefusedError:
            return True
        except CONNECT_ERRORS:
            # A live worker refuses an admin's role, and a firewall can hide it from this machine.
            is_overdue = time.monotonic() - absent_since > _RECONNECTION_TIMEOUT_S
            return is_overdue and _has_closed_connection(config, worker_id)
        return False

    if wait and not poll_until(has_left, timeout, interval_s=0.2):
        raise CaravelError(
            f"worker={worker!r} is still draining, or does not answer, after timeout={timeout}; "
            "see `caravel nodes`"
        )
    state = "drained" if wait else "draining"
    print_report({"id": worker_id, "state": state}, f"{worker} is {state}", as_json)


def _has_closed_connection(config: ClusterConfig, worker_id: str) -> bool:
    """Return False for a worker that the leader dropped for its silence, or has never seen."""
    disconnects = call_shard(config, 0, ListWorkerDisconnects(), list[WorkerDisconnect])
    own_disconnects = [item for item in disconnects if item.id == worker_id]
    return bool(own_disconnects) and not own_disconnects[-1].was_silent


def _list_workers(config: ClusterConfig, shard_index: int) -> list[WorkerInfo]:
    workers: list[WorkerInfo] = call_shard(config, shard_index, ListWorkers(), list[WorkerInfo])
    return workers


def _format_cells(row: _NodeRow) -> list[object]:
    uptime, restart_count, details = None, None, [row.detail]
    if lifetime := row.lifetime:
        uptime = format_duration(time.time() - lifetime.started_at)
        restart_count = lifetime.restart_count
        details += [f"previous process {item.describe_cause()}" for item in lifetime.exits[-1:]]
    detail = "; ".join(filter(None, details)) or None
    speed = _format_speed(row.worker.speed) if row.worker and row.worker.speed else None
    identity = [row.name, row.role, row.address, row.pid]
    return [*identity, row.state, uptime, restart_count, speed, detail]


def _format_speed(speed: WorkerSpeed) -> str:
    rates = [
        f"{direction} {rate / 1e6:,.0f} MB/s"
        for direction in LINK_DIRECTIONS
        if (rate := speed.get_link_rate(direction))
    ]
    return ", ".join([f"cpu {speed.cpu_speed:.0%}", *rates])


def _describe_replica(report: ReplicaReport, is_leader: bool) -> _NodeRow:
    return _NodeRow(
        report.name,
        "store",
        report.address,
        report.describe_state(),
        report.describe_problem(),
        shard=report.shard_index,
        is_leader=is_leader,
        lifetime=report.status.lifetime if report.status else None,
    )


def _describe_worker(worker: WorkerInfo) -> _NodeRow:
    state = "draining" if worker.is_draining else "up"
    detail = (
        f"{worker.busy_slot_count}/{worker.slot_count} slots busy, "
        f"{worker.queued_task_count} queued, {worker.memory_size / MIB:.0f} MiB"
    )
    if worker.pool != DEFAULT_POOL:
        detail += f", pool={worker.pool}"
    for name, count in worker.resources:
        detail += f", {dict(worker.busy_resources).get(name, 0)}/{count} {name} busy"
    if (speed := worker.speed) and speed.slow_resources:
        limit = f" ({speed.cpu_limit})" if speed.cpu_limit else ""
        names = " and ".join(speed.slow_resources).replace("cpu", f"cpu{limit}")
        detail += f"; slow {names}, so tasks avoid it"
    if worker.local_failure_count:
        detail += (
            f"; failed {worker.local_failure_count} tasks that succeeded elsewhere "
            f"(last: {worker.local_failure_text})"
        )
    address = get_worker_address(worker.id)
    return _NodeRow(
        worker.name, "worker", address, state, detail, worker=worker, lifetime=worker.lifetime
    )
