"""Measures transfers between data planes alone, with no store, scheduler or executor.

python benchmarks/data_plane.py [--tls] [SCENARIO ...]
"""

import argparse
import asyncio
import contextlib
import gc
import itertools
import json
import multiprocessing
import os
import random
import resource
import tempfile
import time
from pathlib import Path

import uvloop

from caravel.configuration.certificates import add_certificates
from caravel.protocol.identifiers import compute_digest, generate_run_id, generate_worker_id
from caravel.protocol.limits import GIB
from caravel.protocol.tasks import OutputReference
from caravel.transport.credentials import create_node_credentials
from caravel.transport.listener import Listener
from caravel.worker.data.plane import DataPlane

RUN_ID = generate_run_id(0)
MB = 1_000_000
REPEAT_COUNT = 4


class PlaneHost:
    """The data planes of one process. The parent process calls its methods."""

    def __init__(self):
        self.planes = {}

    async def start_planes(self, credentials, directory, count):
        for _ in range(count):
            listener = Listener(credentials)
            await listener.start("127.0.0.1:0")
            worker_id = generate_worker_id(listener.address)
            self.planes[worker_id] = DataPlane(
                listener, credentials, worker_id, 4 * GIB, directory / worker_id, None
            )
        self.plane = self.planes[worker_id]

    async def add_outputs(self, sizes):
        references = []
        for size, (worker_id, plane) in zip(sizes, itertools.cycle(self.planes.items())):
            data = os.urandom(16) + bytes(size - 16)
            digest = compute_digest(data)
            await plane.store.add_data((RUN_ID, 0, digest), data)
            references.append(OutputReference(0, digest, size, worker_id, 0, None, False))
        return references

    async def fetch_outputs(self, references):
        result = asyncio.Future()
        if not self.plane.fetcher.fetch_inputs(
            RUN_ID, references, 1.0, lambda *outcome: result.set_result(outcome)
        ):
            assert await result == ([], None)

    async def fetch_at_rate(self, references, rate):
        for reference in references:
            await asyncio.sleep(random.expovariate(rate))
            await self.fetch_outputs([reference])
            self.plane.store.discard_object((RUN_ID, 0, reference.digest))

    async def measure_loop_delay(self, references):
        """Fetch `references`, and return the longest delay of a 1 ms timer meanwhile."""
        fetch = asyncio.create_task(self.fetch_outputs(references))
        max_delay_s = 0.0
        while not fetch.done():
            start = time.perf_counter()
            await asyncio.sleep(0.001)
            max_delay_s = max(max_delay_s, time.perf_counter() - start - 0.001)
        await fetch
        return max_delay_s

    async def get_cpu_time(self):
        return time.process_time()

    async def get_counters(self):
        return self.plane.counters

    async def release_run(self):
        for plane in self.planes.values():
            plane.release_run(RUN_ID)


async def serve_calls(pipe):
    host, is_readable = PlaneHost(), asyncio.Event()
    asyncio.get_running_loop().add_reader(pipe.fileno(), is_readable.set)
    os.set_blocking(pipe.fileno(), True)  # `add_reader` made it non-blocking.
    while await is_readable.wait():
        is_readable.clear()
        if pipe.poll():
            method, arguments = pipe.recv()
            pipe.send(await method(host, *arguments))


def call_hosts(hosts, method, argument_lists=None):
    for host, arguments in zip(hosts, argument_lists or [()] * len(hosts), strict=True):
        host.send((method, arguments))
    return [host.recv() for host in hosts]


@contextlib.contextmanager
def start_hosts(uses_tls, process_count, planes_per_process=1):
    context = multiprocessing.get_context("fork")
    gc.freeze()
    with tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as stack:
        credentials = create_node_credentials()
        if uses_tls:
            credentials = add_certificates(credentials, Path(name))
        hosts = []
        for _ in range(process_count):
            host, pipe = context.Pipe()
            process = context.Process(target=lambda pipe=pipe: uvloop.run(serve_calls(pipe)))
            process.start()
            pipe.close()
            stack.callback(process.join)
            stack.callback(process.kill)
            hosts.append(host)
        arguments = credentials, Path(name), planes_per_process
        call_hosts(hosts, PlaneHost.start_planes, [arguments] * process_count)
        yield hosts


def add_outputs(hosts, sizes):
    shares = [(sizes[index :: len(hosts)],) for index in range(len(hosts))]
    references = list(itertools.chain(*call_hosts(hosts, PlaneHost.add_outputs, shares)))
    random.shuffle(references)
    return references


def draw_small_sizes(count):
    return [int(1000 * 60 ** random.random()) for _ in range(count)]


def measure_small_fetches(uses_tls):
    """20 readers fetch 1 to 60 KB objects, one at a time, from 1,000 random holders."""
    with start_hosts(uses_tls, 70, planes_per_process=20) as hosts:
        references = add_outputs(hosts[20:], draw_small_sizes(6000))
        shares = [(references[index::20], 100) for index in range(20)]
        call_hosts(hosts[:20], PlaneHost.fetch_at_rate, shares)  # Warm-up.
        start_cpu_s = sum(call_hosts(hosts, PlaneHost.get_cpu_time))
        call_hosts(hosts[:20], PlaneHost.fetch_at_rate, shares)
        cpu_s = sum(call_hosts(hosts, PlaneHost.get_cpu_time)) - start_cpu_s
    return {"cpu_us_per_fetch": round(1e6 * cpu_s / len(references))}


def measure_join(uses_tls, process_count, planes_per_process, sizes):
    """The first repetition has fresh pages and no connections; the others reuse them."""
    durations_ms, delays_ms = [], []
    with start_hosts(uses_tls, 1 + process_count, planes_per_process) as (reader, *holders):
        references = add_outputs(holders, sizes)
        for _ in range(REPEAT_COUNT):
            start = time.perf_counter()
            (delay_s,) = call_hosts([reader], PlaneHost.measure_loop_delay, [(references,)])
            durations_ms.append(round(1e3 * (time.perf_counter() - start), 1))
            delays_ms.append(round(1e3 * delay_s, 1))
            call_hosts([reader], PlaneHost.release_run)
    return {"duration_ms": durations_ms, "max_loop_delay_ms": delays_ms}


def measure_broadcast(uses_tls):
    durations_ms = []
    with start_hosts(uses_tls, 65) as hosts:
        producer, *readers = hosts
        for _ in range(REPEAT_COUNT):
            references = add_outputs([producer], [60 * MB])
            start = time.perf_counter()
            call_hosts(readers, PlaneHost.fetch_outputs, [(references,)] * len(readers))
            durations_ms.append(round(1e3 * (time.perf_counter() - start)))
            call_hosts(hosts, PlaneHost.release_run)
        (counters,) = call_hosts([producer], PlaneHost.get_counters)
    copy_count = counters.sent_bytes / (60 * MB * REPEAT_COUNT)
    return {"duration_ms": durations_ms, "producer_copy_count": copy_count}


SCENARIOS = {
    "small-fetches": measure_small_fetches,
    "small-join": lambda uses_tls: measure_join(uses_tls, 50, 20, draw_small_sizes(2000)),
    "transfer": lambda uses_tls: measure_join(uses_tls, 1, 1, [60 * MB]),
    "bulk-join": lambda uses_tls: measure_join(uses_tls, 32, 1, [MB] * 2000),
    "few-holders": lambda uses_tls: measure_join(uses_tls, 3, 1, [MB] * 1000),
    "broadcast": measure_broadcast,
}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="*", help=f"default: {' '.join(SCENARIOS)}")
    parser.add_argument("--tls", action="store_true")
    options = parser.parse_args()
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    for name in options.scenarios or SCENARIOS:
        result = SCENARIOS[name](options.tls)
        print(json.dumps({"scenario": name, "tls": options.tls, **result}), flush=True)


if __name__ == "__main__":
    main()
