"""Measures transfers between data planes alone, with no store, scheduler or executor.

python -m benchmarks.data_plane [--tls] SCENARIO ...
benchmarks/isolated python -m benchmarks.data_plane --tls --link-mbit 500 --scale 0.05 SCENARIO
"""

import argparse
import asyncio
import contextlib
import ctypes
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

from benchmarks.harness.hosts import CLIENT_ADDRESS, create_hosts
from benchmarks.harness.statistics import summarize_samples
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
ECHO_PORT = 7398
URGENT_URGENCY_KEY = 2.0
BULK_URGENCY_KEY = 7.0
CLONE_NEWNET = 0x40000000


class PlaneHost:
    """The data planes of one process. The parent process calls its methods."""

    def __init__(self):
        self.planes = {}

    async def start_planes(self, credentials, directory, count, address):
        for _ in range(count):
            listener = Listener(credentials)
            await listener.start(f"{address}:0")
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

    async def fetch_outputs(self, references, urgency_key=BULK_URGENCY_KEY):
        result = asyncio.Future()
        if not self.plane.fetcher.fetch_inputs(
            RUN_ID, references, urgency_key, lambda *outcome: result.set_result(outcome)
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

    async def fetch_under_load(self, bulk_references, urgent_references, echo_address):
        """Return the ms of urgent fetches, and of round trips like a commit's, during a join."""
        urgent_ms, round_trips_ms = [], []
        reader, writer = await asyncio.open_connection(echo_address, ECHO_PORT)
        join = asyncio.create_task(self.fetch_outputs(bulk_references))

        async def exchange_message():
            writer.write(bytes(200))
            await reader.readexactly(200)

        async def fetch_urgent_output():
            await self.fetch_outputs([urgent_references.pop()], URGENT_URGENCY_KEY)

        async def repeat_action(action, rate, durations_ms):
            while not (await asyncio.wait([join], timeout=random.expovariate(rate)))[0]:
                if urgent_references:
                    start = time.perf_counter()
                    await action()
                    durations_ms.append(1e3 * (time.perf_counter() - start))

        await asyncio.gather(
            join,
            repeat_action(exchange_message, 50, round_trips_ms),
            repeat_action(fetch_urgent_output, 5, urgent_ms),
        )
        return urgent_ms, round_trips_ms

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


def serve_in_namespace(pipe, namespace):
    if namespace is not None:
        with open(f"/run/netns/{namespace}") as file:
            assert ctypes.CDLL(None).setns(file.fileno(), CLONE_NEWNET) == 0
    uvloop.run(serve_calls(pipe))


async def serve_echoes(address):
    async def echo_messages(reader, writer):
        while data := await reader.read(4096):
            writer.write(data)

    await (await asyncio.start_server(echo_messages, address, ECHO_PORT)).serve_forever()


def start_process(stack, target, *arguments):
    process = multiprocessing.get_context("fork").Process(target=target, args=arguments)
    process.start()
    stack.callback(process.join)
    stack.callback(process.kill)


@contextlib.contextmanager
def start_hosts(options, process_count, planes_per_process=1):
    gc.freeze()
    with tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as stack:
        credentials = create_node_credentials()
        if options.tls:
            credentials = add_certificates(credentials, Path(name))
        hosts, argument_lists = [], []
        for address, namespace, _ in create_hosts(0, process_count, options.link_mbit):
            host, pipe = multiprocessing.Pipe()
            start_process(stack, serve_in_namespace, pipe, namespace)
            pipe.close()
            hosts.append(host)
            argument_lists.append((credentials, Path(name), planes_per_process, address))
        call_hosts(hosts, PlaneHost.start_planes, argument_lists)
        yield hosts


def read_cpu_time(hosts):
    return sum(call_hosts(hosts, PlaneHost.get_cpu_time))


def add_outputs(hosts, sizes):
    shares = [(sizes[index :: len(hosts)],) for index in range(len(hosts))]
    references = list(itertools.chain(*call_hosts(hosts, PlaneHost.add_outputs, shares)))
    random.shuffle(references)
    return references


def draw_small_sizes(count):
    return [int(1000 * 60 ** random.random()) for _ in range(count)]


def measure_small_fetches(options):
    """20 readers fetch 1 to 60 KB objects, one at a time, from 1,000 random holders."""
    with start_hosts(options, 70, planes_per_process=20) as hosts:
        references = add_outputs(hosts[20:], draw_small_sizes(6000))
        shares = [(references[index::20], 100) for index in range(20)]
        call_hosts(hosts[:20], PlaneHost.fetch_at_rate, shares)  # Warm-up.
        start_cpu_s = read_cpu_time(hosts)
        call_hosts(hosts[:20], PlaneHost.fetch_at_rate, shares)
        cpu_s = read_cpu_time(hosts) - start_cpu_s
    return {"cpu_us_per_fetch": round(1e6 * cpu_s / len(references))}


def measure_join(options, process_count, planes_per_process, sizes):
    """The first repetition has fresh pages and no connections; the others reuse them."""
    durations_ms, delays_ms, cpu_ms = [], [], []
    with start_hosts(options, 1 + process_count, planes_per_process) as (reader, *holders):
        sizes = [round(options.scale * size) for size in sizes]
        references = add_outputs(holders, sizes)
        for _ in range(REPEAT_COUNT):
            start_cpu_s = read_cpu_time([reader, *holders])
            start = time.perf_counter()
            (delay_s,) = call_hosts([reader], PlaneHost.measure_loop_delay, [(references,)])
            durations_ms.append(round(1e3 * (time.perf_counter() - start), 1))
            delays_ms.append(round(1e3 * delay_s, 1))
            cpu_ms.append(round(1e3 * (read_cpu_time([reader, *holders]) - start_cpu_s)))
            call_hosts([reader], PlaneHost.release_run)
    return {"duration_ms": durations_ms, "max_loop_delay_ms": delays_ms, "cpu_ms": cpu_ms}


def measure_broadcast(options):
    durations_ms, size = [], round(options.scale * 60 * MB)
    with start_hosts(options, 65) as hosts:
        producer, *readers = hosts
        for _ in range(REPEAT_COUNT):
            references = add_outputs([producer], [size])
            start = time.perf_counter()
            call_hosts(readers, PlaneHost.fetch_outputs, [(references,)] * len(readers))
            durations_ms.append(round(1e3 * (time.perf_counter() - start)))
            call_hosts(hosts, PlaneHost.release_run)
        (counters,) = call_hosts([producer], PlaneHost.get_counters)
    copy_count = counters.sent_bytes / (size * REPEAT_COUNT)
    return {"duration_ms": durations_ms, "producer_copy_count": copy_count}


def measure_congestion(options, reader_count, holder_count):
    """Of 24 hosts, the last `holder_count` supply joins of 3 GB per link on the first ones."""

    if options.scale > 0.2:
        raise SystemExit(f"scale={options.scale} needs too much memory; use at most 0.2")

    def draw_references(reader, count):
        sizes = [round(options.scale * MB * 60 ** random.random()) for _ in range(count)]
        return add_outputs([host for host in hosts[-holder_count:] if host is not reader], sizes)

    with contextlib.ExitStack() as stack:
        random.seed(1)
        hosts = stack.enter_context(start_hosts(options, 24))
        address = CLIENT_ADDRESS if options.link_mbit else "127.0.0.1"
        start_process(stack, lambda: uvloop.run(serve_echoes(address)))
        readers, link_count = hosts[:reader_count], min(reader_count, holder_count)
        input_count = 200 * link_count // reader_count
        arguments = [
            (draw_references(reader, input_count), draw_references(reader, 12), address)
            for reader in readers
        ]
        start_cpu_s, start = read_cpu_time(hosts), time.perf_counter()
        samples = call_hosts(readers, PlaneHost.fetch_under_load, arguments)
        duration_s, cpu_s = time.perf_counter() - start, read_cpu_time(hosts) - start_cpu_s
        counters = call_hosts(hosts, PlaneHost.get_counters)
    size = sum(item.received_bytes for item in counters)
    max_size = max(max(item.received_bytes, item.sent_bytes) for item in counters)
    return {
        "busiest_link_mb_per_s": round(max_size / MB / duration_s, 1),
        "cpu_s_per_gb": round(1e9 * cpu_s / size, 2),
        "urgent_fetch_ms": summarize_samples(value for item in samples for value in item[0]),
        "round_trip_ms": summarize_samples(value for item in samples for value in item[1]),
    }


DEFAULT_SCENARIOS = {
    "small-fetches": measure_small_fetches,
    "small-join": lambda options: measure_join(options, 50, 20, draw_small_sizes(2000)),
    "transfer": lambda options: measure_join(options, 1, 1, [60 * MB]),
    "bulk-join": lambda options: measure_join(options, 32, 1, [MB] * 2000),
    "few-holders": lambda options: measure_join(options, 3, 1, [MB] * 1000),
    "broadcast": measure_broadcast,
}
# The others need a lower `--scale`.
SCENARIOS = DEFAULT_SCENARIOS | {
    "busy-readers": lambda options: measure_congestion(options, 4, 20),
    "busy-holders": lambda options: measure_congestion(options, 20, 4),
    "shuffle": lambda options: measure_congestion(options, 24, 24),
}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "scenarios", nargs="*", default=[*DEFAULT_SCENARIOS], help=", ".join(SCENARIOS)
    )
    parser.add_argument("--tls", action="store_true")
    parser.add_argument("--link-mbit", type=int, help="cap each process's link; one scenario only")
    parser.add_argument("--scale", type=float, default=1, help="of the object sizes")
    options = parser.parse_args()
    if unknown_names := set(options.scenarios) - SCENARIOS.keys():
        parser.error(f"unknown scenarios {sorted(unknown_names)}; see --help")
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    for name in options.scenarios:
        result = SCENARIOS[name](options)
        print(json.dumps({"scenario": name, "tls": options.tls, **result}), flush=True)


if __name__ == "__main__":
    main()
