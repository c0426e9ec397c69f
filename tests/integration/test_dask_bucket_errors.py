"""Which responses to a conditional PUT of a Zarr chunk permit an unconditional one."""

import hashlib
import http.server
import threading

import numpy as np
import obstore.store
import pytest
import zarr

from caravel.graph.dask_adapter import bucket_writes
from tests.integration.test_dask_storage import write_column

CHUNK_PATH = "/maps/unsupported/c/0/0"  # An error message has the URL, which is not the response.


class BucketHandler(http.server.BaseHTTPRequestHandler):
    """It answers conditional PUTs of the chunk with `server.errors`, and checks no condition."""

    protocol_version = "HTTP/1.1"  # botocore sends `Expect: 100-continue`.

    def send_reply(self, status, body=b""):
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.send_header("ETag", f'"{hashlib.md5(body).hexdigest()}"')
        self.send_header("Last-Modified", self.date_time_string())
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)

    def send_error_code(self, status, code, message=""):
        body = f"<Error><Code>{code}</Code><Message>{message}</Message></Error>"
        self.send_reply(status, body.encode())

    def do_GET(self):
        if self.path in self.server.objects:
            self.send_reply(200, self.server.objects[self.path])
        elif "list-type" in self.path:
            self.send_reply(200, b"<ListBucketResult></ListBucketResult>")
        else:
            self.send_error_code(404, "NoSuchKey")

    do_HEAD = do_GET  # noqa: N815

    def do_PUT(self):
        data, server = self.rfile.read(int(self.headers["Content-Length"])), self.server
        if self.path == CHUNK_PATH:
            if not (self.headers["If-Match"] or self.headers["If-None-Match"]):
                server.unconditional_put_count += 1
            elif server.errors:
                server.objects.update(server.concurrent_writes)
                return self.send_error_code(*server.errors.pop())
        server.objects[self.path] = data
        self.send_reply(200)

    def log_message(self, *_):
        pass


@pytest.fixture
def server(monkeypatch):
    monkeypatch.setattr(bucket_writes, "_CONFLICT_DELAY_S", 0)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), BucketHandler) as server:
        server.objects, server.concurrent_writes, server.errors = {}, {}, []
        server.unconditional_put_count = 0
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        yield server
        server.shutdown()


@pytest.fixture(params=["obstore", "s3fs"])
def store(request, server):
    endpoint = f"http://127.0.0.1:{server.server_port}"
    if request.param == "s3fs":
        pytest.importorskip("s3fs")  # It conflicts with the pinned botocore.
        options = {"key": "dummy", "secret": "dummy", "endpoint_url": endpoint}
        options["client_kwargs"] = {"region_name": "us-east-1"}
        options["config_kwargs"] = {"retries": {"max_attempts": 0}}
        return zarr.storage.FsspecStore.from_url("s3://maps/unsupported", options)
    bucket = obstore.store.S3Store(
        "maps",
        prefix="unsupported",
        endpoint=endpoint,
        region="us-east-1",
        access_key_id="dummy",
        secret_access_key="dummy",
        client_options={"allow_http": True},
        retry_config={"max_retries": 0},
    )
    return zarr.storage.ObjectStore(bucket)


@pytest.fixture(params=["new_chunk", "stored_chunk"])
def target(request, server, store):
    """Another writer stores 7 in column 0 during the first rejected PUT."""
    array = zarr.create_array(store, shape=(1, 2), chunks=(1, 2), dtype="<i8", compressors=None)
    if request.param == "stored_chunk":
        server.objects[CHUNK_PATH] = np.array([5, 0], "<i8").tobytes()
    server.concurrent_writes[CHUNK_PATH] = np.array([7, 0], "<i8").tobytes()
    return array


@pytest.mark.parametrize(
    "error",
    [
        (501, "NotImplemented"),
        (400, "NotImplemented"),
        (400, "InvalidArgument", "If-Match and If-None-Match are valid only for GET"),
        (412, "PreconditionFailed"),
    ],
)
def test_server_without_conditions_gets_a_plain_put_after_a_new_read(server, target, error):
    server.errors = [error] * 100
    write_column(target.store, 1)
    assert (target[:].tolist(), server.unconditional_put_count) == ([[7, 1]], 1)


@pytest.mark.parametrize(
    "error",
    [(400, "RequestTimeout"), (400, "ExpiredToken"), (409, "ConditionalRequestConflict")],
)
def test_other_persistent_error_is_raised(server, target, error):
    server.errors = [error] * 100
    with pytest.raises((OSError, obstore.exceptions.BaseError)):
        write_column(target.store, 1)
    assert (target[:].tolist(), server.unconditional_put_count) == ([[7, 0]], 0)


def test_repeated_conflicts_keep_the_condition(server, target):
    server.errors = [(409, "ConditionalRequestConflict")] * 8
    write_column(target.store, 1)
    assert (target[:].tolist(), server.unconditional_put_count) == ([[7, 1]], 0)


def test_fallback_does_not_apply_to_later_writes(server, target):
    server.errors = [(501, "NotImplemented")] * 2
    write_column(target.store, 1)
    write_column(target.store, 0)
    assert (target[:].tolist(), server.unconditional_put_count) == ([[0, 1]], 1)
