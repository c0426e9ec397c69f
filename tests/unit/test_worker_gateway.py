"""What the leader tells workers about the cluster's size."""

from unittest.mock import Mock

from caravel.protocol.worker_messages import Register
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
