# known-issue: K7
# requires: weed
"""K7: a delayed, damaged upload makes the output of a completed run unreadable.

A proxy models a bucket that ignores `Content-MD5`. It delays the first upload of an output, whose
worker then crashes. Another worker uploads the same key, and the run completes. The first upload
then arrives with one bit flipped.
With --control, the proxy keeps `Content-MD5`. Needs `weed` on PATH.
"""

import tempfile
import threading

from _object_storage import FaultProxy, S3Server
from _support import (
    IS_CONTROL,
    TIMEOUT_S,
    exit_with_verdict,
    get_outcome,
    list_nodes,
    start_cluster,
    stop_node,
)  # fmt: skip

import caravel

OUTPUT_SIZE = 1_000_000
upload_started, run_completed, upload_finished = (threading.Event() for _ in range(3))


def intercept_request(handler):
    body = handler.read_body()
    if handler.command != "PUT" or len(body) < OUTPUT_SIZE or upload_started.is_set():
        return handler.send_reply(*handler.forward_request(body))
    upload_started.set()
    run_completed.wait(TIMEOUT_S)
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
    start_cluster(object_storage=server.build_config(proxy.port)) as (cluster, _),
    cluster.connect() as client,
):
    run = client.submit(caravel.task(bytes).bind(OUTPUT_SIZE))
    assert upload_started.wait(TIMEOUT_S)
    stop_node(cluster, list_nodes(cluster, "worker")[0])
    cluster.add_worker(slots=1)
    assert run.result(TIMEOUT_S) == bytes(OUTPUT_SIZE)
    run_completed.set()
    assert upload_finished.wait(TIMEOUT_S)
    with cluster.connect() as reader:
        run = reader.get_run(run.id)
        got = run.get_status().value, get_outcome(lambda: len(run.result(30)))
exit_with_verdict(("completed", OUTPUT_SIZE), got)
