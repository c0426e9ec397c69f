"""Rejected: a sole successor takes its input from its executor's heap, with no copy.

Each hop still serializes and hashes its output, because a commit needs the digest. Compare with
`measure.py chain 30`. From the repository root:

PYTHONPATH=. python experiments/executor-model/keep_in_executor.py
"""

import statistics
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import uvloop
import xxhash

from caravel.executor.fork_server import start_fork_server
from caravel.protocol.limits import GIB
from caravel.serialization.values import deserialize_value, serialize_value
from tests.runner_harness import open_harness

HOP_COUNT = 200
ITEM_COUNT = 7_500_000


def keep_output(value):
    sys.kept_output = value
    hasher = xxhash.xxh3_128()
    for segment in serialize_value(value):
        hasher.update(segment)
    return hasher.digest()


async def measure_chain(server, directory):
    async with open_harness(server, directory, 1, GIB) as harness:
        first_spec = harness.build_spec(lambda: keep_output(np.zeros(ITEM_COUNT, "f4")))
        await harness.produce_output(first_spec)
        spec = harness.build_spec(lambda: keep_output(sys.kept_output + 1))
        durations = []
        for _ in range(HOP_COUNT):
            start = time.perf_counter()
            output = await harness.produce_output(spec)
            durations.append(time.perf_counter() - start)
        expected = keep_output(np.full(ITEM_COUNT, HOP_COUNT, "f4"))
        assert deserialize_value(output.inline_data) == expected
        print(f"hop_ms={statistics.median(durations) * 1e3:.2f}")


if __name__ == "__main__":
    fork_server = start_fork_server()
    try:
        with tempfile.TemporaryDirectory() as name:
            uvloop.run(measure_chain(fork_server, Path(name)))
    finally:
        fork_server.stop()
