"""Measures fetches between machines at the peak's rate and sizes, with no store or executor.

On each machine at once, with the same KEY and START_TIME (a Unix time 5 s ahead):

python -m benchmarks.fetch_traffic --key KEY --start-time START_TIME --index INDEX HOST HOST ...

Each worker has many addresses, so that most fetches meet a new peer, as among 1,000 workers.
"""

import argparse
import asyncio
import collections
import contextlib
import functools
import hashlib
import json
import math
import multiprocessing
import random
import resource
import socket
import tempfile
import time
from pathlib import Path

import psutil
import uvloop

from benchmarks.harness.statistics import summarize_samples
from caravel.configuration.certificates import add_certificates
from caravel.protocol.identifiers import compute_digest
from caravel.protocol.limits import GIB
from caravel.protocol.tasks import OutputReference
from caravel.transport.bulk_endpoint import BulkEndpoint
from caravel.transport.credentials import NODE_PRINCIPAL, Credentials
from caravel.transport.listener import Listener
from caravel.worker.data.plane import DataPlane
from caravel.worker.data.server import DataServer

RUN_ID = "0" * 28
FIRST_PORT = 12_000
ADDRESS_COUNT = 100  # Of each worker. The next port echoes.
OBJECT_COUNT = 32
COPY_COUNT = 24  # The keys of each object for each reader, so that a wide join's inputs differ.
# By input count: tasks per second and worker, and the urgency key. Together 20 MB/s at scale 0.056.
TASK_KINDS = {1: (8.0, 0.0), 8: (1.0, 1.0), 100: (0.08, 2.0)}


def generate_objects(scale):
    sizes = [round(scale * 1e6 * 60 ** (index / OBJECT_COUNT)) for index in range(OBJECT_COUNT)]
    return [bytes([index]) * size for index, size in enumerate(sizes)]


def get_address(options, worker_index, offset):
    host_index, local_index = divmod(worker_index, options.workers)
    return options.hosts[host_index], FIRST_PORT + local_index * (ADDRESS_COUNT + 1) + offset


def get_worker_id(options, worker_index, offset):
    return "{}:{}/0".format(*get_address(options, worker_index, offset))


class TrafficWorker:
    def __init__(self, options, worker_index):
        self.samples = collections.defaultdict(list)
        self._options, self._index = options, worker_index
        self._random = random.Random(worker_index)
        self._worker_count = options.workers * len(options.hosts)
        self._peer_indices = [
            index
            for index in range(self._worker_count)
            if index // options.workers != options.index
        ]
        # A key names its holder and its reader, so that no relay tree forms.
        self._free_keys = [
            (peer_index, copy_index, object_index)
            for peer_index in self._peer_indices
            for copy_index in range(COPY_COUNT)
            for object_index in range(OBJECT_COUNT)
        ]
        self._random.shuffle(self._free_keys)

    async def start_plane(self, credentials, directory):
        for offset in range(ADDRESS_COUNT):
            worker_id = get_worker_id(self._options, self._index, offset)
            listener = Listener(credentials)
            await listener.start(worker_id.partition("/")[0])
            if offset:
                DataServer(BulkEndpoint(listener, worker_id), self.plane.sender, -1)
            else:
                self.plane = DataPlane(listener, credentials, worker_id, GIB, directory, None)
        store, self._objects = self.plane.store, []
        for data in generate_objects(self._options.scale):
            key = RUN_ID, 0, compute_digest(data)
            await store.add_data(key, data)
            self._objects.append((key[2], len(data)))
            for reader_index in range(self._worker_count):
                for copy_index in range(COPY_COUNT):
                    task_index = self._get_task_index(self._index, reader_index, copy_index)
                    self._add_copy((RUN_ID, task_index, key[2]), store.get_object(key).content)
        buffer = store.memory.try_allocate(GIB // 4)
        await store.arena.populate_range(buffer.offset, buffer.size)
        buffer.release()
        address = get_address(self._options, self._index, ADDRESS_COUNT)
        await asyncio.start_server(self._echo_messages, *address)

    async def generate_traffic(self):
        await asyncio.sleep(self._options.start_time - time.time())
        start_cpu_s = time.process_time()
        async with asyncio.TaskGroup() as group:
            group.create_task(self._exchange_messages())
            for input_count, (rate, urgency_key) in TASK_KINDS.items():
                start_s = 0.0
                rate *= self._options.load
                while (
                    start_s := start_s + self._random.expovariate(rate)
                ) < self._options.duration:
                    group.create_task(self._fetch_inputs(start_s, input_count, urgency_key))
        await asyncio.sleep(self._options.start_time + self._options.duration + 2 - time.time())
        counters = self.plane.counters
        self.totals = collections.Counter(
            cpu_s=time.process_time() - start_cpu_s,
            fetches=counters.fetches,
            connections=counters.opened_connections,
            size=counters.received_bytes,
        )

    def _add_copy(self, key, content):
        store = self.plane.store
        if isinstance(content, bytes):
            store.memory.used_size -= len(content)  # The copies share their memory.
            store.add_bytes(key, content)
        else:
            content.retain()
            store.add_buffer(key, content)

    def _get_task_index(self, holder_index, reader_index, copy_index):
        return 1 + (holder_index * self._worker_count + reader_index) * COPY_COUNT + copy_index

    async def _fetch_inputs(self, delay_s, input_count, urgency_key):
        await asyncio.sleep(delay_s)
        keys, self._free_keys = self._free_keys[:input_count], self._free_keys[input_count:]
        references = [
            OutputReference(
                self._get_task_index(holder_index, self._index, copy_index),
                *self._objects[object_index],
                get_worker_id(self._options, holder_index, self._random.randrange(ADDRESS_COUNT)),
                0,
                None,
                False,
            )
            for holder_index, copy_index, object_index in keys
        ]
        result, start = asyncio.Future(), time.perf_counter()
        self.plane.fetcher.fetch_inputs(
            RUN_ID, references, urgency_key, lambda *outcome: result.set_result(outcome)
        )
        assert await result == ([], None)
        self.samples[f"inputs_{input_count}_ms"].append(1e3 * (time.perf_counter() - start))
        for reference in references:
            self.plane.store.discard_object((RUN_ID, reference.task_index, reference.digest))
        self._free_keys += keys

    async def _echo_messages(self, reader, writer):
        with contextlib.suppress(ConnectionError):
            while data := await reader.read(4096):
                writer.write(data)

    async def _exchange_messages(self):
        """Like commits: they share the link and the event loop with the fetches."""
        address = get_address(self._options, self._random.choice(self._peer_indices), ADDRESS_COUNT)
        reader, writer = await asyncio.open_connection(*address)
        while time.time() < self._options.start_time + self._options.duration:
            await asyncio.sleep(random.expovariate(15))
            start = time.perf_counter()
            writer.write(bytes(200))
            await reader.readexactly(200)
            self.samples["round_trip_ms"].append(1e3 * (time.perf_counter() - start))
        writer.close()


def run_worker(options, local_index):
    async def measure_traffic(directory):
        secret = hashlib.sha256(options.key.encode()).digest()
        credentials = add_certificates(Credentials(NODE_PRINCIPAL, secret), directory)
        worker = TrafficWorker(options, options.index * options.workers + local_index)
        await worker.start_plane(credentials, directory)
        await worker.generate_traffic()
        return worker.samples, worker.totals

    with tempfile.TemporaryDirectory() as name:
        return uvloop.run(measure_traffic(Path(name)))


def read_machine_totals():
    times, interfaces = psutil.cpu_times(), psutil.net_io_counters(pernic=True)
    packet_counts = {name: item.packets_sent for name, item in interfaces.items()}
    return sum(times) - times.idle - times.iowait - times.steal, collections.Counter(packet_counts)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("hosts", nargs="+", type=socket.gethostbyname)
    parser.add_argument("--index", type=int, required=True, help="of this machine among the hosts")
    parser.add_argument("--key", required=True, help="the machines' shared secret")
    parser.add_argument("--start-time", type=float, required=True)
    parser.add_argument("--workers", type=int, default=4, help="on each machine")
    parser.add_argument("--duration", type=float, default=15)
    parser.add_argument("--scale", type=float, default=0.056, help="of objects of 1 to 60 MB")
    parser.add_argument("--load", type=float, default=1, help="a factor of the task rates")
    options = parser.parse_args()
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    with multiprocessing.get_context("fork").Pool(options.workers) as pool:
        pending = pool.map_async(functools.partial(run_worker, options), range(options.workers), 1)
        pending.wait(options.start_time - time.time())
        start_cpu_s, start_packet_counts = read_machine_totals()
        results = pending.get()
        cpu_s, packet_counts = read_machine_totals()
    totals = sum((item for _, item in results), collections.Counter())
    fetch_count = totals["fetches"]
    report = {
        "fetches": fetch_count,
        "connections_per_fetch": round(totals["connections"] / fetch_count, 2),
        "kb_per_fetch": round(totals["size"] / fetch_count / 1e3),
        "worker_cpu_ms_per_fetch": round(1e3 * totals["cpu_s"] / fetch_count, 2),
        "machine_cpu_ms_per_fetch": round(1e3 * (cpu_s - start_cpu_s) / fetch_count, 2),
        "packets_per_fetch": {
            name: round(count / fetch_count, 1)
            for name, count in (packet_counts - start_packet_counts).items()
        },
    }
    for name in sorted(results[0][0].keys() | results[-1][0].keys()):
        values = [value for samples, _ in results for value in samples[name]]
        report[name] = summarize_samples(values) | {"mean": round(math.fsum(values) / len(values))}
    print(json.dumps(report))


if __name__ == "__main__":
    main()
