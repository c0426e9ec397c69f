"""A package index on loopback, with small wheels that the tests build."""

import base64
import collections
import contextlib
import hashlib
import http.server
import io
import os
import subprocess
import sys
import threading
import zipfile

import psutil
import pytest

import caravel
from tests.support import wait_until


def build_wheel(name, version, requirements=(), files=None):
    metadata_directory = f"{name}-{version}.dist-info"
    headers = ["Metadata-Version: 2.1", f"Name: {name}", f"Version: {version}"]
    files = {
        f"{name}/__init__.py": f"VERSION = {version!r}\n",
        **(files or {}),
        f"{metadata_directory}/METADATA": "\n".join(
            [*headers, *(f"Requires-Dist: {item}" for item in requirements)]
        ),
        f"{metadata_directory}/WHEEL": "Wheel-Version: 1.0\nRoot-Is-Purelib: true\n",
    }
    record, buffer = "", io.BytesIO()
    with zipfile.ZipFile(buffer, "w") as wheel:
        for path, text in files.items():
            wheel.writestr(path, text)
            digest = base64.urlsafe_b64encode(hashlib.sha256(text.encode()).digest()).rstrip(b"=")
            record += f"{path},sha256={digest.decode()},{len(text)}\n"
        wheel.writestr(f"{metadata_directory}/RECORD", f"{record}{metadata_directory}/RECORD,,\n")
    return buffer.getvalue()


def install_wheel(directory, name, version, **options):
    """Install it as pip does, and return the environment of a process that has it."""
    site_directory = directory / "site-packages"
    zipfile.ZipFile(io.BytesIO(build_wheel(name, version, **options))).extractall(site_directory)
    (site_directory / f"{name}-{version}.dist-info" / "INSTALLER").write_text("pip\n")
    return os.environ | {"PYTHONPATH": str(site_directory)}


class PackageIndex(http.server.ThreadingHTTPServer):
    request_queue_size = 256  # uv opens 50 connections, and a dropped one has a long backoff.

    def __init__(self):
        super().__init__(("127.0.0.1", 0), _RequestHandler)
        self.url = f"http://127.0.0.1:{self.server_port}/simple"
        self.files = {}
        self.download_counts = collections.Counter()  # By package name.
        self.gates = {}  # By package name. Its wheels are not sent until the event is set.

    def handle_error(self, request, client_address):
        """Tests kill uv during its requests."""

    def publish_wheel(self, name, version, **options):
        self.files[f"{name}-{version}-py3-none-any.whl"] = build_wheel(name, version, **options)

    @contextlib.contextmanager
    def hold_downloads(self, name):
        self.gates[name] = threading.Event()
        try:
            yield
        finally:
            self.gates.pop(name).set()

    def wait_for_downloads(self, name, count):
        wait_until(lambda: self.download_counts[name] >= count)


class _RequestHandler(http.server.BaseHTTPRequestHandler):
    def log_message(self, *arguments):
        pass

    def do_GET(self):
        index, file_name = self.server, self.path.strip("/").rpartition("/")[2]
        name = file_name.partition("-")[0]
        if self.path.startswith("/simple/"):
            links = [
                f'<a href="/files/{item}" data-core-metadata="true">{item}</a>'
                for item in index.files
                if item.partition("-")[0] == file_name.replace("-", "_")
            ]
            data = "".join(links).encode()
        elif file_name.endswith(".metadata"):
            with zipfile.ZipFile(io.BytesIO(index.files[file_name[:-9]])) as wheel:
                data = wheel.read(next(x for x in wheel.namelist() if x.endswith("/METADATA")))
        else:
            gate = index.gates.get(name)
            index.download_counts[name] += 1
            if gate:
                gate.wait()
            data = index.files.get(file_name, b"")
        self.send_response(200 if data else 404)
        self.send_header("Content-Type", "text/html")
        self.send_header("Content-Length", str(len(data)))
        self.end_headers()
        self.wfile.write(data)


@contextlib.contextmanager
def serve_package_index():
    """The workers that start meanwhile use it, and no other index."""
    with PackageIndex() as index, pytest.MonkeyPatch.context() as patch:
        for name in [x for x in os.environ if x.startswith("UV_") or x.upper().endswith("_PROXY")]:
            patch.delenv(name)
        patch.setenv("UV_DEFAULT_INDEX", index.url)
        patch.setenv("UV_HTTP_TIMEOUT", "300")
        threading.Thread(target=index.serve_forever, args=(0.05,), daemon=True).start()
        try:
            yield index
        finally:
            index.shutdown()


@contextlib.contextmanager
def run_worker(cluster, *options, environment=None):
    command = [sys.executable, "-m", "caravel", "worker", f"--cluster={cluster.cluster_file}"]
    with subprocess.Popen(
        [*command, "--slots=1", *options], env=environment, stdout=subprocess.PIPE
    ) as process:
        try:
            assert process.stdout.readline()
            yield process
        finally:
            process.terminate()


@caravel.task(retries=0)
def read_version(name, *_inputs):
    return __import__(name).VERSION


def list_build_processes(cluster):
    """Return the builders and their uv processes. Executors descend from the fork server."""
    workers = [node for node in cluster.list_nodes() if node.role == "worker" and node.is_alive]
    return [child for node in workers for child in psutil.Process(node.pid).children(True)]
