"""A mosaic that starts from `np.ma.masked_all` fails its run after one worker crash.

The bytes below the mask are what the executor's heap held.
With `--control`, the bytes below the mask are zero. The worker still crashes.
"""

import os
import signal
import sys

import numpy as np
from _nodes import list_workers
from _support import (
    HANG_TIMEOUT_S,
    IS_CONTROL,
    describe_call,
    report_outcome,
    start_cluster_with_client,
    wait_until,
)

import caravel

SHAPE = 64, 64


@caravel.task
def sum_noise():
    return sum(np.random.random(SHAPE).sum() for _ in range(10))


@caravel.task
def build_mosaic():
    mosaic = np.ma.array(np.zeros(SHAPE), mask=True) if IS_CONTROL else np.ma.masked_all(SHAPE)
    mosaic[:8] = 1
    return mosaic


@caravel.task
def wait_for_gate(mosaic, directory):
    (directory / "was_read").touch()
    wait_until((directory / "gate").exists)


@caravel.task
def sum_mosaic(mosaic, gate):
    return float(mosaic.sum())


def main():
    with start_cluster_with_client(workers=1, slots=1) as (cluster, client, directory):
        client.submit(sum_noise.bind()).result(HANG_TIMEOUT_S)
        mosaic = build_mosaic.bind()
        run = client.submit(sum_mosaic.bind(mosaic, wait_for_gate.bind(mosaic, directory)))
        wait_until((directory / "was_read").exists)
        (worker,) = list_workers(cluster)
        os.kill(worker.pid, signal.SIGKILL)
        cluster.restart_node(worker.name)
        (directory / "gate").touch()
        outcome = describe_call(lambda: run.result(HANG_TIMEOUT_S))
    return report_outcome("result=512.0", outcome)


if __name__ == "__main__":
    sys.exit(main())
