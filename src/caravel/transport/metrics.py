"""The channel on which a node reports its metrics and health to its launcher."""

import asyncio
import bisect
import math
import os
from collections.abc import Awaitable, Callable

import msgspec

from caravel.transport.connection import Connection, open_connection
from caravel.transport.credentials import Credentials
from caravel.transport.listener import Listener

METRICS_CHANNEL = "metrics"
LATENCY_BOUNDS_S = (
    *(ms / 1000 for ms in (1, 2, 3, 5, 7, 10, 15, 20, 30, 50, 70, 100, 150, 200, 500, 1000, 5000)),
    math.inf,
)


class LatencyHistogram(msgspec.Struct):
    """`counts[index]` samples are at most `bounds_s[index]`, and above the bound before."""

    name: str
    labels: dict[str, str]
    counts: list[int] = []
    sum_s: float = 0.0
    bounds_s: tuple[float, ...] = LATENCY_BOUNDS_S

    def __post_init__(self) -> None:
        self.counts = self.counts or [0] * len(self.bounds_s)

    def add_sample(self, latency_s: float) -> None:
        self.counts[bisect.bisect_left(self.bounds_s, latency_s)] += 1
        self.sum_s += latency_s


class NodeMetrics(msgspec.Struct):
    # Keys are Prometheus names without "caravel_". A name that ends in "_total" is a counter.
    values: dict[str, float]
    unhealthy_reason: str | None = None
    pid: int = msgspec.field(default_factory=os.getpid)
    histograms: list[LatencyHistogram] = []
    labelled_values: list[tuple[dict[str, str], dict[str, float]]] = []  # (labels, values)


def serve_metrics(
    listener: Listener, collect_metrics: Callable[[], Awaitable[NodeMetrics]]
) -> None:
    """Answer each connection to the metrics channel with `collect_metrics()`."""
    tasks: set[asyncio.Task[None]] = set()

    async def send_metrics(connection: Connection) -> None:
        connection.send(await collect_metrics())
        connection.close()

    def accept_connection(connection: Connection) -> None:
        task = asyncio.create_task(send_metrics(connection))
        tasks.add(task)
        task.add_done_callback(tasks.remove)

    listener.add_channel(METRICS_CHANNEL, None, accept_connection)


async def fetch_metrics(address: str, credentials: Credentials, timeout_s: float) -> NodeMetrics:
    """Return the metrics of the node at `address`, or raise one of `CONNECT_ERRORS`."""
    received: list[NodeMetrics] = []
    closed = asyncio.Event()
    async with asyncio.timeout(timeout_s):
        connection = await open_connection(
            address, credentials, METRICS_CHANNEL, NodeMetrics, received.append, closed.set
        )
        try:
            await closed.wait()
        finally:
            connection.close()
    if not received:
        raise ConnectionResetError(f"address={address} closed the connection without metrics")
    return received[0]
