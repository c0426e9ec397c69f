"""The system scenario with limits that its small runs cross, on the production `Connection`."""

import contextlib
import logging
from collections import deque
from types import SimpleNamespace
from unittest.mock import patch

from caravel.protocol.worker_messages import StoreToWorker
from caravel.transport.connection import Connection
from tests.simulation.connection import RETRANSMISSION_INTERVAL_S
from tests.simulation.system_scenario import simulate_system

HIGH_WATER_SIZE = 100
READ_POLL_INTERVAL_S = 0.05
LOWERED_LIMITS = {
    "protocol.limits.MAX_OFFERED_PROFILE_COUNT": 1,
    "protocol.limits.MAX_RESULT_INPUT_COUNT": 2,
    "protocol.limits.MAX_RESULT_SIZE": 4,
    "store.leader.batcher.MAX_BATCH_COMMAND_COUNT": 3,
    "store.leader.delegations.MAX_CLAIM_HANDLE_COUNT": 2,
    "store.leader.delegations.MAX_PENDING_CLAIM_TASK_COUNT": 3,
    "store.leader.directed_offers.MAX_TASK_COUNT_PER_TICK": 2,
    "store.leader.directed_offers.MAX_TASK_COUNT_PER_TURN": 1,
    "store.leader.directed_offers.MAX_UNCLAIMED_TASK_COUNT": 2,
    "store.leader.heartbeat_replies.MAX_HANDED_OVER_OUTPUT_COUNT": 1,
    "store.leader.worker_gateway.MAX_PENDING_RELEASE_COUNT": 1,
    "store.leader.worker_gateway.MAX_QUEUED_COMMAND_COUNT": 4,
    "transport.connection.SEND_WINDOW_SIZE": 200,
    "worker.scheduling.heartbeats.MAX_HEARTBEAT_RUN_COUNT": 2,
    "worker.scheduling.memory.UNBUDGETED_SHARE": 1e-6,
}
MAX_WRITE_BUFFER_SIZE = 400  # Only a connection without a send window closes at it.


class FakeTransport:
    """Written bytes count as buffered until the peer's process has read them."""

    def __init__(self, clock, network):
        self._clock, self._network = clock, network
        self._chunks = deque()  # None ends the stream.
        self._buffered_size = 0
        self._is_closing = self.is_reading_paused = False

    def set_protocol(self, connection):
        self._connection = connection

    def get_extra_info(self, name):
        return None

    def get_write_buffer_size(self):
        return self._buffered_size

    def is_closing(self):
        return self._is_closing

    def pause_reading(self):
        self.is_reading_paused = True

    def resume_reading(self):
        self.is_reading_paused = False

    def write(self, data):
        self._send_chunk(bytes(data))
        self._buffered_size += len(data)
        if self._buffered_size > HIGH_WATER_SIZE and not self._connection.is_writing_paused:
            self._connection.pause_writing()

    def close(self):
        if not self._is_closing:
            self._is_closing = True
            self._send_chunk(None)

    def abort(self):
        self._chunks = deque([None] * len(self._chunks))
        self.close()

    def _send_chunk(self, data):
        self._chunks.append(data)
        self._clock.call_later(self._network.draw_latency(), self._transmit_chunk)

    def _transmit_chunk(self):
        connection, peer = self._connection, self._connection.peer
        if (connection.node, peer.node) in self._network.blocked_links:
            self._clock.call_later(RETRANSMISSION_INTERVAL_S, self._transmit_chunk)
        elif peer.process.is_alive and peer.transport.is_reading_paused and not peer.is_closed:
            self._clock.call_later(READ_POLL_INTERVAL_S, self._transmit_chunk)
        elif peer.process.is_alive:
            peer.process.run_step(self._deliver_chunk, self._chunks.popleft())
        else:
            connection.process.run_step(connection.connection_lost, ConnectionResetError())

    def _deliver_chunk(self, data):
        peer = self._connection.peer
        if data is not None:
            self._connection.process.call_later(0, self._acknowledge_chunk, len(data))
        if peer.is_closed:
            return
        if data is None:
            peer.eof_received()
        else:
            peer.data_received(data)

    def _acknowledge_chunk(self, size):
        self._buffered_size -= size
        if self._buffered_size <= HIGH_WATER_SIZE and self._connection.is_writing_paused:
            self._connection.resume_writing()


def create_connection(clock, network, node, process, message_type):
    loop = SimpleNamespace(
        call_soon=lambda callback: process.call_later(0, callback), call_later=process.call_later
    )
    with patch("asyncio.get_running_loop", lambda: loop):
        principal = SimpleNamespace(name=str(node))
        connection = Connection(FakeTransport(clock, network), principal, message_type)
    connection.node, connection.process = node, process
    connection.has_send_window = message_type is StoreToWorker  # As `LeaderLink` sets it.
    return connection


def simulate_lowered_limits(seed, limits=LOWERED_LIMITS):
    with contextlib.ExitStack() as stack:
        for name, value in limits.items():
            stack.enter_context(patch(f"caravel.{name}", value))
        for name, value in [
            ("caravel.transport.connection.MAX_WRITE_BUFFER_SIZE", MAX_WRITE_BUFFER_SIZE),
            ("tests.simulation.worker.FakeConnection", create_connection),
        ]:
            stack.enter_context(patch(name, value))
        logger = logging.getLogger("caravel.transport.connection")
        stack.enter_context(patch.object(logger, "disabled", True))
        return simulate_system(seed, is_dynamic=bool(seed % 2))
