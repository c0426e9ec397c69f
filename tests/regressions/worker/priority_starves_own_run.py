# marks: slow
"""A user's run makes no progress while that user keeps submitting runs of a higher priority (WRK25).

With --control all runs have priority 0, and the same stream only delays the run.
"""

import time

from _support import HANG_TIMEOUT_S, IS_CONTROL, MIB, exit_with_verdict

import caravel

STREAM_PRIORITY = 0 if IS_CONTROL else 1
STREAM_RUN_COUNT = 8  # The unfinished runs of the stream.
DURATION_S = 2 * HANG_TIMEOUT_S  # The stream must first use the slots for 30 s.


@caravel.task
def process_tile(index):
    time.sleep(0.1)
    return index


def main():
    with (
        caravel.LocalCluster(workers=1, slots=2, shards=1, memory_limit=256 * MIB) as cluster,
        cluster.connect("analyst") as client,
    ):

        def submit_stream_run():
            return client.submit(process_tile.map(range(4)), priority=STREAM_PRIORITY)

        stream = [submit_stream_run() for _ in range(STREAM_RUN_COUNT)]
        time.sleep(0.5)
        run = client.submit(process_tile.map(range(10)))  # It takes 0.5 s on an idle cluster.
        deadline = time.monotonic() + DURATION_S
        while time.monotonic() < deadline and not run.get_status().is_final:
            stream.pop(0).wait(timeout=HANG_TIMEOUT_S)
            stream.append(submit_stream_run())
        info = run.get_info()
    exit_with_verdict("10 tasks committed", f"{info.committed_count} tasks committed")


if __name__ == "__main__":
    main()
