# marks: slow
# requires: weed
"""With a bucket, one unreachable shard blocks the small outputs of every other shard's runs.

Two shards have a run of 30 tasks with outputs of 10 kB. Shard 1 stops while its run executes. A new
run on shard 0, whose replicas, worker and bucket are all healthy, must complete as before.
With --control, the outputs of the first run are too small to be blobs.
"""

import contextlib
import os
import signal
import sys
import tempfile
import time
from pathlib import Path

from _object_storage import S3Server
from _support import HANG_TIMEOUT_S, wait_until

import caravel
from caravel.protocol.identifiers import get_shard_index

OUTPUT_SIZE = 10_000
FIRST_OUTPUT_SIZE = 100 if "--control" in sys.argv else OUTPUT_SIZE
TASK_COUNT = 12


@caravel.task
def generate_after_signal(directory, index, size):
    Path(directory, f"started-{index}").touch()
    while not Path(directory, "signal").exists():
        time.sleep(0.05)
    time.sleep(0.1 * index)
    return os.urandom(size)


@caravel.task
def generate_bytes(index):
    return os.urandom(OUTPUT_SIZE)


def main():
    with (
        tempfile.TemporaryDirectory() as directory,
        S3Server(Path(directory, "s3")) as server,
        caravel.LocalCluster(
            1, TASK_COUNT + 2, 2, memory_limit=2e9, object_storage=server.build_config()
        ) as cluster,
        cluster.connect() as client,
    ):
        client.submit(generate_bytes.bind(0)).result(HANG_TIMEOUT_S)
        nodes = [
            generate_after_signal.bind(directory, i, FIRST_OUTPUT_SIZE) for i in range(TASK_COUNT)
        ]
        first_run = client.submit(nodes)
        wait_until(lambda: len(list(Path(directory).glob("started-*"))) == TASK_COUNT)
        for node in cluster.list_nodes():
            if node.role == "store" and node.shard == get_shard_index(first_run.id):
                os.kill(node.pid, signal.SIGKILL)
        Path(directory, "signal").touch()
        time.sleep(4)
        durations = []
        for index in range(int(os.environ.get("RUN_COUNT", 1))):
            run = client.submit(generate_bytes.bind(index))
            start_time = time.monotonic()
            with contextlib.suppress(caravel.CaravelError, TimeoutError):
                run.wait(HANG_TIMEOUT_S)
            durations.append(round(time.monotonic() - start_time, 1))
            status = str(run.get_status())
            time.sleep(2)
    print(
        f"expected a run on the healthy shard to complete within {HANG_TIMEOUT_S} s, "
        f"got {status=} after {durations} s"
    )
    return int(status != "completed")


if __name__ == "__main__":
    sys.exit(main())
