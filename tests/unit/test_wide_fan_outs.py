"""The placement and the relay of a fan-out to many workers."""

from unittest.mock import Mock

import pytest
import xxhash

from caravel.protocol.placement import (
    Backlog,
    InputSummary,
    Load,
    RunSummary,
    TaskHandle,
    TaskProfile,
)
from caravel.protocol.worker_messages import (
    CommandResult,
    Delegate,
    Delegation,
    InputCopies,
    InputCopy,
    Offer,
    Register,
)
from caravel.store.leader.delegations import DelegationRelay
from caravel.store.leader.hints.shard_hints import ShardHints
from caravel.store.leader.sessions import WorkerRegistry
from caravel.store.runs.context import ApplyContext
from caravel.store.runs.record import RunHeader
from caravel.store.runs.table import RunTable
from caravel.worker.data.counters import DataCounters
from caravel.worker.data.object_store import ObjectStore
from caravel.worker.scheduling.placement import Placer
from caravel.worker.scheduling.state import WorkerState
from tests.run_driver import build_plan

RUN_ID = "00" * 14
OWNER_ID = "owner:1/a"
ROOT_DATA = b"root" * 1000
ROOT_COPY = InputCopy(0, xxhash.xxh3_128_digest(ROOT_DATA), ROOT_DATA)
ROOT_KEY = RUN_ID, 0, ROOT_COPY.digest


def create_store(memory_limit=1 << 30):
    return ObjectStore(memory_limit, Mock(), Mock(), Mock(), DataCounters())


def create_registry(worker_count):
    registry = WorkerRegistry()
    for index in range(worker_count):
        registry.add_session(Mock(), Register(f"host:{index}/a", "worker", 8, "3.11"))
    return registry


def place_fan_out(task_count, measured_delay_s=0.0, peer_task_s=0.0, peer_count=100):
    """Return each `Delegate` of the root's holder, whose peers have 7 or 8 free slots."""
    state, host, store = WorkerState(OWNER_ID, 8, 1 << 30), Mock(get_time=float), create_store()
    state.start_delay_s = state.commit_latencies_s[0] = measured_delay_s
    store.add_bytes(ROOT_KEY, ROOT_DATA)
    runner = Mock(get_link_rate=lambda: 1e9, export_outputs=store.export_outputs)
    loads = [Load(f"host:{i}/a", 8, 1 << 30, [0.0] * 7 + [peer_task_s]) for i in range(peer_count)]
    profile = TaskProfile(0.3, 8, [InputSummary(0, OWNER_ID, len(ROOT_DATA), task_count)])
    handles = [TaskHandle(index + 1, 0) for index in range(task_count)]
    offer = Offer(RunSummary(RUN_ID, "user", 0, 1.0), handles, [profile], loads)
    Placer(state, host, runner).place_offer(offer)
    return [call.args[1] for call in host.send_to_store.call_args_list]


@pytest.mark.parametrize("peer_task_s", [0.0, 1.0])
def test_measured_delays_queue_tasks_at_the_owner_only_in_a_busy_pool(peer_task_s):
    [message] = place_fan_out(600, measured_delay_s=0.3, peer_task_s=peer_task_s)
    task_counts = {item.worker_id: len(item.tasks) for item in message.delegations}
    assert sum(task_counts.values()) == 600
    assert (task_counts[OWNER_ID] > 8) == bool(peer_task_s)


def test_only_a_wide_delegation_has_a_copy_of_its_root():
    assert place_fan_out(600)[0].input_copies == [ROOT_COPY]
    assert place_fan_out(100)[0].input_copies == []


@pytest.mark.parametrize("task_count", [1100, 5000, 20_000])
def test_parts_of_a_wide_fan_out_have_each_task_once_and_a_copy_of_its_root(task_count):
    messages = place_fan_out(task_count, peer_count=1000)
    assert 2 <= len(messages) <= 16
    assert all(message.input_copies == [ROOT_COPY] for message in messages)
    delegations = [item for message in messages for item in message.delegations]
    task_indices = [index for item in delegations for index, _ in item.tasks]
    assert sorted(task_indices) == list(range(1, task_count + 1))
    assert all(item.backlog.slot_count == len(item.tasks) for item in delegations)


def test_fan_out_on_a_busy_pool_is_one_message():
    assert len(place_fan_out(5000, peer_task_s=1.0, peer_count=1000)) == 1


def list_offered_worker_ids(user, task_count, is_busy=False):
    """Return the order in which a new shard lists the peers of one of 30 workers."""
    table, registry = RunTable(ApplyContext(lambda *_: True)), create_registry(30)
    for session in registry.sessions.values():
        session.load.slot_times_s[-1] = float(is_busy)
    table.add_run(RunHeader(RUN_ID, None, user, 0), build_plan([[]] * task_count))
    hints, handles = ShardHints(table, registry), table.list_unowned_handles(RUN_ID)
    offer = hints.build_offer(hints.get_run_hints(RUN_ID), handles, registry.sessions["host:0/a"])
    assert len(offer.loads) == 29
    return [load.worker_id for load in offer.loads]


def test_shards_list_idle_workers_in_one_order_for_a_users_wide_offer():
    worker_ids = list_offered_worker_ids("first", 121)
    assert list_offered_worker_ids("first", 121) == worker_ids
    assert list_offered_worker_ids("second", 121) != worker_ids


@pytest.mark.parametrize(("task_count", "is_busy"), [(120, False), (121, True)])
def test_shards_list_workers_in_their_own_order_for_other_offers(task_count, is_busy):
    arguments = "user", task_count, is_busy
    assert list_offered_worker_ids(*arguments) != list_offered_worker_ids(*arguments)


def test_exported_outputs_are_bounded_in_total():
    store = create_store()
    for index in range(3):
        store.add_bytes((RUN_ID, index, ROOT_COPY.digest), ROOT_DATA)
    copies = store.export_outputs(RUN_ID, [9, 0, 1, 2], 2 * len(ROOT_DATA) + 1)
    assert [copy.task_index for copy in copies] == [0, 1]


def test_copy_is_stored_only_if_it_matches_its_digest():
    store = create_store()
    assert not store.import_copy(RUN_ID, InputCopy(0, ROOT_COPY.digest, b"other"))
    assert store.get_object(ROOT_KEY) is None
    assert store.import_copy(RUN_ID, ROOT_COPY)
    assert store.get_object(ROOT_KEY).content == ROOT_DATA


def test_leader_sends_copies_only_to_a_recipient_whose_claim_won():
    registry, claims = create_registry(3), []
    sender, winner, loser = registry.sessions.values()
    delegations = [
        Delegation(session.load.worker_id, [(1, 0)], Backlog(1.0, 1, 1.0))
        for session in (winner, loser)
    ]
    relay = DelegationRelay(registry, claims.append, Mock())
    relay.relay_delegations(sender, Delegate(RUN_ID, delegations, input_copies=[ROOT_COPY]))
    for claim, specs in zip(claims, ([Mock()], []), strict=True):
        relay.handle_result(CommandResult(claim.request_id, specs, [], run_id=RUN_ID))
    winner.connection.send.assert_called_once_with(InputCopies(RUN_ID, [ROOT_COPY]))
    loser.connection.send.assert_not_called()
