"""A leader finds the workers that are much slower than their peers, and omits them from samples."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from caravel.protocol.limits import GIB
from caravel.protocol.placement import Load, MoveRequest, TaskHandle
from caravel.protocol.speeds import ProbeLink, SpeedReport, SpeedVerdict, WorkerSpeed
from caravel.protocol.worker_messages import PeerLoads
from caravel.store.leader.speed_comparison import MAX_PROBE_INTERVAL_S
from caravel.store.leader.waiting_workers import MAX_WAIT_FOR_FAST_WORKER_S
from caravel.store.leader.worker_gateway import TICK_INTERVAL_S, WorkerGateway
from tests.unit.test_peer_loads import URGENCY_KEY, build_full_load
from tests.unit.test_worker_gateway import RUN_ID, create_table, register_worker

FAST_RATE, SLOW_RATE = 600, 100
RATE_FIELDS = {"downlink": "receive_rate", "uplink": "send_rate"}


class Cluster:
    """Workers with full slots. They answer each probe with `link_rates`, by default a fast one."""

    def __init__(self, monkeypatch, worker_count, host_count=None, rate=FAST_RATE):
        self.now, self.link_rates, self.probes = 0.0, {}, []
        monkeypatch.setattr("time.monotonic", lambda: self.now)
        self.gateway = WorkerGateway(Mock(table=create_table()), Mock(), list)
        self.sessions, self.messages = [], []
        self.speeds = [WorkerSpeed(1.0, rate, rate) for _ in range(worker_count)]
        for index in range(worker_count):
            worker_id = f"host{index % (host_count or worker_count)}:{index}/a"
            self.messages.append(register_worker(self.gateway, worker_id))
            self.sessions.append(self.gateway.registry.sessions[worker_id])
            self.send_message(index, build_full_load(worker_id))
            self.report_speed(index)

    def send_message(self, index, message):
        self.sessions[index].connection.on_message(message)

    def report_speed(self, index, probed_direction=None, **changes):
        self.speeds[index] = replace(self.speeds[index], **changes)
        self.send_message(index, SpeedReport(replace(self.speeds[index]), probed_direction))

    def report_idle_load(self, index, is_slow, slot_count=8):
        worker_id = self.sessions[index].load.worker_id
        load = Load(worker_id, slot_count, GIB, [0.0] * slot_count, is_slow=is_slow)
        self.send_message(index, load)

    def run_for(self, duration_s):
        for _ in range(round(duration_s / TICK_INTERVAL_S)):
            self.now += TICK_INTERVAL_S
            self.gateway.handle_tick()
            for index, messages in enumerate(self.messages):
                self.sessions[index].silent_tick_count = 0
                while messages:
                    self._handle_message(index, messages.pop(0))

    def _handle_message(self, index, message):
        if type(message) is SpeedVerdict:
            self.speeds[index].slow_resources = message.slow_resources
            self.speeds[index].cpu_factor = message.cpu_factor
        elif type(message) is ProbeLink:
            self.probes.append((index, message))
            if rate := self.link_rates.get((index, message.direction), FAST_RATE):
                self.report_speed(
                    index, message.direction, **{RATE_FIELDS[message.direction]: rate}
                )

    def get_verdicts(self):
        return {i: x.slow_resources for i, x in enumerate(self.speeds) if x.slow_resources}

    def is_offered(self, index):
        self.gateway.send_offer(self.sessions[-1], RUN_ID, [TaskHandle(0, 1)] * len(self.sessions))
        return self.sessions[index].load in self.messages[-1][-1].loads


@pytest.fixture
def create_cluster(monkeypatch):
    return lambda *arguments, **options: Cluster(monkeypatch, *arguments, **options)


@pytest.mark.parametrize(
    ("cpu_speeds", "expected_indices"),
    [
        pytest.param([0.5, 1, 1], {0}, id="outlier"),
        pytest.param([0.1, 1], set(), id="two workers"),
        pytest.param([0.7] + [1] * 19, set(), id="small difference"),
        pytest.param([0.3] * 19 + [1], set(), id="fast outlier"),
        pytest.param([0.17] + [0.3] * 19, set(), id="saturated machine"),
        pytest.param([0.5, 0.1, 0.4, 0.2, 0.3] + [1] * 35, {1, 3}, id="a twentieth at most"),
    ],
)
def test_cpu_is_slow_only_relative_to_its_peers(create_cluster, cpu_speeds, expected_indices):
    cluster = create_cluster(len(cpu_speeds))
    for index, cpu_speed in enumerate(cpu_speeds):
        cluster.report_speed(index, cpu_speed=cpu_speed)
    cluster.run_for(1)
    assert cluster.get_verdicts() == dict.fromkeys(expected_indices, ("cpu",))
    for index, speed in enumerate(cluster.speeds):
        assert speed.cpu_factor == (1 / speed.cpu_speed if index in expected_indices else 1)


def test_first_report_of_a_common_slowdown_is_no_outlier(create_cluster):
    cluster = create_cluster(7)
    for index in range(7):
        cluster.report_speed(index, cpu_speed=0.3)
        cluster.run_for(0.1)
        assert not cluster.get_verdicts()


def test_recovery_needs_a_margin_and_time(create_cluster):
    cluster = create_cluster(5)
    for cpu_speed, duration_s, is_slow in (0.5, 1, 1), (0.75, 9, 1), (0.9, 1, 1), (0.9, 2, 0):
        cluster.report_speed(0, cpu_speed=cpu_speed)
        cluster.run_for(duration_s)
        assert len(cluster.get_verdicts()) == is_slow


def test_only_a_much_slower_worker_replaces_one_at_the_limit(create_cluster):
    cluster = create_cluster(10)
    for index, cpu_speed, expected_index in (0, 0.5, 0), (1, 0.35, 0), (1, 0.2, 1):
        cluster.report_speed(index, cpu_speed=cpu_speed)
        cluster.run_for(1)
        assert list(cluster.get_verdicts()) == [expected_index]


def test_worker_is_not_slow_once_its_fast_peers_have_left(create_cluster):
    cluster = create_cluster(4)
    cluster.report_speed(0, cpu_speed=0.2)
    cluster.run_for(1)
    assert cluster.get_verdicts()
    for session in cluster.sessions[2:]:
        session.connection.on_close()
    cluster.run_for(0.2)
    assert not cluster.get_verdicts()


@pytest.mark.parametrize("direction", RATE_FIELDS)
@pytest.mark.parametrize("probed_rate", [SLOW_RATE, FAST_RATE, None], ids=str)
def test_low_link_rate_counts_only_if_a_probe_confirms_it(create_cluster, direction, probed_rate):
    cluster = create_cluster(10)
    cluster.link_rates[0, direction] = probed_rate
    cluster.report_speed(0, **{RATE_FIELDS[direction]: SLOW_RATE})
    cluster.run_for(1)
    assert cluster.get_verdicts() == ({0: (direction,)} if probed_rate == SLOW_RATE else {})
    [(index, probe)] = cluster.probes
    assert (index, probe.direction, len(set(probe.peer_ids))) == (0, direction, 4)


def test_probes_back_off_and_find_the_recovery_of_an_idle_link(create_cluster):
    cluster = create_cluster(10)
    cluster.link_rates[0, "uplink"] = SLOW_RATE
    cluster.report_speed(0, send_rate=SLOW_RATE)
    cluster.run_for(10 * MAX_PROBE_INTERVAL_S)
    assert cluster.get_verdicts() and len(cluster.probes) <= 12
    cluster.link_rates.clear()
    cluster.run_for(MAX_PROBE_INTERVAL_S + 3)
    assert not cluster.get_verdicts()
    cluster.probes.clear()
    cluster.run_for(10 * MAX_PROBE_INTERVAL_S)
    assert not cluster.probes


def test_unmeasured_links_are_probed_only_until_there_is_a_median(create_cluster):
    cluster = create_cluster(40, rate=0)
    cluster.run_for(5)
    assert not cluster.probes
    cluster.link_rates[0, "uplink"] = SLOW_RATE
    cluster.report_speed(0, send_rate=SLOW_RATE)
    cluster.run_for(5)
    assert cluster.get_verdicts() == {0: ("uplink",)}
    assert len({index for index, _ in cluster.probes}) == 8


@pytest.mark.parametrize("host_count", [1, 2])
def test_link_is_never_slow_without_two_other_hosts(create_cluster, host_count):
    cluster = create_cluster(10, host_count)
    cluster.report_speed(0, receive_rate=SLOW_RATE)
    cluster.run_for(5)
    assert not cluster.probes and not cluster.get_verdicts()


def test_new_leader_keeps_a_verdict_that_still_holds(create_cluster):
    cluster = create_cluster(40)
    comparison = cluster.gateway.speeds = type(cluster.gateway.speeds)()
    cluster.speeds[0] = WorkerSpeed(1.0, FAST_RATE, SLOW_RATE, slow_resources=("uplink",))
    cluster.speeds[1] = WorkerSpeed(1.0, FAST_RATE, FAST_RATE, slow_resources=("cpu",))
    cluster.link_rates[0, "uplink"] = None
    for session, speed in zip(cluster.sessions, cluster.speeds, strict=True):
        comparison.handle_report(session, SpeedReport(replace(speed)))
    cluster.run_for(5)
    assert cluster.get_verdicts() == {0: ("uplink",)}


def test_offers_omit_a_slow_worker_until_it_recovers(create_cluster):
    cluster = create_cluster(10)
    for is_slow in True, False:
        cluster.report_idle_load(0, is_slow)
        assert cluster.is_offered(0) != is_slow


@pytest.mark.parametrize("is_slow", [True, False])
@pytest.mark.parametrize("is_long_wait", [True, False])
def test_queued_tasks_move_to_a_slow_worker_only_from_a_long_wait(
    create_cluster, is_slow, is_long_wait
):
    cluster = create_cluster(10)
    load = build_full_load(cluster.sessions[1].load.worker_id)
    load.move_request = MoveRequest(URGENCY_KEY, 1, MAX_WAIT_FOR_FAST_WORKER_S + is_long_wait)
    cluster.report_idle_load(0, is_slow)
    cluster.send_message(1, load)
    cluster.report_idle_load(0, is_slow)
    assert (PeerLoads in map(type, cluster.messages[1])) == (is_long_wait or not is_slow)


def test_slow_worker_is_offered_a_task_that_no_other_can_hold(create_cluster):
    cluster = create_cluster(10)
    hints = cluster.gateway.hints.get_run_hints(RUN_ID)
    hints.run.templates[:] = [replace(item, cpu_count=16) for item in hints.run.templates]
    hints.has_resource_needs = True
    cluster.report_idle_load(0, is_slow=True, slot_count=16)
    assert cluster.is_offered(0)
