"""Counts the bytes that a run has stored, by their reason. See `RunInfo.stored_sizes`."""

from caravel.protocol.tasks import TaskOutput

REMAINDER_REASON = "remainders of intermediates"
_MAX_REASON_COUNT = 12


def get_storage_reason(
    output: TaskOutput, is_run_output: bool, is_checkpoint: bool, is_for_retry: bool
) -> str:
    if is_for_retry:
        return "inputs for the retry of allowed failures"
    if is_run_output:
        return "results"
    if is_checkpoint or output.needs_checkpoint:
        return "checkpoints"
    if output.is_unverified and output.unverified_name:
        return f"intermediates with {output.unverified_name}"
    return "intermediates that a reader could not fetch"


def add_stored_size(sizes: dict[str, int], reason: str, size: int) -> None:
    is_new_type = reason not in sizes and reason.startswith("intermediates with ")
    if is_new_type and len(sizes) >= _MAX_REASON_COUNT:
        reason = "intermediates with other unverified types"
    sizes[reason] = sizes.get(reason, 0) + size
