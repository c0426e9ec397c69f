"""Serves the workers' connections and detects their failures."""

import functools
import logging
import math
import time
from collections.abc import Callable, Iterable

from caravel.protocol.content_messages import ContentRead, LocateContent
from caravel.protocol.errors import GraphTooLargeError
from caravel.protocol.identifiers import RunId, WorkerId
from caravel.protocol.late_attempt_messages import LateAttempts
from caravel.protocol.late_fetch_messages import LateFetch
from caravel.protocol.limits import MAX_QUEUED_COMMAND_COUNT, POLLED_SHARD_COUNT
from caravel.protocol.placement import Load, TaskHandle
from caravel.protocol.plan import Plan
from caravel.protocol.quotas import SlotDemand
from caravel.protocol.recovery_messages import StoredOutputs
from caravel.protocol.speeds import SpeedReport
from caravel.protocol.tasks import AttemptFailure, TaskSpec
from caravel.protocol.time_slices import (
    SlicedCall,
)
from caravel.protocol.worker_messages import (
    CollectInputs,
    CommandResult,
    CommitTask,
    Delegate,
    FailAttempt,
    HandOver,
    Heartbeat,
    LateStart,
    Membership,
    Register,
    RequestOffer,
    RequestPin,
    RequestResourcePeers,
    RunningTasks,
    StoreToWorker,
    TaskCommand,
    UnloggedMessage,
    WorkerToStore,
)
from caravel.store.commands import AddWorkerCapacity, ReleaseWorker
from caravel.store.leader.batcher import PIPELINED_COMMAND_COUNT, CommandBatcher
from caravel.store.leader.blob_pins import grant_pin
from caravel.store.leader.content_directory import ContentDirectory
from caravel.store.leader.deferred_writes import DeferredWrites, announce_lost_workers
from caravel.store.leader.delegations import DelegationRelay
from caravel.store.leader.directed_offers import DirectedOffers
from caravel.store.leader.heartbeat_replies import build_ownership, list_output_corrections
from caravel.store.leader.hints.collectors import Outbox
from caravel.store.leader.hints.run_hints import RunHints
from caravel.store.leader.hints.shard_hints import ShardHints
from caravel.store.leader.late_fetches import list_fetch_alternatives
from caravel.store.leader.lineage_copies import LineageCopies
from caravel.store.leader.log_budgets import LogBudgets
from caravel.store.leader.need_checks import check_returned_needs
from caravel.store.leader.needs import NeedRouter
from caravel.store.leader.offers import TaskOffers
from caravel.store.leader.pool_packages import select_returned_versions
from caravel.store.leader.restore_planner import RestorePlanner
from caravel.store.leader.run_advancer import RunAdvancer
from caravel.store.leader.running_tasks import RunningTaskReader
from caravel.store.leader.sessions import WorkerRegistry, WorkerSession
from caravel.store.leader.silence_limit import (
    ACTIVE_SILENCE_TICK_COUNT,
    LATE_TICK_COUNT,
    SilenceLimit,
)
from caravel.store.leader.speculation import Speculation
from caravel.store.leader.speed_comparison import SpeedComparison
from caravel.store.leader.waiting_workers import WaitingWorkers
from caravel.store.leader.worker_reports import WorkerReports
from caravel.store.runs.record import is_segmented
from caravel.store.state import BatchEffects, ShardState
from caravel.transport.connection import Connection
from caravel.transport.framing import FrameError

logger = logging.getLogger(__name__)

# Silence is counted in ticks. A stall of the leader is one tick, so it causes no suspicion.
TICK_INTERVAL_S = 0.1
IDLE_SILENCE_TICK_COUNT = 240
SILENCE_CHECK_TICK_COUNT = 5
# Each release scans the active runs, so a mass failure is spread over several ticks.
MAX_PENDING_RELEASE_COUNT = 16
# After an election, workers get one silence timeout to find the leader, and longer while they are
# still arriving.
RETURN_INTERVAL_TICK_COUNT = 5
MAX_RETURN_TICK_COUNT = 100
PEER_RETURN_TICK_COUNT = 120  # A draining worker waits this long for a suspected peer.
# On an overloaded shard, the claim of an offer is probably among the queued commands.
OVERLOAD_OFFER_DELAY_S = 4.0


def _is_in_wide_stage(spec: TaskSpec) -> bool:
    """Return whether the task is part of a wide fan-out, or is a wide join."""
    return spec.relay is not None or len(spec.inputs) >= PIPELINED_COMMAND_COUNT


class WorkerGateway:
    def __init__(
        self, state: ShardState, batcher: CommandBatcher, get_shards: Callable[[], list[list[str]]]
    ) -> None:
        self.registry = WorkerRegistry()
        self.registry.previous_worker_count = len(state.table.worker_ids)
        self.hints = ShardHints(state.table, self.registry, state.start_call)
        self.hints.on_indexing = self._pause_run
        self._advancer = RunAdvancer(state.table, self.registry, self.hints, batcher.add_command)
        self._needs = NeedRouter(self.registry, self.hints, batcher.add_command)
        self._relay = DelegationRelay(self.registry, batcher.add_command, self._return_tasks)
        self.offers = TaskOffers(state.table, self.registry, self.send_offer)
        self._directed_offers = DirectedOffers(
            state.table,
            self.registry,
            self.send_offer,
            batcher.add_command,
            self._relay.pending_runs,
        )
        self._restore_planner = RestorePlanner(state.table, self.registry, batcher.add_command)
        self.lineage_copies = LineageCopies(self.registry)
        self._speculation = Speculation(self.registry, batcher.add_command)
        self._waiting_workers = WaitingWorkers()
        self._contents = ContentDirectory()
        self._exited_ids: set[WorkerId] = set()  # Until their release is proposed.
        self.running_tasks = RunningTaskReader(self.registry)
        self.reports = WorkerReports(self.registry)
        self.speeds = SpeedComparison()
        self.suspicion_count = 0
        self.describe_excess: Callable[[RunId, Plan], str | None] = lambda run_id, plan: None
        self.add_failure: Callable[[FailAttempt], None] = batcher.add_command
        self.on_activity: Callable[[], None] = lambda: None
        self.on_slot_demand: Callable[[WorkerSession, SlotDemand], None] = lambda *_: None
        self.on_session_end: Callable[[WorkerSession], None] = lambda session: None
        self.compute_upload_allowance: Callable[[int, int], tuple[int, int]] = lambda *_: (0, 0)
        self._state = state
        self._batcher = batcher
        self._writes = DeferredWrites(batcher.queued_commands)
        self._log_budgets = LogBudgets(state)
        self._get_shards = get_shards
        self._shards = get_shards()
        self._releasing_ids: set[WorkerId] = set()
        self._paused_sessions: dict[WorkerSession, None] = {}  # While the command queue is full.
        self._tick_count = self._last_peer_return_tick = 0
        self._silence_limit = SilenceLimit()
        self._last_return_tick = ACTIVE_SILENCE_TICK_COUNT
        self._index_large_runs(state.table.runs)

    def _index_large_runs(self, run_ids: Iterable[RunId]) -> None:
        for run_id in run_ids:
            if (run := self._state.table.runs.get(run_id)) and is_segmented(run.record):
                self.hints.get_run_hints(run_id)

    def _pause_run(self, run_id: RunId, indexing_call: SlicedCall[None]) -> None:
        """The results of the run's commands need its hints. Other runs go on meanwhile."""

        def resume_run() -> None:
            if run_id in self._state.table.runs and not self._batcher.is_closed:
                indexing_call.finish()
                self._batcher.windows.resume_run(run_id)
                self._batcher.windows.queue_waiting_commands()
                self.offers.offer_run(run_id)

        self._batcher.windows.pause_run(run_id)
        indexing_call.add_done_callback(resume_run)

    def accept_connection(self, connection: Connection) -> None:
        def handle_first_message(message: WorkerToStore) -> None:
            if isinstance(message, Register):
                self._start_session(connection, message)
            else:
                connection.close()

        connection.on_message = handle_first_message

    def handle_effects(self, effects: BatchEffects) -> None:
        self.send_messages(effects.outbox)
        for result in effects.final_results:
            self.hints.remove_run(result.info.id)
            self._directed_offers.remove_run(result.info.id)
            self.lineage_copies.remove_run(result.info.id)
            self._speculation.remove_run(result.info.id)
        self._index_large_runs(effects.added_run_ids)
        for run_id in effects.added_run_ids + effects.advanced_run_ids:
            self.offers.offer_run(run_id)
        self._advancer.handle_entry(effects.deferring_run_ids, effects.advanced_run_ids)
        if self._batcher.windows.windows:
            self._batcher.windows.queue_waiting_commands()
        for command in effects.disowned_tasks:
            self.offers.handle_disowned_tasks(command)
        if effects.released_worker_ids:
            self.handle_releases(effects.released_worker_ids)
        if effects.directed_tasks:
            self._directed_offers.add_tasks(effects.directed_tasks)
            self._directed_offers.send_due_offers()
            self._restore_planner.add_runs(run_id for run_id, _ in effects.directed_tasks)
        for worker_id, error_text in effects.worker_errors:
            if session := self.registry.sessions.get(worker_id):
                session.record_local_failure(error_text)

    def send_messages(self, outbox: Outbox) -> None:
        sessions, run_id, hints = self.registry.sessions, None, None
        windows = self._batcher.windows
        for worker_id, message in outbox:  # It grows by the notices about joins.
            if type(message) is CommandResult:
                if windows.windows:
                    windows.handle_result(worker_id, message)
                if message.run_id is not run_id:
                    hints = self.hints.get_run_hints(run_id := message.run_id)
                if hints and message.committed_index is not None:
                    self.hints.record_commit(hints, message.committed_index, outbox)
                    self.lineage_copies.record_output(hints.run, message.committed_index)
                    self._speculation.record_commit(hints.run, message.committed_index)
                elif hints and message.restored_index is not None:
                    self.lineage_copies.record_output(hints.run, message.restored_index, True)
                elif message.committed_index is not None:
                    self.hints.record_final_commit(message.run_id, message.committed_index)
                self._send_result(sessions.get(worker_id), message, hints)
            elif session := sessions.get(worker_id):
                self._writes.send_notice(session, message)

    def send_offer(
        self,
        session: WorkerSession,
        run_id: RunId,
        handles: list[TaskHandle],
        is_pinned: bool = False,
    ) -> None:
        if (hints := self.hints.get_run_hints(run_id)) is None:
            return
        if hints.is_mixed:
            offers = self._needs.build_offers(hints, handles, session)
        else:
            offers = [self.hints.build_offer(hints, handles, session)]
        for offer in offers:
            offer.is_pinned = is_pinned
            session.connection.send(offer)

    def _send_result(
        self, session: WorkerSession | None, result: CommandResult, hints: RunHints | None
    ) -> None:
        if result.request_id < 0:
            self._relay.handle_result(result)
        if session is None:
            return
        if hints and hints.is_mixed:
            self._needs.withhold_specs(hints, result, session)
        if hints and result.specs:
            session.run_ids.add(result.run_id)
            self.hints.annotate_result(hints, result, session)
            known_ids = session.known_blob_ids
            for spec in result.specs:
                template = spec.template
                if (
                    template.function_blob_id not in known_ids
                    or template.environment_blob_id not in known_ids
                ):
                    session.send_code(template, hints.run.record.plan.inline_blobs)
        if handles := result.handles:
            result.handles = []
        session.connection.send(result)
        if result.specs and _is_in_wide_stage(result.specs[0]):
            session.connection.flush()  # It would wait for the results to hundreds of workers.
        if handles:
            session.run_ids.add(result.run_id)
            self.send_offer(session, result.run_id, handles, result.is_pinned)

    def _fail_unsendable_task(
        self, session: WorkerSession, message: StoreToWorker, error: FrameError
    ) -> bool:
        """The specs before the last one of a result have less than `MAX_RESULT_SIZE`."""
        if type(message) is not CommandResult or not message.specs:
            return False
        spec = message.specs.pop()
        if not message.specs:  # Otherwise a heartbeat finds the task, and it is sent alone.
            text = f"the task has too many inputs and literals ({error}); combine them in stages"
            failure = AttemptFailure("serialization", GraphTooLargeError.__name__, text)
            worker_id = session.registration.worker_id
            self._batcher.add_command(
                FailAttempt(worker_id, -1, spec.run_id, spec.task_index, spec.epoch, failure)
            )
        session.connection.send(message)
        return True

    def _return_tasks(self, session: WorkerSession, request: RequestOffer) -> None:
        handles = [TaskHandle(task_index, epoch) for task_index, epoch in request.tasks]
        self.send_offer(session, request.run_id, handles)

    def handle_releases(self, worker_ids: list[WorkerId]) -> None:
        self._releasing_ids.difference_update(worker_ids)
        for worker_id in worker_ids:
            self.hints.remove_worker(worker_id)
            if (session := self.registry.sessions.get(worker_id)) and session.heartbeat_at:
                session.heartbeat.is_complete = True
                self._answer_heartbeat(session)
        if lost_ids := [item for item in worker_ids if item not in self.registry.sessions]:
            announce_lost_workers(self._state.table, self.registry, lost_ids)
        self.offers.offer_all_runs()

    def handle_tick(self) -> None:
        self._tick_count += 1
        self._writes.flush_replies()
        if self._paused_sessions:
            self._resume_sessions()
        self._close_silent_connections()
        self.speeds.handle_tick(self._tick_count)
        if self._tick_count > self._last_return_tick:
            self.registry.previous_worker_count = 0
            self._release_absent_workers()
        offer_delay_s = OVERLOAD_OFFER_DELAY_S if self._batcher.is_overloaded() else 0.0
        self.offers.repeat_due_offers(offer_delay_s, self._relay.pending_runs)
        self._directed_offers.handle_tick(offer_delay_s)
        self._advancer.handle_tick()
        self._restore_planner.handle_tick()
        self.lineage_copies.handle_tick()
        self._shards = self._get_shards()

    def _resume_sessions(self) -> None:
        has_room = self._batcher.count_commands() < MAX_QUEUED_COMMAND_COUNT
        for session in self._paused_sessions:
            session.silent_tick_count = 0
            if has_room:
                session.connection.resume_reading()
        if has_room:
            self._paused_sessions.clear()

    def _start_session(self, connection: Connection, registration: Register) -> None:
        worker_id = registration.worker_id
        add_command, count_commands = self._batcher.add_command, self._batcher.count_commands

        def handle_message(message: WorkerToStore) -> None:
            session.silent_tick_count = 0
            self.on_activity()
            if not isinstance(message, TaskCommand):
                self._handle_unlogged_message(session, message)
            else:
                # A close would lose the results, and the next connection would resend everything.
                is_queue_full = count_commands() >= MAX_QUEUED_COMMAND_COUNT
                if is_queue_full and session not in self._paused_sessions:
                    self._paused_sessions[session] = None
                    connection.pause_reading()
                if type(message) is CommitTask:
                    if message.output.log_text:
                        self._log_budgets.limit_commit_log(message)
                    if (graph := message.output.returned_graph) and (
                        run := self._state.table.runs.get(message.run_id)
                    ):
                        check_returned_needs(graph, run.record, self.registry, self._state)
                        if 0 <= message.task_index < len(run.record.outputs):
                            parent = run.get_template(message.task_index)
                            select_returned_versions(graph, run, parent, self.registry)
                        excess = self.describe_excess(message.run_id, graph.plan)
                        header = run.record.header
                        violation = self._state.quotas.describe_violation(
                            header.user, header.pool, graph.plan.templates
                        )
                        graph.unmet_need = violation or graph.unmet_need or excess
                elif type(message) is FailAttempt:
                    self._log_budgets.limit_failure_log(message)
                    self.add_failure(message)
                    return
                add_command(message)

        def handle_close() -> None:
            self.on_session_end(session)
            if self.registry.sessions.get(worker_id) is session:
                self.reports.record_disconnect(session)
                self.registry.remove_session(worker_id)
                self._directed_offers.record_disconnect()
                if not connection.has_received_eof:
                    self.reports.record_unconfirmed_exit(registration)
                elif not session.is_suspected and worker_id in self._state.table.worker_ids:
                    self._exited_ids.add(worker_id)
                if len(self._releasing_ids) < MAX_PENDING_RELEASE_COUNT:
                    self._release_worker(worker_id)

        if self._tick_count <= self._last_return_tick and worker_id in self._state.table.worker_ids:
            tick = min(self._tick_count + RETURN_INTERVAL_TICK_COUNT, MAX_RETURN_TICK_COUNT)
            self._last_return_tick = max(self._last_return_tick, tick)
        if worker_id in self.registry.sessions:
            self.registry.remove_session(worker_id).connection.close()
        self._exited_ids.discard(worker_id)
        if exited_id := self.reports.pop_confirmed_exit(registration):
            self._releasing_ids.add(exited_id)
            add_command(self._build_release(exited_id, has_exited=True))
        capacity = AddWorkerCapacity(
            registration.pool,
            registration.slot_count,
            registration.memory_limit,
            registration.resources,
        )
        if not self._state.has_capacity(capacity):
            add_command(capacity)
        session = self.registry.add_session(connection, registration)
        connection.on_message, connection.on_close = handle_message, handle_close
        connection.has_send_window = True
        connection.on_send_error = functools.partial(self._fail_unsendable_task, session)
        connection.send(Membership())
        self.offers.handle_registration(session)

    def _handle_unlogged_message(self, session: WorkerSession, message: UnloggedMessage) -> None:
        worker_id = session.registration.worker_id
        session.is_probed = False
        match message:
            case Load():
                session.set_load(message)
                self._waiting_workers.handle_load(session)
            case Heartbeat():
                session.heartbeat, session.heartbeat_at = message, time.time()
                if message.is_starved:
                    self._silence_limit.record_starvation(worker_id)
                if message.is_draining:
                    self.registry.mark_unavailable(worker_id)
                # A reply before its release would confirm tasks that the worker is about to lose.
                if worker_id not in self._releasing_ids:
                    self._answer_heartbeat(session)
            case SlotDemand():
                self.on_slot_demand(session, message)
            case SpeedReport():
                self.speeds.handle_report(session, message)
            case Delegate():
                self.hints.record_homes(message)
                hints = self.hints.get_run_hints(message.run_id)
                if hints and hints.is_mixed:
                    self._needs.record_delegations(hints, message)
                self._relay.relay_delegations(session, message, bool(hints and hints.is_mixed))
            case RequestResourcePeers():
                self._needs.send_resource_peers(session, message)
            case RequestOffer():
                self._return_tasks(session, message)
            case LateStart():
                self.hints.send_prepared_peers(session, message)
            case LateFetch(run_id) if run := self._state.table.runs.get(run_id):
                replies = list_fetch_alternatives(run, self.registry.sessions, worker_id, message)
                self.send_messages([(worker_id, reply) for reply in replies])
            case LateAttempts(run_id) if hints := self.hints.get_run_hints(run_id):
                self._speculation.handle_report(hints, session, message)
            case HandOver():
                self.send_messages([(message.recipient, message)])
            case CollectInputs():
                self.send_messages(self.hints.record_collector(message))
            case RequestPin():
                grant_pin(self._batcher, session.connection, message)
            case LocateContent() | ContentRead():
                self._contents.handle_message(session, message)
            case StoredOutputs():
                self._restore_planner.handle_answer(worker_id, message)
            case RunningTasks():
                self.running_tasks.handle_reply(message)
            case Register():
                session.connection.close()

    def _answer_heartbeat(self, session: WorkerSession) -> None:
        for message in list_output_corrections(self._state, session):
            session.connection.defer_message(message)
        ownership = build_ownership(self._state, self.hints, self.registry, session)
        peer_count = len(session.group.sessions) - session.is_available + len(ownership.loads)
        ownership.has_peers = bool(peer_count or self.registry.previous_worker_count)
        ownership.worker_count = session.group.count_similar_sessions(session)
        if session.heartbeat.is_draining and self._tick_count < self._last_peer_return_tick:
            ownership.has_peers = True
        ownership.upload_allowance, ownership.max_upload_request_size = (
            self.compute_upload_allowance(
                len(self.registry.sessions), session.heartbeat.requested_upload_size
            )
        )
        self._writes.send_ownership(session, ownership)

    def _close_silent_connections(self) -> None:
        sessions, limit = self.registry.sessions, self._silence_limit
        limit.update_limit(
            len(sessions), lambda item: item in sessions and not sessions[item].silent_tick_count
        )
        late_ids = []
        for worker_id, session in sessions.items():
            tick_count = session.silent_tick_count = session.silent_tick_count + 1
            if tick_count % SILENCE_CHECK_TICK_COUNT:
                continue
            if session.connection.poll_transfer_progress():
                session.silent_tick_count = 0
                continue
            overdue_tick_count = self._count_overdue_ticks(worker_id, session)
            session.overdue_tick_count = overdue_tick_count
            if overdue_tick_count >= LATE_TICK_COUNT:
                limit.record_silence(worker_id, overdue_tick_count)
                if not session.is_probed:
                    late_ids.append(worker_id)
            max_idle_tick_count = IDLE_SILENCE_TICK_COUNT * session.heartbeat.idle_factor
            if overdue_tick_count >= limit.tick_count or tick_count >= max_idle_tick_count:
                self.suspicion_count += 1
                self._last_peer_return_tick = self._tick_count + PEER_RETURN_TICK_COUNT
                session.is_suspected = True
                silence_s = session.silent_tick_count * TICK_INTERVAL_S
                logger.warning("suspecting worker_id=%s after silence_s=%.0f", worker_id, silence_s)
                session.connection.close()
        self.registry.probe_hosts(late_ids)

    def _count_overdue_ticks(self, worker_id: WorkerId, session: WorkerSession) -> int:
        """Return the part of the worker's silence in which it had a reason to send something."""
        table, tick_count = self._state.table, session.silent_tick_count
        if tick_count == SILENCE_CHECK_TICK_COUNT:
            session.taskless_tick_count = 0
        run_ids = session.run_ids if session.heartbeat_at else table.runs
        if not run_ids:  # As for most workers of a large cluster.
            session.taskless_tick_count = tick_count
            return 0
        runs = list(filter(None, map(table.runs.get, run_ids)))
        if any(run.ownership.is_owner(worker_id) for run in runs):
            return tick_count - session.taskless_tick_count
        session.taskless_tick_count = tick_count
        if any(run.ownership.is_participant(worker_id) for run in runs):
            # A worker that only holds outputs polls the shards in turn, but must answer a probe.
            turn_count = max(math.ceil(len(self._shards) / POLLED_SHARD_COUNT), 1)
            probed_tick_count = tick_count - session.unprobed_tick_count if session.is_probed else 0
            return max(tick_count // turn_count, probed_tick_count)
        return 0

    def _release_absent_workers(self) -> None:
        if (release_count := MAX_PENDING_RELEASE_COUNT - len(self._releasing_ids)) <= 0:
            return
        table = self._state.table
        absent_ids = table.worker_ids.difference(self.registry.sessions, self._releasing_ids)
        participants_first = sorted(sorted(absent_ids), key=table.is_participant, reverse=True)
        for worker_id in participants_first[:release_count]:
            self._release_worker(worker_id)

    def _release_worker(self, worker_id: WorkerId) -> None:
        if worker_id in self._state.table.worker_ids:
            logger.info("releasing worker_id=%s", worker_id)
            self._releasing_ids.add(worker_id)
            self._batcher.add_command(self._build_release(worker_id, worker_id in self._exited_ids))
            self._exited_ids.discard(worker_id)

    def _build_release(self, worker_id: WorkerId, has_exited: bool) -> ReleaseWorker:
        """A worker that is busy with a superseded execution logs no command after its return."""
        owner_ids = self._state.table.list_absent_owners(worker_id)
        returned_ids = [item for item in owner_ids if item in self.registry.sessions]
        return ReleaseWorker(worker_id, has_exited, returned_ids)
