"""The production scheduler and data plane, with a model of the leader link."""

from caravel.protocol.late_fetch_messages import FetchAlternatives
from caravel.protocol.limits import MIB
from caravel.protocol.worker_messages import (
    ClaimTasks,
    HandOver,
    HoldersSuspected,
    Register,
    StoreToWorker,
    WorkerToStore,
)
from caravel.worker.scheduling.heartbeats import HEARTBEAT_INTERVAL_S
from caravel.worker.scheduling.scheduler import Scheduler
from tests.simulation.connection import FakeConnection
from tests.simulation.data_plane import SimulatedDataPlane
from tests.simulation.environment import Process
from tests.simulation.runner import SimulatedRunner

LEADER_PROBE_INTERVAL_S = 0.25


class Worker:
    """One worker process on the machine `node`. Implements `SchedulerHost`."""

    def __init__(self, system, node, worker_id):
        self.node, self.worker_id = node, worker_id
        self._system, self._clock, self._network = system, system.clock, system.network
        self._slot_count = system.slot_count or self._clock.random.randint(1, 3)
        self._memory_limit = system.memory_limit or (64 if system.is_memory_scarce else 4096) * MIB
        self._connection = None
        self._leader_term = 0
        self.was_killed_by_task = False
        self.isolated_claims = {}  # Request ID to run ID and task index.
        self.process = Process(self._clock, self._validate_state)
        self.data_plane = SimulatedDataPlane(self, system, self._memory_limit)
        self.data_plane.fetcher.late_sources.report_fetch = lambda x: self.send_to_store(0, x)
        self.runner = SimulatedRunner(self, system)
        self.scheduler = Scheduler(
            worker_id, self._slot_count, self._memory_limit, self, self.runner
        )
        self.runner.events = self.dispatcher = self.scheduler.dispatcher
        self.process.call_later(0, self._follow_leader)
        self.process.call_later(
            self._clock.random.uniform(0, HEARTBEAT_INTERVAL_S), self._handle_tick
        )

    def get_time(self):
        return self._clock.now

    def call_later(self, delay_s, callback):
        self.process.call_later(delay_s, callback)

    def send_to_store(self, shard_index, message):
        if isinstance(message, ClaimTasks) and message.is_isolated:
            self.isolated_claims[message.request_id] = message.run_id, message.tasks[0][0]
        if self._connection is not None:
            self._connection.send(message)

    def can_reach(self, peer):
        return peer.process.is_alive and self._network.can_connect(self.node, peer.node)

    def is_idle(self):
        state = self.scheduler.state
        return (
            not (state.runs or state.is_draining)
            and state.free_slot_count == self._slot_count
            and not (state.outputs.stored_size or state.expiry_times)
            and self.data_plane.is_empty()
        )

    def _validate_state(self):
        if self._system.validates_workers:
            self.scheduler.state.validate_invariants()

    def kill(self, closes_connections):
        self.process.is_alive = False
        if closes_connections and self._connection is not None:
            self._connection.close()

    def start_drain(self):
        self.scheduler.start_drain(lambda: self.data_plane.counters.sent_bytes)
        self._exit_when_drained()

    def _exit_when_drained(self):
        if self.scheduler.is_drained():
            self._system.kill_worker(self)
        self.process.call_later(0.1, self._exit_when_drained)

    def _handle_tick(self):
        self.process.call_later(HEARTBEAT_INTERVAL_S, self._handle_tick)
        self.scheduler.handle_tick()

    def _follow_leader(self):
        self.process.call_later(LEADER_PROBE_INTERVAL_S, self._follow_leader)
        is_connected = self._connection is not None and not self._connection.is_closed
        leaders = [
            leader
            for leader in self._system.shard.get_leaders()
            if self._network.can_connect(self.node, leader.index)
            and (not is_connected or leader.core.state.term > self._leader_term)
        ]
        if leaders:
            self._connect_to_leader(self._clock.random.choice(leaders))

    def _connect_to_leader(self, leader):
        if self._connection is not None:
            self._connection.close()
        local = FakeConnection(self._clock, self._network, self.node, self.process, StoreToWorker)
        remote = FakeConnection(
            self._clock, self._network, leader.index, leader.process, WorkerToStore
        )
        local.peer, remote.peer, local.on_message = remote, local, self._handle_store_message
        self._connection, self._leader_term = local, leader.core.state.term
        leader.process.run_step(leader.application.accept_connection, remote)
        local.send(
            Register(self.worker_id, self.node, self._slot_count, "3.11", self._memory_limit)
        )
        self.scheduler.handle_store_connect(0)

    def _handle_store_message(self, message):
        def adopt_outputs(outputs):
            if not self.scheduler.state.is_draining:
                self.scheduler.adopt_outputs(message.run_id, outputs)

        if isinstance(message, HandOver):
            self.scheduler.state.track_run(message.run_id)
            self.runner.copy_outputs(message.run_id, message.outputs, adopt_outputs)
        elif isinstance(message, FetchAlternatives):
            self.data_plane.fetcher.handle_alternatives(message)
        elif isinstance(message, HoldersSuspected):
            self.data_plane.fetcher.sources.suspect_sources(
                message.worker_ids, message.are_unreachable
            )
        self.scheduler.handle_store_message(0, message)
