"""Moves queued tasks to neighbors that can start them sooner. An idle cluster sends nothing."""

import math
from collections import defaultdict

from caravel.protocol.identifiers import RunId, WorkerId
from caravel.protocol.limits import (
    LARGE_OUTPUT_SIZE,
    MAX_ATTACHMENT_COUNT,
    MAX_COLOCATED_TASK_COUNT,
)
from caravel.protocol.peer_messages import Backlog, Pull, PullReply
from caravel.protocol.worker_messages import Delegate
from caravel.worker.scheduling.dispatcher import Dispatcher
from caravel.worker.scheduling.host import SchedulerHost
from caravel.worker.scheduling.locality import list_last_subgraphs
from caravel.worker.scheduling.runner import Runner
from caravel.worker.scheduling.tasks import LocalRun, LocalTask

PULL_TIMEOUT_S = 0.1
# A third of a link's rate: a transfer also idles the puller's slot, and the output may move back.
NOMINAL_BYTES_PER_S = 3e8
MIN_FETCH_COST_SIZE = 64_000  # A smaller input takes about as long to fetch.
CANDIDATE_COUNT = 16
RECHECK_INTERVAL_S = 0.02
# A long queue gives away this fraction at once, so that short tasks need few pulls.
QUEUE_SHARE_DIVISOR = 8
# An announcement expires soon after the queue should be empty: a later pull would find nothing.
MIN_LIFETIME_S = 0.4
MAX_LIFETIME_S = 2.0
# A long wait is worth more announcements: at least one per this much of it.
WAIT_PER_ANNOUNCEMENT_S = 0.06
# While neighbors have backlogs too, few of them can pull, and more messages only add load.
BUSY_CLUSTER_ANNOUNCEMENT_COUNT = 3
# A task that would wait longer is surplus, which a full neighbor may pull if it can start it next.
MIN_SURPLUS_WAIT_S = 0.1
URGENCY_MARGIN_S = 0.5


class WorkStealer:
    def __init__(
        self,
        worker_id: WorkerId,
        host: SchedulerHost,
        runner: Runner,
        dispatcher: Dispatcher,
        neighbors: list[WorkerId],
    ) -> None:
        self._worker_id = worker_id
        self._host = host
        self._runner = runner
        self._dispatcher = dispatcher
        self._queue = dispatcher.queue
        self._neighbors = neighbors
        # This worker's announcement: how many neighbors have it, and when it expires.
        self._informed_count = 0
        self._announcement_expiry_time = 0.0
        self._next_neighbor_index = 0
        # The neighbors' announcements, as (surplus deadline, expiry time).
        self._backlogs: dict[WorkerId, tuple[float, float]] = {}
        self._min_surplus_deadline = math.inf  # A lower bound, which saves most scans of them.
        self._pull_expiry_time = self._busy_cluster_until = 0.0
        self._is_recheck_scheduled = False
        # The dispatcher's `executed_task_count`, and when that value was first seen.
        self._progress = -1, 0.0

    def balance_backlog(self) -> None:
        if self._queue.entries:
            self._announce_backlog()
        else:
            self._informed_count = 0
        if self._backlogs and self._build_pull(self._min_surplus_deadline):
            self._pull_tasks()

    def _announce_backlog(self) -> None:
        """Inform one neighbor per queued task, and twice as many whenever the backlog persists."""
        now, neighbors = self._host.get_time(), self._neighbors
        is_cluster_busy = now < self._busy_cluster_until and not self._dispatcher.is_in_first_wave
        if is_cluster_busy and (
            (
                self._informed_count >= BUSY_CLUSTER_ANNOUNCEMENT_COUNT
                and now <= self._announcement_expiry_time
            )
            or len(self._queue.entries) <= 2 * self._compute_surplus_rank()
        ):
            return
        wait_s = self._estimate_queue_wait()
        target_count = max(len(self._queue.entries), int(wait_s / WAIT_PER_ANNOUNCEMENT_S))
        if now > self._announcement_expiry_time:
            target_count = max(target_count, 2 * self._informed_count)
            self._informed_count = 0
        if self._dispatcher.is_in_first_wave:
            target_count = len(neighbors)
        elif is_cluster_busy:
            target_count = min(target_count, BUSY_CLUSTER_ANNOUNCEMENT_COUNT)
        target_count = min(target_count, len(neighbors))
        if target_count <= self._informed_count or not (backlog := self._describe_backlog()):
            return
        for _ in range(target_count - self._informed_count):
            self._next_neighbor_index = (self._next_neighbor_index + 1) % len(neighbors)
            self._host.send_to_peer(neighbors[self._next_neighbor_index], backlog)
        self._informed_count = target_count
        self._announcement_expiry_time = now + backlog.lifetime_s

    def _pull_tasks(self) -> None:
        """Pull from the neighbor with the most urgent backlog."""
        now, backlogs = self._host.get_time(), self._backlogs
        while backlogs and now >= self._pull_expiry_time:
            peer_id = min(backlogs, key=backlogs.__getitem__)
            surplus_deadline, expiry_time = backlogs[peer_id]
            self._min_surplus_deadline = surplus_deadline
            if now <= expiry_time:
                if (pull := self._build_pull(surplus_deadline)) is None:
                    return
                self._pull_expiry_time = now + PULL_TIMEOUT_S
                self._host.send_to_peer(peer_id, pull)
            del backlogs[peer_id]

    def _build_pull(self, surplus_deadline: float) -> Pull | None:
        dispatcher = self._dispatcher
        if (task_count := dispatcher.count_spare_slots()) > 0:
            return Pull(task_count)
        max_deadline = surplus_deadline + URGENCY_MARGIN_S
        if max_deadline < math.inf and (
            task_count := dispatcher.count_lead_vacancies(max_deadline)
        ):
            return Pull(task_count, max_deadline if self._queue.entries else math.inf)
        return None

    def remove_neighbor(self, peer_id: WorkerId) -> None:
        self._backlogs.pop(peer_id, None)

    def handle_backlog(self, peer_id: WorkerId, backlog: Backlog) -> None:
        now = self._host.get_time()
        self._backlogs[peer_id] = backlog.surplus_deadline, now + backlog.lifetime_s
        self._min_surplus_deadline = min(self._min_surplus_deadline, backlog.surplus_deadline)
        if self._queue.entries:
            self._busy_cluster_until = now + MAX_LIFETIME_S

    def handle_pull(self, peer_id: WorkerId, pull: Pull) -> None:
        if pull.max_deadline is None:
            tasks = self._pop_cheapest_tasks(pull.task_count)
        elif tasks := self._list_surplus(pull.task_count, pull.max_deadline):
            if tasks[0].run.has_large_data and (subgraphs := self._pop_subgraphs(tasks[0].run, 1)):
                tasks = subgraphs
            else:
                self._queue.pop_tasks(self._compute_surplus_rank(), len(tasks))
        tasks_by_run: defaultdict[RunId, list[LocalTask]] = defaultdict(list)
        for task in tasks:
            task.remove()
            if task.has_large_prefetch:
                self._runner.cancel_prefetches(task.run.run_id, task.spec.inputs)
            tasks_by_run[task.run.run_id].append(task)
        delegations = [self._build_delegation(*item) for item in tasks_by_run.items()]
        self._host.send_to_peer(peer_id, PullReply(delegations, self._describe_backlog()))

    def _pop_cheapest_tasks(self, task_count: int) -> list[LocalTask]:
        tasks: list[LocalTask] = []
        task_count = max(task_count, len(self._queue.entries) // QUEUE_SHARE_DIVISOR)
        while len(tasks) < task_count and (selection := self._select_task()):
            run = selection[1].run
            if run.has_large_data and not tasks and (tasks := self._pop_subgraphs(run, task_count)):
                break
            tasks += self._queue.pop_tasks(selection[0], 1)
        return tasks

    def _pop_subgraphs(self, run: LocalRun, min_count: int) -> list[LocalTask]:
        """Remove the last queued subgraphs of `run`, if their wait exceeds their transfer."""
        tasks = list_last_subgraphs(run, min_count)
        sizes = {output.task_index: output.size for task in tasks for output in task.spec.inputs}
        if not tasks or sum(sizes.values()) > self._estimate_queue_wait() * NOMINAL_BYTES_PER_S:
            return []
        self._queue.remove_tasks(tasks)
        return tasks

    def _compute_surplus_rank(self) -> int:
        interval_s = self._dispatcher.mean_duration_s / self._dispatcher.slots.count
        # A task that a full worker pulled is not surplus there, or it would be pulled back.
        return max(round(MIN_SURPLUS_WAIT_S / max(interval_s, 1e-9)), self._dispatcher.lead_count)

    def _list_surplus(self, task_count: int, max_deadline: float) -> list[LocalTask]:
        """Return consecutive tasks from the surplus rank on, as long as they are cheap to move."""
        rank = self._compute_surplus_rank()
        if rank >= min(len(self._queue.entries), 2 * self._dispatcher.slots.count):
            return []
        tasks = []
        for task in self._queue.list_first_tasks(rank + task_count)[rank:]:
            if task.spec.deadline > max_deadline or self._get_move_size(task) >= LARGE_OUTPUT_SIZE:
                break
            tasks.append(task)
        return tasks

    def _build_delegation(self, run_id: RunId, tasks: list[LocalTask]) -> Delegate:
        digests = {item.task_index: item.digest for task in tasks for item in task.spec.inputs}
        outputs = self._runner.export_outputs(run_id, list(digests.items())[:MAX_ATTACHMENT_COUNT])
        return Delegate(run_id, [task.get_ticket() for task in tasks], attachments=outputs)

    def handle_pull_reply(self, peer_id: WorkerId, reply: PullReply) -> None:
        self._pull_expiry_time = 0.0
        if reply.backlog is not None:
            self.handle_backlog(peer_id, reply.backlog)

    def _describe_backlog(self) -> Backlog | None:
        if self._select_task() is None:
            return None
        surplus = self._list_surplus(1, math.inf)
        lifetime_s = min(MIN_LIFETIME_S + self._estimate_queue_wait(), MAX_LIFETIME_S)
        return Backlog(surplus[0].spec.deadline if surplus else math.inf, lifetime_s)

    def _estimate_queue_wait(self) -> float:
        dispatcher = self._dispatcher
        return len(self._queue.entries) * dispatcher.mean_duration_s / dispatcher.slots.count

    def _select_task(self) -> tuple[int, LocalTask] | None:
        """Return the rank and task that is cheapest to move, if its wait exceeds its transfer."""
        if not self._queue.entries:
            return None
        first_task = self._queue.peek()
        if self._get_move_size(first_task) < LARGE_OUTPUT_SIZE:
            return 0, first_task
        tasks = self._queue.list_first_tasks(CANDIDATE_COUNT)
        size_per_rank = self._estimate_start_interval() * NOMINAL_BYTES_PER_S
        # Moving any candidate also shortens the wait of the tasks behind the candidates.
        later_count = len(self._queue.entries) - len(tasks)
        candidates = [
            (size, rank)
            for rank, task in enumerate(tasks)
            if (size := self._get_move_size(task)) <= (rank + 1 + later_count) * size_per_rank
        ]
        if not candidates:
            if not self._is_recheck_scheduled:
                self._is_recheck_scheduled = True
                self._host.call_later(RECHECK_INTERVAL_S, self._recheck_backlog)
            return None
        most_urgent_run = tasks[candidates[0][1]].run
        _, rank = min(item for item in candidates if tasks[item[1]].run is most_urgent_run)
        return rank, tasks[rank]

    def _recheck_backlog(self) -> None:
        self._is_recheck_scheduled = False
        self.balance_backlog()

    def _estimate_start_interval(self) -> float:
        """Return the seconds between task starts. The estimate grows while no task finishes."""
        dispatcher, now = self._dispatcher, self._host.get_time()
        if self._progress[0] != dispatcher.executed_task_count:
            self._progress = dispatcher.executed_task_count, now
        return max(dispatcher.mean_duration_s, now - self._progress[1]) / dispatcher.slots.count

    def _get_move_size(self, task: LocalTask) -> int:
        if task.move_size is None and task.spec.prefetching_worker == self._worker_id:
            task.move_size = sum([max(item.size, MIN_FETCH_COST_SIZE) for item in task.spec.inputs])
        elif task.move_size is None:
            # Siblings here fetch a shared input anyway. A widely shared one reaches the peer too.
            task.move_size = sum(
                [
                    output.size // -(-output.reader_count // MAX_COLOCATED_TASK_COUNT)
                    for output in task.spec.inputs
                    if output.holder == self._worker_id or output.reader_count > 1
                ]
            )
        return task.move_size
