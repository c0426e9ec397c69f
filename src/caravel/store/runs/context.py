"""The inputs and effects that all runs of a shard share while a log entry is applied."""

from collections.abc import Callable
from dataclasses import dataclass, field

from caravel.protocol.identifiers import BlobId, RunId, WorkerId
from caravel.protocol.tasks import BlobReceipt
from caravel.protocol.worker_messages import StoreToWorker
from caravel.store.runs.record import RunRecord
from caravel.store.runs.rules import CURRENT_RULES, ApplyRules


@dataclass(slots=True)
class ApplyContext:
    """The caller sets `log_index`, `now` and `rules` from each entry, then drains the lists."""

    are_receipts_current: Callable[[list[BlobReceipt], list[BlobId]], bool]
    log_index: int = 0
    now: float = 0.0
    rules: ApplyRules = CURRENT_RULES
    sends_results: bool = True  # A follower discards the outbox, so it builds no specs.
    outbox: list[tuple[WorkerId, StoreToWorker]] = field(default_factory=list)
    finished_records: list[RunRecord] = field(default_factory=list)
    new_blob_ids: list[BlobId] = field(default_factory=list)
    dropped_blob_ids: list[BlobId] = field(default_factory=list)  # One item per reference.
    run_growths: list[tuple[RunId, int, int]] = field(default_factory=list)  # Tasks and plan size.
    directed_tasks: list[tuple[RunId, int]] = field(default_factory=list)
    deferring_run_ids: list[RunId] = field(default_factory=list)  # They have new deferred tasks.
    # The worker and the error of each failed attempt whose task then succeeded on another worker.
    worker_errors: list[tuple[WorkerId, str]] = field(default_factory=list)
    # Those that have sent a command since their last release. This field is replicated state.
    live_worker_ids: set[WorkerId] = field(default_factory=set)
