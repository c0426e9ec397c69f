"""What the leader tells workers about tasks and their code, and when it releases workers."""

from unittest.mock import Mock, call

import pytest

from caravel.graph.compiler import compile_keyed_graph
from caravel.protocol import limits
from caravel.protocol.lifetimes import NodeLifetime
from caravel.protocol.placement import Backlog, TaskHandle
from caravel.protocol.plan import TaskTemplate
from caravel.protocol.worker_messages import (
    ClaimTasks,
    CodeBlobs,
    CommandResult,
    FailAttempt,
    Heartbeat,
    HoldersSuspected,
    Offer,
    OutputsConsumed,
    Register,
)
from caravel.store.commands import ReleaseWorker
from caravel.store.leader.sessions import MAX_SAMPLED_SILENCE_TICK_COUNT
from caravel.store.leader.stalls import describe_stall
from caravel.store.leader.worker_gateway import (
    ACTIVE_SILENCE_TICK_COUNT,
    MAX_PENDING_RELEASE_COUNT,
    WorkerGateway,
)
from caravel.store.runs.context import ApplyContext
from caravel.store.runs.record import RunHeader
from caravel.store.runs.table import RunTable
from caravel.transport.framing import FrameError

RUN_ID = "00" * 14


def create_table():
    """Return a table with one run of two roots."""
    table = RunTable(ApplyContext(lambda *_: True))
    plan = compile_keyed_graph({"a": (max,), "b": (min,)}, ["a", "b"]).plan
    table.add_run(RunHeader(RUN_ID, None, "user", 0), plan)
    return table


def register_worker(gateway, worker_id, python_version="3.11"):
    """Return the list of the messages that the worker receives."""
    messages = []
    connection = Mock(send=messages.append, poll_transfer_progress=lambda: False)
    gateway.accept_connection(connection)
    connection.on_message(Register(worker_id, "worker", 8, python_version))
    return messages


@pytest.mark.parametrize(
    ("has_received_eof", "restarted_time", "expected_exits"),
    [(True, 1.0, [True]), (False, 1.0, [False, True]), (False, 2.0, [False])],
)
def test_exit_needs_an_end_of_file_or_a_restart(has_received_eof, restarted_time, expected_exits):
    table, commands = create_table(), []
    table.worker_ids.add("host:1/a")
    gateway = WorkerGateway(Mock(table=table), Mock(add_command=commands.append), list)
    lifetimes = NodeLifetime(1.0), NodeLifetime(restarted_time).add_restart(3.0, -9, 4.0)
    for worker_id, lifetime in zip(["host:1/a", "host:2/b"], lifetimes, strict=True):
        gateway.accept_connection(connection := Mock(has_received_eof=has_received_eof))
        connection.on_message(Register(worker_id, "worker", 8, "3.11", lifetime=lifetime))
        connection.on_close()
    assert commands == [ReleaseWorker("host:1/a", has_exited) for has_exited in expected_exits]


def test_inline_code_precedes_its_first_spec_on_each_connection():
    table = create_table()
    run, gateway = table.runs[RUN_ID], WorkerGateway(Mock(table=table), Mock(), list)
    run.record.plan.inline_blobs = {b"function": b"1", b"environment": b"2"}
    gateway.offers = Mock()
    results = []
    for environment_id in (None, b"environment", b"environment", b"stored"):
        spec = run.build_spec(0)
        spec.template = TaskTemplate("name", b"function", environment_id, 0, None, False)
        results.append(CommandResult(0, [spec], [], run_id=RUN_ID))
    for _ in range(2):
        messages = register_worker(gateway, "host:1/a")
        gateway.send_messages([("host:1/a", result) for result in results])
        assert messages[1:] == [
            CodeBlobs({b"function": b"1"}),
            results[0],
            CodeBlobs({b"environment": b"2"}),
            *results[1:],
        ]


def test_new_leader_assumes_the_previous_cluster_size_for_one_silence_timeout():
    table = create_table()
    table.worker_ids = {f"host:{index}/a" for index in range(50)}
    gateway = WorkerGateway(Mock(table=table), Mock(), list)
    register_worker(gateway, "host:1/a")
    assert gateway.registry.count_pool_slots(table.runs[RUN_ID].record) == 400
    for _ in range(ACTIVE_SILENCE_TICK_COUNT + 1):
        gateway.handle_tick()
    assert gateway.registry.count_pool_slots(table.runs[RUN_ID].record) == 8


def test_run_reaches_only_workers_of_its_python_version():
    table = create_table()
    record, gateway = table.runs[RUN_ID].record, WorkerGateway(Mock(table=table), Mock(), list)
    record.plan.python_version = "3.12"
    incompatible_messages = register_worker(gateway, "host:1/a", "3.11")
    assert "Python 3.12" in describe_stall(record, gateway.registry)
    messages = register_worker(gateway, "host:2/a", "3.12")
    assert (messages[-1].summary.run_id, messages[-1].loads) == (RUN_ID, [])
    register_worker(gateway, "host:3/a", "3.12")
    for _ in range(50):
        gateway.offers.offer_run(RUN_ID)
    assert [load.worker_id for load in messages[-1].loads] == ["host:3/a"]
    assert Offer not in map(type, incompatible_messages)


def test_releases_wait_for_returning_workers_and_are_bounded_until_they_apply():
    table = Mock(runs={}, worker_ids={f"host:{index}/a" for index in range(100)})
    table.is_participant = table.is_owner = lambda worker_id: False
    table.list_absent_owners.return_value = []
    batcher = Mock()
    gateway = WorkerGateway(Mock(table=table), batcher, list)
    for index in range(2 * ACTIVE_SILENCE_TICK_COUNT):
        gateway.accept_connection(connection := Mock())
        connection.on_message(Register(f"host:{index}/a", "worker", 8, "3.11"))
        gateway.handle_tick()
    assert batcher.add_command.call_count == 0
    for _ in range(ACTIVE_SILENCE_TICK_COUNT):
        gateway.handle_tick()
    assert batcher.add_command.call_count == MAX_PENDING_RELEASE_COUNT


def test_release_offers_only_the_handles_that_are_not_on_offer():
    table, handles = create_table(), [TaskHandle(0, 1)]
    table.list_unowned_handles = lambda _: handles
    gateway = WorkerGateway(Mock(table=table), Mock(), list)
    messages = register_worker(gateway, "host:1/a")
    handles.append(TaskHandle(1, 2))
    for worker_id in ("host:2/a", "host:3/a"):
        gateway.handle_releases([worker_id])
    assert [offer.handles for offer in messages[1:]] == [[handle] for handle in handles]


def start_busy_workers(worker_count):
    """Return a gateway whose workers all own tasks, and their sessions."""
    table = Mock(runs={}, worker_ids=set())
    gateway = WorkerGateway(Mock(table=table), Mock(), list)
    gateway.offers, table.runs[RUN_ID] = Mock(), Mock()
    for index in range(worker_count):
        register_worker(gateway, f"host:{index}/a")
    return gateway, list(gateway.registry.sessions.values())


def run_ticks(gateway, tick_count, intervals):
    """Each session in `intervals` sends a message whenever it has been silent for that long."""
    for _ in range(tick_count):
        gateway.handle_tick()
        for session, interval in intervals.items():
            if session.silent_tick_count >= interval:
                session.silent_tick_count = 0


def test_starved_workers_are_not_suspected_but_a_dead_one_among_them_is():
    gateway, (dead, *sessions) = start_busy_workers(300)
    run_ticks(gateway, 200, {session: 7 + index % 60 for index, session in enumerate(sessions)})
    assert [session for session in (dead, *sessions) if session.is_suspected] == [dead]


@pytest.mark.parametrize("lost_count", [1, 150])
def test_silence_timeout_is_short_again_after_congestion(lost_count):
    gateway, sessions = start_busy_workers(300)
    run_ticks(gateway, 100, dict.fromkeys(sessions, 18))
    run_ticks(gateway, 110, dict.fromkeys(sessions, 7) | {sessions[-1]: 18})
    run_ticks(gateway, ACTIVE_SILENCE_TICK_COUNT, dict.fromkeys(sessions[lost_count:], 7))
    assert [session for session in sessions if session.is_suspected] == sessions[:lost_count]


@pytest.mark.parametrize("is_owner", [False, True])
def test_silent_busy_worker_is_a_candidate_unless_it_owns_a_task_of_the_shard(is_owner):
    gateway, (busy, sender) = start_busy_workers(2)
    busy.load.slot_times_s = [1.0] * busy.load.slot_count
    ownership = gateway._state.table.runs[RUN_ID].ownership
    ownership.is_owner.return_value = ownership.is_participant.return_value = is_owner
    run_ticks(gateway, MAX_SAMPLED_SILENCE_TICK_COUNT, {sender: 1})
    assert bool(sender.list_peer_loads([busy])) != is_owner


@pytest.mark.parametrize("is_holder", [False, True])
def test_delegation_restarts_the_silence_timeout_unless_a_heartbeat_is_overdue(is_holder):
    gateway, (idle, sender) = start_busy_workers(2)
    ownership = gateway._state.table.runs[RUN_ID].ownership
    ownership.is_owner.return_value, ownership.is_participant.return_value = False, is_holder
    run_ticks(gateway, ACTIVE_SILENCE_TICK_COUNT - 5, {sender: 1})
    assert bool(sender.list_peer_loads([idle])) != is_holder
    idle.add_incoming_backlog(Backlog(1.0, 1, 1.0))
    ownership.is_owner.return_value = True
    run_ticks(gateway, 5, {sender: 1})
    assert idle.is_suspected == is_holder


def test_readers_learn_of_a_lost_holder_at_its_release():
    gateway, (reader, idle) = start_busy_workers(2)
    reader.connection, idle.connection = Mock(), Mock()
    gateway.hints = Mock(remove_worker=lambda _: [])
    reader.run_ids.add(RUN_ID)
    gateway.handle_releases(["host:9/a", idle.registration.worker_id])
    assert reader.connection.mock_calls == [
        call.defer_message(HoldersSuspected(["host:9/a"])),
        call.flush(),
    ]
    assert not idle.connection.mock_calls


@pytest.mark.parametrize(("stored_size", "is_deferred"), [(100, True), (900, False)])
def test_notice_of_consumed_outputs_waits_only_while_memory_is_free(stored_size, is_deferred):
    gateway, (holder,) = start_busy_workers(1)
    holder.connection, holder.load.memory_limit, holder.load.stored_size = Mock(), 1000, stored_size
    gateway.send_messages([(holder.registration.worker_id, notice := OutputsConsumed(RUN_ID, [0]))])
    expected_call = call.defer_message(notice) if is_deferred else call.send(notice)
    assert holder.connection.mock_calls == [expected_call]


@pytest.mark.parametrize(
    ("sender_id", "expected_names"),
    [("host:1/a", ["defer_message", "flush"]), ("host:2/a", ["send"])],
)
def test_heartbeat_reply_waits_for_its_own_command_but_not_past_a_tick(sender_id, expected_names):
    batcher = Mock(queued_commands=[ClaimTasks(sender_id, 0, RUN_ID, [])])
    gateway = WorkerGateway(Mock(table=RunTable(ApplyContext(Mock()))), batcher, list)
    gateway.accept_connection(connection := Mock())
    connection.on_message(Register("host:1/a", "worker", 8, "3.11"))
    connection.reset_mock()
    connection.on_message(Heartbeat([], 0, 0, 0))
    gateway.handle_tick()
    assert [name for name, *_ in connection.mock_calls] == expected_names


def test_worker_is_not_suspected_while_a_long_transfer_advances():
    gateway, (stalled, advancing) = start_busy_workers(2)
    advancing.connection.poll_transfer_progress = lambda: True
    run_ticks(gateway, 10 * ACTIVE_SILENCE_TICK_COUNT, {})
    assert (stalled.is_suspected, advancing.is_suspected) == (True, False)


def test_spec_above_the_frame_size_fails_its_run():
    table, batcher = create_table(), Mock()
    gateway = WorkerGateway(Mock(table=table), batcher, list)
    register_worker(gateway, "host:1/a")
    table.apply_command(ClaimTasks("host:1/a", 0, RUN_ID, [(0, 1)]))
    connection = gateway.registry.sessions["host:1/a"].connection
    assert connection.on_send_error(table.context.outbox[-1][1], FrameError("message_size=70"))
    (command,) = batcher.add_command.call_args.args
    assert type(command) is FailAttempt
    table.apply_command(command)
    assert "message_size=70" in table.context.finished_records[0].failure.failure.message


def test_result_has_handles_for_the_specs_beyond_its_size(monkeypatch):
    monkeypatch.setattr(limits, "MAX_RESULT_SIZE", 1)
    table = create_table()
    table.apply_command(ClaimTasks("host:1/a", 0, RUN_ID, [(0, 1), (1, 1)]))
    result = table.context.outbox[-1][1]
    assert (len(result.specs), len(result.handles)) == (1, 1)


@pytest.mark.parametrize("does_reconnect", [False, True])
def test_worker_that_has_reconnected_does_not_count_as_killed_by_its_task(does_reconnect):
    table, commands = create_table(), []
    record = table.runs[RUN_ID].record
    gateway = WorkerGateway(Mock(table=table), Mock(add_command=commands.append), list)
    for index in range(limits.MAX_ISOLATED_LOSS_COUNT):
        worker_id = f"host:{index}/a"
        gateway.accept_connection(connection := Mock(has_received_eof=False))
        connection.on_message(Register(worker_id, worker_id, 8, "3.11"))
        table.apply_command(ClaimTasks(worker_id, 1, RUN_ID, [(0, record.epochs[0])], True, True))
        connection.on_close()
        release = commands.pop()
        table.release_worker(release.worker_id, release.has_exited, release.returned_ids)
        if does_reconnect:
            register_worker(gateway, worker_id)
    assert record.status == ("running" if does_reconnect else "failed")
