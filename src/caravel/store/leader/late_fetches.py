"""Names the alternatives to a holder whose output arrives late. See journal/stalled-steps.md."""

import itertools
import statistics

from caravel.protocol.identifiers import WorkerId
from caravel.protocol.late_fetch_messages import FetchAlternatives, LateFetch
from caravel.protocol.limits import LOAD_SAMPLE_SIZE
from caravel.protocol.tasks import OutputReference
from caravel.store.leader.sessions import WorkerSession
from caravel.store.runs.run import ActiveRun

MAX_READER_COUNT = 3
MAX_SCANNED_SUCCESSOR_COUNT = 64
TRICKLE_RATE_SHARE = 0.25  # Of the pool's median.
RESTORE_OVERHEAD_S = 1.0
RESTORE_DURATION_FACTOR = 2  # Its inputs may need a recomputation too.


def list_fetch_alternatives(
    run: ActiveRun, sessions: dict[WorkerId, WorkerSession], reader_id: WorkerId, report: LateFetch
) -> list[FetchAlternatives]:
    replies, outputs = [], run.record.outputs
    for task_index in report.task_indices:
        if not (0 <= task_index < len(outputs) and (output := outputs[task_index])):
            continue
        excluded_ids = reader_id, output.holder
        reader_ids = [
            x for x in _list_readers(run, task_index) if x in sessions and x not in excluded_ids
        ]
        holder = sessions.get(output.holder or "")
        is_abandoned = holder is not None and _should_abandon(run, output, holder, report)
        if reader_ids or is_abandoned:
            replies.append(
                FetchAlternatives(
                    run.run_id,
                    task_index,
                    output.digest,
                    reader_ids[:MAX_READER_COUNT],
                    output.holder if is_abandoned else None,
                )
            )
    return replies


def _list_readers(run: ActiveRun, task_index: int) -> list[WorkerId]:
    """Return first the workers whose tasks have read the output, then those whose tasks will."""
    record = run.record
    indices = list(itertools.islice(run.get_successors(task_index), MAX_SCANNED_SUCCESSOR_COUNT))
    worker_ids = [commit.worker_id for x in indices if (commit := record.commits[x])]
    worker_ids += [y.owner for x in indices if (y := record.assignments.get(x)) and y.owner]
    return list(dict.fromkeys(worker_ids))


def _should_abandon(
    run: ActiveRun, output: OutputReference, holder: WorkerSession, report: LateFetch
) -> bool:
    """A busy link is no fault, so only one that a probe has found slow repeats a function."""
    load, commit = holder.load, run.record.commits[output.task_index]
    if not (load.is_slow and load.cpu_factor == 1 and load.send_rate and commit):
        return False
    peer_loads = holder.list_peer_loads(holder.group.sample_fast_sessions(LOAD_SAMPLE_SIZE))
    rates = [rate for x in peer_loads if (rate := max(x.send_rate, x.receive_rate))]
    if not rates or load.send_rate > TRICKLE_RATE_SHARE * statistics.median(rates):
        return False
    restore_s = RESTORE_OVERHEAD_S
    if not output.is_stored:
        # A recomputation that has given other bytes once would fail the run if it were repeated.
        if output.task_index in run.record.fault_counts:
            return False
        restore_s += RESTORE_DURATION_FACTOR * commit.duration_s
    return report.missing_size / load.send_rate > restore_s
