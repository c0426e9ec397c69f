# marks: slow
# requires: weed
"""Deleting runs frees nothing in a bucket that is at its quota, once the replicas have restarted.

A proxy enforces a quota as Ceph and MinIO do: at the quota it refuses every PUT, and still serves
GET, LIST and DELETE. The cluster restarts (as for an upgrade), and the operator deletes all runs.
Their objects must go, and a new run must complete. With --control, the cluster does not restart.
"""

import contextlib
import os
import sys
import tempfile
from pathlib import Path

from _object_storage import FaultProxy, S3Server
from _support import HANG_TIMEOUT_S, poll_until

import caravel

IS_CONTROL = "--control" in sys.argv
OUTPUT_SIZE = 1_000_000
RUN_COUNT = 5


@caravel.task
def generate_bytes(index):
    return os.urandom(OUTPUT_SIZE)


def main():
    quota = {"size": float("inf")}

    def get_used_size():
        return sum(item["size"] for item in server.open_bucket().list().collect())

    def intercept_request(handler):
        body = handler.read_body()
        if handler.command in ("PUT", "POST") and get_used_size() >= quota["size"]:
            return handler.send_s3_error(403, "QuotaExceeded")
        handler.send_reply(*handler.forward_request(body))

    with (
        tempfile.TemporaryDirectory() as directory,
        S3Server(Path(directory, "s3")) as server,
        FaultProxy(server.port, intercept_request) as proxy,
        contextlib.ExitStack() as resources,
    ):

        def start_cluster(**options):
            path = Path(directory, "cluster")
            cluster = caravel.LocalCluster(1, 1, directory=path, memory_limit=5e8, **options)
            return resources.enter_context(resources.enter_context(cluster).connect())

        client = start_cluster(object_storage=server.build_config(proxy.port))
        runs = [client.submit(generate_bytes.bind(index)) for index in range(RUN_COUNT)]
        assert all(run.wait(HANG_TIMEOUT_S) == "completed" for run in runs)
        quota["size"] = RUN_COUNT * OUTPUT_SIZE
        if not IS_CONTROL:
            resources.close()
            client = start_cluster()
        for run in runs:
            client.get_run(run.id).delete()
        poll_until(lambda: get_used_size() < OUTPUT_SIZE, interval_s=0.2)
        used_size = get_used_size()
        run = client.submit(generate_bytes.bind(-1))
        with contextlib.suppress(caravel.CaravelError, TimeoutError):
            run.wait(HANG_TIMEOUT_S)
        status = str(run.get_status())
        log_lines = Path(directory, "cluster/logs/store-0-0.log").read_text().splitlines()
        print(*[line[:350] for line in log_lines if "sweep" in line][-1:])
    print(
        f"expected used_size < {OUTPUT_SIZE} and a completed run after deleting all runs, "
        f"got {used_size=} after {HANG_TIMEOUT_S} s and {status=}"
    )
    return int(used_size >= OUTPUT_SIZE or status != "completed")


if __name__ == "__main__":
    sys.exit(main())
