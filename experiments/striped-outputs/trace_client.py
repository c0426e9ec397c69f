"""Time a client's reads behind its own capped link, and its part of the runs beside them.

benchmarks/isolated python experiments/striped-outputs/trace_client.py --link-mbit 800 --shards 8
"""

import argparse
import contextlib
import ctypes
import json
import subprocess
import threading
import time
from collections import defaultdict

import numpy as np

import caravel
from benchmarks.engines import add_engine_arguments
from benchmarks.engines.caravel_engine import start_cluster
from benchmarks.harness.statistics import summarize_samples

samples = defaultdict(list)


@caravel.task
def build_tile(seed, size_mb):
    return np.arange(seed, seed + int(size_mb * 1e6) // 8)


def time_empty_run(client, name):
    start_time = time.time()
    run = client.submit(build_tile.bind(0, 0))
    run.wait()
    end_time, info = time.time(), run.get_info()
    samples[f"client_part_{name}_s"].append(
        end_time - start_time - (info.finished_at - info.submitted_at)
    )


def read_repeatedly(run, name, size_mb):
    for _ in range(options.repeats):
        start_time = time.monotonic()
        run.result()
        link_s = size_mb * 8 / options.link_mbit
        samples[f"link_share_{name}"].append(link_s / (time.monotonic() - start_time))


parser = argparse.ArgumentParser()
add_engine_arguments(parser, workers=4, slots=2)
parser.add_argument("--queue-ms", type=int, default=5, help="in front of the client's link")
parser.add_argument("--repeats", type=int, default=4)
options = parser.parse_args()
with contextlib.closing(start_cluster(options)) as cluster:
    host_name = f"worker{options.store_hosts}"
    bucket = f"root tbf burst 256k latency {options.queue_ms}ms rate {options.link_mbit}mbit"
    subprocess.run(["tc", "qdisc", "replace", "dev", host_name, *bucket.split()], check=True)
    with open(f"/run/netns/{host_name}") as file:
        assert ctypes.CDLL(None).setns(file.fileno(), 0) == 0
    with caravel.connect(cluster.address) as client:
        results = {"map": (32, 6), "blob": (1, 100)}
        runs = {
            name: client.submit([build_tile.bind(seed, size_mb) for seed in range(count)])
            for name, (count, size_mb) in results.items()
        }
        for run in runs.values():
            run.wait()
        time.sleep(3)
        for _ in range(10):
            with caravel.connect(cluster.address) as new_client:
                time_empty_run(new_client, "unconnected")
        for _ in range(30):
            time_empty_run(client, "idle")
        for name, (count, size_mb) in results.items():
            reader = threading.Thread(
                target=read_repeatedly, args=(runs[name], name, count * size_mb)
            )
            reader.start()
            while reader.is_alive():
                time.sleep(0.1)
                time_empty_run(client, f"beside_{name}")
for name, values in sorted(samples.items()):
    print(f"{name}: {json.dumps(summarize_samples(values))}")
