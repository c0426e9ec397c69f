# marks: slow
# requires: weed
"""After one lost PUT response, a completed run's output is unreadable if one GET of it takes 30 s.

The worker repeats the upload through a replica, so the blob has two intact objects with different
ETags. Each read then first verifies a whole object in one request, which obstore ends after its
default timeout of 30 s. The proxy sends 1 MB/s per connection, ten times the documented minimum.
With --control, the response is not lost, and the bandwidth is the same.
"""

import os
import sys
import tempfile
import threading
import time
from pathlib import Path

from _object_storage import FaultProxy, S3Server
from _support import HANG_TIMEOUT_S

import caravel

OUTPUT_SIZE = 40_000_000
BYTES_PER_S = 1_000_000

has_lost_response = threading.Event()


def intercept_request(handler):
    body = handler.read_body()
    response = handler.forward_request(body)
    if len(body) >= OUTPUT_SIZE and "--control" not in sys.argv and not has_lost_response.is_set():
        has_lost_response.set()
        raise ConnectionResetError("the response is dropped")
    handler.send_reply(*response, bytes_per_s=BYTES_PER_S if len(response[2]) > 65536 else None)


@caravel.task
def create_map(size):
    return os.urandom(size)


def main():
    with (
        tempfile.TemporaryDirectory() as directory,
        S3Server(Path(directory, "s3")) as server,
        FaultProxy(server.port, intercept_request) as proxy,
        caravel.LocalCluster(
            1, 1, 1, memory_limit=1e9, object_storage=server.build_config(proxy.port)
        ) as cluster,
        cluster.connect() as client,
    ):
        run = client.submit(create_map.bind(OUTPUT_SIZE))
        status = run.wait(timeout=HANG_TIMEOUT_S)
        print(f"{status=}, keys={[key for key in server.list_keys() if '/v1/' in key]}")
        start_time = time.monotonic()
        try:
            output_size = len(run.result(timeout=HANG_TIMEOUT_S))
        except caravel.CaravelError as error:
            print(f"{error!r:.800}")
            output_size = type(error).__name__
        duration_s = time.monotonic() - start_time
    print(f"expected output_size={OUTPUT_SIZE}, got {output_size} after {duration_s=:.0f}")
    return int(output_size != OUTPUT_SIZE)


if __name__ == "__main__":
    sys.exit(main())
