"""Logs a submission: a small one in one entry, and a large one in parts. See `staged_runs`."""

import msgspec

from caravel.protocol import limits
from caravel.protocol.errors import GraphTooLargeError
from caravel.protocol.identifiers import RunId
from caravel.protocol.plan import Plan
from caravel.protocol.time_slices import call_in_slices
from caravel.store.commands import AddRetry, AddRun, AddStagedRun, DiscardStagedRun, StageRun
from caravel.store.leader.batcher import CommandBatcher
from caravel.store.leader.command_checks import check_operation
from caravel.store.staged_runs import encode_submission
from caravel.store.state import ShardState

PART_SIZE = 1 * limits.MIB  # One part is in flight, so another run's commit waits for no more.


async def log_submission(
    batcher: CommandBatcher, state: ShardState, operation: AddRun | AddRetry, plan: Plan
) -> RunId | None:
    """Return or raise the outcome of `operation`, whose run has `plan`."""
    if isinstance(operation, AddRun):
        run_size = len(check_operation(operation, max_size=None))
    else:
        run_size = len(operation.archive)
        run_size += len(check_operation(msgspec.structs.replace(operation, archive=b"")))
    if run_size > (max_run_size := limits.MAX_SUBMISSION_SIZE):
        raise GraphTooLargeError(f"{run_size=} exceeds {max_run_size=}; split it into several runs")
    is_large = plan.column_sizes or plan.task_count > limits.SEGMENT_TASK_COUNT
    if run_size <= PART_SIZE and not is_large:
        return await batcher.log_operation(operation)
    run_id = operation.header.run_id
    data = await call_in_slices(True, encode_submission, operation)
    try:
        for start in range(0, len(data), PART_SIZE):
            stop = start + PART_SIZE
            await batcher.log_operation(
                StageRun(run_id, data[start:stop], not start, stop >= len(data))
            )
        del data
        await state.staged_runs.builds[run_id].wait()
    except Exception:
        batcher.add_operation(DiscardStagedRun(run_id))
        raise
    return await batcher.log_operation(AddStagedRun(run_id))
