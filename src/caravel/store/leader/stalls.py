"""Explains why an unfinished run is not moving."""

import itertools
import time

from caravel.store.leader.sessions import WorkerRegistry
from caravel.store.runs.record import RunRecord

MIN_STALL_AGE_S = 1.0
MAX_INSPECTED_TASK_COUNT = 256


def describe_stall(record: RunRecord, registry: WorkerRegistry) -> str | None:
    if not registry.sessions:
        return "no workers are connected; start one with `caravel worker`"
    if not any(registry.available_ids.values()):
        return "all workers are draining; start one with `caravel worker`"
    if not registry.get_compatible_ids(record.plan):
        return f"no available worker runs Python {record.plan.python_version}, as the client did"
    if time.time() - record.submitted_at < MIN_STALL_AGE_S:
        return None
    assignments = dict(itertools.islice(record.assignments.items(), MAX_INSPECTED_TASK_COUNT))
    owners = {assignment.owner for assignment in assignments.values()}
    if owners == {None}:
        return "its ready tasks were offered, and no worker has claimed them yet"
    if registry.sessions.keys().isdisjoint(owners):
        return "the workers that own its tasks are disconnected; the tasks are being reassigned"
    if any(record.outputs[task_index] is not None for task_index in assignments):
        return "outputs that were lost with a worker are being recomputed"
    return None
