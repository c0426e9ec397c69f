# marks: slow
# requires: weed
"""A bucket that answers 1% of its PUT requests with 503 SlowDown accepts no run with many literals.

S3 documents such replies as normal, and asks clients to repeat the one request. The run has 1,000
literals of 80 KB, as a Dask array that is built from local data has. With --control, no PUT fails.
"""

import collections
import os
import random
import sys
import tempfile
import time
from pathlib import Path

from _object_storage import FaultProxy, S3Server
from _support import HANG_TIMEOUT_S

import caravel

LITERAL_COUNT = 1000
LITERAL_SIZE = 80_000
ERROR_RATE = 0.0 if "--control" in sys.argv else 0.01

request_counts = collections.Counter()
error_generator = random.Random(1)


def intercept_request(handler):
    body = handler.read_body()
    if handler.command == "PUT" and error_generator.random() < ERROR_RATE:
        request_counts["refused"] += 1
        return handler.send_s3_error(503, "SlowDown")
    request_counts[handler.command] += 1
    handler.send_reply(*handler.forward_request(body))


@caravel.task
def get_length(data):
    return len(data)


def main():
    with (
        tempfile.TemporaryDirectory() as directory,
        S3Server(Path(directory, "s3")) as server,
        FaultProxy(server.port, intercept_request) as proxy,
        caravel.LocalCluster(
            2, 1, 1, memory_limit=5e8, object_storage=server.build_config(proxy.port)
        ) as cluster,
        cluster.connect() as client,
    ):
        nodes = [get_length.bind(os.urandom(LITERAL_SIZE)) for _ in range(LITERAL_COUNT)]
        start_time = time.monotonic()
        try:
            run = client.submit(nodes, timeout=HANG_TIMEOUT_S)
            print(f"saved after {time.monotonic() - start_time:.1f} s")
            total_size = sum(run.result(timeout=HANG_TIMEOUT_S))
        except caravel.CaravelError as error:
            print(f"{error!r:.500}")
            total_size = type(error).__name__
    expected_size = LITERAL_COUNT * LITERAL_SIZE
    print(
        f"expected total_size={expected_size}, got {total_size} after "
        f"{request_counts['PUT']} accepted and {request_counts['refused']} refused PUT requests"
    )
    return int(total_size != expected_size)


if __name__ == "__main__":
    sys.exit(main())
