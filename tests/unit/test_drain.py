"""When a draining worker that holds outputs may exit."""

from random import Random
from unittest.mock import Mock

import pytest

from caravel.protocol.worker_messages import Membership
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
