"""Brings to this worker the items that a task takes of its inputs, without I/O.

Each holder copies its parts into a bundle, which moves like any other object. An input whose part
does not arrive that way is fetched whole, and so that fetch alone decides what is missing.
"""

import functools
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field

from caravel.protocol.errors import StorageFullError
from caravel.protocol.identifiers import RunId, WorkerId
from caravel.protocol.item_selections import Selections
from caravel.protocol.limits import MAX_COPIED_INPUT_SIZE, MAX_NARROW_DEGREE
from caravel.protocol.tasks import OutputReference, TaskSpec
from caravel.protocol.transfer_limits import MAX_BUNDLE_PART_COUNT, MAX_BUNDLE_SIZE
from caravel.worker.data import wire
from caravel.worker.data.fetcher import Fetcher
from caravel.worker.data.object_fetch import FetchCallback
from caravel.worker.data.object_store import ObjectStore
from caravel.worker.data.objects import BUNDLE_TASK_INDEX, ObjectKey, build_bundle_key
from caravel.worker.data.part_requests import Bundle, Bundler, pack_request

_MAX_ATTEMPT_COUNT = 3  # Allows for a stale pooled connection and a reset.


@dataclass(slots=True, eq=False)
class TaskParts:
    """The bundles of one task."""

    spec: TaskSpec
    selections: Selections
    # Each has the selection of each of its parts, or -1 for one that it lacks.
    bundles: dict[ObjectKey, list[int]] = field(default_factory=dict)
    whole_positions: set[int] = field(default_factory=set)  # Of the inputs that it reads whole.
    urgency_key: float = 0.0
    on_done: FetchCallback | None = None  # Set while it is being fetched.
    queues: list["_HolderQueue"] = field(default_factory=list)  # The unfinished ones.
    fetch_count: int = 0  # Of the calls of `Fetcher.fetch_inputs` for whole inputs.
    missing: dict[int, OutputReference] = field(default_factory=dict)
    error: StorageFullError | None = None


@dataclass(slots=True)
class _Request:
    selection_indices: list[int] = field(default_factory=list)
    entries: list[bytes] = field(default_factory=list)
    size: int = 0


@dataclass(slots=True, eq=False)
class _HolderQueue:
    """One task's requests to one holder. Only the first is open, which bounds its bundles."""

    task: TaskParts
    holder: WorkerId
    requests: deque[_Request]
    attempt_count: int = 0
    transfer_id: int | None = None  # Set while the holder has, or builds, a bundle.
    reference: OutputReference | None = None  # Set while that bundle is being fetched.
    cancel_bundle: Callable[[], object] | None = None  # Set while this worker builds it.


class PartFetcher:
    def __init__(
        self, worker_id: WorkerId, store: ObjectStore, fetcher: Fetcher, bundler: Bundler
    ) -> None:
        self._worker_id = worker_id
        self._store = store
        self._fetcher = fetcher
        self._bundler = bundler
        self._tasks: dict[RunId, dict[int, TaskParts]] = {}
        self._unanswered: dict[int, _HolderQueue] = {}  # By transfer ID.
        fetcher.handle_other_message = self._handle_message
        fetcher.on_disconnect = self._handle_disconnect

    def fetch_inputs(
        self, spec: TaskSpec, selections: Selections, urgency_key: float, on_done: FetchCallback
    ) -> bool:
        """Like `Fetcher.fetch_inputs`. A repeat fetches only what the task still lacks."""
        task = self.get_parts(spec)
        if task is None or task.on_done is not None:
            self.release_inputs(spec)
            task = TaskParts(spec, selections)
        task.bundles = {k: v for k, v in task.bundles.items() if self._store.mark_awaited(k)}
        task.urgency_key, task.missing, task.error = urgency_key, {}, None
        requests = self._plan_requests(task)
        self._fetch_whole_inputs(task, task.whole_positions)
        if requests or task.fetch_count or task.bundles:
            self._tasks.setdefault(spec.run_id, {})[spec.task_index] = task
        else:
            self.remove_parts(spec)
        if not (requests or task.fetch_count):
            return True
        task.on_done = on_done
        task.queues = [_HolderQueue(task, holder, items) for holder, items in requests.items()]
        for queue in task.queues:
            self._send_request(queue)
        return False

    def get_parts(self, spec: TaskSpec) -> TaskParts | None:
        """Return None if the task reads each of its inputs whole."""
        tasks = self._tasks.get(spec.run_id)
        task = tasks.get(spec.task_index) if tasks else None
        return task if task is not None and task.spec is spec else None

    def remove_parts(self, spec: TaskSpec) -> TaskParts | None:
        """Call this once an execution has pinned the bundles."""
        tasks = self._tasks.get(spec.run_id)
        return tasks.pop(spec.task_index, None) if tasks else None

    def release_inputs(self, spec: TaskSpec) -> None:
        """Undo `fetch_inputs`, but for the inputs that the task reads whole."""
        if (task := self.remove_parts(spec)) is None:
            return
        task.on_done = None
        for queue in task.queues:
            self._close_request(queue)
        for key in task.bundles:
            self._store.discard_object(key)

    def release_run(self, run_id: RunId) -> None:
        for task in list(self._tasks.get(run_id, {}).values()):
            self.release_inputs(task.spec)
        self._tasks.pop(run_id, None)

    def _plan_requests(self, task: TaskParts) -> dict[WorkerId, deque[_Request]]:
        """Set `whole_positions`, and return the requests for the other inputs, by holder."""
        (positions, modes, key_ids), spec = task.selections, task.spec
        inputs, run_id, is_narrow = spec.inputs, spec.run_id, len(modes) <= MAX_NARROW_DEGREE
        bundled_indices = set[int]().union(*task.bundles.values())
        whole_positions = task.whole_positions = set(task.selections.list_whole_positions())
        requests: dict[WorkerId, deque[_Request]] = {}
        get_object, is_lost = self._store.get_object, functools.cache(self._fetcher.sources.is_lost)
        for index, position in enumerate(positions):
            if position in whole_positions or index in bundled_indices:
                continue
            output = inputs[position]
            if (parts := output.parts) is None:
                whole_positions.add(position)
                continue
            holder, key_id = output.holder, key_ids[index]
            size = parts.estimate_size(key_id, output.size)
            if stored := get_object((run_id, output.task_index, output.digest)):
                # An executor maps the output, and reads only its part. A spill file is first read
                # whole, for its digest.
                is_mapped = not stored.is_spilled and (is_narrow or size > MAX_COPIED_INPUT_SIZE)
                holder = None if is_mapped else self._worker_id
            elif holder == self._worker_id or is_lost(holder):
                holder = None
            if holder is None:
                whole_positions.add(position)
                continue
            queue = requests.get(holder) or requests.setdefault(holder, deque([_Request()]))
            request = queue[-1]
            if request.size >= MAX_BUNDLE_SIZE or len(request.entries) >= MAX_BUNDLE_PART_COUNT:
                queue.append(request := _Request())
            request.selection_indices.append(index)
            request.entries.append(
                pack_request(output.task_index, output.digest, parts.root, key_id)
            )
            request.size += size
        return requests

    def _fetch_whole_inputs(self, task: TaskParts, positions: set[int]) -> None:
        def handle_end(missing: list[OutputReference], error: StorageFullError | None) -> None:
            task.fetch_count -= 1
            task.missing |= {output.task_index: output for output in missing}
            task.error = task.error or error
            self._finish_if_done(task)

        spec = task.spec
        outputs = [spec.inputs[position] for position in sorted(positions)]
        task.fetch_count += not self._fetcher.fetch_inputs(
            spec.run_id, outputs, task.urgency_key, handle_end, spec.task_index, spec.relay
        )

    def _send_request(self, queue: _HolderQueue) -> None:
        request, run_id = queue.requests[0], queue.task.spec.run_id
        entries = b"".join(request.entries)
        queue.attempt_count += 1
        if queue.holder == self._worker_id:
            on_done = functools.partial(self._finish_request, queue)
            queue.cancel_bundle = self._bundler.create_bundle(
                run_id, entries, request.size, on_done
            )
            return
        transfer_id = queue.transfer_id = next(self._fetcher.transfers.numbers)
        self._unanswered[transfer_id] = queue
        self._fetcher.sources.add_transfer(queue.holder)
        message = wire.SelectParts(transfer_id, run_id, entries, request.size)
        self._fetcher.queue_message(queue.holder, message)

    def _stop_waiting(self, transfer_id: int) -> _HolderQueue | None:
        if queue := self._unanswered.pop(transfer_id, None):
            self._fetcher.sources.remove_transfer(queue.holder)
        return queue

    def _handle_message(self, message: wire.SourceMessage) -> None:
        if (queue := self._stop_waiting(message.transfer_id)) is None:
            return
        if type(message) is not wire.PartsSelected:
            self._finish_request(queue, None)
            return
        bundle = Bundle(message.digest, message.size, message.missing_indices)

        def handle_end(missing: list[OutputReference], error: StorageFullError | None) -> None:
            if queue.reference is not reference:  # The task was released after the last byte.
                self._store.discard_object(build_bundle_key(spec.run_id, bundle.digest))
                return
            queue.reference = None
            if missing:
                self._repeat_request(queue)
            else:
                queue.task.error = queue.task.error or error
                self._finish_request(queue, None if error else bundle)

        spec, urgency_key = queue.task.spec, queue.task.urgency_key
        reference = queue.reference = OutputReference(
            BUNDLE_TASK_INDEX, bundle.digest, bundle.size, queue.holder, 0, None, False
        )
        self._fetcher.fetch_inputs(
            spec.run_id, [reference], urgency_key, handle_end, spec.task_index
        )

    def _handle_disconnect(self, source: WorkerId) -> None:
        for transfer_id, queue in list(self._unanswered.items()):
            if queue.holder == source and self._stop_waiting(transfer_id):
                queue.transfer_id = None
                self._repeat_request(queue)

    def _repeat_request(self, queue: _HolderQueue) -> None:
        is_lost = self._fetcher.sources.is_lost(queue.holder)
        if is_lost or queue.attempt_count >= _MAX_ATTEMPT_COUNT:
            self._finish_request(queue, None)
        else:
            self._close_request(queue)
            self._send_request(queue)

    def _close_request(self, queue: _HolderQueue) -> None:
        spec = queue.task.spec
        if queue.cancel_bundle is not None:
            queue.cancel_bundle()
        if queue.reference is not None:
            self._fetcher.release_inputs(spec.run_id, [queue.reference], spec.task_index)
        if queue.transfer_id is not None:
            self._stop_waiting(queue.transfer_id)
            if not self._fetcher.sources.is_lost(queue.holder):
                self._fetcher.queue_message(queue.holder, wire.CloseTransfer(queue.transfer_id))
        queue.cancel_bundle = queue.reference = queue.transfer_id = None

    def _finish_request(self, queue: _HolderQueue, bundle: Bundle | None) -> None:
        """Without a bundle, the holder's other requests are given up too."""
        task, queue.attempt_count = queue.task, 0
        self._close_request(queue)
        if bundle is None:
            failed_indices = [x for request in queue.requests for x in request.selection_indices]
            queue.requests.clear()
        else:
            indices = queue.requests.popleft().selection_indices
            failed_indices = [indices[index] for index in bundle.missing_indices]
            for index in bundle.missing_indices:
                indices[index] = -1
            task.bundles[build_bundle_key(task.spec.run_id, bundle.digest)] = indices
        positions = {task.selections.input_positions[index] for index in failed_indices}
        if task.error is None and (positions := positions - task.whole_positions):
            task.whole_positions |= positions
            self._fetch_whole_inputs(task, positions)
        if queue.requests:
            self._send_request(queue)
        else:
            task.queues.remove(queue)
            self._finish_if_done(task)

    def _finish_if_done(self, task: TaskParts) -> None:
        if task.on_done is not None and not (task.queues or task.fetch_count):
            on_done, task.on_done = task.on_done, None
            on_done([] if task.error else list(task.missing.values()), task.error)
