"""One HTTP endpoint with the Prometheus metrics and the health of all nodes of a launcher."""

import contextlib
import threading
from collections.abc import Iterable, Iterator
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler
from socketserver import TCPServer
from typing import Any

import msgspec
import psutil
from prometheus_client import CONTENT_TYPE_LATEST, CollectorRegistry, Metric, generate_latest
from prometheus_client.registry import Collector

from caravel.cluster.inspection import probe_metrics
from caravel.cluster.launcher import Launcher, NodeProcess
from caravel.transport.addresses import bind_socket, split_address
from caravel.transport.credentials import Credentials
from caravel.transport.metrics import NodeMetrics


class _NodeCollector(Collector):
    def __init__(self, launcher: Launcher, credentials: Credentials) -> None:
        self._launcher = launcher
        self._credentials = credentials

    def collect(self) -> Iterable[Metric]:
        families: dict[str, Metric] = {}
        for node, metrics in self._probe_nodes():
            for name, value in _get_sample_values(metrics).items():
                if name not in families:
                    kind = "counter" if name.endswith("_total") else "gauge"
                    stem = name.removesuffix("_total")
                    families[name] = Metric(f"caravel_{stem}", stem.replace("_", " "), kind)
                families[name].add_sample(f"caravel_{name}", {"node": node.spec.name}, value)
        return families.values()

    def find_problems(self) -> dict[str, str]:
        """Return the reason for each unhealthy node, by name."""
        return {
            node.spec.name: reason
            for node, metrics in self._probe_nodes()
            if (reason := metrics.unhealthy_reason if metrics else "the node does not answer")
        }

    def _probe_nodes(self) -> Iterable[tuple[NodeProcess, NodeMetrics | None]]:
        nodes = [node for node in self._launcher.list_nodes() if not node.is_drained]
        reports = probe_metrics([node.address for node in nodes if node.address], self._credentials)
        return [(node, reports.get(node.address) if node.is_alive else None) for node in nodes]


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


@contextlib.contextmanager
def serve_metrics_endpoint(
    address: str | None, launcher: Launcher, credentials: Credentials
) -> Iterator[None]:
    """Serve /metrics and /health on `address`, one request at a time. None serves nothing."""
    if address is None:
        yield
        return
    collector = _NodeCollector(launcher, credentials)
    registry = CollectorRegistry()
    registry.register(collector)

    class RequestHandler(BaseHTTPRequestHandler):
        timeout = 2.0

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

    with TCPServer(split_address(address), RequestHandler, bind_and_activate=False) as server:
        server.socket.close()
        server.socket = bind_socket(address)
        server.server_activate()
        threading.Thread(target=server.serve_forever, name="caravel-metrics", daemon=True).start()
        try:
            yield
        finally:
            server.shutdown()
