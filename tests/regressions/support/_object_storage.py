"""A SeaweedFS S3 server on loopback, and an HTTP proxy in front of it that injects faults."""

import contextlib
import http.client
import http.server
import json
import os
import random
import socket
import subprocess
import threading
import time
from pathlib import Path

from _port_locks import try_lock_port
from obstore.store import S3Store

import caravel

os.environ["AWS_EC2_METADATA_DISABLED"] = "true"

HOST = "127.0.0.1"
BUCKET_NAME = "caravel"
PORT_RANGE = range(28000, 32000)  # Above the ports of `LocalCluster`.
PORT_OPTIONS = [
    f"{component}.{option}"
    for component in ("master", "volume", "filer", "s3")
    for option in ("port", "port.grpc")
]


def find_free_ports(port_count):
    ports = []
    for port in random.SystemRandom().sample(PORT_RANGE, len(PORT_RANGE)):
        with contextlib.suppress(OSError), socket.create_server((HOST, port)):
            if try_lock_port(port):
                ports.append(port)
        if len(ports) == port_count:
            return ports
    raise RuntimeError(f"fewer than {port_count=} ports are free in {PORT_RANGE}")


def wait_until(predicate, timeout_s, interval_s=0.2):
    """Return whether `predicate` became true within `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval_s)
    return True


class S3Server:
    """Runs `weed` from PATH in `directory`."""

    def __init__(self, directory):
        self.directory = Path(directory)
        self.directory.mkdir(parents=True)
        self.ports = dict(zip(PORT_OPTIONS, find_free_ports(len(PORT_OPTIONS)), strict=False))
        self.port = self.ports["s3.port"]
        self.secret = os.urandom(20).hex()
        self.credentials_file = self.directory / "credentials.toml"

    def __enter__(self):
        identity = {
            "name": "store",
            "credentials": [{"accessKey": "store", "secretKey": self.secret}],
            "actions": ["Read", "Write", "List"],
        }
        (self.directory / "identities.json").write_text(json.dumps({"identities": [identity]}))
        self.credentials_file.write_text(
            f'access_key_id = "store"\nsecret_access_key = "{self.secret}"\n'
        )
        self.credentials_file.chmod(0o600)
        options = {
            **self.ports,
            "dir": self.directory,
            "ip": HOST,
            "ip.bind": HOST,
            "master.telemetry": "false",
            "master.peers": "none",
            "master.volumeSizeLimitMB": 256,
            "volume.max": 64,
            "volume.preStopSeconds": 0,
            "s3": "true",
            "s3.config": self.directory / "identities.json",
            "s3.port.iceberg": 0,
        }
        with open(self.directory / "server.log", "ab") as log_file:
            self.process = subprocess.Popen(
                ["weed", "server", *(f"-{name}={value}" for name, value in options.items())],
                cwd=self.directory,
                env={"PATH": os.environ["PATH"], "TMPDIR": str(self.directory)},
                stdout=log_file,
                stderr=log_file,
            )
        if not wait_until(self._try_write, timeout_s=90):
            self.__exit__()
            raise RuntimeError("the S3 server accepted no write within timeout_s=90")
        return self

    def __exit__(self, *exception_info):
        self.process.kill()
        self.process.wait()
        for port in self.ports.values():
            for socket_path in Path("/tmp").glob(f"seaweedfs-*-{port}.sock"):
                socket_path.unlink(missing_ok=True)

    def build_config(self, port=None, prefix="production"):
        """`port` is that of a proxy, or by default the server's own."""
        return caravel.ObjectStorageConfig(
            bucket=BUCKET_NAME,
            credentials_file=str(self.credentials_file),
            endpoint=f"http://{HOST}:{port or self.port}",
            prefix=prefix,
        )

    def open_bucket(self):
        return S3Store(
            BUCKET_NAME,
            endpoint=f"http://{HOST}:{self.port}",
            region="us-east-1",
            access_key_id="store",
            secret_access_key=self.secret,
            client_options={"allow_http": True},
            retry_config={"max_retries": 0},
        )

    def list_keys(self):
        return [metadata["path"] for metadata in self.open_bucket().list().collect()]

    def _try_write(self):
        try:
            filer = http.client.HTTPConnection(HOST, self.ports["filer.port"], 30)
            with contextlib.closing(filer):
                filer.request("POST", f"/buckets/{BUCKET_NAME}/")  # Creates the bucket.
                filer.getresponse().read()
            self.open_bucket().put("probe", bytes(10_000))
        except Exception:
            return False
        return True


class ProxyHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def log_message(self, *arguments):
        pass

    def handle_request(self):
        with contextlib.suppress(OSError):
            return self.server.intercept_request(self)
        self.close_connection = True

    do_GET = do_PUT = do_POST = do_DELETE = do_HEAD = handle_request

    def read_body(self, bytes_per_s=None):
        remaining_size, chunks = int(self.headers.get("Content-Length", 0)), []
        while remaining_size:
            if not (chunk := self.rfile.read(min(remaining_size, 65536))):
                raise ConnectionError("the client closed the connection")
            chunks.append(chunk)
            remaining_size -= len(chunk)
            if bytes_per_s:
                time.sleep(len(chunk) / bytes_per_s)
        return b"".join(chunks)

    def forward_request(self, body):
        """Return the status, headers and body of the server's response."""
        connection = http.client.HTTPConnection(HOST, self.server.upstream_port, timeout=60)
        with contextlib.closing(connection):
            connection.request(self.command, self.path, body, dict(self.headers))
            response = connection.getresponse()
            headers = {name.lower(): value for name, value in response.getheaders()}
            return response.status, headers, response.read()

    def send_reply(self, status, headers, body, bytes_per_s=None):
        self.send_response_only(status)
        headers.pop("transfer-encoding", None)
        if self.command != "HEAD":
            headers["content-length"] = str(len(body))
        for name, value in headers.items():
            self.send_header(name, value)
        self.end_headers()
        step = 65536 if bytes_per_s else max(len(body), 1)
        for offset in range(0, len(body), step):
            self.wfile.write(body[offset : offset + step])
            if bytes_per_s:
                time.sleep(step / bytes_per_s)

    def send_s3_error(self, status, code):
        body = f'<?xml version="1.0" encoding="UTF-8"?><Error><Code>{code}</Code></Error>'
        self.send_reply(status, {"content-type": "application/xml"}, body.encode())


class FaultProxy(http.server.ThreadingHTTPServer):
    """Calls `intercept_request(handler)` for each request. The default forwards it unchanged."""

    request_queue_size = 512

    def __init__(self, upstream_port, intercept_request=None):
        (self.port,) = find_free_ports(1)
        super().__init__((HOST, self.port), ProxyHandler)
        self.upstream_port = upstream_port
        self.intercept_request = intercept_request or forward_unchanged

    def __enter__(self):
        threading.Thread(target=self.serve_forever, daemon=True).start()
        return self

    def __exit__(self, *exception_info):
        self.shutdown()
        self.socket.close()

    def handle_error(self, request, client_address):
        pass


def forward_unchanged(handler):
    handler.send_reply(*handler.forward_request(handler.read_body()))
