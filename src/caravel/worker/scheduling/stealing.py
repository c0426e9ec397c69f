"""Moves queued tasks to neighbors with free slots. An idle cluster sends nothing."""

from caravel.protocol.identifiers import RunId, WorkerId
from caravel.protocol.peer_messages import Backlog, Pull, PullReply
from caravel.protocol.worker_messages import Delegate
from caravel.worker.scheduling.dispatcher import Dispatcher
from caravel.worker.scheduling.host import SchedulerHost

PULL_TIMEOUT_S = 0.1
NOMINAL_BYTES_PER_S = 1e9
# A long queue gives away this fraction at once, so that short tasks need few pulls.
QUEUE_SHARE_DIVISOR = 8


class WorkStealer:
    def __init__(
        self,
        worker_id: WorkerId,
        host: SchedulerHost,
        dispatcher: Dispatcher,
        neighbors: list[WorkerId],
    ) -> None:
        self._worker_id = worker_id
        self._host = host
        self._dispatcher = dispatcher
        self._queue = dispatcher.queue
        self._neighbors = neighbors
        self._uninformed_peers: dict[WorkerId, None] = {}  # An ordered set.
        self._backlog_deadlines: dict[WorkerId, float] = {}
        self._pull_expiry_time = 0.0

    def add_neighbor(self, peer_id: WorkerId) -> None:
        self._uninformed_peers[peer_id] = None

    def remove_neighbor(self, peer_id: WorkerId) -> None:
        self._uninformed_peers.pop(peer_id, None)
        self._backlog_deadlines.pop(peer_id, None)

    def balance_backlog(self) -> None:
        """Announce a backlog once to each neighbor, or pull from the most urgent one."""
        if self._queue.entries:
            if self._uninformed_peers and (deadline := self._get_backlog_deadline()) is not None:
                for peer_id in self._uninformed_peers:
                    self._host.send_to_peer(peer_id, Backlog(deadline))
                self._uninformed_peers.clear()
        elif self._backlog_deadlines and (spare_count := self._dispatcher.count_spare_slots()) > 0:
            now = self._host.get_time()
            if now >= self._pull_expiry_time:
                self._pull_expiry_time = now + PULL_TIMEOUT_S
                peer_id = min(self._backlog_deadlines, key=self._backlog_deadlines.__getitem__)
                del self._backlog_deadlines[peer_id]
                self._host.send_to_peer(peer_id, Pull(spare_count))

    def handle_backlog(self, peer_id: WorkerId, deadline: float) -> None:
        self._backlog_deadlines[peer_id] = deadline

    def handle_pull(self, peer_id: WorkerId, task_count: int) -> None:
        delegations: dict[RunId, Delegate] = {}
        for _ in range(max(task_count, len(self._queue.entries) // QUEUE_SHARE_DIVISOR)):
            if self._get_backlog_deadline() is None:
                break
            task = self._queue.pop()
            task.remove()
            run_id = task.run.run_id
            if run_id not in delegations:
                delegations[run_id] = Delegate(run_id, [])
            delegations[run_id].tickets.append(task.get_ticket())
        deadline = self._get_backlog_deadline()
        if deadline is None and peer_id in self._neighbors:
            self._uninformed_peers[peer_id] = None
        self._host.send_to_peer(peer_id, PullReply(list(delegations.values()), deadline))

    def handle_pull_reply(self, peer_id: WorkerId, reply: PullReply) -> None:
        self._pull_expiry_time = 0.0
        if reply.backlog_deadline is not None:
            self.handle_backlog(peer_id, reply.backlog_deadline)

    def _get_backlog_deadline(self) -> float | None:
        """Return the first queued task's deadline, if moving it saves more than it costs."""
        if not self._queue.entries:
            return None
        spec = self._queue.peek().spec
        local_size = sum(
            [
                output.size // output.reader_count
                for output in spec.inputs
                if output.holder == self._worker_id
            ]
        )
        dispatcher = self._dispatcher
        wait_s = len(self._queue.entries) * dispatcher.mean_duration_s / dispatcher.slots.count
        return spec.deadline if local_size <= wait_s * NOMINAL_BYTES_PER_S else None
