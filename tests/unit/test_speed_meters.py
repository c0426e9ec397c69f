"""What a worker's meters count as slowness, on fake clocks and kernel files."""

import os
import random
from types import SimpleNamespace

import pytest

from caravel.protocol.limits import MIB
from caravel.transport.flow_control.link_meter import LinkMeter
from caravel.worker.speeds.cpu import PROBE_DURATION_S, CoreTimes, CpuMeter
from caravel.worker.speeds.stalls import StallTimer
from tests.simulation.environment import Clock

SAMPLE_S, CORE_COUNT = 0.7, 4


class Machine:
    """The kernel's files of a machine. A worker may use all its cores but the last one."""

    def __init__(self, root, monkeypatch, slot_count=CORE_COUNT):
        monkeypatch.setattr(os, "sched_getaffinity", lambda _: set(range(CORE_COUNT)))
        self.root, self.times, self.stalled_share = root, CoreTimes(), 0.0
        (root / "proc/self").mkdir(parents=True)
        (root / "proc/self/cgroup").write_text("0::/\n")
        (root / "sys/fs/cgroup").mkdir(parents=True)
        (root / "proc/stat").touch()
        self.clock, self.is_busy = Clock(0), True
        clock = SimpleNamespace(
            get_time=lambda: self.clock.now,
            call_later=lambda delay_s, callback: self.clock.call_later(delay_s + 0.001, callback),
        )
        self.meter = CpuMeter(
            clock, slot_count, lambda: self.stalled_share, lambda: self.is_busy, root
        )
        self.measure_speed(1)

    def measure_speed(self, sample_count=2, is_slow=False, **percentages):
        """Each core spends `percentages` of the samples in those states, and idles otherwise."""
        step = CoreTimes(**percentages, idle=100 - sum(percentages.values()))
        for _ in range(sample_count):
            self.times = CoreTimes(*map(sum, zip(self.times, step, strict=True)))
            rows = [f"cpu  {' '.join(str(5 * count) for count in self.times)} 0 0"]
            rows += [f"cpu{i} {' '.join(map(str, self.times))} 0 0" for i in range(CORE_COUNT)]
            rows += [f"cpu{CORE_COUNT} {1000 * sum(self.times)} 0 0 0 0 0 0 0 0 0", "intr 1 2"]
            (self.root / "proc/stat").write_text("\n".join(rows))
            speed, self.limit = self.meter.measure_speed(is_slow)
            self.clock.run_for(SAMPLE_S)
        return speed


@pytest.mark.parametrize(
    ("percentages", "slot_count", "expected_speed"),
    [
        pytest.param({}, 4, 1, id="idle"),
        pytest.param({"nice": 70, "system": 20, "softirq": 10}, 8, 1, id="dense tiles"),
        pytest.param({"user": 5, "nice": 5, "softirq": 90}, 4, 0.95, id="busy link"),
        pytest.param({"nice": 5, "iowait": 90}, 4, 1, id="tasks that wait for I/O"),
        pytest.param({"nice": 40, "steal": 60}, 4, 0.4, id="steal time"),
        pytest.param({"nice": 10, "steal": 10}, 4, 0.9, id="steal time of waiting tasks"),
        pytest.param({"nice": 10, "steal": 15}, 1, 0.4, id="steal time of one busy slot"),
        pytest.param({"user": 60, "nice": 10}, 4, 1, id="neighbor beside idle cores"),
        pytest.param({"user": 60, "nice": 40}, 8, 0.4, id="neighbor of a busy worker"),
        pytest.param({"user": 60, "nice": 25}, 4, 0.7, id="neighbor beside few idle cores"),
        pytest.param({"user": 100}, 4, 0.3, id="neighbor on all cores"),
        pytest.param({"user": 50, "nice": 50}, 2, 1, id="neighbor that leaves a core per slot"),
    ],
)
def test_cpu_speed_follows_the_kernel_counters(
    tmp_path, monkeypatch, percentages, slot_count, expected_speed
):
    machine = Machine(tmp_path, monkeypatch, slot_count)
    assert machine.measure_speed(**percentages) == pytest.approx(expected_speed)
    assert machine.measure_speed() == 1


def test_slow_worker_keeps_its_loss_while_its_spin_is_stolen_from(tmp_path, monkeypatch):
    machine = Machine(tmp_path, monkeypatch)
    machine.measure_speed(nice=40, steal=60)
    assert machine.measure_speed(10, is_slow=True, nice=1, steal=2) < 0.5
    assert machine.limit == "steal time"
    assert machine.measure_speed(5, is_slow=True, nice=3) == 1


def test_malformed_counters_keep_the_last_speed(tmp_path, monkeypatch):
    machine = Machine(tmp_path, monkeypatch)
    machine.measure_speed(nice=40, steal=60)
    (tmp_path / "proc/stat").write_text("cpu  1\nctxt 5\n")
    assert machine.meter.measure_speed(False) == (pytest.approx(0.4), "steal time")


def test_neighbor_still_counts_once_the_tasks_have_left(tmp_path, monkeypatch):
    machine = Machine(tmp_path, monkeypatch)
    machine.measure_speed(user=50, nice=50)
    assert machine.measure_speed(20, user=50) < 0.65 and machine.limit == "other processes"
    assert (machine.measure_speed(60, user=50), machine.limit) == (1, None)
    machine.measure_speed(user=50, nice=50)
    machine.measure_speed()
    assert machine.measure_speed(user=50) == 1


def test_cpu_speed_follows_the_quota(tmp_path, monkeypatch):
    machine = Machine(tmp_path, monkeypatch, slot_count=2)
    for quota, expected_speed in (50_000, 0.25), (200_000, 1), (150_000, 0.75), ("max", 1):
        (tmp_path / "sys/fs/cgroup/cpu.max").write_text(f"{quota} 100000\n")
        assert machine.measure_speed() == expected_speed


def test_one_pause_does_not_count_but_repeated_stalls_do(tmp_path, monkeypatch):
    machine = Machine(tmp_path, monkeypatch)
    machine.stalled_share = 0.75
    assert [machine.measure_speed(1), machine.measure_speed(1)] == [1, 0.25]


def test_idle_worker_reads_its_quota_rarely_and_survives_an_error(tmp_path, monkeypatch):
    machine = Machine(tmp_path, monkeypatch)
    machine.is_busy = False
    (tmp_path / "sys/fs/cgroup/cpu.max").write_text("200000 100000\n")
    assert [machine.measure_speed(5), machine.measure_speed(10)] == [1, 0.5]
    (tmp_path / "proc/self/cgroup").unlink()
    assert machine.measure_speed(15) == 0.5


def test_worker_with_all_cores_reads_their_total(tmp_path, monkeypatch):
    machine = Machine(tmp_path, monkeypatch)
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: set(range(CORE_COUNT + 1)))
    assert machine.measure_speed(3, nice=40, steal=60) == pytest.approx(0.4)


@pytest.mark.parametrize("is_slow", [False, True])
@pytest.mark.parametrize("cause", ["steal", "user"])
def test_only_a_worker_that_is_slow_from_steal_time_spins(tmp_path, monkeypatch, is_slow, cause):
    machine = Machine(tmp_path, monkeypatch)
    machine.measure_speed(1, is_slow, nice=20, **{cause: 60})
    expected_count = 1000 * PROBE_DURATION_S if is_slow and cause == "steal" else 0
    assert machine.clock.step_count == pytest.approx(expected_count, abs=1)
    machine.measure_speed(5, is_slow, nice=5)
    step_count = machine.clock.step_count
    machine.measure_speed(3, is_slow)
    assert machine.clock.step_count == step_count


def measure_stalls(period_s, stopped_share, is_busy=False, is_runnable=False):
    """Return the shares of 100 samples, and the timers per second.

    The process cannot run at the start of each period. With `is_runnable`, it is in the run queue.
    """
    clock, runnable_times = Clock(0), [0.0]

    def run_timer(callback):
        delay_s = max(stopped_share * period_s - clock.now % period_s, 0)
        runnable_times[0] += is_runnable * delay_s
        clock.call_later(delay_s, callback)

    host = SimpleNamespace(
        get_time=lambda: clock.now,
        call_later=lambda delay_s, callback: clock.call_later(delay_s + 0.001, run_timer, callback),
    )
    timer = StallTimer(host, lambda: runnable_times[0], lambda: is_busy, random.Random(0))
    shares = [clock.run_for(1) or timer.take_stalled_share() for _ in range(100)]
    return shares, clock.step_count / 2 / clock.now


@pytest.mark.parametrize("is_busy", [False, True])
@pytest.mark.parametrize(
    ("period_s", "stopped_share"), [(1, 0.5), (0.1, 0.9), (0.1, 0.5), (0.2, 0.2)]
)
def test_late_timers_give_the_stopped_share(period_s, stopped_share, is_busy):
    shares, _ = measure_stalls(period_s, stopped_share, is_busy)
    assert sum(shares) / len(shares) == pytest.approx(stopped_share, abs=0.06)


def test_time_in_the_run_queue_is_no_stall():
    shares, _ = measure_stalls(0.1, 0.9, is_busy=True, is_runnable=True)
    assert not any(shares)


def test_idle_worker_has_few_timers():
    shares, timers_per_s = measure_stalls(1, 0)
    assert not any(shares) and timers_per_s < 4


def add_transfers(meter, rate, duration_s, count):
    for index in range(count):
        meter.record_state(index, is_busy=True)
        meter.delivered_size += int(rate * duration_s)
        meter.record_state(index + duration_s, is_busy=False)


def test_peak_rate_ignores_a_few_slow_transfers_and_follows_a_slow_link():
    meter = LinkMeter()
    add_transfers(meter, 512 * MIB, 1 / 256, 5)
    assert meter.peak.rate == 0
    add_transfers(meter, 512 * MIB, 1 / 256, 21)
    add_transfers(meter, 16 * MIB, 1 / 8, 3)
    assert meter.peak.rate == 512 * MIB
    add_transfers(meter, 16 * MIB, 1 / 8, 1)
    assert meter.peak.rate == 16 * MIB
    meter.peak.reset_rate(MIB)
    assert meter.peak.rate == MIB
