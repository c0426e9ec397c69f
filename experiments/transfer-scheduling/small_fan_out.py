"""700 workers without connections fetch one 15 kB output, directly or through 26 of them."""

import argparse
import asyncio
import time

from benchmarks.data_plane import RUN_ID, PlaneHost, add_outputs, call_hosts, start_hosts


async def get_first_worker_id(host):
    return next(iter(host.planes))


async def sum_sent_bytes(host):
    return sum(plane.counters.sent_bytes for plane in host.planes.values())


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
        references[0].reader_count = 5000
        if uses_relays:
            relays[1:] = call_hosts(hosts, get_first_worker_id)
        call_hosts(hosts, PlaneHost.fetch_outputs, [(add_outputs([holder], [100]),)] * len(hosts))
        start = time.perf_counter()
        call_hosts(hosts, fetch_on_all_planes, [(references, relays)] * len(hosts))
        duration_ms = 1e3 * (time.perf_counter() - start)
        copy_count = call_hosts([holder], sum_sent_bytes)[0] // 15_000
        print(f"{uses_relays=} {duration_ms=:.0f} {copy_count=}")
