# marks: slow
# requires: weed
"""One run with many small outputs stalls on a healthy bucket, while its uploads are repeated.

The proxy accepts PUT requests at a fixed rate, and injects no error. All outputs need about 90 s at
that rate, and must be saved within the requests that it accepts in 170 s. A busy machine does not
change that count. With --control, the same outputs come from consecutive runs of 500 tasks.
"""

import collections
import sys
import tempfile
import threading
import time
from pathlib import Path

from _object_storage import FaultProxy, S3Server, forward_unchanged

import caravel

OUTPUT_COUNT = 9000
RUN_TASK_COUNT = 500 if "--control" in sys.argv else OUTPUT_COUNT
PUT_RATE_PER_S = 100
MAX_PUT_COUNT = 170 * PUT_RATE_PER_S
TIMEOUT_S = 600

put_counts = collections.Counter()  # By key.
rate_lock = threading.Lock()
last_put_time = 0.0


def intercept_request(handler):
    global last_put_time
    if handler.command == "PUT":
        with rate_lock:  # A sleep under the lock would lower the rate on a busy machine.
            last_put_time = put_time = max(last_put_time, time.monotonic()) + 1 / PUT_RATE_PER_S
            put_counts[handler.path.partition("?")[0]] += 1
        time.sleep(max(put_time - time.monotonic(), 0))
    forward_unchanged(handler)


@caravel.task
def create_tile(index):
    return index.to_bytes(4) + bytes(5000)


def count_committed_outputs(client):
    deadline, total_count = time.monotonic() + TIMEOUT_S, 0
    for start in range(0, OUTPUT_COUNT, RUN_TASK_COUNT):
        run = client.submit(create_tile.map(range(start, start + RUN_TASK_COUNT)))
        next_report_time = time.monotonic() + 15
        while not (info := run.get_info()).status.is_final and time.monotonic() < deadline:
            with rate_lock:
                if (put_count := put_counts.total()) > MAX_PUT_COUNT:
                    break
            time.sleep(0.2)
            if time.monotonic() > next_report_time:
                next_report_time += 15
                print(f"{info.committed_count=}, {put_count=}", flush=True)
        total_count += info.committed_count
        if not info.status.is_final:
            break
    return total_count


def main():
    with (
        tempfile.TemporaryDirectory() as directory,
        S3Server(Path(directory, "s3")) as server,
        FaultProxy(server.port, intercept_request) as proxy,
        caravel.LocalCluster(
            1, 2, 1, 3, memory_limit=1e9, object_storage=server.build_config(proxy.port)
        ) as cluster,
        cluster.connect() as client,
    ):
        start_time = time.monotonic()
        committed_count = count_committed_outputs(client)
        duration_s = time.monotonic() - start_time
    print(
        f"expected committed_count={OUTPUT_COUNT}, got {committed_count} after {duration_s=:.0f} "
        f"and {put_counts.total()} PUT requests for {len(put_counts)} keys"
    )
    return int(committed_count != OUTPUT_COUNT)


if __name__ == "__main__":
    sys.exit(main())
