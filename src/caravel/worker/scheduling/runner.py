"""The boundary between the scheduler and the code that moves data and executes functions."""

from collections.abc import Iterator
from typing import Protocol

from caravel.protocol.identifiers import RunId, WorkerId
from caravel.protocol.tasks import Attachment, OutputReference, TaskFailure, TaskOutput, TaskSpec


class RunnerListener(Protocol):
    """Receives a runner's events, never from inside a call to the runner."""

    def handle_inputs_fetched(self, spec: TaskSpec, missing: list[OutputReference]) -> None:
        """The fetch ended. No holder or copy supplied the inputs in `missing`."""

    def handle_slot_released(self, spec: TaskSpec) -> None:
        """The function returned, and the upload of its durable output began."""

    def handle_slot_transferred(self, spec: TaskSpec) -> None:
        """`spec` is the last task of its batch that starts, so it has the batch's slot."""

    def handle_task_success(self, spec: TaskSpec, output: TaskOutput) -> None: ...

    def handle_task_failure(self, spec: TaskSpec, failure: TaskFailure) -> None: ...

    def handle_task_interrupted(self, spec: TaskSpec) -> None:
        """The task must start again through no fault of its own, e.g. an input was evicted."""


class Runner(Protocol):
    def fetch_inputs(self, spec: TaskSpec, source_hint: WorkerId | None) -> bool:
        """Return True if inputs and blobs are local; otherwise `handle_inputs_fetched` follows.

        `source_hint` sent the task here, so it may have the inputs or be fetching them.
        """

    def prefetch_outputs(
        self, run_id: RunId, references: list[OutputReference], source_hint: WorkerId | None
    ) -> None:
        """Fetch `references` as far as memory allows, with no event."""

    def cancel_prefetches(self, run_id: RunId, references: list[OutputReference]) -> None:
        """The task that was to read `references` has left this worker."""

    def execute_task(self, spec: TaskSpec) -> None:
        """Run `spec` in a free slot. Success, failure or interruption follows."""

    def execute_batch(self, specs: Iterator[TaskSpec]) -> int:
        """Run a prefix of `specs` in one free slot, in order, and return its length.

        The inputs need not be local. Tasks that would wait behind a long one are interrupted.
        """

    def upload_output(self, spec: TaskSpec, output: TaskOutput) -> None:
        """Upload a durable output again. Success or interruption follows."""

    def export_outputs(self, run_id: RunId, keys: list[tuple[int, bytes]]) -> list[Attachment]:
        """Return `(task_index, digest, data)` for those of `keys` that are small and held here."""

    def import_outputs(self, run_id: RunId, outputs: list[Attachment]) -> None:
        """Store evictable copies of the exported `outputs` whose data matches their digest."""

    def discard_output(self, run_id: RunId, task_index: int, digest: bytes) -> None: ...

    def mark_consumed(self, run_id: RunId, task_indices: list[int]) -> None: ...

    def release_run(self, run_id: RunId) -> None:
        """Stop the run's fetches and tasks, with no further event, and free its data."""

    def is_memory_scarce(self) -> bool: ...

    def get_memory_size(self) -> int: ...
