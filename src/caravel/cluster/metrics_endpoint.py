"""One HTTP endpoint with the Prometheus metrics and the health of all nodes of a launcher."""

import contextlib
import itertools
import os
import shutil
import socket
import threading
import time
from collections.abc import Iterable, Iterator
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler
from socketserver import ThreadingTCPServer
from typing import Any

import msgspec
import psutil
from prometheus_client import CONTENT_TYPE_LATEST, CollectorRegistry, Metric, generate_latest
from prometheus_client.registry import Collector

from caravel.cluster.inspection import probe_metrics
from caravel.cluster.launcher import Launcher, NodeProcess
from caravel.cluster.launcher_messages import StoreSpec
from caravel.protocol.limits import MAX_METRICS_CONNECTION_COUNT
from caravel.transport.addresses import bind_socket, select_listen_address, split_address
from caravel.transport.credentials import Credentials
from caravel.transport.metrics import LatencyHistogram, NodeMetrics

_SOCKET_TIMEOUT_S = 2.0


class _NodeCollector(Collector):
    def __init__(self, launcher: Launcher, credentials: Credentials) -> None:
        self._launcher = launcher
        self._credentials = credentials
        self._probe_lock = threading.Lock()
        self._probe_start_time = float("-inf")
        self._reports: dict[str, NodeMetrics] = {}

    def collect(self) -> Iterable[Metric]:
        families: dict[str, Metric] = {}
        for node, metrics in self._probe_nodes():
            values = _get_sample_values(metrics) | _measure_disk_space(node.spec.directory)
            _add_values(families, values, {"node": node.spec.name})
            if isinstance(node.spec, StoreSpec):
                labels = {"node": node.spec.name, "shard": str(node.spec.shard_index)}
                _add_values(families, {"shard_leaders": values.get("store_is_leader", 0)}, labels)
            for labels, values in metrics.labelled_values if metrics else ():
                _add_values(families, values, {"node": node.spec.name, **labels})
            for histogram in metrics.histograms if metrics else ():
                name = histogram.name
                if name not in families:
                    families[name] = Metric(f"caravel_{name}", name.replace("_", " "), "histogram")
                _add_histogram(families[name], histogram, node.spec.name)
        return families.values()

    def find_problems(self) -> dict[str, str]:
        """Return the reason for each unhealthy node, by name."""
        return {
            node.spec.name: reason
            for node, metrics in self._probe_nodes()
            if (reason := metrics.unhealthy_reason if metrics else "the node does not answer")
        }

    def _probe_nodes(self) -> Iterable[tuple[NodeProcess, NodeMetrics | None]]:
        """Requests that arrive during one probe share the next, which bounds the nodes' load."""
        nodes = [node for node in self._launcher.list_nodes() if not node.is_drained]
        request_time = time.monotonic()
        with self._probe_lock:
            if self._probe_start_time <= request_time:
                start_time = time.monotonic()
                addresses = [node.address for node in nodes if node.address]
                self._reports = probe_metrics(addresses, self._credentials)
                self._probe_start_time = start_time
            reports = self._reports
        return [(node, reports.get(node.address) if node.is_alive else None) for node in nodes]


def _add_values(
    families: dict[str, Metric], values: dict[str, float], labels: dict[str, str]
) -> None:
    for name, value in values.items():
        if name not in families:
            kind = "counter" if name.endswith("_total") else "gauge"
            stem = name.removesuffix("_total")
            families[name] = Metric(f"caravel_{stem}", stem.replace("_", " "), kind)
        families[name].add_sample(f"caravel_{name}", labels, value)


def _add_histogram(family: Metric, histogram: LatencyHistogram, node_name: str) -> None:
    labels = {"node": node_name, **histogram.labels}
    for bound_s, count in zip(
        histogram.bounds_s, itertools.accumulate(histogram.counts), strict=True
    ):
        family.add_sample(
            f"{family.name}_bucket", labels | {"le": str(bound_s).replace("inf", "+Inf")}, count
        )
    family.add_sample(f"{family.name}_count", labels, sum(histogram.counts))
    family.add_sample(f"{family.name}_sum", labels, histogram.sum_s)


def _get_sample_values(metrics: NodeMetrics | None) -> dict[str, float]:
    if metrics is None:
        return {"node_up": 0, "node_healthy": 0}
    values = {"node_up": 1, "node_healthy": metrics.unhealthy_reason is None, **metrics.values}
    with contextlib.suppress(psutil.Error):
        process = psutil.Process(metrics.pid)
        cpu_times = process.cpu_times()
        values["process_cpu_seconds_total"] = cpu_times.user + cpu_times.system
        values["process_resident_memory_bytes"] = process.memory_info().rss
        values["process_open_fds"] = process.num_fds()
    return values


def _measure_disk_space(directory: str) -> dict[str, float]:
    """A worker creates its directory when it first spills."""
    for path in (directory, os.path.dirname(directory)):
        with contextlib.suppress(OSError):
            usage = shutil.disk_usage(path)
            return {"disk_free_bytes": usage.free, "disk_size_bytes": usage.total}
    return {}


class _MetricsServer(ThreadingTCPServer):
    """At its limit it closes the oldest connection, so slow clients cannot exclude a new one."""

    daemon_threads = True
    request_queue_size = MAX_METRICS_CONNECTION_COUNT

    def __init__(self, address: str, handler_class: type[BaseHTTPRequestHandler]) -> None:
        super().__init__(split_address(address), handler_class, bind_and_activate=False)
        self._connections: list[socket.socket] = []
        self._condition = threading.Condition()
        self.socket.close()
        self.socket = bind_socket(select_listen_address(address))
        self.server_activate()

    def process_request(self, request: Any, client_address: Any) -> None:
        with self._condition:
            if len(self._connections) >= MAX_METRICS_CONNECTION_COUNT:
                with contextlib.suppress(OSError):
                    self._connections[0].shutdown(socket.SHUT_RDWR)
                self._condition.wait()
            self._connections.append(request)
        super().process_request(request, client_address)

    def finish_request(self, request: Any, client_address: Any) -> None:
        with contextlib.suppress(ConnectionError):
            super().finish_request(request, client_address)

    def close_request(self, request: Any) -> None:
        with self._condition:
            self._connections.remove(request)
            self._condition.notify()
        super().close_request(request)


@contextlib.contextmanager
def serve_metrics_endpoint(
    address: str | None, launcher: Launcher, credentials: Credentials
) -> Iterator[None]:
    """Serve /metrics and /health on `address`. None serves nothing."""
    if address is None:
        yield
        return
    collector = _NodeCollector(launcher, credentials)
    registry = CollectorRegistry()
    registry.register(collector)

    class RequestHandler(BaseHTTPRequestHandler):
        timeout = _SOCKET_TIMEOUT_S

        def do_GET(self) -> None:
            path = self.path.partition("?")[0]
            if path == "/metrics":
                self._send_body(HTTPStatus.OK, CONTENT_TYPE_LATEST, generate_latest(registry))
            elif path == "/health":
                problems = collector.find_problems()
                status = HTTPStatus.SERVICE_UNAVAILABLE if problems else HTTPStatus.OK
                body = msgspec.json.encode({"is_healthy": not problems, "problems": problems})
                self._send_body(status, "application/json", body)
            else:
                self.send_error(HTTPStatus.NOT_FOUND)

        def log_message(self, format: str, *args: Any) -> None:
            """Keep periodic scrapes out of the log."""

        def _send_body(self, status: HTTPStatus, content_type: str, body: bytes) -> None:
            self.send_response(status)
            self.send_header("Content-Type", content_type)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    with _MetricsServer(address, RequestHandler) as server:
        threading.Thread(target=server.serve_forever, name="caravel-metrics", daemon=True).start()
        try:
            yield
        finally:
            server.shutdown()
