"""A leader leaves workers whose links are much slower than their peers' out of its samples."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from caravel.protocol.limits import GIB, MIB
from caravel.protocol.placement import Load, MoveRequest, TaskHandle
from caravel.protocol.worker_messages import CollectInputs, PeerLoads
from caravel.store.leader.worker_gateway import LINK_COMPARISON_TICK_COUNT, WorkerGateway
from caravel.transport.flow_control.link_meter import (
    MIN_RECENT_SAMPLE_COUNT,
    RECENT_SAMPLE_AGE_S,
    LinkMeter,
)
from caravel.worker.scheduling.loads import LoadReporter
from caravel.worker.scheduling.state import WorkerState
from tests.unit.test_peer_loads import URGENCY_KEY, build_full_load
from tests.unit.test_worker_gateway import RUN_ID, create_table, register_worker

FAST_RATE, SLOW_RATE = 600, 100
SLOW_ID, OWNER_ID = "host:0/a", "host:1/a"


class Cluster:
    """Every worker starts with full slots. By default, only `SLOW_ID` has a slow link."""

    def __init__(self, link_rates=(SLOW_RATE, *[FAST_RATE] * 9)):
        self.gateway = WorkerGateway(Mock(table=create_table()), Mock(), list)
        self.sessions, self.messages = self.gateway.registry.sessions, {}
        for index, link_rate in enumerate(link_rates):
            worker_id = f"host:{index}/a"
            self.messages[worker_id] = register_worker(self.gateway, worker_id)
            self.report_load(build_full_load(worker_id), link_rate)
        for _ in range(LINK_COMPARISON_TICK_COUNT):
            self.gateway.handle_tick()

    def report_load(self, load, link_rate):
        load.link_rate = link_rate
        self.sessions[load.worker_id].connection.on_message(load)

    def report_idle_load(self, link_rate, slot_count=8):
        self.report_load(Load(SLOW_ID, slot_count, GIB, [0.0] * slot_count), link_rate)

    def list_offered_peers(self):
        handles = [TaskHandle(0, 1)] * len(self.sessions)
        self.gateway.send_offer(self.sessions[OWNER_ID], RUN_ID, handles)
        return {load.worker_id for load in self.messages[OWNER_ID][-1].loads}


@pytest.mark.parametrize(
    ("link_rates", "expected_rates"),
    [
        pytest.param([SLOW_RATE] + [FAST_RATE] * 9, [SLOW_RATE], id="outlier"),
        pytest.param([SLOW_RATE] * 20, [], id="equal rates"),
        pytest.param(range(SLOW_RATE, 4 * SLOW_RATE, 10), [], id="wide range"),
        pytest.param([SLOW_RATE] * 19 + [100 * FAST_RATE], [], id="fast outlier"),
        pytest.param([0] + [FAST_RATE] * 19, [], id="no measurement"),
        pytest.param([SLOW_RATE] + [FAST_RATE] * 8 + [0] * 11, [], id="few measurements"),
        pytest.param([1, 2, 3, 4, 5] + [FAST_RATE] * 15, [1, 2], id="a tenth at most"),
    ],
)
def test_link_is_slow_only_relative_to_its_peers(link_rates, expected_rates):
    sessions = Cluster(link_rates).sessions.values()
    assert [item.load.link_rate for item in sessions if item.has_slow_link()] == expected_rates


@pytest.mark.parametrize("later_rate", [FAST_RATE, 0])
def test_offers_omit_a_slow_worker_until_its_rate_recovers_or_expires(later_rate):
    cluster = Cluster()
    cluster.report_idle_load(SLOW_RATE)
    assert cluster.list_offered_peers() == cluster.sessions.keys() - {SLOW_ID, OWNER_ID}
    cluster.report_idle_load(later_rate)
    assert SLOW_ID in cluster.list_offered_peers()


@pytest.mark.parametrize("link_rate", [SLOW_RATE, FAST_RATE])
def test_queued_tasks_do_not_move_to_a_slow_worker(link_rate):
    cluster, load = Cluster(), build_full_load(OWNER_ID)
    load.move_request = MoveRequest(URGENCY_KEY, 1, max_wait_s=20.0)
    cluster.report_idle_load(link_rate)
    cluster.report_load(load, FAST_RATE)
    cluster.report_idle_load(link_rate)
    assert (PeerLoads in map(type, cluster.messages[OWNER_ID])) == (link_rate == FAST_RATE)


def test_small_group_keeps_a_worker_whose_rate_falls_between_comparisons():
    cluster = Cluster([FAST_RATE] * 9)
    cluster.report_idle_load(SLOW_RATE)
    assert SLOW_ID in cluster.list_offered_peers()


def test_slow_worker_does_not_collect_a_wide_join():
    cluster = Cluster()
    joins = cluster.gateway.hints.get_run_hints(RUN_ID).joins
    joins.add_collector = Mock(return_value=[])
    for worker_id in SLOW_ID, OWNER_ID:
        cluster.sessions[worker_id].connection.on_message(CollectInputs(RUN_ID, 0))
    joins.add_collector.assert_called_once_with(0, OWNER_ID)


def test_slow_worker_is_offered_a_task_that_no_other_can_hold():
    cluster = Cluster()
    hints = cluster.gateway.hints.get_run_hints(RUN_ID)
    hints.run.templates[:] = [replace(item, cpu_count=16) for item in hints.run.templates]
    hints.has_resource_needs = True
    cluster.report_idle_load(SLOW_RATE, slot_count=16)
    assert SLOW_ID in cluster.list_offered_peers()


def add_rate_samples(meter, start_time, rate, sample_count):
    for index in range(sample_count):
        meter.record_state(start_time + index, is_busy=True)
        meter.delivered_size += rate
        meter.record_state(start_time + index + 1, is_busy=False)


def test_recent_rate_needs_several_samples_and_ignores_expired_ones():
    meter = LinkMeter()
    add_rate_samples(meter, 0, MIB, MIN_RECENT_SAMPLE_COUNT - 1)
    assert meter.get_recent_rate(10) == 0
    add_rate_samples(meter, 10, MIB, 30)
    assert meter.get_recent_rate(40) == MIB
    now = 40 + RECENT_SAMPLE_AGE_S
    assert meter.get_recent_rate(now) == 0
    add_rate_samples(meter, now, 6 * MIB, MIN_RECENT_SAMPLE_COUNT)
    assert meter.get_recent_rate(now + 10) == 6 * MIB


def test_reported_load_has_the_measured_link_rate():
    state, host = WorkerState(SLOW_ID, 8, GIB), Mock(get_time=lambda: 0.0)
    LoadReporter(state, host, Mock(get_recent_link_rate=lambda _: SLOW_RATE), Mock()).send_load(1)
    shard_index, load = host.send_to_store.call_args.args
    assert (shard_index, load.link_rate) == (1, SLOW_RATE)
