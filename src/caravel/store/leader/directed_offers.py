"""Offers retries, declined tasks and restores, each when it is due and to a suitable worker."""

import dataclasses
import heapq
import itertools
import math
import time
from collections import OrderedDict, defaultdict, deque
from collections.abc import Callable, Container, Iterable

from caravel.protocol.errors import StorageFullError
from caravel.protocol.identifiers import RunId, WorkerId, get_cpu_type, get_worker_host
from caravel.protocol.limits import DECLINED_RUN_TIMEOUT_S
from caravel.protocol.package_locks import RESOLUTION_ERROR_NAME, is_lock_complete
from caravel.protocol.placement import TaskHandle
from caravel.protocol.resources import Need
from caravel.store.commands import AbandonDeclinedTask
from caravel.store.leader.package_selection import can_provide_packages, has_run_packages
from caravel.store.leader.sessions import WorkerRegistry, WorkerSession
from caravel.store.runs.needs import find_need
from caravel.store.runs.run import ActiveRun
from caravel.store.runs.table import RunTable

REPEAT_INTERVAL_S = 0.5
MAX_REPEAT_INTERVAL_S = 2.0
# Each task costs the leader a choice and a profile, and a lost worker can leave a million.
MAX_TASK_COUNT_PER_TICK = 2048
MAX_TASK_COUNT_PER_TURN = 256  # Of one run, before the next run's turn.
MAX_UNCLAIMED_TASK_COUNT = 4096  # Per run.
MAX_RETRY_CANDIDATE_COUNT = 64

_TaskKey = tuple[RunId, int]
_OfferedHandles = defaultdict[tuple[WorkerSession, RunId, bool], list[TaskHandle]]


def _pop_indices(task_indices: deque[int], max_count: int) -> list[int]:
    return [task_indices.popleft() for _ in range(min(max_count, len(task_indices)))]


def _should_pin_task(run: ActiveRun, task_index: int) -> bool:
    """A restore that no worker has failed may move to an idler worker with the same CPU type."""
    return run.record.outputs[task_index] is None or bool(run.list_excluded_workers(task_index))


def _has_declined(run: ActiveRun, task_index: int, session: WorkerSession) -> bool:
    """After one worker's resolution has failed, those that would need the same one do not try."""
    if (decline := run.record.declines.get(run.get_template_index(task_index))) is None:
        return False
    worker, template = session.registration, run.get_template(task_index)
    return worker.worker_id in decline.worker_ids or (
        decline.first_failure.type_name == RESOLUTION_ERROR_NAME
        and not is_lock_complete(template.package_lock, template.package_versions)
        and not has_run_packages(worker, template)
    )


def _select_free_sessions(
    sessions: list[WorkerSession], failed_ids: Container[WorkerId]
) -> list[WorkerSession]:
    """Return the untried workers with at least half as much free memory as any, or else all."""
    free_sizes = {
        session: max(session.load.memory_limit - session.load.stored_size, 0)
        for session in sessions
        if session.load.worker_id not in failed_ids
    }
    min_size = max(free_sizes.values(), default=0) / 2
    return [session for session, size in free_sizes.items() if size >= min_size] or sessions


@dataclasses.dataclass(slots=True)
class _RunOffers:
    # Both are due. Only a task that is not on offer waits for `MAX_UNCLAIMED_TASK_COUNT`.
    new_indices: deque[int] = dataclasses.field(default_factory=deque)
    repeated_indices: deque[int] = dataclasses.field(default_factory=deque)
    # Of the tasks on offer, by task index. It may include claimed ones.
    repeat_intervals_s: dict[int, float] = dataclasses.field(default_factory=dict)
    # By task index: when it first had no worker left, and how many workers have declined it.
    declines: dict[int, tuple[float, int]] = dataclasses.field(default_factory=dict)


class DirectedOffers:
    """The work per tick and the unclaimed offers per run are bounded, and runs take turns."""

    def __init__(
        self,
        table: RunTable,
        registry: WorkerRegistry,
        send_offer: Callable[[WorkerSession, RunId, list[TaskHandle], bool], None],
        add_command: Callable[[AbandonDeclinedTask], None],
        claimed_run_ids: Container[RunId] = (),
    ) -> None:
        """Claims for `claimed_run_ids` are being logged, so their offers are not repeated yet."""
        self._claimed_run_ids = claimed_run_ids
        self._runs = defaultdict[RunId, _RunOffers](_RunOffers)
        self._due_run_ids = OrderedDict[RunId, None]()  # In the order of their turns.
        self._remaining_task_count = MAX_TASK_COUNT_PER_TICK
        self._table = table
        self._registry = registry
        self._send_offer = send_offer
        self._add_command = add_command
        self._due_times: dict[_TaskKey, float] = {}  # Of the tasks that are not due yet.
        # By run, CPU type and needs: the worker that places the restores that are due.
        self._restore_sessions: dict[tuple[RunId, str, Need], WorkerSession | None] = {}
        self._heap: list[tuple[float, _TaskKey]] = []  # Also has superseded times.
        # The workers of an earlier leader count as disconnected until they have found this one.
        self._last_disconnect_time = time.monotonic() if table.worker_ids else -math.inf
        self._has_seen_disconnect = False
        self._previous_worker_ids = frozenset(table.worker_ids)
        self.add_tasks(
            (run_id, task_index)
            for run_id, run in table.runs.items()
            for task_index in sorted(run.ownership.directed_indices)
        )

    def add_tasks(self, keys: Iterable[_TaskKey]) -> None:
        for run_id, task_index in keys:
            if run := self._find_run(run_id, task_index):
                assignment = run.record.assignments[task_index]
                self._runs[run_id].repeat_intervals_s.pop(task_index, None)
                self._update_decline(run, task_index)
                # Another leader's clock may have set `delayed_at`.
                elapsed_s = max(time.time() - assignment.delayed_at, 0)
                self._schedule_offer((run_id, task_index), (assignment.delay_s or 0) - elapsed_s)

    def record_disconnect(self) -> None:
        self._last_disconnect_time, self._has_seen_disconnect = time.monotonic(), True

    def remove_run(self, run_id: RunId) -> None:
        self._runs.pop(run_id, None)

    def handle_tick(self, extra_interval_s: float = 0.0) -> None:
        self._remaining_task_count = MAX_TASK_COUNT_PER_TICK
        self.send_due_offers(extra_interval_s)

    def send_due_offers(self, extra_interval_s: float = 0.0) -> None:
        self._queue_due_tasks()
        handles: _OfferedHandles = defaultdict(list)
        self._restore_sessions.clear()
        waiting_run_ids = []
        while self._due_run_ids and self._remaining_task_count > 0:
            run_id, _ = self._due_run_ids.popitem(last=False)
            if (run := self._table.runs.get(run_id)) is None:
                continue
            offers = self._runs[run_id]
            task_indices = self._take_due_tasks(run, offers)
            self._remaining_task_count -= len(task_indices)
            for task_index in task_indices:
                key = run_id, task_index
                # A task that was claimed and has failed since then has a new due time.
                if key not in self._due_times and self._find_run(*key):
                    interval_s = self._offer_task(run, task_index, handles)
                    self._schedule_offer(key, interval_s + extra_interval_s)
                else:
                    offers.repeat_intervals_s.pop(task_index, None)
            if task_indices:
                self._due_run_ids[run_id] = None
            elif offers.new_indices or offers.repeated_indices:
                waiting_run_ids.append(run_id)
        self._due_run_ids.update(dict.fromkeys(waiting_run_ids))
        for (session, run_id, is_pinned), session_handles in handles.items():
            self._send_offer(session, run_id, session_handles, is_pinned)

    def _queue_due_tasks(self) -> None:
        now = time.monotonic()
        while self._heap and self._heap[0][0] <= now:
            due_time, key = heapq.heappop(self._heap)
            if self._due_times.get(key) != due_time:
                continue
            del self._due_times[key]
            run_id, task_index = key
            if (offers := self._runs.get(run_id)) is None:
                continue
            if self._find_run(run_id, task_index) is None:
                offers.repeat_intervals_s.pop(task_index, None)
                continue
            is_repeat = task_index in offers.repeat_intervals_s
            (offers.repeated_indices if is_repeat else offers.new_indices).append(task_index)
            self._due_run_ids[run_id] = None

    def _take_due_tasks(self, run: ActiveRun, offers: _RunOffers) -> list[int]:
        max_count, task_indices = min(MAX_TASK_COUNT_PER_TURN, self._remaining_task_count), []
        if run.run_id not in self._claimed_run_ids:
            task_indices = _pop_indices(offers.repeated_indices, max_count)
        intervals_s = offers.repeat_intervals_s
        if offers.new_indices and len(intervals_s) >= MAX_UNCLAIMED_TASK_COUNT:
            for task_index in intervals_s.keys() - run.ownership.directed_indices:
                del intervals_s[task_index]
        max_count = min(max_count - len(task_indices), MAX_UNCLAIMED_TASK_COUNT - len(intervals_s))
        return task_indices + _pop_indices(offers.new_indices, max_count)

    def _offer_task(self, run: ActiveRun, task_index: int, handles: _OfferedHandles) -> float:
        """Add the task to `handles` if a worker suits it. Return the delay of its next offer."""
        handle = run.ownership.get_handle(task_index)
        intervals_s = self._runs[run.run_id].repeat_intervals_s
        previous_interval_s = intervals_s.pop(task_index, 0.0)
        is_pinned = _should_pin_task(run, task_index)
        choose_session = self._choose_session if is_pinned else self._choose_restore_session
        if (session := choose_session(run, task_index)) is None:
            if previous_interval_s:  # It was on offer, and that worker is gone.
                self._update_decline(run, task_index)
            if self._is_permanently_declined(run, task_index):
                self._add_command(AbandonDeclinedTask(run.run_id, task_index, handle.epoch))
            return REPEAT_INTERVAL_S
        handles[session, run.run_id, is_pinned].append(handle)
        interval_s = min(2 * previous_interval_s or REPEAT_INTERVAL_S, MAX_REPEAT_INTERVAL_S)
        intervals_s[task_index] = interval_s
        return interval_s

    def _find_run(self, run_id: RunId, task_index: int) -> ActiveRun | None:
        run = self._table.runs.get(run_id)
        return run if run and task_index in run.ownership.directed_indices else None

    def _schedule_offer(self, key: _TaskKey, delay_s: float) -> None:
        due_time = self._due_times[key] = time.monotonic() + delay_s
        heapq.heappush(self._heap, (due_time, key))

    def _list_capable_sessions(self, run: ActiveRun, task_index: int) -> Iterable[WorkerSession]:
        group = self._registry.find_capable_group(find_need(run, task_index), run.record.plan)
        return group.sample_sessions(len(group.sessions))

    def _choose_restore_session(self, run: ActiveRun, task_index: int) -> WorkerSession | None:
        """One worker places all the due restores of a run together, as it would a new run."""
        key = run.run_id, run.get_producer_cpu_type(task_index), find_need(run, task_index)
        if key not in self._restore_sessions:
            self._restore_sessions[key] = self._choose_session(run, task_index)
        return self._restore_sessions[key]

    def _choose_session(self, run: ActiveRun, task_index: int) -> WorkerSession | None:
        """Prefer a worker, then a host, that has not failed the task, then the producer's CPU."""
        faults = run.record.fault_counts.get(task_index)
        failed_ids = faults.worker_errors if faults else {}
        failed_hosts = set(map(get_worker_host, failed_ids))
        cpu_type = run.get_producer_cpu_type(task_index)
        best_session, best_rank = None, (True, True, True, True)
        sessions = self._list_capable_sessions(run, task_index)
        candidates: Iterable[WorkerSession]
        candidates = (item for item in sessions if not _has_declined(run, task_index, item))
        if any(error.startswith(StorageFullError.__name__) for error in failed_ids.values()):
            candidates = _select_free_sessions(list(candidates), failed_ids)
        for session in itertools.islice(
            candidates, None if cpu_type else MAX_RETRY_CANDIDATE_COUNT
        ):
            worker_id = session.load.worker_id
            rank = (
                worker_id in failed_ids,
                session.is_probed,
                get_worker_host(worker_id) in failed_hosts,
                bool(cpu_type) and get_cpu_type(worker_id) != cpu_type,
            )
            if not any(rank):
                return session
            if rank <= best_rank:
                best_session, best_rank = session, rank
        if best_rank[0] and self._should_await_worker(run, task_index):
            return None
        return best_session

    def _should_await_worker(self, run: ActiveRun, task_index: int) -> bool:
        """While the others restart or reconnect, one faulty worker would spend every retry."""
        if time.monotonic() - self._last_disconnect_time >= DECLINED_RUN_TIMEOUT_S:
            return False
        if not self._has_seen_disconnect and self._have_workers_returned():
            return False
        elapsed_s = abs(time.time() - run.record.assignments[task_index].delayed_at)
        return elapsed_s < DECLINED_RUN_TIMEOUT_S

    def _have_workers_returned(self) -> bool:
        """An idle worker is released before it finds a new leader. A full restart has new IDs."""
        worker_ids, previous_ids = self._registry.sessions.keys(), self._previous_worker_ids
        return worker_ids >= self._table.worker_ids and (
            worker_ids >= previous_ids or worker_ids.isdisjoint(previous_ids)
        )

    def _update_decline(self, run: ActiveRun, task_index: int) -> None:
        """Restart the timeout of a task that has lost a worker without a new decline."""
        declines = self._runs[run.run_id].declines
        if (decline := declines.pop(task_index, None)) is not None:
            start_time, previous_count = decline
            if (worker_count := len(run.get_declining_workers(task_index))) > previous_count:
                declines[task_index] = start_time, worker_count

    def _is_permanently_declined(self, run: ActiveRun, task_index: int) -> bool:
        sessions = list(self._list_capable_sessions(run, task_index))
        if not all(_has_declined(run, task_index, item) for item in sessions):
            return False
        template = run.get_template(task_index)
        if not any(can_provide_packages(item.registration, template) for item in sessions):
            self._runs[run.run_id].declines.pop(task_index, None)
            return False  # As in an empty pool, it waits for a worker.
        # A worker that has just disconnected may be the only suitable one, and may return.
        now, declines = time.monotonic(), self._runs[run.run_id].declines
        start_time = declines[task_index][0] if task_index in declines else now
        declines[task_index] = start_time, len(run.get_declining_workers(task_index))
        start_time = min(start_time, self._last_disconnect_time)
        return now - start_time >= DECLINED_RUN_TIMEOUT_S
