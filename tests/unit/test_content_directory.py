"""Few workers read a popular blob from the store, and no failure leaves the others waiting."""

import asyncio
import types

import pytest

from caravel.protocol.content_messages import ContentLocation, ContentRead, LocateContent
from caravel.protocol.limits import MIB
from caravel.store.leader import content_directory
from caravel.store.leader.content_directory import ContentDirectory
from caravel.worker.data import content_relay
from caravel.worker.data.content_relay import ContentRelay
from tests.data_support import run_in_event_loop

KEY = b"ada", b"model"
STORE, PENDING = ContentLocation(KEY), ContentLocation(KEY, is_pending=True)


class Session:
    is_available, is_probed = True, False

    def __init__(self, worker_id, group="default"):
        self.group, self.locations = group, []
        self.registration = types.SimpleNamespace(worker_id=worker_id)
        self.connection = types.SimpleNamespace(send=self.locations.append)


@pytest.fixture
def directory():
    return ContentDirectory()


@pytest.fixture
def sessions(directory, monkeypatch):
    monkeypatch.setattr(content_directory, "time", types.SimpleNamespace(monotonic=lambda: 0.0))
    sessions = [Session(f"worker-{index}") for index in range(6)]
    for session in sessions:
        directory.handle_message(session, LocateContent(KEY))
    assert list_locations(sessions) == [STORE] * 3 + [PENDING] * 3
    return sessions


def list_locations(sessions):
    return [session.locations[-1] for session in sessions]


def test_first_read_serves_all_waiters(directory, sessions):
    directory.handle_message(sessions[1], ContentRead(KEY, MIB))
    assert list_locations(sessions[3:]) == [ContentLocation(KEY, "worker-1", MIB)] * 3


def test_all_waiters_read_a_small_blob_from_the_store(directory, sessions):
    directory.handle_message(sessions[1], ContentRead(KEY, 100))
    assert list_locations(sessions[3:]) == [STORE] * 3


def test_one_waiter_replaces_a_failed_reader(directory, sessions):
    directory.handle_message(sessions[1], ContentRead(KEY, 0))
    assert list_locations(sessions[3:]) == [STORE, PENDING, PENDING]


@pytest.mark.parametrize("is_disconnected", [False, True])
def test_waiter_replaces_a_silent_reader(directory, sessions, is_disconnected):
    if is_disconnected:
        sessions[0].is_available = False
    else:
        content_directory.time.monotonic = lambda: content_directory.READ_LEASE_S
    directory.handle_message(sessions[4], LocateContent(KEY))
    assert sessions[4].locations[-1] == STORE


def test_failed_holder_is_not_named_again(directory, sessions):
    directory.handle_message(sessions[1], ContentRead(KEY, MIB))
    directory.handle_message(sessions[4], LocateContent(KEY, "worker-1"))
    assert sessions[4].locations[-1] == STORE


def test_other_users_and_pools_get_no_holder(directory, sessions):
    directory.handle_message(sessions[1], ContentRead(KEY, MIB))
    directory.handle_message(sessions[4], LocateContent((b"bob", KEY[1])))
    directory.handle_message(other_session := Session("worker-9", "gpu"), LocateContent(KEY))
    assert [item.holder for item in list_locations([sessions[4], other_session])] == [None, None]


@pytest.mark.parametrize("answer_count", [0, 3])
@run_in_event_loop
async def test_worker_uses_the_store_once_its_leader_is_silent(monkeypatch, answer_count):
    monkeypatch.setattr(content_relay, "ANSWER_TIMEOUT_S", 0.01)
    relay, requests = ContentRelay(None), []

    def send_to_store(shard_index, request):
        requests.append(request)
        if len(requests) <= answer_count:
            relay.handle_location(shard_index, PENDING)
        return True

    relay.send_to_store = send_to_store
    assert not await asyncio.wait_for(relay.fetch_content(0, KEY, lambda size: None), 60)
    assert len(requests) == answer_count + 1
