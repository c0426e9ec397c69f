# known-issue: N88
"""`AsyncClient.submit_graph` reads globals and options later, in another thread (VAL1, API12).

Concurrent coroutines get each other's values, and a thread-local library option is dropped.
With --control the same calls use `bind` and `submit`.
"""

import asyncio

import sklearn
from _support import IS_CONTROL, TIMEOUT_S, exit_with_comparison, start_cluster

import caravel

SCALE = 0


def apply_scale(value):
    return value * SCALE


def get_output_format():
    return sklearn.get_config()["transform_output"]


async def compute_call(client, function, *arguments):
    if IS_CONTROL:
        run = await client.submit(caravel.task(function).bind(*arguments))
    else:
        run = await client.submit_graph({"value": (function, *arguments)}, "value")
    return await run.result(TIMEOUT_S)


async def compute_with_scale(client, scale):
    global SCALE
    SCALE = scale
    return await compute_call(client, apply_scale, 10)


async def compute_results(cluster_file):
    async with caravel.connect_async(cluster_file) as client:
        results = await asyncio.gather(*(compute_with_scale(client, scale) for scale in (1, 2, 3)))
        with sklearn.config_context(transform_output="pandas"):
            return [*results, await compute_call(client, get_output_format)]


if __name__ == "__main__":
    with start_cluster() as cluster:
        got = asyncio.run(compute_results(cluster.cluster_file))
    exit_with_comparison([10, 20, 30, "pandas"], got)
