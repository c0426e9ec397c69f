"""A quota through the loss of every leader and of a worker."""

import os
import signal
import time

import caravel
from tests.support import wait_until

TIMEOUT_S = 180


@caravel.task
def square_slowly(value, release_path):
    time.sleep(0.05)
    wait_until(release_path.exists, TIMEOUT_S) if value == 0 else None
    return value * value


def find_both_leaders(cluster):
    leaders = {node.shard: node for node in cluster.list_nodes() if node.is_leader}
    return len(leaders) == 2 and list(leaders.values())


def test_runs_finish_and_the_quota_stays_after_kills(tmp_path):
    with (
        caravel.LocalCluster(workers=3, slots=2, shards=2, replicas=3) as cluster,
        cluster.connect() as client,
    ):
        client.set_quota("ada", max_slots=4, pools=["default"], timeout=TIMEOUT_S)
        release_path = tmp_path / "release"
        nodes = [square_slowly.bind(value, release_path) for value in range(40)]
        runs = [client.submit(caravel.task(sum).bind(nodes), user="ada") for _ in range(3)]
        wait_until(lambda: any(run.get_info().committed_count for run in runs), TIMEOUT_S)
        worker = next(node for node in cluster.list_nodes() if node.role == "worker")
        for node in (worker, *wait_until(lambda: find_both_leaders(cluster))):
            os.kill(node.pid, signal.SIGKILL)
        release_path.touch()
        assert [run.result(TIMEOUT_S) for run in runs] == [sum(x * x for x in range(40))] * 3
        (quota,) = client.list_quotas(timeout=TIMEOUT_S)
        assert (quota.name, quota.max_slots, quota.pools) == ("ada", 4, ["default"])
        wait_until(lambda: not client.list_quotas(timeout=TIMEOUT_S)[0].used_slot_count, TIMEOUT_S)
