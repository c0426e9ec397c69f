# marks: slow
"""A stream of higher priority still starves its user's run if the stream's tasks commit nothing.

WRK25, and architecture.md: a run gets priority 100 "once its user's other runs have used the pool
for 30 s". The leader counts only the durations of commits.
Default: the stream's tasks fail. --cancel: each run is cancelled and replaced while it executes.
--control: the stream's tasks succeed.
"""

import sys
import time

from _support import HANG_TIMEOUT_S, IS_CONTROL, exit_with_verdict, start_cluster

import caravel

IS_CANCELLED = "--cancel" in sys.argv and not IS_CONTROL
STREAM_RUN_COUNT = 8
DURATION_S = 2 * HANG_TIMEOUT_S


@caravel.task(retries=0)
def process_tile(index, duration_s=0.1, is_corrupt=False):
    time.sleep(duration_s)
    if is_corrupt:
        raise ValueError(f"the tile with {index=} is corrupt")
    return index


def submit_stream_run(client):
    duration_s = 1000 if IS_CANCELLED else 0.1
    tiles = [process_tile.bind(index, duration_s, not IS_CONTROL) for index in range(4)]
    return client.submit(tiles, priority=1, finish_branches=True)


if __name__ == "__main__":
    with start_cluster(slots=2) as cluster, cluster.connect("analyst") as client:
        stream = [submit_stream_run(client) for _ in range(STREAM_RUN_COUNT)]
        time.sleep(0.5)
        run = client.submit(process_tile.map(range(10)))  # It takes 0.5 s on an idle cluster.
        deadline = time.monotonic() + DURATION_S
        while time.monotonic() < deadline and not run.get_status().is_final:
            oldest_run = stream.pop(0)
            if IS_CANCELLED:
                time.sleep(1)
                oldest_run.cancel()
            oldest_run.wait(timeout=HANG_TIMEOUT_S)
            stream.append(submit_stream_run(client))
        info = run.get_info()
    exit_with_verdict("10 tasks committed", f"{info.committed_count} tasks committed")
