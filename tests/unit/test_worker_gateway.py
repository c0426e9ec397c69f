"""What the leader tells workers about the cluster's size and their tasks' code."""

from unittest.mock import Mock

from caravel.protocol.plan import TaskTemplate
from caravel.protocol.worker_messages import CodeBlobs, CommandResult, Delegate, Register
from caravel.store.leader.stalls import describe_stall
from caravel.store.leader.worker_gateway import (
    ACTIVE_SILENCE_TICK_COUNT,
    MAX_PENDING_RELEASE_COUNT,
    WorkerGateway,
)


def test_early_worker_learns_the_final_worker_count_once():
    gateway = WorkerGateway(Mock(table=Mock(runs={}, worker_ids=set())), Mock(), list)
    connections = [Mock() for _ in range(50)]
    for index, connection in enumerate(connections):
        gateway.accept_connection(connection)
        connection.on_message(Register(f"host:{index}/a", f"worker-{index}", 8, "3.11"))
    gateway.handle_tick()
    gateway.handle_tick()
    assert [call.args[0].worker_count for call in connections[0].send.call_args_list] == [1, 50]


def test_inline_code_precedes_its_first_spec_on_each_connection():
    run = Mock(record=Mock(plan=Mock(inline_blobs={b"function": b"1", b"environment": b"2"})))
    gateway = WorkerGateway(Mock(table=Mock(runs={"run": run}, worker_ids=set())), Mock(), list)
    gateway.offers = Mock()
    results = []
    for environment_id in (None, b"environment", b"environment", b"stored"):
        template = TaskTemplate("name", b"function", environment_id, 0, None, False)
        results.append(CommandResult(0, [Mock(run_id="run", template=template)], []))
    for connection in (Mock(), Mock()):
        gateway.accept_connection(connection)
        connection.on_message(Register("host:1/a", "worker", 8, "3.11"))
        gateway.send_messages([("host:1/a", result) for result in results])
        assert [call.args[0] for call in connection.send.call_args_list[1:]] == [
            CodeBlobs({b"function": b"1"}),
            results[0],
            CodeBlobs({b"environment": b"2"}),
            *results[1:],
        ]


def test_new_leader_assumes_the_previous_cluster_size_for_one_silence_timeout():
    worker_ids = {f"host:{index}/a" for index in range(50)}
    table = Mock(runs={}, worker_ids=worker_ids)
    table.is_participant = table.is_owner = lambda worker_id: False
    gateway, connection = WorkerGateway(Mock(table=table), Mock(), list), Mock()
    assert gateway.registry.estimate_slot_count() == 50
    gateway.accept_connection(connection)
    connection.on_message(Register("host:1/a", "worker", 8, "3.11"))
    assert gateway.registry.estimate_slot_count() == 400
    for _ in range(ACTIVE_SILENCE_TICK_COUNT + 1):
        gateway.handle_tick()
    assert gateway.registry.estimate_slot_count() == 8
    assert [call.args[0].worker_count for call in connection.send.call_args_list] == [50, 1]


def test_run_reaches_only_workers_of_its_python_version():
    record = Mock(plan=Mock(python_version="3.12"))
    table = Mock(
        runs={"run": Mock(record=record)},
        list_unowned_tickets=lambda _: [(0.0, 0, 1)],
        worker_ids=set(),
    )
    gateway = WorkerGateway(Mock(table=table), Mock(), list)

    def register_worker(worker_id, python_version):
        messages = []
        connection = Mock(send=messages.append)
        gateway.accept_connection(connection)
        connection.on_message(Register(worker_id, "worker", 8, python_version))
        return messages

    incompatible_messages = register_worker("host:1/a", "3.11")
    assert "Python 3.12" in describe_stall(record, gateway.registry)
    membership, offer = register_worker("host:2/a", "3.12")
    assert (membership.peer_ids, membership.worker_count, offer.run_id) == ([], 1, "run")
    assert register_worker("host:3/a", "3.12")[0].peer_ids == ["host:2/a"]
    for _ in range(50):
        gateway.offers.offer_all_runs()
    assert Delegate not in map(type, incompatible_messages)


def test_releases_wait_for_returning_workers_and_are_bounded_until_they_apply():
    table = Mock(runs={}, worker_ids={f"host:{index}/a" for index in range(100)})
    table.is_participant = table.is_owner = lambda worker_id: False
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


def test_release_offers_only_the_tickets_that_are_not_on_offer():
    tickets = [(0.0, 0, 1)]
    table = Mock(runs={"run": Mock()}, worker_ids=set(), list_unowned_tickets=lambda _: tickets)
    gateway, connection = WorkerGateway(Mock(table=table), Mock(), list), Mock()
    gateway.registry.get_compatible_ids = lambda plan: ["host:1/a"]
    gateway.accept_connection(connection)
    connection.on_message(Register("host:1/a", "worker", 8, "3.11"))
    tickets.append((0.0, 1, 2))
    for worker_id in ("host:2/a", "host:3/a"):
        gateway.handle_releases([worker_id])
    offers = [call.args[0] for call in connection.send.call_args_list[1:]]
    assert offers == [Delegate("run", [ticket]) for ticket in tickets]
