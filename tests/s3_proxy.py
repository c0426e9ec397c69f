"""An HTTP proxy in front of an S3 server, which changes one byte of some uploads."""

import contextlib
import re
import threading
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import urlsplit

import msgspec


class DamagingProxy(ThreadingHTTPServer):
    """Damages the next `pending_damage_count` PUT requests, and records their statuses.

    It imitates other services by dropping `dropped_headers` and replacing `response_headers`.
    """

    request_queue_size = 256

    def __init__(self, config, dropped_headers=(), response_headers=None):
        super().__init__(("127.0.0.1", 0), _RequestHandler)
        self.upstream_address = urlsplit(config.endpoint).netloc
        self.config = msgspec.structs.replace(
            config, endpoint=f"http://127.0.0.1:{self.server_port}"
        )
        self.dropped_headers = dropped_headers
        self.response_headers = response_headers or {}
        self.pending_damage_count = 0
        self.damaged_statuses = []
        self.select_error_status = lambda method, path: None  # Refuses a request.
        self.upload_ports = set()  # One for each connection that has carried a blob.
        self.lock = threading.Lock()

    def send_upstream(self, method, path, headers, body):
        headers = {
            name: value
            for name, value in headers.items()
            if name.lower() not in self.dropped_headers
        }
        with contextlib.closing(HTTPConnection(self.upstream_address, timeout=60)) as server:
            server.request(method, path, body, headers)
            response = server.getresponse()
            headers = {name.lower(): value for name, value in response.headers.items()}
            content = response.read()
        if "partNumber" not in path:  # The server needs the ETags of parts back.
            headers |= self.response_headers
        if method == "POST" and "etag" in self.response_headers:
            content = re.sub(rb"<ETag>.*</ETag>", b"<ETag>1</ETag>", content)
            headers.pop("content-length", None)
        return response.status, headers, content


@contextlib.contextmanager
def open_proxy(config, **options):
    with DamagingProxy(config, **options) as proxy:
        threading.Thread(target=proxy.serve_forever, args=(0.01,), daemon=True).start()
        try:
            yield proxy
        finally:
            proxy.shutdown()


class _RequestHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def forward_request(self):
        body = bytearray(self.rfile.read(int(self.headers.get("Content-Length", 0))))
        if error_status := self.server.select_error_status(self.command, self.path):
            self.send_response_only(error_status)
            self.send_header("content-length", 0)
            self.end_headers()
            return
        with self.server.lock:
            is_damaged = self.command == "PUT" and self.server.pending_damage_count > 0
            is_damaged &= "/probe-" not in self.path and "/owners/" not in self.path
            if self.command == "PUT" and "X-Amz-Signature" in self.path:
                self.server.upload_ports.add(self.client_address[1])
            self.server.pending_damage_count -= is_damaged
        if is_damaged:
            body[len(body) // 2] ^= 1
        status, headers, content = self.server.send_upstream(
            self.command, self.path, dict(self.headers), bytes(body)
        )
        if is_damaged:
            self.server.damaged_statuses.append(status)
        self.send_response_only(status)
        headers.pop("transfer-encoding", None)
        for name, value in {"content-length": len(content), **headers}.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(content)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = forward_request  # noqa: N815
