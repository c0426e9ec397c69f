"""Finds out whether a run stands still because other runs hold the slots."""

import itertools
import time
import weakref

from caravel.protocol.client_messages import SLOT_WAIT_REASON
from caravel.store.leader.running_tasks import RunningTaskReader
from caravel.store.leader.sessions import WorkerRegistry
from caravel.store.leader.stalls import MAX_INSPECTED_TASK_COUNT, MIN_STALL_AGE_S
from caravel.store.runs.run import ActiveRun

MAX_ASKED_WORKER_COUNT = 16


def list_awaited_resources(run: ActiveRun) -> list[str]:
    """Return the resources of the run's first ready tasks."""
    indices = itertools.islice(run.record.assignments, MAX_INSPECTED_TASK_COUNT)
    return sorted({name for index in indices for name, _ in run.get_template(index).resources})


def describe_slot_wait(run: ActiveRun) -> str:
    """`SLOT_WAIT_REASON` makes the parent of a nested run give up its slots."""
    if run.record.header.parent_run_id or not (names := list_awaited_resources(run)):
        return SLOT_WAIT_REASON
    return f"its ready tasks wait for {' and '.join(names)}, which other runs hold, or for slots"


class SlotWaitDetector:
    """Only workers know what executes. They are asked about a run once a second at most."""

    def __init__(self, registry: WorkerRegistry, running_tasks: RunningTaskReader) -> None:
        self._registry = registry
        self._running_tasks = running_tasks
        # By run: the time of the last check, the run's commit count then, and the answer.
        self._checks = weakref.WeakKeyDictionary[ActiveRun, tuple[float, int, bool]]()

    async def is_waiting(self, run: ActiveRun) -> bool:
        now, commit_count = time.time(), sum(run.record.template_commit_counts)
        checked_at, last_count, was_waiting = self._checks.get(
            run, (run.record.submitted_at, commit_count, False)
        )
        if abs(now - checked_at) < MIN_STALL_AGE_S:
            return was_waiting and commit_count == last_count
        self._checks[run] = now, commit_count, False
        is_waiting = commit_count == last_count and await self._ask_owners(run)
        self._checks[run] = now, commit_count, is_waiting
        return is_waiting

    async def _ask_owners(self, run: ActiveRun) -> bool:
        owners = {item.owner for item in run.record.assignments.values() if item.owner}
        if run.record.header.parent_run_id or list_awaited_resources(run):
            # Resources, or its parent's `cpus` or `memory`, can block a worker with free slots.
            asked_ids = set(itertools.islice(owners, MAX_ASKED_WORKER_COUNT))
            return bool(asked_ids) and await self._running_tasks.is_idle(run, asked_ids)
        sessions = [self._registry.sessions.get(owner) for owner in owners]
        return (
            0 < len(owners) <= MAX_ASKED_WORKER_COUNT
            and all(
                x and x.heartbeat.busy_slot_count >= x.registration.slot_count for x in sessions
            )
            and await self._running_tasks.is_idle(run, owners)
        )
