"""What a leader answers without a log entry."""

from unittest.mock import AsyncMock, Mock

import pytest

from caravel.protocol.errors import NotLeaderError
from caravel.protocol.run_data_messages import WatchOutputs
from caravel.protocol.worker_messages import Heartbeat, Ownership, Register
from caravel.store.leader.run_queries import RunQueries
from caravel.store.leader.sessions import WorkerRegistry
from caravel.store.leader.worker_gateway import WorkerGateway
from caravel.transport.credentials import NODE_PRINCIPAL
from tests.blob_shard import run_in_event_loop
from tests.run_driver import RunDriver


@run_in_event_loop
async def test_deposed_leader_does_not_answer_that_no_output_has_committed():
    run, raft = RunDriver([[]]), Mock(confirm_read=AsyncMock(side_effect=NotLeaderError("deposed")))
    queries = RunQueries(Mock(table=run.table), raft, WorkerRegistry(), Mock())
    queries._explain_stall = AsyncMock()
    request = WatchOutputs(run.header.run_id, start=0, timeout_s=0.0)
    with pytest.raises(NotLeaderError):
        await queries.watch_outputs(NODE_PRINCIPAL, request)


def test_drain_waits_for_a_peer_that_has_just_been_suspected():
    run, messages = RunDriver([[]]), []
    batcher = Mock(queued_commands=[], held_commands=[])
    gateway = WorkerGateway(Mock(table=run.table), batcher, list)
    connections = [Mock(send=messages.append, poll_transfer_progress=lambda: False) for _ in "ab"]
    for index, connection in enumerate(connections):
        gateway.accept_connection(connection)
        connection.on_message(Register(f"host:{index}/a", "worker", 8, "3.11"))

    def poll_for_peers():
        gateway.handle_tick()
        connections[0].on_message(Heartbeat([], 0, 0, 0, is_draining=True))
        return [message for message in messages if isinstance(message, Ownership)][-1].has_peers

    while not gateway.suspicion_count:
        assert poll_for_peers()
    connections[1].on_close()
    answers = [poll_for_peers() for _ in range(200)]
    assert all(answers[:100]) and not answers[-1]
