"""`list_pools` merges the shards' rows of each pool."""

import pytest

from caravel.client.pools import merge_pools
from caravel.protocol.client_messages import PoolInfo


@pytest.mark.parametrize(
    ("slot_count", "running_counts", "expected_count"),
    [(24, [5, 7], 12), (24, [20, 20], 24), (24, [20, 20, 20], 24), (0, [0, 3], 3)],
    ids=["free-slots", "two-shards", "three-shards", "draining-worker"],
)
def test_slot_counts_for_one_running_task(slot_count, running_counts, expected_count):
    rows = [PoolInfo("maps", 4, slot_count, count, ready_count=50) for count in running_counts]
    (pool,) = merge_pools(rows)
    assert pool.running_count == expected_count
    assert pool.running_count + pool.ready_count == sum(running_counts) + 50 * len(rows)


def test_pool_of_unknown_worker_size_requires_one_worker_for_all_shards():
    rows = [PoolInfo("gpu", ready_count=50), PoolInfo("gpu", ready_count=1), PoolInfo("idle")]
    assert [pool.required_worker_count for pool in merge_pools(rows)] == [1, 0]
