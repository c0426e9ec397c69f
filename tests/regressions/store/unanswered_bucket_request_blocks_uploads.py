# marks: slow
# requires: weed
# case: --probe
# case: --part
"""Requests that the bucket never answers block all uploads for 5 minutes after it has recovered.

The bucket is silent while the replicas start, as behind a load balancer that fails over, and is
healthy from then on. A run with one output of 1 MB must complete well before that. With --control, the
bucket is never silent. With --part, it instead leaves one PUT of a 20 MB literal unanswered.
"""

import contextlib
import os
import sys
import tempfile
import threading
import time
from pathlib import Path

from _object_storage import FaultProxy, S3Server
from _support import HANG_TIMEOUT_S

import caravel

IS_CONTROL = "--control" in sys.argv
DROPS_PART = "--part" in sys.argv

is_silent, drops_next_part = threading.Event(), threading.Event()


def intercept_request(handler):
    body = handler.read_body()
    if is_silent.is_set() or (drops_next_part.is_set() and "partNumber" in handler.path):
        drops_next_part.clear()
        handler.rfile.read(1)  # Returns when the client closes the connection.
        raise ConnectionError("the request was dropped")
    handler.send_reply(*handler.forward_request(body))


@caravel.task
def generate_bytes(literal):
    return os.urandom(1_000_000)


def main():
    if not (IS_CONTROL or DROPS_PART):
        is_silent.set()
    with (
        tempfile.TemporaryDirectory() as directory,
        S3Server(Path(directory, "s3")) as server,
        FaultProxy(server.port, intercept_request) as proxy,
        caravel.LocalCluster(
            1, 1, 1, memory_limit=5e8, object_storage=server.build_config(proxy.port)
        ) as cluster,
        cluster.connect() as client,
    ):
        time.sleep(3)
        is_silent.clear()
        if DROPS_PART and not IS_CONTROL:
            drops_next_part.set()
        start_time = time.monotonic()
        try:
            run = client.submit(generate_bytes.bind(os.urandom(20_000_000 if DROPS_PART else 1)))
            with contextlib.suppress(TimeoutError, caravel.CaravelError):
                run.wait(HANG_TIMEOUT_S)
            status = str(run.get_status())
        except caravel.CaravelError as error:
            status = f"{error!r:.300}"
        duration_s = time.monotonic() - start_time
        command = f"{sys.executable} -m caravel shard --cluster {cluster.cluster_file}"
        os.system(command)
    print(
        f"expected a completed run once the bucket answers, got {status=} after {duration_s:.0f} s"
    )
    return int(status != "completed")


if __name__ == "__main__":
    sys.exit(main())
