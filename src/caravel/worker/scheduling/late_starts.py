"""Moves a task that has waited long for an executor or an environment to a peer that has one."""

import itertools

from caravel.protocol.identifiers import RunId
from caravel.protocol.worker_messages import LateStart, PreparedPeers
from caravel.worker.scheduling.host import SchedulerHost
from caravel.worker.scheduling.moves import TaskMover
from caravel.worker.scheduling.runner import Runner
from caravel.worker.scheduling.state import WorkerState
from caravel.worker.scheduling.tasks import INSTALLING, RUNNING, LocalTask

MIN_LATE_START_S = 1.0
MAX_MOVED_INSTALLING_COUNT = 256  # Per run and tick.
LATE_START_DELAY_FACTOR = 10  # On a saturated machine, every start takes long.


class LateStarts:
    """No executor has received such a task, so a move never repeats its function."""

    def __init__(
        self, state: WorkerState, host: SchedulerHost, runner: Runner, mover: TaskMover
    ) -> None:
        self._state = state
        self._host = host
        self._runner = runner
        self._mover = mover

    def request_peers(self) -> None:
        for (run_id, template_index), tasks in self._group_late_tasks().items():
            self._host.send_to_store(tasks[0].run.shard_index, LateStart(run_id, template_index))

    def handle_peers(self, message: PreparedPeers) -> None:
        if tasks := self._group_late_tasks().get((message.run_id, message.template_index)):
            # A start that is late probably takes as long again.
            wait_s = self._host.get_time() - min([task.started_at for task in tasks])
            self._mover.move_unstarted_tasks(tasks, message.loads, wait_s)

    def _group_late_tasks(self) -> dict[tuple[RunId, int], list[LocalTask]]:
        """Return them by run and template."""
        state, now = self._state, self._host.get_time()
        limit_s = max(MIN_LATE_START_S, LATE_START_DELAY_FACTOR * state.start_delay_s)
        groups: dict[tuple[RunId, int], list[LocalTask]] = {}
        for task in state.slot_holders:
            spec = task.spec
            if (
                task.state is RUNNING
                # A task's first placement gives it an epoch of up to 2, and each move adds 1.
                and now - task.started_at > limit_s * max(spec.epoch - 1, 1)
                # The shard has recorded the start of the last two kinds.
                and not (task.is_pinned or spec.must_claim_start or spec.is_isolated)
                and not (task.run.is_suspended or spec.template.resources)
                and self._runner.is_awaiting_executor(spec)
            ):
                groups.setdefault((spec.run_id, task.estimate.template_index), []).append(task)
        for run, started_at in state.installing_runs.items():
            if run.is_suspended or now - started_at <= limit_s:
                continue
            tasks = (x for x in run.tasks.values() if x.state is INSTALLING and not x.is_pinned)
            for task in itertools.islice(tasks, MAX_MOVED_INSTALLING_COUNT):
                task.started_at = started_at
                groups.setdefault((run.run_id, task.estimate.template_index), []).append(task)
        return groups
