# requires: weed
"""K7: a delayed, damaged upload makes the output of a completed run unreadable.

A proxy models a bucket that ignores `Content-MD5`. It delays the first upload of an output, whose
worker then crashes. Another worker uploads the same key, and the run completes. The first upload
then arrives with one bit flipped.
With --control, the proxy keeps `Content-MD5`. Needs `weed` on PATH.
"""

import os
import signal
import sys
import tempfile
import threading

from _object_storage import FaultProxy, S3Server
from _support import HANG_TIMEOUT_S

import caravel

IS_CONTROL = "--control" in sys.argv
OUTPUT_SIZE = 1_000_000
upload_started, run_completed, upload_finished = (threading.Event() for _ in range(3))


def intercept_request(handler):
    body = handler.read_body()
    if handler.command != "PUT" or len(body) < OUTPUT_SIZE or upload_started.is_set():
        return handler.send_reply(*handler.forward_request(body))
    upload_started.set()
    run_completed.wait(HANG_TIMEOUT_S)
    if not IS_CONTROL:
        del handler.headers["Content-MD5"]
    damaged_body = bytearray(body)
    damaged_body[len(body) // 2] ^= 1
    print("HTTP status of the damaged upload:", handler.forward_request(bytes(damaged_body))[0])
    upload_finished.set()
    handler.close_connection = True


with (
    tempfile.TemporaryDirectory() as directory,
    S3Server(f"{directory}/s3") as server,
    FaultProxy(server.port, intercept_request) as proxy,
    caravel.LocalCluster(
        1, 1, memory_limit=5e8, object_storage=server.build_config(proxy.port)
    ) as cluster,
    cluster.connect() as client,
):
    run = client.submit(caravel.task(bytes).bind(OUTPUT_SIZE))
    assert upload_started.wait(HANG_TIMEOUT_S)
    os.kill(next(x.pid for x in cluster.list_nodes() if x.role == "worker"), signal.SIGKILL)
    cluster.add_worker(slots=1)
    assert run.result(HANG_TIMEOUT_S) == bytes(OUTPUT_SIZE)
    run_completed.set()
    assert upload_finished.wait(HANG_TIMEOUT_S)
    with cluster.connect() as reader:
        run = reader.get_run(run.id)
        try:
            got = run.get_status().value, len(run.result(HANG_TIMEOUT_S))
        except caravel.CaravelError as error:
            got = type(error).__name__
print(f"expected {('completed', OUTPUT_SIZE)}, got {got}")
sys.exit(got != ("completed", OUTPUT_SIZE))
