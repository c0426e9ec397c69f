"""Time a no-op chain on one cluster that switches between variants several times a second."""

import os
import statistics
import sys
import tempfile
import time
from pathlib import Path

import psutil

import caravel

VARIANTS = sys.argv[1:]  # "default", "sched-other", or a name in sitecustomize.py.
HOP_COUNT = 150
REPEAT_COUNT = 12


def measure_hop_ms(client):
    node = 0
    for _ in range(HOP_COUNT):
        node = caravel.task(abs).bind(node)
    start_time = time.monotonic()
    assert client.submit(node).result() == 0
    return 1e3 * (time.monotonic() - start_time) / HOP_COUNT


def compare_variants(variant_descriptor):
    samples_ms = {variant: [] for variant in VARIANTS}
    with caravel.LocalCluster(workers=4, slots=8) as cluster, cluster.connect() as client:
        process_ids = [process.pid for process in psutil.Process().children(recursive=True)]
        batch_ids = [pid for pid in process_ids if os.sched_getscheduler(pid) == os.SCHED_BATCH]
        for variant in VARIANTS * REPEAT_COUNT:
            os.pwrite(variant_descriptor, variant.encode().ljust(32), 0)
            policy = os.SCHED_OTHER if variant == "sched-other" else os.SCHED_BATCH
            for process_id in batch_ids:
                os.sched_setscheduler(process_id, policy, os.sched_param(0))
            samples_ms[variant].append(measure_hop_ms(client))
    for variant, values in samples_ms.items():
        print(f"{variant}: {statistics.median(values):.2f} ({min(values):.2f}-{max(values):.2f})")


if __name__ == "__main__":
    with tempfile.NamedTemporaryFile() as file:
        file.truncate(32)
        os.environ.update(HOP_VARIANT_FILE=file.name, PYTHONPATH=str(Path(__file__).parent))
        compare_variants(file.fileno())
