"""Answers workers' requests for second attempts. See journal/second-attempts.md."""

from collections import defaultdict, deque
from collections.abc import Callable

from caravel.protocol.identifiers import BlobId, RunId, get_worker_host
from caravel.protocol.late_attempt_messages import (
    LateAttempts,
    StopAttempt,
    compute_late_duration_s,
)
from caravel.protocol.limits import LOAD_SAMPLE_SIZE, MAX_FUNCTION_ESTIMATE_COUNT
from caravel.protocol.placement import URGENCY_MARGIN, Backlog, Load
from caravel.protocol.resource_loads import project_load
from caravel.protocol.slot_times import estimate_slot_times
from caravel.protocol.worker_messages import KeepAttempt, StartSecondAttempt
from caravel.store.leader.hints.run_hints import RunHints
from caravel.store.leader.sessions import WorkerRegistry, WorkerSession
from caravel.store.runs.needs import find_need
from caravel.store.runs.run import ActiveRun
from caravel.store.runs.second_attempts import can_start_second_attempt

BUDGET_SHARE = 0.03  # Of a run's slot time.
BACKOFF_FACTOR = 4  # Each further second attempt of a task waits this many times as long.
MAX_SAMPLE_COUNT = 64
MIN_RUN_SAMPLE_COUNT = 3  # With fewer, the function's durations in all runs count.
ROUNDING_MARGIN_S = 0.001
_NO_REQUEST_ID = -1  # A worker takes the result as that of a delegation.


def _create_samples() -> deque[float]:
    return deque(maxlen=MAX_SAMPLE_COUNT)


class Speculation:
    """The samples are hints. The state machine checks each command again, with the budget."""

    def __init__(
        self,
        registry: WorkerRegistry,
        add_command: Callable[[StartSecondAttempt | KeepAttempt], None],
    ) -> None:
        self._registry = registry
        self._add_command = add_command
        # The latest durations: by run and template index, and by function and name.
        self._run_samples = defaultdict[RunId, defaultdict[int, deque[float]]](
            lambda: defaultdict(_create_samples)
        )
        self._function_samples = defaultdict[tuple[BlobId, str], deque[float]](_create_samples)

    def record_commit(self, run: ActiveRun, task_index: int) -> None:
        template, commit = run.get_template(task_index), run.record.commits[task_index]
        if not (template.is_speculative and commit and commit.duration_s):
            return
        if len(self._function_samples) >= MAX_FUNCTION_ESTIMATE_COUNT:
            self._function_samples.clear()
        self._function_samples[template.function_blob_id, template.name].append(commit.duration_s)
        self._run_samples[run.run_id][run.get_template_index(task_index)].append(commit.duration_s)

    def remove_run(self, run_id: RunId) -> None:
        self._run_samples.pop(run_id, None)

    def handle_report(self, hints: RunHints, session: WorkerSession, report: LateAttempts) -> None:
        run, worker_id = hints.run, session.registration.worker_id
        for task_index, epoch, elapsed_s in report.attempts:
            # A deposed leader may not know the attempt yet.
            if (
                not 0 <= task_index < len(run.record.epochs)
                or run.record.epochs[task_index] < epoch
            ):
                continue
            if not run.ownership.is_current_execution(worker_id, task_index, epoch):
                session.connection.send(StopAttempt(run.run_id, task_index, epoch))
            elif (first := run.record.assignments[task_index].first_attempt) is None:
                self._request_second_attempt(hints, session, task_index, epoch, elapsed_s)
            elif (
                worker_id != first.worker_id
                and elapsed_s >= first.limit_s
                and first.worker_id in self._registry.sessions
            ):  # Both are late, so the task is long by itself.
                self._add_command(
                    KeepAttempt(
                        first.worker_id, _NO_REQUEST_ID, run.run_id, task_index, first.epoch
                    )
                )

    def _list_durations(self, hints: RunHints, task_index: int) -> list[float]:
        """Return them sorted. Of the commits before an election, only their mean is known."""
        run, template = hints.run, hints.run.get_template(task_index)
        template_index = run.get_template_index(task_index)
        samples = self._run_samples[run.run_id][template_index]
        if len(samples) < MIN_RUN_SAMPLE_COUNT:
            samples = self._function_samples.get(
                (template.function_blob_id, template.name), samples
            )
        if samples:
            return sorted(samples)
        estimate = hints.estimates[template_index]
        return [estimate.duration_s] if estimate.sample_count else []

    def _request_second_attempt(
        self, hints: RunHints, session: WorkerSession, task_index: int, epoch: int, elapsed_s: float
    ) -> None:
        run, record = hints.run, hints.run.record
        if not (durations_s := self._list_durations(hints, task_index)):
            return
        late_s, faults = compute_late_duration_s(durations_s), record.fault_counts.get(task_index)
        if elapsed_s < late_s * BACKOFF_FACTOR ** (faults.second_attempt_count if faults else 0):
            return
        index, cpu_count = (
            run.get_template_index(task_index),
            run.get_template(task_index).cpu_count,
        )
        median_s = durations_s[len(durations_s) // 2]
        # Other functions count only once they have run, since their estimates may be far too high.
        remaining_count = record.template_task_counts[index] - record.template_commit_counts[index]
        work_s = hints.finished_work_s + (remaining_count * median_s + elapsed_s) * cpu_count
        budget_s = BUDGET_SHARE * work_s
        affordable_s = (budget_s - record.second_attempt_slot_s) / cpu_count - ROUNDING_MARGIN_S
        worker_id, limit_s = (
            session.registration.worker_id,
            max(late_s, min(elapsed_s, affordable_s)),
        )
        command = StartSecondAttempt(
            "",
            _NO_REQUEST_ID,
            run.run_id,
            task_index,
            epoch,
            worker_id,
            elapsed_s,
            limit_s,
            budget_s,
        )
        if can_start_second_attempt(run, command) and (
            peer := self._choose_peer(hints, session, task_index)
        ):
            command.worker_id = peer.registration.worker_id
            self._add_command(command)
            backlog = Backlog(hints.get_summary().urgency_key, cpu_count, cpu_count * median_s)
            peer.add_incoming_backlog(backlog)  # The peer's load has it until its next report.
            peer.remove_incoming_backlog(backlog)

    def _choose_peer(
        self, hints: RunHints, session: WorkerSession, task_index: int
    ) -> WorkerSession | None:
        """Prefer another machine, then the earliest start, then loaded code."""
        run, sessions = hints.run, self._registry.sessions
        need, function_id = (
            find_need(run, task_index),
            run.get_template(task_index).function_blob_id,
        )
        group = self._registry.find_capable_group(need, run.record.plan)
        host = get_worker_host(session.registration.worker_id)
        peers = group.list_spare_sessions(LOAD_SAMPLE_SIZE) + group.sample_sessions(
            LOAD_SAMPLE_SIZE
        )
        if all(get_worker_host(peer.registration.worker_id) == host for peer in peers):
            peers = group.sessions
        excluded_ids = {
            *run.list_excluded_workers(task_index),
            *run.get_declining_workers(task_index),
        }
        # It precedes the queued tasks of its own run.
        urgency_key = hints.get_summary().urgency_key - 2 * URGENCY_MARGIN

        def rank_load(load: Load) -> tuple[bool, bool, float, bool]:
            peer = sessions[load.worker_id]
            projected_load = project_load(load, peer.registration.resources, need)
            times_s = estimate_slot_times(projected_load, urgency_key, is_owner=False)
            wait_s = times_s[0 if need.resources else need.cpu_count - 1]
            is_cold = function_id not in peer.known_blob_ids
            return get_worker_host(load.worker_id) == host, load.is_slow, wait_s, is_cold

        loads = [x for x in session.list_peer_loads(peers) if x.worker_id not in excluded_ids]
        return sessions[min(loads, key=rank_load).worker_id] if loads else None
