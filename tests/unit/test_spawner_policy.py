"""A spawner spends memory sooner if it serves more workers."""

import itertools

import pytest

from caravel.executor.templates.spawner_policy import SpawnerPolicy


@pytest.mark.parametrize(
    ("worker_count", "has_large_heap", "start_count", "timeout_s", "fork_count"),
    [(1, False, 12, 1, 256), (1, True, 12, 1, 4), (2, False, 6, 2, 128), (250, False, 3, 30, 9)],
)
def test_limits_by_worker_count(worker_count, has_large_heap, start_count, timeout_s, fork_count):
    policy = SpawnerPolicy()
    policy.has_large_heap = has_large_heap
    for pid in [*range(worker_count)] * 2:
        policy.record_worker(pid)
    assert policy.get_client_start_count() == start_count
    assert policy.get_idle_timeout_s() == timeout_s
    assert next(count for count in itertools.count(1) if policy.count_fork()) == fork_count
