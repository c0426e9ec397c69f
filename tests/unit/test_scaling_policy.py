"""The autoscaler's policy, against a model of a pool on a fake clock."""

import dataclasses
import itertools
import random

import pytest

from caravel.cluster.autoscaling.policy import (
    Observation,
    ScalingSettings,
    ScalingState,
    plan_scaling,
)
from caravel.protocol.client_messages import PoolInfo, PoolReport, PoolWorker
from caravel.protocol.errors import InvalidArgumentError
from caravel.protocol.lifetimes import NodeLifetime

SETTINGS = ScalingSettings(0, 10, scale_up_delay_s=2, scale_down_delay_s=30, start_timeout_s=60)


class ModelPool:
    """A started worker connects after `boot_s`. The oldest workers hold the tasks."""

    def __init__(self, boot_s=3, **settings):
        self.settings, self.state = dataclasses.replace(SETTINGS, **settings), ScalingState()
        self.time, self.boot_s = 0, boot_s
        self.workers, self.boot_times = {}, []
        self.start_times, self.drain_times = [], []
        self.is_command_failing, self.failed_count = False, 0
        self.has_lease, self.election_time = True, -100
        self.worker_indices = itertools.count()

    def add_worker(self, restart_count=0):
        name = f"worker-{next(self.worker_indices)}"
        self.workers[name] = NodeLifetime(self.time, restart_count)

    def advance(self, duration_s, demand, ready_count=None, busy_count=None, is_complete=True):
        for _ in range(duration_s):
            self.time += 1
            while self.boot_times and self.boot_times[0] <= self.time:
                del self.boot_times[0]
                self.add_worker()
            workers = [
                PoolWorker(name, index >= (busy_count or demand), False, lifetime)
                for index, (name, lifetime) in enumerate(self.workers.items())
            ]
            info = PoolInfo("pool", ready_count=ready_count or demand, required_worker_count=demand)
            report = PoolReport(info, workers, self.has_lease, self.time - self.election_time)
            observation = Observation(self.time, [report], is_complete, self.failed_count)
            self.state, decision = plan_scaling(self.settings, self.state, observation)
            self.start_times += [self.time] * decision.start_count
            self.failed_count = decision.start_count * self.is_command_failing
            if not self.is_command_failing:
                self.boot_times += [self.time + self.boot_s] * decision.start_count
            for name in decision.drained_ids:
                del self.workers[name]
                self.drain_times.append(self.time)
        return len(self.workers)


def test_pool_goes_from_zero_to_its_limit_and_back_twice():
    pool = ModelPool()
    for _ in range(2):
        assert pool.advance(100, demand=0) == 0
        first_time = pool.time + 1
        assert pool.advance(20, demand=25) == 10
        assert pool.start_times[-10:] == [first_time] + [first_time + 2] * 9
        assert pool.advance(30, demand=0) == 10
        assert pool.advance(1, demand=0) == 0


def test_minimum_is_started_kept_and_replaced():
    pool = ModelPool(min_worker_count=3)
    assert pool.advance(100, demand=0) == 3
    pool.workers.popitem()
    assert pool.advance(100, demand=0) == 3
    assert (len(pool.start_times), pool.drain_times) == (4, [])


def test_short_burst_starts_no_worker():
    pool = ModelPool()
    assert pool.advance(20, demand=2) == 2
    pool.advance(2, demand=10)
    assert pool.advance(20, demand=2) == len(pool.start_times) == 2


@pytest.mark.parametrize("period_s", [6, 17, 30])
def test_recurring_load_does_not_oscillate(period_s):
    pool = ModelPool()
    for _ in range(20):
        pool.advance(5, demand=8)
        pool.advance(period_s - 5, demand=0)
    assert (len(pool.start_times), pool.drain_times) == (8, [])


@pytest.mark.parametrize("seed", range(10))
def test_random_load_keeps_the_limits_and_the_delay_after_a_start(seed):
    generator = random.Random(seed)
    pool = ModelPool(boot_s=generator.randint(1, 50), min_worker_count=generator.randint(0, 2))
    for _ in range(60):
        demand = int(generator.expovariate(0.25))
        assert pool.advance(generator.randint(1, 40), demand) + len(pool.boot_times) <= 10
    assert pool.drain_times
    assert pool.advance(200, demand=0) == pool.settings.min_worker_count
    for start_time, drain_time in itertools.product(pool.start_times, pool.drain_times):
        assert not 0 <= drain_time - start_time <= 30


def test_slow_command_is_not_repeated():
    pool = ModelPool(boot_s=55)
    assert pool.advance(100, demand=6) == len(pool.start_times) == 6


def test_command_without_a_worker_is_repeated_alone_after_the_timeout():
    pool = ModelPool(boot_s=10**6)
    pool.advance(300, demand=6)
    assert [time for time in pool.start_times if time > 10] == [67, 132, 201, 278]


def test_failing_command_backs_off_and_recovers():
    pool = ModelPool()
    pool.is_command_failing = True
    pool.advance(600, demand=10)
    delays_s = [later - earlier for earlier, later in itertools.pairwise(pool.start_times)]
    assert delays_s == [2, 3, 5, 9, 17, 33, *[61] * 8]
    pool.is_command_failing = False
    assert pool.advance(70, demand=10) == 10


def test_exit_of_a_connected_worker_does_not_delay_its_replacement():
    pool = ModelPool()
    pool.advance(20, demand=4)
    pool.workers.clear()
    pool.failed_count = 4
    assert pool.advance(6, demand=4) == 4


def test_restarted_and_reconnected_workers_do_not_end_a_pending_start():
    pool = ModelPool(boot_s=40)
    pool.add_worker()
    pool.advance(10, demand=4)
    worker = pool.workers.popitem()
    pool.advance(1, demand=3)
    pool.workers.update([worker])
    pool.advance(5, demand=4)
    pool.workers.clear()
    pool.add_worker(restart_count=1)
    assert pool.advance(60, demand=4) == 4
    assert len(pool.start_times) == 3


def test_tasks_that_need_no_further_worker_keep_exactly_one():
    pool = ModelPool()
    assert pool.advance(300, demand=0, ready_count=5000) == 1
    assert (len(pool.start_times), pool.drain_times) == (1, [])


def test_only_idle_workers_are_drained():
    pool = ModelPool()
    pool.advance(20, demand=8)
    assert pool.advance(100, demand=1, busy_count=5) == 5
    assert list(pool.workers) == [f"worker-{index}" for index in range(5)]


def test_workers_above_the_limit_are_drained_without_the_delay():
    pool = ModelPool()
    for _ in range(14):
        pool.add_worker()
    assert pool.advance(1, demand=0) == 10


def test_unavailable_shard_stops_drains_but_not_starts():
    pool = ModelPool()
    assert pool.advance(20, demand=5, is_complete=False) == 5
    assert pool.advance(100, demand=0, is_complete=False) == 5
    assert pool.advance(30, demand=0) == 5
    assert pool.advance(1, demand=0) == 0


def test_restart_or_outage_restarts_the_delay():
    pool = ModelPool()
    pool.advance(20, demand=5)
    pool.state = ScalingState()
    assert pool.advance(25, demand=0) == 5
    pool.time += 1000
    assert pool.advance(31, demand=0) == 5
    assert pool.advance(1, demand=0) == 0


@pytest.mark.parametrize("do_workers_return", [True, False])
def test_new_leader_has_time_to_see_the_workers(do_workers_return):
    pool = ModelPool(min_worker_count=4)
    pool.advance(20, demand=0)
    workers, pool.workers, pool.election_time = pool.workers, {}, pool.time + 0.5
    pool.advance(12, demand=0)
    assert len(pool.start_times) == 4
    pool.workers = workers if do_workers_return else {}
    assert pool.advance(20, demand=0) == 4
    assert len(pool.start_times) == (4 if do_workers_return else 8)


def test_autoscaler_without_the_lease_does_nothing():
    pool = ModelPool()
    pool.has_lease = False
    pool.add_worker()
    assert pool.advance(50, demand=5) == pool.advance(50, demand=0) == 1
    pool.has_lease = True
    assert pool.advance(1, demand=0) == 0


def test_shards_add_their_demand_and_each_keeps_its_workers():
    def build_report(busy_name):
        workers = [PoolWorker(name, name != busy_name, False, NodeLifetime()) for name in "abc"]
        return PoolReport(PoolInfo("pool", required_worker_count=0.1), workers, True, 100)

    settings, state = dataclasses.replace(SETTINGS, scale_down_delay_s=0), ScalingState()
    for time in (1, 2):
        observation = Observation(time, list(map(build_report, "bcbcbcbcbc")))
        state, decision = plan_scaling(settings, state, observation)
    assert (decision.target_count, decision.drained_ids) == (1, ("a",))


@pytest.mark.parametrize("change", [{"min_worker_count": 11}, {"start_timeout_s": float("nan")}])
def test_invalid_settings_are_refused(change):
    with pytest.raises(InvalidArgumentError):
        dataclasses.replace(SETTINGS, **change)
