"""The exit of a draining worker."""

from unittest.mock import Mock

import pytest

from caravel.protocol.worker_messages import Ownership
from caravel.worker.scheduling.scheduler import Scheduler

RUN_ID = "00" * 14


@pytest.mark.parametrize(
    ("has_peers", "elapsed_s", "is_drained"),
    [(True, 0.0, False), (False, 0.0, True), (True, 200.0, False)],
)
def test_worker_keeps_its_outputs_until_a_shard_reports_no_peer(has_peers, elapsed_s, is_drained):
    host = Mock(get_time=lambda: 0.0)
    scheduler = Scheduler("local:1/a", 8, 1 << 30, host, Mock(get_memory_size=lambda: 0))
    scheduler.handle_store_connect(0)
    scheduler.state.track_run(RUN_ID)
    scheduler.start_drain()
    host.get_time = lambda: 100.0
    assert not scheduler.is_drained()
    scheduler.handle_store_message(0, Ownership([], [], {RUN_ID: [Mock()]}, [], has_peers))
    host.get_time = lambda: 100.0 + elapsed_s
    assert scheduler.is_drained() == is_drained


@pytest.mark.parametrize("is_leader_silent", [False, True])
def test_worker_waits_for_idle_peers_only_after_a_silent_leader(is_leader_silent):
    host = Mock(get_time=lambda: 0.0)
    scheduler = Scheduler("local:1/a", 8, 1 << 30, host, Mock(get_memory_size=lambda: 0))
    reply = Ownership([], [], {RUN_ID: [Mock()]}, [], has_peers=False)
    scheduler.handle_store_connect(0)
    scheduler.state.track_run(RUN_ID)
    scheduler.handle_store_message(0, reply)
    scheduler.start_drain()
    if not is_leader_silent:
        scheduler.handle_store_message(0, reply)
    for _ in range(2):  # The first replica redirects the worker.
        scheduler.handle_store_connect(0)
    scheduler.handle_store_message(0, reply)
    assert scheduler.is_drained() != is_leader_silent
    host.get_time = lambda: 100.0
    scheduler.handle_store_message(0, reply)
    assert scheduler.is_drained()


@pytest.mark.parametrize("has_output", [True, False])
def test_worker_does_not_wait_for_the_adoption_of_a_lost_output(has_output):
    runner = Mock(get_memory_size=lambda: 0, retain_outputs=lambda _, x: x if has_output else [])
    scheduler = Scheduler("local:1/a", 8, 1 << 30, Mock(get_time=lambda: 0.0), runner)
    scheduler.start_drain()
    scheduler.state.track_run(RUN_ID)
    scheduler.handle_store_connect(0)
    scheduler.handle_store_message(0, Ownership([], [], {RUN_ID: [Mock()]}, []))
    assert scheduler.is_drained() != has_output
