"""The exit of a draining worker."""

import asyncio
from random import Random
from unittest.mock import Mock

import pytest

from caravel.protocol.peer_messages import HandOver, Hello
from caravel.protocol.worker_messages import Membership
from caravel.worker.overlay import Overlay
from caravel.worker.scheduling.scheduler import NEIGHBOR_SEARCH_TIMEOUT_S, Scheduler


@pytest.mark.parametrize(
    ("worker_count", "elapsed_s", "is_drained"),
    [(2, 0.0, False), (0, 0.0, True), (2, NEIGHBOR_SEARCH_TIMEOUT_S, True)],
)
def test_worker_searches_for_a_neighbor_after_its_last_one_left(
    worker_count, elapsed_s, is_drained
):
    host = Mock(get_time=lambda: 0.0)
    scheduler = Scheduler("local:1/a", 8, host, Mock(get_memory_size=lambda: 0), Random(0))
    scheduler.handle_store_connect(0)
    scheduler.track_run("00" * 14)
    scheduler.add_neighbor("peer:1/b")
    scheduler.start_drain()
    host.get_time = lambda: 100.0
    scheduler.remove_neighbor("peer:1/b")
    scheduler.handle_store_message(0, Membership([], worker_count, []))
    host.get_time = lambda: 100.0 + elapsed_s
    assert scheduler.is_drained() == is_drained


def test_closed_overlay_delivers_no_hand_over():
    async def list_hand_over_senders():
        listener, connections = Mock(), [Mock(), Mock()]
        overlay = Overlay("local:1/a", Mock(), listener)
        overlay.on_hand_over = Mock()
        overlay.on_neighbor_added = overlay.on_neighbor_removed = Mock()
        accept_connection = listener.add_channel.call_args.args[2]
        for connection in connections:
            accept_connection(connection)
        for index, connection in enumerate(connections):
            connection.on_message(Hello(f"peer:{index}/b"))
            connection.on_message(HandOver("00" * 14, []))
            overlay.close()
        return [call.args[0] for call in overlay.on_hand_over.call_args_list]

    assert asyncio.run(list_hand_over_senders()) == ["peer:0/b"]
