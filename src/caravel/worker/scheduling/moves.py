"""Chooses which of the tasks that wait on this worker are placed again."""

import itertools
import math
from collections.abc import Iterable

from msgspec.structs import replace

from caravel.protocol.limits import MAX_CLAIM_HANDLE_COUNT, MAX_GROUP_WIDTH
from caravel.protocol.placement import (
    LINK_WEIGHT,
    Backlog,
    Load,
    MoveRequest,
    TaskProfile,
)
from caravel.protocol.read_sizes import get_read_inputs
from caravel.protocol.slot_times import estimate_slot_times
from caravel.protocol.suspensions import project_suspensions
from caravel.worker.scheduling.assignment import (
    count_surplus_tasks,
)
from caravel.worker.scheduling.host import SchedulerHost
from caravel.worker.scheduling.loads import measure_load
from caravel.worker.scheduling.memory import BUDGET_SHARE
from caravel.worker.scheduling.placement import Placer, build_profile
from caravel.worker.scheduling.policy import (
    RETURN_WEIGHT,
    Candidate,
    compute_split_factor,
)
from caravel.worker.scheduling.state import WorkerState
from caravel.worker.scheduling.suspension_policy import build_request
from caravel.worker.scheduling.tasks import (
    FETCHING,
    LocalRun,
    LocalTask,
)

MAX_SCANNED_RUN_COUNT = 8
# The tasks that move are chosen from the surplus at the end of a queue, and this many more.
EXTRA_MOVABLE_TASK_COUNT = 32


class TaskMover:
    def __init__(self, state: WorkerState, host: SchedulerHost, placer: Placer) -> None:
        self._state = state
        self._host = host
        self._placer = placer

    def build_move_request(self, load: Load, shard_index: int) -> MoveRequest | None:
        """Return None unless one of the shard's queued tasks would cost less on an idle peer."""
        now, queued_backlogs = self._host.get_time(), list[Backlog]()
        for run in itertools.islice(self._state.queue.iterate_runs(), MAX_SCANNED_RUN_COUNT):
            slot_count = run.queued_slot_count
            task_s = run.estimate_queued_work_s() / slot_count
            # The last task of the run waits for the others, and for the runs before it.
            backlog = Backlog(-math.inf, slot_count - 1, (slot_count - 1) * task_s)
            queued_backlogs.append(backlog)
            if run.shard_index == shard_index:
                request = build_request(run.queued_tasks[-1])
                own_load = replace(project_suspensions(load, request), backlogs=queued_backlogs)
                wait_s = estimate_slot_times(own_load, run.urgency_key, is_owner=True)[0]
            if run.shard_index == shard_index and (wait_s or load.is_slow):
                tasks = list(itertools.islice(reversed(run.queued_tasks), load.slot_count))
                for task in tasks:
                    if task.start_due_at == math.inf:
                        task.start_due_at = now + wait_s
                wait_s = max(wait_s, _measure_overdue_s(tasks, now))
                wait_s += load.estimate_slowness_cost_s(task_s)
                if tasks := [task for task in tasks if _is_movable(task)]:
                    cost_model = self._placer.build_cost_model(run)
                    link_s = min(map(self._measure_move_size, tasks)) / cost_model.link_rate
                    wait_s -= link_s + 2 * cost_model.move_s
                    if wait_s > cost_model.move_s:
                        return MoveRequest(run.urgency_key, slot_count, wait_s, request)
            backlog.slot_count, backlog.work_s = slot_count, slot_count * task_s
        return None

    def move_waiting_tasks(self, shard_index: int, loads: list[Load]) -> bool:
        """Return whether one of the shard's queued tasks moved to a worker of `loads`."""
        previous_count = self._placer.delegation_count
        is_slow = bool(self._state.speed.slow_resources)
        for run in list(itertools.islice(self._state.queue.iterate_runs(), MAX_SCANNED_RUN_COUNT)):
            if run.shard_index == shard_index:
                request = build_request(run.queued_tasks[-1])
                peer_loads = [project_suspensions(load, request) for load in loads]
                peer_loads = [
                    x for x in peer_loads if is_slow or x.has_no_urgent_backlog(run.urgency_key)
                ]
                self._move_queued_tasks(run, peer_loads)
        return self._placer.delegation_count > previous_count

    def move_deferred_tasks(self, loads: list[Load]) -> None:
        for run in list(itertools.islice(self._state.deferred_tasks, MAX_SCANNED_RUN_COUNT)):
            self._move_deferred_tasks(run, loads)

    def move_unstarted_tasks(
        self, tasks: list[LocalTask], loads: list[Load], wait_s: float
    ) -> None:
        """Place tasks of one run that hold slots here, and would wait `wait_s` for executors."""
        run, load = tasks[0].run, measure_load(self._state, self._host.get_time())
        load.slot_times_s, load.backlogs = [wait_s] * load.slot_count, []
        owner = Candidate(load, run.urgency_key, run.fetched_indices, is_owner=True)
        peers = self._placer.list_candidates(run, loads, run.urgency_key)
        self._move_tasks(run, tasks, peers, owner)

    def _move_queued_tasks(self, run: LocalRun, loads: list[Load]) -> None:
        if not loads:
            return
        now, move_s = self._host.get_time(), self._placer.build_cost_model(run).move_s
        request = build_request(run.queued_tasks[-1])
        load = project_suspensions(measure_load(self._state, now), request)
        last_tasks = itertools.islice(reversed(run.queued_tasks), load.slot_count)
        overdue_s = _measure_overdue_s(last_tasks, now)
        load.slot_times_s = [time_s and max(time_s, overdue_s) for time_s in load.slot_times_s]
        owner = Candidate(load, run.urgency_key, is_owner=True)
        peers = self._placer.list_candidates(run, loads, run.urgency_key)
        task_count = len(run.queued_tasks)
        task_work_s = run.estimate_queued_work_s() / task_count
        surplus_count = count_surplus_tasks(owner, peers, task_count, task_work_s, move_s)
        if not (surplus_count := min(surplus_count, MAX_CLAIM_HANDLE_COUNT)):
            return
        # Placing a long queue takes longer than running it, if its tasks are short.
        if surplus_count > EXTRA_MOVABLE_TASK_COUNT and not self._has_cheaper_peer(
            run, load, peers
        ):
            return
        # Any task that leaves shortens the queue alike, so those with the fewest bytes here do.
        last_tasks = itertools.islice(
            reversed(run.queued_tasks), surplus_count + EXTRA_MOVABLE_TASK_COUNT
        )
        tasks = [task for task in last_tasks if _is_movable(task)]
        tasks.sort(key=self._measure_move_size)
        # A group that has not started moves as a whole.
        group_indices = {x.spec.group_index for x in tasks[:surplus_count] if self._is_unbound(x)}
        tasks[surplus_count:] = [
            task for task in tasks[surplus_count:] if task.spec.group_index in group_indices
        ]
        if not tasks:
            return
        # The policy sees this worker without the tasks, and may assign them to it again.
        backlog = min(
            load.backlogs[::-1],
            key=lambda item: abs(item.urgency_key - run.urgency_key),
            default=Backlog(0.0, 0, 0.0),
        )
        backlog.slot_count -= sum([task.slot_count for task in tasks])
        backlog.work_s -= len(tasks) * task_work_s
        owner = Candidate(load, run.urgency_key, run.fetched_indices, is_owner=True)
        tasks.sort(key=lambda task: task.spec.task_index)
        self._move_tasks(run, tasks, peers, owner)

    def _move_tasks(
        self, run: LocalRun, tasks: list[LocalTask], peers: list[Candidate], owner: Candidate | None
    ) -> None:
        specs, profiles = [task.spec for task in tasks], list(map(self._build_move_profile, tasks))
        for task_index in self._placer.place_specs(run, specs, profiles, peers, owner):
            self._placer.remove_task(run.tasks[task_index])

    def _has_cheaper_peer(self, run: LocalRun, load: Load, peers: list[Candidate]) -> bool:
        """Return whether the last queued task with the fewest bytes here costs less on a peer."""
        last_tasks = itertools.islice(reversed(run.queued_tasks), EXTRA_MOVABLE_TASK_COUNT)
        task = min(last_tasks, key=self._measure_move_size)
        owner = Candidate(load, run.urgency_key, run.fetched_indices, is_owner=True)
        home, task_count = (None, load.slot_count) if self._is_unbound(task) else (owner, 1)
        profile, cost_model = self._build_move_profile(task), self._placer.build_cost_model(run)
        arguments = profile, task_count, home, task.spec.epoch, cost_model
        owner_cost_s = owner.estimate_cost_s(*arguments)
        return any(peer.estimate_cost_s(*arguments) < owner_cost_s for peer in peers)

    def _is_unbound(self, task: LocalTask) -> bool:
        """Return whether the task's group has its home here, and nothing yet that keeps it here."""
        spec = task.spec
        return (
            spec.group.first_task_count > 0
            and spec.group.home in (None, self._state.worker_id)
            and spec.group_index not in task.run.started_group_indices
        )

    def _build_move_profile(self, task: LocalTask) -> TaskProfile:
        home = None if self._is_unbound(task) else self._state.worker_id
        profile = build_profile(task.run, task.spec, home)
        profile.group = replace(profile.group, first_task_count=0, collected_size=0)
        return profile

    def _measure_move_size(self, task: LocalTask) -> float:
        """Return the weighted bytes that a move of `task` would add, at least."""
        worker_id, fetched_indices = self._state.worker_id, task.run.fetched_indices
        size = sum(
            [
                output.size // min(output.reader_count, MAX_GROUP_WIDTH)
                for output in get_read_inputs(task.spec)
                if output.holder == worker_id or output.task_index in fetched_indices
            ]
        )
        joined_size = 0.0 if self._is_unbound(task) else task.spec.group.joined_size
        return_weight = compute_split_factor(self._state.slot_count) * RETURN_WEIGHT
        return LINK_WEIGHT * size + return_weight * joined_size

    def _move_deferred_tasks(self, run: LocalRun, loads: list[Load]) -> None:
        for peer in self._placer.list_candidates(run, loads, run.urgency_key):
            free_size = BUDGET_SHARE * peer.load.memory_limit - peer.load.stored_size
            tasks: list[LocalTask] = []
            for task in self._state.deferred_tasks.get(run, ()):
                if task.spec.template.resources:
                    continue
                free_size -= task.estimate.output_size
                if free_size < 0 or len(tasks) >= peer.slot_times_s.count(0.0):
                    break
                tasks.append(task)
            self._move_tasks(run, tasks, [peer], None)


def _measure_overdue_s(tasks: Iterable[LocalTask], now: float) -> float:
    """A task that is late by this time probably waits as long again, whatever the estimates say."""
    return max(now - min([task.start_due_at for task in tasks]), 0.0)


def _is_movable(task: LocalTask) -> bool:
    """Lost work that still fetches probably waits for the recomputation of its group here."""
    return not (task.is_pinned or (task.spec.is_recovery and task.state is FETCHING))
