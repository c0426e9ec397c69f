"""A task's timer on a fake clock."""

from unittest.mock import Mock, patch

import pytest

from caravel.worker.execution.task_timer import TaskTimer

TIMEOUT_S = 1.0


def measure_timeout(pauses=(), lateness_s=0.0, cpu_share=0.0):
    """Return the time of the timeout. `pauses` has (start time, duration) pairs."""
    loop, on_timeout, now = Mock(), Mock(), 0.0
    loop.time = lambda: now
    with (
        patch("asyncio.get_running_loop", lambda: loop),
        patch("time.thread_time", lambda: cpu_share * now),
    ):
        TaskTimer(TIMEOUT_S, on_timeout)
        while not on_timeout.called:
            delay_s, callback, *arguments = loop.call_later.call_args.args
            now += delay_s + lateness_s
            for start_time, duration_s in pauses:
                if start_time <= now < start_time + duration_s:
                    now = start_time + duration_s
            callback(*arguments)
    return now


@pytest.mark.parametrize("duration_s", [0.02, 0.09, 0.15, 0.19, 0.8, 30])
@pytest.mark.parametrize("start_time", [0.201, 0.23, 0.249])
def test_pause_does_not_count(start_time, duration_s):
    assert TIMEOUT_S <= measure_timeout([(start_time, duration_s)]) - duration_s < TIMEOUT_S + 0.2


def test_consecutive_pauses_do_not_count():
    pauses = [(0.5 + 2.01 * index, 2) for index in range(10)]
    assert measure_timeout(pauses) >= TIMEOUT_S + 20


@pytest.mark.parametrize(
    ("lateness_s", "cpu_share", "max_time_s"), [(0.02, 0, 1.2), (0.3, 1, 1.5), (0.1, 0, 20)]
)
def test_timeout_fires_on_a_loop_that_is_always_late(lateness_s, cpu_share, max_time_s):
    assert TIMEOUT_S <= measure_timeout((), lateness_s, cpu_share) < max_time_s
