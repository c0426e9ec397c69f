"""700 workers without connections fetch one 15 kB output, directly or through 26 of them."""

import argparse
import asyncio
import time

from benchmarks.data_plane import RUN_ID, add_outputs, call_hosts, start_hosts


async def get_first_worker_id(host):
    return next(iter(host.planes))


async def fetch_on_all_planes(host, references, relays):
    results = [asyncio.Event() for _ in host.planes]
    for plane, result, relay in zip(host.planes.values(), results, relays, strict=False):
        plane.fetcher.fetch_inputs(
            RUN_ID, references, 1.0, lambda *_, result=result: result.set(), relay=relay
        )
    for result in results:
        await result.wait()
    assert all(plane.store.count_objects() for plane in host.planes.values())


for uses_relays in [False, True] * 3:
    with start_hosts(argparse.Namespace(tls=True, link_mbit=None), 27, 27) as (holder, *hosts):
        references, relays = add_outputs([holder], [15_000]), [None] * 27
        if uses_relays:
            relays[1:] = call_hosts(hosts, get_first_worker_id)
        start = time.perf_counter()
        call_hosts(hosts, fetch_on_all_planes, [(references, relays)] * len(hosts))
        print(f"{uses_relays=}: {1e3 * (time.perf_counter() - start):.0f} ms")
