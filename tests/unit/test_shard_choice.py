"""Which shard receives a new run."""

import asyncio
from collections import Counter

import pytest

from caravel.client.deadline import Deadline
from caravel.client.router import ShardRouter
from caravel.configuration.cluster_file import ClusterConfig
from caravel.protocol.client_messages import PingLeader
from caravel.protocol.errors import ClusterUnavailableError
from caravel.transport.credentials import create_node_credentials


class ScriptedRouter(ShardRouter):
    """Leaders answer pings with `outstanding_counts`. None stands for a silent leader."""

    def __init__(self, outstanding_counts):
        shards = [[f"127.0.0.1:{index + 1}"] for index in range(len(outstanding_counts))]
        super().__init__(ClusterConfig("cluster", shards, create_node_credentials()))
        self.outstanding_counts = outstanding_counts

    def has_leader(self, shard_index):
        return True

    async def call(self, shard_index, body, result_type, timeout_s):
        if type(body) is PingLeader and self.outstanding_counts[shard_index] is not None:
            return self.outstanding_counts[shard_index]
        await asyncio.sleep(timeout_s)
        raise ClusterUnavailableError(f"{shard_index=} did not answer")


def count_choices(outstanding_counts, run_count, task_count=1, timeout_s=60):
    """Return how many of `run_count` concurrent runs each shard receives."""

    async def choose_shards():
        router, deadline = ScriptedRouter(outstanding_counts), Deadline(timeout_s)
        choices = [router.choose_healthy_shard(task_count, deadline) for _ in range(run_count)]
        return Counter(await asyncio.gather(*choices))

    return asyncio.run(choose_shards())


def test_busiest_shard_receives_no_run():
    assert count_choices([0, 5000, 0, 0], run_count=200).keys() == {0, 2, 3}


def test_concurrent_runs_equalize_the_load():
    assert count_choices([200, 0], run_count=100, task_count=10) == {0: 40, 1: 60}


def test_silent_shards_receive_no_run():
    assert count_choices([None, None, 5000, None], run_count=20) == {2: 20}


def test_error_is_raised_if_no_shard_answers():
    with pytest.raises(ClusterUnavailableError, match="did not answer"):
        count_choices([None, None], run_count=1, timeout_s=0.01)
