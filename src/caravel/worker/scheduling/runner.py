"""The boundary between the scheduler and the code that moves data and executes functions."""

from collections.abc import Callable, Iterator
from typing import Protocol

from caravel.protocol.identifiers import RunId, WorkerId
from caravel.protocol.tasks import AttemptFailure, OutputReference, TaskOutput, TaskSpec
from caravel.protocol.worker_messages import InputCopy


class RunnerListener(Protocol):
    """Receives a runner's events, never from inside a call to the runner."""

    def get_shard_period(self, run_id: RunId) -> int | None:
        """Return a number that stays equal while the run's shard answers, and else None."""

    def has_peers(self) -> bool:
        """Return whether another worker could take a task of this one."""

    def reserve_upload(self, run_id: RunId, size: int, queued_size: int) -> bool:
        """Return whether the run's shard has room for an output that need not be durable."""

    def request_upload(self, spec: TaskSpec, size: int, on_answer: Callable[[], None]) -> bool:
        """Ask the shard for an allowance of `size`, or return False if it has no such room.

        A run's end calls nothing.
        """

    def confirm_run(self, spec: TaskSpec, on_answer: Callable[[bool], None]) -> None:
        """Tell `on_answer` whether this worker owns `spec`, by the reply to a later request.

        If it does not, the scheduler has dropped the task, and the runner must stop it.
        """

    def handle_link_idle(self) -> None:
        """No fetch remains, whatever the estimated link rate predicted."""

    def handle_inputs_fetched(self, spec: TaskSpec, missing: list[OutputReference]) -> None:
        """The fetch ended. No holder or copy supplied the inputs in `missing`."""

    def handle_slot_released(self, spec: TaskSpec) -> None:
        """The function returned, and its durable output's upload began."""

    def handle_run_wait(self, spec: TaskSpec, stall_reason: str | None, pool: str) -> None:
        """The function waits for a run in `pool` with `stall_reason`. This repeats every second."""

    def handle_slot_transferred(self, spec: TaskSpec) -> None:
        """`spec` is the last task of its batch that starts, so it has the batch's slot."""

    def handle_suspension(self, spec: TaskSpec, is_suspended: bool) -> None:
        """The answer to `suspend_task`. False can also follow True, if the task had just ended."""

    def handle_task_success(self, spec: TaskSpec, output: TaskOutput) -> None: ...

    def handle_task_failure(self, spec: TaskSpec, failure: AttemptFailure) -> None: ...

    def handle_task_interrupted(self, spec: TaskSpec) -> None:
        """The task must start again through no fault of its own, e.g. an input was evicted."""


class Runner(Protocol):
    def fetch_inputs(self, spec: TaskSpec, urgency_key: float, /) -> bool:
        """Return True if inputs and blobs are local; otherwise `handle_inputs_fetched` follows.

        A transfer with a lower `urgency_key` is more urgent, on any worker.
        """

    def prefetch_outputs(
        self, run_id: RunId, references: list[OutputReference], urgency_key: float, /
    ) -> None:
        """Fetch `references` as far as memory allows, with no event."""

    def release_inputs(self, spec: TaskSpec) -> None:
        """The inputs of `spec` were fetched, but it will not start here soon."""

    def execute_task(self, spec: TaskSpec) -> None:
        """Run `spec` in a free slot. Success, failure or interruption follows."""

    def is_awaiting_executor(self, spec: TaskSpec) -> bool:
        """Return whether no executor has received `spec` since `execute_task`."""

    def cancel_start(self, spec: TaskSpec) -> None:
        """Undo `execute_task` for a task that awaits an executor, with no event."""

    def get_function_time_s(self, spec: TaskSpec) -> float:
        """Return for how long the function of a `speculative` task has been running, or 0."""

    def stop_task(self, spec: TaskSpec) -> bool:
        """Undo `execute_task`, with no event. Return False if it is too late for that."""

    def suspend_task(self, spec: TaskSpec) -> None:
        """Stop the task's processes if that is safe. Its end or `handle_suspension` follows.

        The only end that a suspended task can have is a failure.
        """

    def resume_task(self, spec: TaskSpec) -> None:
        """Continue a suspended task, with no event."""

    def execute_batch(self, specs: Iterator[TaskSpec]) -> int:
        """Run a prefix of `specs` in one free slot, in order, and return its length.

        The inputs need not be local. Tasks that would wait behind a long one are interrupted.
        """

    def upload_output(self, spec: TaskSpec, output: TaskOutput) -> None:
        """Upload a durable output again. Success or interruption follows."""

    def retain_outputs(
        self, run_id: RunId, references: list[OutputReference]
    ) -> list[OutputReference]:
        """Return those of `references` that are local, and keep them until they are consumed."""

    def mark_lineage_copies(
        self, run_id: RunId, references: list[OutputReference], released_indices: list[int], /
    ) -> None:
        """Cache `references` once they are local, until `released_indices` has them."""

    def list_fingerprints(self, run_id: RunId, /) -> bytes:
        """Return `StoredOutputs.fingerprints`."""

    def export_outputs(
        self, run_id: RunId, task_indices: list[int], max_size: int, /
    ) -> list[InputCopy]:
        """Return those of the outputs that this worker holds, up to `max_size` bytes in all."""

    def clear_suspicion(self, holder: WorkerId) -> None:
        """`holder` has just sent its shard a command, so the next fetch tries it again."""

    def discard_output(self, run_id: RunId, task_index: int, digest: bytes) -> None: ...

    def mark_consumed(self, run_id: RunId, task_indices: list[int]) -> None: ...

    def release_run(self, run_id: RunId) -> None:
        """Stop the run's fetches and tasks, with no further event, and free its data."""

    def is_memory_scarce(self) -> bool: ...

    def get_memory_size(self) -> int: ...

    def get_link_rate(self) -> float:
        """Return the bytes per second at which this worker receives."""
