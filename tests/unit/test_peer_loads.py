"""Which peers a leader describes to a worker that places or moves tasks."""

from unittest.mock import Mock

import pytest

from caravel.protocol.limits import GIB
from caravel.protocol.placement import Backlog, Load, MoveRequest, TaskHandle
from caravel.protocol.worker_messages import PeerLoads
from caravel.store.leader.worker_gateway import WorkerGateway
from tests.unit.test_worker_gateway import RUN_ID, create_table, register_worker

URGENCY_KEY = 1.0
WORKER_IDS = [f"host:{index}/a" for index in range(8)]


def build_full_load(worker_id, queued_key=URGENCY_KEY):
    return Load(worker_id, 8, GIB, [30.0] * 8, [Backlog(queued_key, 8, 240.0)])


class Cluster:
    """Every worker starts with full slots and a queue."""

    def __init__(self):
        self.table = create_table()
        self.gateway = WorkerGateway(Mock(table=self.table), Mock(), list)
        self.messages = {name: register_worker(self.gateway, name) for name in WORKER_IDS}
        for worker_id in WORKER_IDS:
            self.report_load(build_full_load(worker_id))

    def report_load(self, load):
        self.gateway.registry.sessions[load.worker_id].connection.on_message(load)

    def request_move(self, worker_id, urgency_key=URGENCY_KEY):
        load = build_full_load(worker_id, urgency_key)
        load.move_request = MoveRequest(urgency_key, 1, max_wait_s=20.0)
        self.report_load(load)

    def list_answers(self):
        """Return the recipient and the peer of each load that was sent for a request."""
        return [
            (worker_id, load.worker_id)
            for worker_id, messages in self.messages.items()
            for message in messages
            if type(message) is PeerLoads
            for load in message.loads
        ]


def test_overload_causes_no_message():
    cluster = Cluster()
    for worker_id in 3 * WORKER_IDS:
        cluster.request_move(worker_id)
        cluster.gateway.handle_tick()
    assert cluster.list_answers() == []


def test_spare_slot_goes_once_to_the_most_urgent_request():
    cluster, (later, urgent, peer, *_) = Cluster(), WORKER_IDS
    cluster.request_move(later)
    cluster.request_move(urgent, URGENCY_KEY - 1)
    cluster.report_load(Load(peer, 8, GIB, [0.0] + [30.0] * 7))
    cluster.request_move(later)
    assert cluster.list_answers() == [(urgent, peer)]


def test_later_report_withdraws_a_request():
    cluster, (worker_id, peer, *_) = Cluster(), WORKER_IDS
    cluster.request_move(worker_id)
    cluster.report_load(build_full_load(worker_id))
    cluster.report_load(Load(peer, 8, GIB, [0.0] * 8))
    assert cluster.list_answers() == []


@pytest.mark.parametrize(("reservations_s", "expected_count"), [([], 0), ([10.0], 1)])
def test_free_slot_of_a_peer_with_a_queue_counts_only_if_it_is_reserved(
    reservations_s, expected_count
):
    cluster, (worker_id, peer, *_) = Cluster(), WORKER_IDS
    cluster.request_move(worker_id)
    load = build_full_load(peer, URGENCY_KEY + 5)
    load.slot_times_s[0], load.reservations_s = 0.0, reservations_s
    cluster.report_load(load)
    assert cluster.list_answers() == [(worker_id, peer)] * expected_count


@pytest.mark.parametrize("worker_id", WORKER_IDS[1:])
def test_offer_lists_first_a_worker_that_has_run_the_function(worker_id):
    cluster = Cluster()
    sessions = cluster.gateway.registry.sessions
    sessions[worker_id].send_code(cluster.table.runs[RUN_ID].get_template(0), {})
    cluster.gateway.send_offer(sessions[WORKER_IDS[0]], RUN_ID, [TaskHandle(0, 1)])
    assert cluster.messages[WORKER_IDS[0]][-1].loads[0].worker_id == worker_id
