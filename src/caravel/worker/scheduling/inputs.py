"""Requests inputs from the runner: those of queued tasks, and those of joins that are not ready."""

from caravel.protocol.identifiers import WorkerId
from caravel.protocol.limits import MAX_HEAP_OBJECT_SIZE
from caravel.protocol.read_sizes import get_read_inputs
from caravel.protocol.tasks import OutputReference
from caravel.protocol.worker_messages import JoinInputsCommitted
from caravel.worker.scheduling.host import SchedulerHost
from caravel.worker.scheduling.runner import Runner
from caravel.worker.scheduling.state import WorkerState
from caravel.worker.scheduling.tasks import FETCHING, QUEUED, RUNNABLE, LocalRun, LocalTask

# A fetch is overdue after this time plus this multiple of its expected duration.
MIN_FETCH_EXPIRY_S = 0.5
FETCH_EXPIRY_FACTOR = 20
# A ready task's short fetch would otherwise wait seconds behind the inputs of a wide join.
MAX_SHORT_FETCH_S = 0.25
SHORT_FETCH_LEAD = 1.5  # In units of the urgency key.
# Beyond this, each second of a run's own backlog on the link adds 1 to the key of its next fetch.
# Other runs then pass most of that backlog. See journal/link-backlogs.md.
MAX_UNCHARGED_BACKLOG_S = 2.0


class InputRequests:
    def __init__(self, state: WorkerState, host: SchedulerHost, runner: Runner) -> None:
        self._state = state
        self._host = host
        self._runner = runner

    def can_prefetch(self, task: LocalTask, can_transfer: bool) -> bool:
        if can_transfer and not self._runner.is_memory_scarce():
            return True
        spec = task.spec
        if spec.literal_blob_ids or spec.template.literal_list_id:
            return False
        # A small read from the store takes a round trip and no link time, so many can overlap.
        outputs = self._list_unrequested(task.run, get_read_inputs(spec))
        return not outputs or (
            all(output.is_stored and not output.holder for output in outputs)
            and sum(output.size for output in outputs) <= MAX_HEAP_OBJECT_SIZE
        )

    def fetch_inputs(self, task: LocalTask) -> None:
        state, run, spec = self._state, task.run, task.spec
        if run.moved_outputs:
            task.update_input_locations()
        if self._runner.fetch_inputs(spec, self._compute_fetch_key(task)):
            self.mark_runnable(task)
        else:
            outputs = self._list_unrequested(run, get_read_inputs(spec))
            transfer_s = self._record_requests(run, outputs)
            task.inputs_due_at = state.link_idle_at
            expiry_s = MIN_FETCH_EXPIRY_S + FETCH_EXPIRY_FACTOR * transfer_s
            state.set_task_state(task, FETCHING, self._host.get_time() + expiry_s)

    def _compute_fetch_key(self, task: LocalTask) -> float:
        """Requested inputs count too, since the key also applies to their open transfers."""
        worker_id, inputs = self._state.worker_id, get_read_inputs(task.spec)
        size = sum([output.size for output in inputs if output.holder != worker_id])
        is_short = size <= MAX_SHORT_FETCH_S * self._runner.get_link_rate()
        return self._compute_transfer_key(task.run) - (SHORT_FETCH_LEAD if is_short else 0.0)

    def _compute_transfer_key(self, run: LocalRun) -> float:
        backlog_s = self._get_link_idle_time(run) - self._host.get_time()
        return run.urgency_key + max(backlog_s - MAX_UNCHARGED_BACKLOG_S, 0.0)

    def _get_link_idle_time(self, run: LocalRun) -> float:
        """The link may have become idle before the run's estimate."""
        return min(run.link_idle_at, self._state.link_idle_at)

    def mark_runnable(self, task: LocalTask) -> None:
        self._state.set_task_state(task, RUNNABLE)

    def fetch_lost_inputs(self, shard_index: int, holder_ids: list[WorkerId]) -> None:
        """Try each output of the released holders now, so that its restore overlaps the wait."""
        lost_ids = set(holder_ids)
        for run in self._state.runs_by_shard[shard_index].values():
            tried_indices: set[int] = set()
            for task in run.queued_tasks:
                indices = {item.task_index for item in task.spec.inputs if item.holder in lost_ids}
                if task.state is QUEUED and not indices <= tried_indices:
                    self.fetch_inputs(task)
                tried_indices |= indices

    def collect_siblings(self, task: LocalTask) -> None:
        """Fetch the other inputs of the joins that wait only for the running `task`."""
        outputs, task.spec.sibling_outputs = task.spec.sibling_outputs, []
        self._prefetch_outputs(task.run, outputs)

    def handle_join_inputs(self, message: JoinInputsCommitted) -> None:
        state, join_index = self._state, message.join_index
        if state.is_draining:
            return
        run = state.update_run(message.summary)
        size = sum([output.size for output in message.outputs])
        if size or message.expected_size:
            state.collections.record_inputs(run.run_id, join_index, size, message.expected_size)
        else:
            state.collections.remove_join(run.run_id, join_index)
        self._prefetch_outputs(run, message.outputs)

    def _prefetch_outputs(self, run: LocalRun, outputs: list[OutputReference]) -> None:
        if outputs := self._list_unrequested(run, outputs):
            urgency_key = self._compute_transfer_key(run)
            self._record_requests(run, outputs)
            self._runner.prefetch_outputs(run.run_id, outputs, urgency_key)

    def _list_unrequested(
        self, run: LocalRun, outputs: list[OutputReference]
    ) -> list[OutputReference]:
        return [
            output
            for output in outputs
            if output.inline_data is None
            and output.holder != self._state.worker_id
            and output.task_index not in run.fetched_indices
        ]

    def _record_requests(self, run: LocalRun, outputs: list[OutputReference]) -> float:
        """Return the seconds until `outputs` should have arrived."""
        state, now = self._state, self._host.get_time()
        sizes = {output.task_index: output.size for output in outputs}
        run.fetched_indices.update(sizes)
        transfer_s = sum(sizes.values()) / self._runner.get_link_rate()
        run.link_idle_at = max(self._get_link_idle_time(run), now) + transfer_s
        state.link_idle_at = max(state.link_idle_at, now) + transfer_s
        return state.link_idle_at - now
