import contextlib
import http.client
import socket
from unittest.mock import Mock

import pytest

from caravel.cluster import metrics_endpoint
from caravel.transport.addresses import bind_socket


@pytest.mark.parametrize("slow_client_count", [1, 10])
def test_health_is_answered_before_slow_clients(monkeypatch, slow_client_count):
    server_socket = bind_socket("127.0.0.1:0")
    address = server_socket.getsockname()
    monkeypatch.setattr(metrics_endpoint, "bind_socket", lambda _: server_socket)
    monkeypatch.setattr(metrics_endpoint, "MAX_METRICS_CONNECTION_COUNT", 4)
    monkeypatch.setattr(metrics_endpoint, "_SOCKET_TIMEOUT_S", None)
    with contextlib.ExitStack() as stack:
        launcher = Mock(list_nodes=list)
        stack.enter_context(
            metrics_endpoint.serve_metrics_endpoint("127.0.0.1:0", launcher, Mock())
        )
        for _ in range(slow_client_count):
            slow_client = stack.enter_context(socket.create_connection(address, 30))
            slow_client.sendall(b"GET /health HTTP/1.0\r\n")
        connection = http.client.HTTPConnection(*address, timeout=30)
        stack.callback(connection.close)
        connection.request("GET", "/health")
        with connection.getresponse() as response:
            assert response.status == 200
        slow_client.sendall(b"\r\n")
        assert slow_client.recv(1024).startswith(b"HTTP/1.0 200")
