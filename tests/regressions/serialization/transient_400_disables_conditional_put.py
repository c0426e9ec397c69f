# marks: slow
# shared-cluster: 2
"""One transient status 400 makes a write of a part of a Zarr chunk overwrite another run's write.

The S3 mock has conditional PUTs. It stalls one upload until the other run has completed, and then
answers it with S3's `400 RequestTimeout`. The control answers with `503 SlowDown`.
"""

import hashlib
import http.server
import threading

import dask.array as da
import obstore.store
import zarr
from _support import IS_CONTROL, exit_with_verdict, start_value_client

TIMEOUT_S = 120

objects, lock = {}, threading.Lock()
is_stalled, is_released = threading.Event(), threading.Event()


def compute_etag(data):
    return f'"{hashlib.md5(data).hexdigest()}"'


class BucketHandler(http.server.BaseHTTPRequestHandler):
    def send_reply(self, status, body=b""):
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.send_header("ETag", compute_etag(objects.get(self.path, b"")))
        self.send_header("Last-Modified", self.date_time_string())
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)

    def do_GET(self):
        with lock:
            self.send_reply(200 if self.path in objects else 404, objects.get(self.path, b""))

    do_HEAD = do_GET

    def do_PUT(self):
        data = self.rfile.read(int(self.headers["Content-Length"]))
        if "/c/" in self.path and not is_stalled.is_set():
            is_stalled.set()
            is_released.wait(TIMEOUT_S)
            status, code = (503, b"SlowDown") if IS_CONTROL else (400, b"RequestTimeout")
            return self.send_reply(status, b"<Error><Code>%s</Code></Error>" % code)
        with lock:
            etag = compute_etag(objects[self.path]) if self.path in objects else None
            if self.headers.get("If-Match", etag) != etag or (
                etag and self.headers["If-None-Match"]
            ):
                return self.send_reply(412)
            objects[self.path] = data
            self.send_reply(200)

    def log_message(self, *_):
        pass


def submit_column(column):
    region = slice(None), slice(column, column + 1)
    return client.submit(da.store(da.ones((2, 1)), target, False, region, compute=False))


server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), BucketHandler)
threading.Thread(target=server.serve_forever, daemon=True).start()
bucket = obstore.store.S3Store(
    "maps",
    endpoint=f"http://127.0.0.1:{server.server_port}",
    region="us-east-1",
    access_key_id="dummy",
    secret_access_key="dummy",
    client_options={"allow_http": True, "timeout": f"{TIMEOUT_S}s"},
)
store = zarr.storage.ObjectStore(bucket)
target = zarr.create_array(store, shape=(2, 2), chunks=(2, 2), dtype=int)
with start_value_client(slot_count=2) as client:
    first_run = submit_column(0)
    assert is_stalled.wait(TIMEOUT_S)
    submit_column(1).result(TIMEOUT_S)
    is_released.set()
    first_run.result(TIMEOUT_S)
exit_with_verdict([[1, 1], [1, 1]], target[:].tolist())
