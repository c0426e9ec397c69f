"""Bounds the cost of a recovery: a peer copies each output whose recomputation would take long.

The copies are hints. A recovery finds them by its survey, so a new leader need not know them.
See journal/planned-recovery.md.
"""

import dataclasses
import time
from array import array
from collections import Counter, OrderedDict

from msgspec.structs import replace

from caravel.protocol.identifiers import RunId, WorkerId, get_worker_host
from caravel.protocol.limits import LOAD_SAMPLE_SIZE
from caravel.protocol.placement import Load
from caravel.protocol.recovery_messages import LINEAGE_COPY_SHARE, UpdateLineageCopies
from caravel.protocol.tasks import OutputReference
from caravel.store.leader.sessions import WorkerRegistry, WorkerSession
from caravel.store.runs.run import ActiveRun
from caravel.transport.flow_control.link_meter import INITIAL_LINK_RATE

# A run that is cheap to start again gets no copy. After its first, the second threshold applies.
FIRST_LINEAGE_S = 5.0
MIN_LINEAGE_S = 2.0
LINEAGE_PER_COPY_TIME = 50
STEP_OVERHEAD_S = 0.003  # Each step of a recomputation waits for a commit.
# An output that is recomputed again shows that losses outpace the copies. Each repeat divides the
# run's thresholds, until it has had no recomputation for `REPEATED_LOSS_DURATION_S`.
REPEATED_LOSS_DIVISOR = 4
MAX_REPEAT_COUNT = 2
REPEATED_LOSS_DURATION_S = 30.0
# Outputs that are copied together go to few peers, so that a loss of several workers seldom takes
# both copies of one. A peer gets this much of its link's time.
PEER_LINK_TIME_S = 0.5
# A copy stays until this many later ones follow it on every path, since those may be lost too.
GENERATION_COUNT = 2
AUDIT_INTERVAL_S = 0.5
MAX_AUDIT_STEP_COUNT = 2000  # Per tick, on average.


@dataclasses.dataclass(slots=True)
class _Copy:
    size: int
    worker_ids: list[WorkerId]
    audited_at: float


@dataclasses.dataclass(slots=True)
class _Peer:
    worker_id: WorkerId
    remaining_size: float
    expiry_time: float


class _RunLineage:
    def __init__(self, run: ActiveRun) -> None:
        self.run = run
        # By task index, back to the last copies: the longest path, and the work per reader.
        self.paths_s, self.works_s = array("f"), array("f")
        # By task index: at least this many copies are between the output and any pending reader.
        self.distances = bytearray()
        self.copied_indices: set[int] = set()
        self.peers: list[_Peer] = []
        self.is_on_one_host = False
        self.min_lineage_s = FIRST_LINEAGE_S
        self.divisor = 1
        self.divisor_expiry_time = 0.0

    def add_new_tasks(self) -> None:
        zeros = bytes(len(self.run.record.outputs) - len(self.distances))
        self.distances += zeros
        self.paths_s.frombytes(zeros * self.paths_s.itemsize)
        self.works_s.frombytes(zeros * self.works_s.itemsize)

    def search_pending_reader(self, task_index: int) -> tuple[bool, int]:
        """Return whether a recovery could still read the output, and the steps of that search."""
        self.add_new_tasks()
        record, pending_steps = self.run.record, [(task_index, 0)]
        steps, step_count = set(pending_steps), 1
        while pending_steps:
            index, copy_count = pending_steps.pop()
            if record.pending_reader_counts[index]:
                return True, step_count
            for successor in self.run.get_successors(index):
                step_count += 1
                step = successor, copy_count + (successor in self.copied_indices)
                if step[1] + self.distances[successor] < GENERATION_COUNT and step not in steps:
                    steps.add(step)
                    if (output := record.outputs[successor]) and not output.is_durable:
                        pending_steps.append(step)
        for index, copy_count in steps:
            self.distances[index] = max(self.distances[index], GENERATION_COUNT - copy_count)
        return False, step_count


class LineageCopies:
    def __init__(self, registry: WorkerRegistry) -> None:
        self.copied_size = 0
        self._sessions = registry.sessions
        self._runs: dict[RunId, _RunLineage] = {}
        self._copies = OrderedDict[tuple[RunId, int], _Copy]()  # In the order of their audits.
        self._sizes = Counter[WorkerId]()
        self._remaining_step_count = 0

    def record_output(self, run: ActiveRun, task_index: int, is_restore: bool = False) -> None:
        """Add the committed execution to its inputs' lineage, and copy the output if it is due."""
        output, commit = run.record.outputs[task_index], run.record.commits[task_index]
        if output is None or commit is None or output.holder is None or output.is_stored:
            return
        if (lineage := self._runs.get(run.run_id)) is None:
            lineage = self._runs[run.run_id] = _RunLineage(run)
        if len(lineage.distances) != len(run.record.outputs):
            lineage.add_new_tasks()
        paths_s, works_s = lineage.paths_s, lineage.works_s
        path_s = work_s = 0.0
        for index in run.get_inputs(task_index):
            work_s += works_s[index]
            if paths_s[index] > path_s:
                path_s = paths_s[index]
        path_s += commit.duration_s + STEP_OVERHEAD_S
        work_s += commit.duration_s
        if is_restore:
            self._update_divisor(lineage, task_index)
        min_lineage_s = lineage.min_lineage_s / lineage.divisor
        if (path_s >= min_lineage_s or work_s >= min_lineage_s) and self._copy_if_due(
            lineage, output, path_s, work_s
        ):
            path_s = work_s = 0.0
        paths_s[task_index], works_s[task_index] = path_s, work_s / output.reader_count

    def remove_run(self, run_id: RunId) -> None:
        """Its workers free the copies with the run."""
        if lineage := self._runs.pop(run_id, None):
            for task_index in lineage.copied_indices:
                self._remove_copy(run_id, task_index)

    def handle_tick(self) -> None:
        """Release the copies that are no longer needed, and replace those that were lost."""
        now, step_count = time.monotonic(), self._remaining_step_count + MAX_AUDIT_STEP_COUNT
        while self._copies and step_count > 0:
            (run_id, task_index), copy = next(iter(self._copies.items()))
            if now < copy.audited_at + AUDIT_INTERVAL_S:
                break
            lineage = self._runs[run_id]
            is_needed, count = lineage.search_pending_reader(task_index)
            step_count -= count
            sessions = list(filter(None, map(self._sessions.get, copy.worker_ids)))
            copy.audited_at = now
            self._copies.move_to_end((run_id, task_index))
            if not (is_needed and sessions):
                self._remove_copy(run_id, task_index)
                for session in sessions:
                    session.connection.defer_message(UpdateLineageCopies(run_id, [], [task_index]))
            elif len(sessions) == 1 and (output := lineage.run.record.outputs[task_index]):
                source = sessions[0].registration.worker_id
                self._copy_output(lineage, replace(output, holder=source), sessions[0])
        self._remaining_step_count = min(step_count, 0)

    def _update_divisor(self, lineage: _RunLineage, task_index: int) -> None:
        faults = lineage.run.record.fault_counts.get(task_index)
        repeat_count = min(faults.restore_count - 1, MAX_REPEAT_COUNT) if faults else 0
        lineage.divisor = max(lineage.divisor, REPEATED_LOSS_DIVISOR ** max(repeat_count, 0))
        lineage.divisor_expiry_time = time.monotonic() + REPEATED_LOSS_DURATION_S

    def _copy_if_due(
        self, lineage: _RunLineage, output: OutputReference, path_s: float, work_s: float
    ) -> bool:
        if lineage.divisor > 1 and time.monotonic() > lineage.divisor_expiry_time:
            lineage.divisor = 1
        session = self._sessions.get(output.holder or "")
        if session is None or not lineage.run.record.pending_reader_counts[output.task_index]:
            return False
        lineage_s = lineage.divisor * max(path_s, work_s / max(session.group.slot_count, 1))
        copy_s = output.size / _get_link_rate(session.load)
        is_due = lineage_s >= max(lineage.min_lineage_s, LINEAGE_PER_COPY_TIME * copy_s)
        return is_due and self._copy_output(lineage, output, session)

    def _copy_output(
        self, lineage: _RunLineage, output: OutputReference, source: WorkerSession
    ) -> bool:
        """The source retains the output too, so the peer's fetch may outlast its consumption."""
        if (peer := self._select_peer(lineage, source, output.size)) is None:
            return False
        run_id, worker_ids = lineage.run.run_id, [source.registration.worker_id, peer.worker_id]
        for worker_id in self._remove_copy(run_id, output.task_index):
            if worker_id not in worker_ids and (session := self._sessions.get(worker_id)):
                session.connection.send(UpdateLineageCopies(run_id, [], [output.task_index]))
        self._copies[run_id, output.task_index] = _Copy(output.size, worker_ids, time.monotonic())
        for worker_id in worker_ids:
            self._sizes[worker_id] += output.size
            self._sessions[worker_id].run_ids.add(run_id)
            self._sessions[worker_id].connection.send(UpdateLineageCopies(run_id, [output]))
        peer.remaining_size -= output.size
        self.copied_size += output.size
        lineage.copied_indices.add(output.task_index)
        lineage.min_lineage_s = MIN_LINEAGE_S
        return True

    def _remove_copy(self, run_id: RunId, task_index: int) -> list[WorkerId]:
        if (copy := self._copies.pop((run_id, task_index), None)) is None:
            return []
        for worker_id in copy.worker_ids:
            self._sizes[worker_id] -= copy.size
            if not self._sizes[worker_id]:
                del self._sizes[worker_id]
        return copy.worker_ids

    def _select_peer(self, lineage: _RunLineage, source: WorkerSession, size: int) -> _Peer | None:
        now, source_id = time.monotonic(), source.registration.worker_id
        host = get_worker_host(source_id)
        lineage.peers = [
            peer
            for peer in lineage.peers
            if peer.remaining_size >= size
            and now < peer.expiry_time
            and (session := self._sessions.get(peer.worker_id))
            and session.is_available
        ]
        for peer in lineage.peers:
            if peer.worker_id != source_id and (
                lineage.is_on_one_host or get_worker_host(peer.worker_id) != host
            ):
                return peer
        loads = self._sample_loads(source, size, LOAD_SAMPLE_SIZE)
        if all(get_worker_host(load.worker_id) == host for load in loads):
            loads = self._sample_loads(source, size, len(source.group.sessions))
        if not loads:
            return None

        def rank_load(load: Load) -> tuple[bool, bool, bool, int]:
            # The loss of a worker that owns none of the run's tasks takes nothing else from it.
            return (
                get_worker_host(load.worker_id) == host,
                self._sizes[load.worker_id] + size > LINEAGE_COPY_SHARE * load.memory_limit,
                lineage.run.ownership.is_owner(load.worker_id),
                self._sizes[load.worker_id],
            )

        load = min(loads, key=rank_load)
        lineage.is_on_one_host = get_worker_host(load.worker_id) == host
        max_size = min(
            PEER_LINK_TIME_S * _get_link_rate(load),
            LINEAGE_COPY_SHARE * load.memory_limit / GENERATION_COUNT,
        )
        lineage.peers.append(peer := _Peer(load.worker_id, max_size, now + MIN_LINEAGE_S / 2))
        return peer

    def _sample_loads(self, source: WorkerSession, size: int, count: int) -> list[Load]:
        loads = source.list_peer_loads(source.group.sample_fast_sessions(count))
        return [load for load in loads if size <= LINEAGE_COPY_SHARE * load.memory_limit]


def _get_link_rate(load: Load) -> float:
    return load.receive_rate or INITIAL_LINK_RATE
