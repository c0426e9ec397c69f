# requires: root unshare weed
# marks: slow
"""A replaced machine that boots makes the shard delete a blob every 3 s, without end.

A run with a 6 MB literal is deleted, and a replica is replaced. The old machine boots. The same
literal can then not be submitted over a link of 1 MB/s to the bucket.
The control does not boot the old machine. It needs root and `weed`.
"""

import contextlib
import os
import re
import socket
import sys
import threading
import time

import msgspec
from _deployment import Cluster
from _object_storage import S3Server
from _store_machines import replace_machine, start_machines
from _support import HANG_TIMEOUT_S, IS_CONTROL, report_outcome, wait_until

import caravel

LITERAL = os.urandom(6_000_000)
is_link_slow = threading.Event()
link_lock = threading.Lock()


def forward_bytes(source, target, is_upload):
    with contextlib.suppress(OSError):
        while data := source.recv(50_000):
            if is_upload and is_link_slow.is_set():
                with link_lock:
                    time.sleep(len(data) / 1e6)
            target.sendall(data)
    with contextlib.suppress(OSError):
        target.shutdown(socket.SHUT_RDWR)


def serve_proxy(listener, port):
    while True:
        client, _ = listener.accept()
        with contextlib.suppress(OSError):
            server = socket.create_connection(("127.0.0.1", port))
            for arguments in ((client, server, True), (server, client, False)):
                threading.Thread(target=forward_bytes, args=arguments, daemon=True).start()


def get_applied_index(cluster):
    return max(row.get("applied_index", 0) for row in cluster.list_replicas())


def list_blob_keys(server):
    return [key for key in server.list_keys() if re.search("/v1/[0-9a-f]{2}/", key)]


with Cluster() as cluster, S3Server(cluster.root / "s3") as server:
    listener = socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=serve_proxy, args=(listener, server.port), daemon=True).start()
    storage = server.build_config(listener.getsockname()[1])
    (cluster.root / "storage.toml").write_bytes(msgspec.toml.encode(storage))
    (machines,) = start_machines(cluster, [3], "--object-storage", "storage.toml")
    cluster.start_worker()
    graph = caravel.task(len).bind(LITERAL)
    with caravel.connect(cluster.cluster_file) as client:
        run = client.submit(graph)
        run.result(HANG_TIMEOUT_S)
        follower_index = [row["state"] for row in cluster.list_replicas()].index("follower")
        run.delete()
        wait_until(lambda: not list_blob_keys(server), description="an empty bucket")
        retired = replace_machine(cluster, machines, follower_index)
        cluster.wait_until_healthy()
        if not IS_CONTROL:
            retired.remove_marker()
            retired.start_replica()
        start_index = get_applied_index(cluster)
        time.sleep(12)
        print("log entries of the idle shard in 12 s:", get_applied_index(cluster) - start_index)
        is_link_slow.set()
        try:
            outcome = client.submit(graph, timeout=HANG_TIMEOUT_S).result(HANG_TIMEOUT_S)
        except caravel.CaravelError as error:
            outcome = repr(error)
sys.exit(report_outcome(len(LITERAL), outcome, outcome == len(LITERAL)))
