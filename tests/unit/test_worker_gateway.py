"""What the leader tells workers about the cluster's size and their tasks' code."""

from unittest.mock import Mock

from caravel.protocol.plan import TaskTemplate
from caravel.protocol.worker_messages import CodeBlobs, CommandResult, Register
from caravel.store.leader.worker_gateway import WorkerGateway


def test_early_worker_learns_the_final_worker_count_once():
    gateway = WorkerGateway(Mock(table=Mock(runs={})), Mock(), list)
    connections = [Mock() for _ in range(50)]
    for index, connection in enumerate(connections):
        gateway.accept_connection(connection)
        connection.on_message(Register(f"host:{index}/a", f"worker-{index}", 8, "3.11"))
    gateway.handle_tick()
    gateway.handle_tick()
    assert [call.args[0].worker_count for call in connections[0].send.call_args_list] == [1, 50]


def test_inline_code_precedes_its_first_spec_on_each_connection():
    run = Mock(record=Mock(plan=Mock(inline_blobs={b"function": b"1", b"environment": b"2"})))
    gateway = WorkerGateway(Mock(table=Mock(runs={"run": run})), Mock(), list)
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
