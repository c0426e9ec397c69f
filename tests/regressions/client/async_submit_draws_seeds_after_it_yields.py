# known-issue: N89
"""`AsyncClient.submit` draws its seeds after a thread has compiled the graph (RND2).

Coroutines that each seed directly before their `submit` get the numbers of another's seed.
With --control the coroutines run one after the other.
"""

import asyncio
import random

from _support import IS_CONTROL, TIMEOUT_S, exit_with_comparison, start_cluster

import caravel


@caravel.task
def draw_number():
    return round(random.random(), 4)


async def simulate_member(client, seed):
    node = draw_number.bind()
    random.seed(seed)
    return await (await client.submit(node)).result(TIMEOUT_S)


async def simulate_ensemble(cluster_file, seeds):
    async with caravel.connect_async(cluster_file) as client:
        if IS_CONTROL:
            return [await simulate_member(client, seed) for seed in seeds]
        return await asyncio.gather(*(simulate_member(client, seed) for seed in seeds))


if __name__ == "__main__":
    expected = []
    for seed in range(4):
        random.seed(seed)
        expected.append(caravel.run_sequential(draw_number.bind()))
    with start_cluster() as cluster:
        got = asyncio.run(simulate_ensemble(cluster.cluster_file, range(4)))
    exit_with_comparison(expected, got)
