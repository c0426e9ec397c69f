"""A cached loader runs for every task, if its result holds a global and the task changes another.

The docs promise one load per run and executor, as on 0.4.0.
With `--control`, the result holds a copy of the global.
"""

import functools
import uuid

from _support import IS_CONTROL, describe_outcome, exit_with_verdict, start_value_cluster

import caravel

TIMEOUT_S = 90
CONFIG = {"bands": [4, 3, 2]}
STATISTICS = {"tile_count": 0}


@functools.cache
def load_model():
    return {"config": {"bands": [4, 3, 2]} if IS_CONTROL else CONFIG, "load_id": uuid.uuid4()}


@caravel.task
def classify_tile(index):
    STATISTICS["tile_count"] += 1
    return load_model()["load_id"]


if __name__ == "__main__":
    with start_value_cluster(slot_count=1) as cluster, cluster.connect() as client:
        run = client.submit(classify_tile.map(range(20)))
        got = describe_outcome(lambda: len(set(run.result(TIMEOUT_S))))
    exit_with_verdict({"load_count": 1}, {"load_count": got})
