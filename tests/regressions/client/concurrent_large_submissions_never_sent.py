# marks: slow
"""Concurrent submissions that meet a short store outage all time out on a healthy cluster (STO2).

On every new connection the client writes all of its unanswered requests at once, exceeds its own
limit on unsent data, and closes the connection. Each plan has 4 MB.
With --control there are 40 submissions instead of 80, so they stay below that limit.
"""

import asyncio
import collections
import logging
import os
import signal

from _nodes import get_leader, list_replicas
from _support import HANG_TIMEOUT_S, IS_CONTROL, MIB, exit_with_verdict

import caravel

SUBMISSION_COUNT = 40 if IS_CONTROL else 80
TILE_COUNT = 4400
OUTAGE_S = 20


@caravel.task
def measure_tile(description):
    return len(description)


def build_scene(scene_index):
    descriptions = [f"{scene_index}/{index}".ljust(900) for index in range(TILE_COUNT)]
    return caravel.task(sum).bind(measure_tile.map(descriptions))


async def submit_scenes(cluster):
    scenes = list(map(build_scene, range(SUBMISSION_COUNT)))
    async with caravel.connect_async(cluster.cluster_file) as client:
        await client.submit(measure_tile.bind("first"))
        leader = await asyncio.to_thread(get_leader, cluster)
        replicas = await asyncio.to_thread(list_replicas, cluster)
        stopped_nodes = leader, next(node for node in replicas if node.pid != leader.pid)
        for node in stopped_nodes:
            os.kill(node.pid, signal.SIGKILL)
        submissions = asyncio.gather(
            *(client.submit(scene, timeout=HANG_TIMEOUT_S) for scene in scenes),
            return_exceptions=True,
        )
        await asyncio.sleep(OUTAGE_S)
        for node in stopped_nodes:
            await asyncio.to_thread(cluster.restart_node, node.name)
        return dict(collections.Counter(type(item).__name__ for item in await submissions))


def main():
    logging.disable(logging.WARNING)
    with caravel.LocalCluster(workers=1, slots=2, shards=1, memory_limit=256 * MIB) as cluster:
        got = asyncio.run(submit_scenes(cluster))
    exit_with_verdict({"AsyncRun": SUBMISSION_COUNT}, got)


if __name__ == "__main__":
    main()
