"""The messages by which a worker chooses a join's collector, and that one learns of its inputs."""

import functools
from collections import deque

from caravel.protocol.identifiers import WorkerId
from caravel.protocol.limits import MAX_NARROW_DEGREE
from caravel.protocol.tasks import OutputReference
from caravel.protocol.worker_messages import (
    CollectInputs,
    JoinInputsCommitted,
    JoinOpened,
    StoreToWorker,
)
from caravel.store.leader.hints.run_hints import RunHints
from caravel.store.leader.sessions import WorkerRegistry, WorkerSession
from caravel.store.runs.needs import find_need

MAX_RECENT_COLLECTOR_COUNT = 2
SAMPLE_SIZE = 8  # Of the holders, and of random workers.
WIDE_SAMPLE_SIZE = 32  # The link of a wide join's collector often limits the whole run.

Outbox = list[tuple[WorkerId, StoreToWorker]]


class CollectorNotices:
    def __init__(self, registry: WorkerRegistry) -> None:
        self._registry = registry
        # Of the wide joins of the latest finished runs, unless they have become collectors again.
        self._recent_ids: deque[WorkerId] = deque(maxlen=MAX_RECENT_COLLECTOR_COUNT)

    def record_finished_run(self, hints: RunHints) -> None:
        self._recent_ids.extend(hints.homes.wide_collectors)

    def announce_commit(
        self, hints: RunHints, output: OutputReference, worker_id: WorkerId, outbox: Outbox
    ) -> None:
        """Add the notices that follow from the commit of `output` by `worker_id`."""
        run, task_index = hints.run, output.task_index
        collector = hints.homes.record_commit(task_index, worker_id)
        if collector and collector != worker_id:
            outbox.append((collector, JoinInputsCommitted(hints.get_summary(), task_index, [])))
        if not output.holder or output.parts or hints.is_chained[task_index]:
            return
        can_collect = functools.partial(self._can_collect, hints)
        routes, opened_indices = hints.homes.route_output(output, can_collect)
        for home, (join_index, outputs) in routes.items():
            message = JoinInputsCommitted(hints.get_summary(), join_index, list(outputs.values()))
            if not hints.groups.local_input_counts[join_index] and output.reader_count == 1:
                input_size = hints.estimates[run.get_template_index(task_index)].output_size
                pending_count = run.record.pending_input_counts[join_index]
                message.expected_size = int(pending_count * input_size)
            outbox.append((home, message))
        if opened_indices and (session := self._registry.sessions.get(worker_id)):
            for join_index in opened_indices:
                outbox.append((worker_id, self._open_join(hints, join_index, output.size, session)))

    def record_choice(self, hints: RunHints, message: CollectInputs) -> Outbox:
        """Record a worker's choice, and tell the collector about the inputs that exist."""
        join_index, collector = message.task_index, message.collector
        if not (
            self._can_collect(hints, collector, join_index)
            and hints.homes.accept_collector(join_index, collector)
        ):
            return []
        if hints.run.graph.count_inputs(join_index) > MAX_NARROW_DEGREE:
            hints.homes.wide_collectors[collector] = None
            if collector in self._recent_ids:
                self._recent_ids.remove(collector)
        self._registry.sessions[collector].load.expected_size += message.size
        outputs = hints.homes.list_remote_inputs(join_index, collector)
        size = max(message.size - sum([output.size for output in outputs]), 0)
        return [(collector, JoinInputsCommitted(hints.get_summary(), join_index, outputs, size))]

    def _can_collect(self, hints: RunHints, worker_id: WorkerId, join_index: int) -> bool:
        session = self._registry.sessions.get(worker_id)
        if session is None or not session.is_available or session.load.is_slow:
            return False
        return not hints.is_mixed or session.meets_need(find_need(hints.run, join_index))

    def _open_join(
        self, hints: RunHints, join_index: int, input_size: int, session: WorkerSession
    ) -> JoinOpened:
        inputs = hints.homes.summarize_expected_inputs(join_index, input_size)
        profile = hints.build_profile(join_index, inputs, hints.build_group_hint(join_index, None))
        input_count = hints.run.graph.count_inputs(join_index)
        is_wide = input_count > MAX_NARROW_DEGREE
        recent_ids = list(self._recent_ids) if is_wide else []
        holder_ids = [item.holder for item in inputs[:SAMPLE_SIZE] if item.holder]
        group, need = session.group, find_need(hints.run, join_index)
        if hints.is_mixed:
            group = self._registry.find_capable_group(need, hints.run.record.plan)
            peers = self._registry.list_capable_sessions(need, recent_ids + holder_ids)
            if not session.meets_need(need):
                profile.excluded_worker_ids += (session.load.worker_id,)
        else:
            peers = self._registry.list_available_peers(session, recent_ids + holder_ids)
        peers += group.sample_fast_sessions(WIDE_SAMPLE_SIZE if is_wide else SAMPLE_SIZE)
        loads = session.list_peer_loads(peers)
        return JoinOpened(hints.get_summary(), join_index, profile, loads, input_count, recent_ids)
