"""Times broadcasts and joins between data planes, one per host, at the mix's sizes.

Every host derives the same schedule from the seed, so none coordinates. On each host at once:

    python measure_traffic.py --key KEY --start-time UNIX_TIME --index INDEX --variants ... HOST...

Each variant runs for `--duration` seconds in turn, and each host prints one line of durations for
it. `--summarize FILE...` merges those lines. `--local COUNT` runs all hosts on capped links, under
`benchmarks/isolated`.
"""

import argparse
import asyncio
import collections
import contextlib
import hashlib
import json
import random
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import uvloop

from caravel.configuration.certificates import add_certificates
from caravel.protocol.identifiers import compute_digest
from caravel.protocol.limits import GIB
from caravel.protocol.tasks import OutputReference
from caravel.transport.credentials import NODE_PRINCIPAL, Credentials
from caravel.transport.flow_control import link_budget
from caravel.transport.listener import Listener
from caravel.worker.data import sender
from caravel.worker.data.plane import DataPlane

PORT = 12_000
SIZE_COUNT = 16
VARIANTS = {
    "default": [],
    "one_source": [(sender, "MIN_SPLIT_OBJECT_SIZE", 2**62)],
    "wide_windows": [(link_budget, "_WINDOW_MARGIN_S", 0.025)],
    "probing": [(link_budget, "_MIN_UTILIZATION", 1.0)],
    "wide_probing": [
        (link_budget, "_WINDOW_MARGIN_S", 0.025),
        (link_budget, "_MIN_UTILIZATION", 1.0),
    ],
    "no_windows": [(link_budget, "_MIN_UTILIZATION", 100), (link_budget, "_WINDOW_MARGIN_S", 0.1)],
}


def generate_events(options, seed):
    """Yield (time, kind, urgency key, readers, [(holder, size index)])."""
    generator, hosts, now = random.Random(seed), range(len(options.hosts)), 0.5
    if options.wide_joins:  # Two hosts in turn receive 1 GB each, from seven holders.
        for reader in (2 * seed % len(hosts), (2 * seed + 1) % len(hosts)):
            holders = generator.sample([host for host in hosts if host != reader], 7) * 8
            yield now, "wide join", 2, [reader], [(holder, 11) for holder in holders]
            for index, holder in enumerate(holders[:5]):
                yield now + 0.4 * (index + 1), "urgent at a join", 0, [reader], [(holder, 6)]
    while (now := now + generator.expovariate(options.rate * len(hosts))) < options.duration:
        kind = generator.choices(["single", "join", "broadcast"], options.weights)[0]
        first, *others = generator.sample(hosts, len(hosts))
        holders, readers = {
            "single": ([first], others[:1]),
            "join": (others[:8], [first]),
            "broadcast": ([first], others),
        }[kind]
        inputs = [(holder, generator.randrange(SIZE_COUNT)) for holder in holders]
        yield now, kind, generator.uniform(0, 4), readers, inputs


async def report_states(plane, result, run_id):
    """Print the means of what may limit a join, sampled every 20 ms."""
    transfers, rows = plane.fetcher.transfers, []
    budget, start, start_cpu_s = transfers.window.budget, time.perf_counter(), time.thread_time()
    while not (await asyncio.wait([result], timeout=0.02))[0]:
        items = transfers.open_transfers.values()
        in_flight_size = sum(item.granted_size - item.get_offset() for item in items)
        rows.append(
            [len(items), budget._window_count, budget.window_size / 1e6, in_flight_size / 1e6]
        )
    duration_s = time.perf_counter() - start
    means = [round(sum(column) / len(rows), 1) for column in zip(*rows, strict=True)]
    cpu_share = (time.thread_time() - start_cpu_s) / duration_s
    print(
        f"{run_id} {duration_s=:.2f} {cpu_share=:.2f} transfers, windows, MB, in flight: {means}",
        file=sys.stderr,
    )


async def run_event(options, plane, objects, run_id, start_time, event, durations):
    event_time, kind, urgency_key, readers, inputs = event
    await asyncio.sleep(start_time + event_time - 0.4 - time.time())
    references = []
    for task_index, (holder, size_index) in enumerate(inputs):
        data, digest = objects[size_index]
        holder_id = f"{options.hosts[holder]}:{PORT}/0"
        references.append(
            OutputReference(task_index, digest, len(data), holder_id, 0, None, False, len(readers))
        )
        if holder == options.index:
            await plane.store.add_data((run_id, task_index, digest), data)
    await asyncio.sleep(start_time + event_time - time.time())
    if options.index in readers:
        result, start = asyncio.Future(), time.perf_counter()
        plane.fetcher.fetch_inputs(
            run_id, references, urgency_key, lambda *outcome: result.set_result(outcome)
        )
        if kind == "wide join":
            await report_states(plane, result, run_id)
        is_complete = await result == ([], None)
        duration_s = time.perf_counter() - start if is_complete else 99
        if kind == "single" and urgency_key < 1.5:
            kind = "urgent single"
        durations.append((kind, run_id, sum(item.size for item in references), duration_s))
    await asyncio.sleep(start_time + event_time + options.retention - time.time())
    plane.release_run(run_id)


async def run_host(options):
    secret = hashlib.sha256(options.key.encode()).digest()
    credentials = Credentials(NODE_PRINCIPAL, secret)
    directory = Path(tempfile.mkdtemp())
    if options.encrypt:
        credentials = add_certificates(credentials, directory)
    sizes = [
        options.scale * 1e6 * 60 ** ((index + 0.5) / SIZE_COUNT) for index in range(SIZE_COUNT)
    ]
    objects = [random.Random(size).randbytes(int(size)) for size in sizes]
    objects = [(data, compute_digest(data)) for data in objects]
    listener, address = Listener(credentials), f"{options.hosts[options.index]}:{PORT}"
    await listener.start(f"0.0.0.0:{PORT}")
    with contextlib.ExitStack() as stack:
        stack.callback(shutil.rmtree, directory)
        plane = DataPlane(listener, credentials, f"{address}/0", 4 * GIB, directory, None)
        for number, variant in enumerate(options.variants):
            defaults = [
                (module, name, getattr(module, name)) for module, name, _ in VARIANTS[variant]
            ]
            for setting in VARIANTS[variant]:
                setattr(*setting)
            start_time = options.start_time + number * (options.duration + options.retention)
            durations, start_size = [], plane.counters.received_bytes
            events = generate_events(options, options.variants[1:number].count(variant))
            await asyncio.gather(
                *(
                    run_event(
                        options, plane, objects, f"{number}-{index}", start_time, event, durations
                    )
                    for index, event in enumerate(events)
                )
            )
            size = plane.counters.received_bytes - start_size
            print(
                json.dumps([number, variant, size, plane.fetcher.meter.rate, durations]), flush=True
            )
            for setting in defaults:
                setattr(*setting)


def print_summary(lines):
    rounds = collections.defaultdict(list)
    for number, variant, *results in map(json.loads, lines):
        if number:  # The first round opens the connections and touches the memory.
            rounds[variant].append(results)
    for variant, hosts in rounds.items():
        samples, ends = collections.defaultdict(list), collections.defaultdict(float)
        rows = [row for _, _, durations in hosts for row in durations]
        for kind, run_id, _, duration_s in rows:
            samples[kind].append(duration_s)
            if kind == "broadcast":
                ends[run_id] = max(ends[run_id], duration_s)
        if ends:
            samples["last reader"] = list(ends.values())
        cells = []
        for kind, values in sorted(samples.items()):
            mean_s, p90_s = sum(values) / len(values), sorted(values)[int(0.9 * len(values))]
            cells.append(f"{kind} {1e3 * mean_s:4.0f} / {1e3 * p90_s:4.0f}")
        excess = sum(host[0] for host in hosts) / sum(row[2] for row in rows) - 1
        rate = sorted(host[1] for host in hosts)[len(hosts) // 2] / 1e6
        print(
            f"{variant:13}",
            *cells,
            f"extra bytes {excess:.1%}",
            f"meter {rate:.0f} MB/s",
            sep=" | ",
        )


def run_local_hosts(options):
    from benchmarks.harness.hosts import SlowWorker, create_hosts

    slow_workers = [SlowWorker(uplink_mbit=rate) for rate in options.slow_uplink_mbit]
    hosts = create_hosts(0, options.local, options.link_mbit, slow_workers)
    arguments = [*sys.argv, "--local=0", f"--start-time={time.time() + 12}"]
    processes = [
        subprocess.Popen(
            [
                *("nsenter", f"--net=/run/netns/{host.namespace}", sys.executable, *arguments),
                *(f"--index={index}", *(item.address for item in hosts)),
            ],
            stdout=subprocess.PIPE,
        )
        for index, host in enumerate(hosts)
    ]
    print_summary([line for item in processes for line in item.communicate()[0].splitlines()])


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("hosts", nargs="*")
parser.add_argument("--key", default="")
parser.add_argument("--start-time", type=float)
parser.add_argument("--index", type=int)
parser.add_argument("--variants", nargs="+", choices=VARIANTS, default=["one_source", "default"])
parser.add_argument("--duration", type=float, default=15)
parser.add_argument(
    "--retention", type=float, default=3, help="seconds from an event to its release"
)
parser.add_argument("--rate", type=float, default=0.6, help="events per second and host")
parser.add_argument("--weights", type=float, nargs=3, default=[4, 3, 1], help="of the three kinds")
parser.add_argument("--scale", type=float, default=1)
parser.add_argument("--wide-joins", action="store_true")
parser.add_argument("--encrypt", action="store_true")
parser.add_argument("--local", type=int, default=0)
parser.add_argument("--link-mbit", type=int, default=400)
parser.add_argument("--slow-uplink-mbit", type=int, nargs="*", default=[])
parser.add_argument("--summarize", type=Path, nargs="+")
arguments = parser.parse_args()
if arguments.summarize:
    print_summary([line for path in arguments.summarize for line in path.read_text().splitlines()])
elif arguments.local:
    run_local_hosts(arguments)
else:
    uvloop.run(run_host(arguments))
