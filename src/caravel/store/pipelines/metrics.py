"""The metrics of finished runs and of schedules, which only a leader reports."""

import asyncio
import math

import msgspec

from caravel.store.pipelines.table import PipelineTable, RunCounts

RUN_LATENCY_BOUNDS_S = (
    *(0.1, 0.25, 0.5, 1.0, 2.5, 5.0, 10.0, 30.0, 60.0, 120.0, 300.0, 600.0),
    *(1800.0, 3600.0, 4 * 3600.0, 24 * 3600.0, math.inf),
)
_SLICE_PIPELINE_COUNT = 500

_Rows = list[tuple[dict[str, str], dict[str, float]]]


async def collect_run_metrics(shard_index: int, table: PipelineTable, now: float | None) -> _Rows:
    """The counters are replicated, and start at 0 with their pipeline's registration."""
    shard_labels = {"shard": str(shard_index)}
    rows = _build_count_rows(shard_labels | {"pipeline": ""}, table.other_run_counts)
    first_due_at = math.inf
    for index, pipeline in enumerate(list(table.pipelines.values()), 1):
        labels = shard_labels | {"pipeline": pipeline.definition.name}
        rows += _build_count_rows(labels, pipeline.run_counts)
        if pipeline.definition.schedule is not None:
            rows.append((labels, {"schedule_missed_total": pipeline.missed_count}))
            first_due_at = min(first_due_at, pipeline.next_run_at or math.inf)
        if not index % _SLICE_PIPELINE_COUNT:
            await asyncio.sleep(0)
    delay_s = 0.0 if now is None else max(now - first_due_at, 0.0)
    return [*rows, (shard_labels, {"schedule_delay_seconds": delay_s})]


def _build_count_rows(labels: dict[str, str], counts: RunCounts) -> _Rows:
    return [
        (labels | {"status": status}, {"runs_finished_total": count})
        for status, count in msgspec.structs.asdict(counts).items()
    ]
