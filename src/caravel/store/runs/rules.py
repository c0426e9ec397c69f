"""The parameters of log application that a release may retune.

Each log entry carries the values of its proposer. Log application reads only those, so every
release computes the same replicated state from one log.
"""

from caravel.protocol import limits, output_forms, run_data_limits
from caravel.protocol.structs import FrozenRecord


class ApplyRules(FrozenRecord, frozen=True):
    """A new field needs a literal default: the value that applied to earlier entries."""

    # Selects the transitions. In version 1 a retry stays on its worker, no output is replaced, and
    # a run completes without waiting for its restores. Before version 3 no restore is cancelled,
    # and each lost ancestor of a restore needs a report of its own. Before version 5 a restore
    # starts without `PlanRestores`, and each evicted ancestor needs a report.
    version: int
    max_run_log_size: int
    max_reported_function_count: int
    max_blob_tombstone_count: int
    max_crash_count: int
    max_isolated_loss_count: int
    max_mismatched_restore_count: int
    default_retry_delay_ms: int
    max_retry_delay_ms: int
    # These three limit a run's expansions, with its plan unless that exceeds `segment_task_count`.
    max_task_count: int = 0
    max_edge_count: int = 0
    max_plan_size: int = 0
    max_total_failure_size: int = 0
    min_failure_text_length: int = 200
    max_tried_copy_count: int = 0  # Readers tried for a lost output, before version 5 had surveys.
    # A needless restore delays its run by its duration, so a longer one waits for a failed fetch.
    max_unreported_restore_ms: int = 0
    # A task tries this many workers whose machines fail it. A repeat on one counts as a crash.
    max_faulty_worker_count: int = 0
    max_total_remainder_size: int = 0  # Of one run. Its specs allow for half of this.
    segment_task_count: int = 0  # See `deferred_tasks`. With 0, no task is deferred.

    @property
    def step_task_count(self) -> int:
        """The deferred tasks that one entry makes ready. Their offer takes the leader longest."""
        return self.segment_task_count // 2


CURRENT_RULES = ApplyRules(
    version=5,
    segment_task_count=limits.SEGMENT_TASK_COUNT,
    max_run_log_size=limits.MAX_TOTAL_RUN_LOG_SIZE,
    max_reported_function_count=limits.MAX_REPORTED_FUNCTION_COUNT,
    max_blob_tombstone_count=limits.MAX_BLOB_TOMBSTONE_COUNT,
    max_crash_count=limits.MAX_EXECUTOR_CRASH_COUNT,
    max_isolated_loss_count=limits.MAX_ISOLATED_LOSS_COUNT,
    max_mismatched_restore_count=limits.MAX_MISMATCHED_RESTORE_COUNT,
    default_retry_delay_ms=limits.DEFAULT_RETRY_DELAY_MS,
    max_retry_delay_ms=limits.MAX_RETRY_DELAY_MS,
    max_task_count=limits.MAX_RETURNED_TASK_COUNT,
    max_edge_count=limits.MAX_RETURNED_EDGE_COUNT,
    max_plan_size=limits.MAX_RETURNED_PLAN_SIZE,
    max_total_failure_size=run_data_limits.MAX_TOTAL_FAILURE_SIZE,
    min_failure_text_length=run_data_limits.MIN_FAILURE_TEXT_LENGTH,
    max_unreported_restore_ms=2000,
    max_faulty_worker_count=limits.MAX_EXCLUDED_WORKER_COUNT,
    max_total_remainder_size=2 * output_forms.MAX_TOTAL_REMAINDER_SIZE,
)

# The constants of 0.2.1 and earlier releases. They are part of log entry format 1.
VERSION_1_RULES = ApplyRules(
    version=1,
    max_run_log_size=4_194_304,
    max_reported_function_count=100,
    max_blob_tombstone_count=32_768,
    max_crash_count=4,
    max_isolated_loss_count=4,
    max_mismatched_restore_count=4,
    default_retry_delay_ms=100,
    max_retry_delay_ms=30_000,
)
