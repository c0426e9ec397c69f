"""Run a benchmark against SeaweedFS behind a delay, and count the bucket's requests.

benchmarks/isolated python -m benchmarks.delayed_bucket -- python -m benchmarks.saving \\
    --link-mbit 800
"""

import argparse
import asyncio
import random
import re
import tempfile
import time
from collections import Counter
from pathlib import Path

import msgspec
import uvloop

from benchmarks.harness.hosts import CLIENT_ADDRESS, require_isolated_network
from tests.s3_server import S3Server

HANDSHAKE_ROUND_TRIP_COUNT = 2  # TCP and TLS 1.3.
REQUEST_PATTERN = re.compile(rb"(GET|HEAD|PUT|POST|DELETE) (/\S*) HTTP/1\.1\r\n")
BLOB_ID_PATTERN = re.compile(rb"[0-9a-f]{46}")
READ_SIZE = 256 * 1024


class DelayProxy:
    """Delays each request by a round trip, and limits the rate of each connection."""

    def __init__(self, server: S3Server, options: argparse.Namespace) -> None:
        self.counts = Counter[str]()
        self._upstream_address = server.host, server.ports["s3.port"]
        self._options = options
        self._generator = random.Random(1)

    async def serve_connection(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        self.counts["connections"] += 1
        await asyncio.sleep(HANDSHAKE_ROUND_TRIP_COUNT * self._options.delay_ms / 1e3)
        upstream_reader, upstream_writer = await asyncio.open_connection(
            *self._upstream_address, limit=READ_SIZE
        )
        await asyncio.gather(
            self._copy_stream(reader, upstream_writer, writer),
            self._copy_stream(upstream_reader, writer, None),
            return_exceptions=True,
        )

    async def _copy_stream(
        self,
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
        reply_writer: asyncio.StreamWriter | None,
    ) -> None:
        due_time = 0.0
        try:
            while data := await reader.read(READ_SIZE):
                if reply_writer is not None and (request := REQUEST_PATTERN.match(data)):
                    await asyncio.sleep(self._options.delay_ms / 1e3)
                    if fault := self._select_fault(*request.groups()):
                        return await self._inject_fault(fault, reader, reply_writer)
                writer.write(data)
                await writer.drain()
                due_time = max(due_time, time.monotonic() - 0.005)
                due_time += len(data) / (self._options.connection_mb_s * 1e6)
                await asyncio.sleep(due_time - time.monotonic())
        finally:
            writer.close()

    def _select_fault(self, method: bytes, path: bytes) -> str | None:
        if not BLOB_ID_PATTERN.search(path):
            return None
        self.counts["LIST" if b"list-type" in path else method.decode()] += 1
        rates = {"stalled": self._options.stall_rate, "refused": self._options.error_rate}
        return next((name for name, x in rates.items() if self._generator.random() < x), None)

    async def _inject_fault(
        self, fault: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        self.counts[fault] += 1
        if fault == "refused":
            writer.write(
                b"HTTP/1.1 503 Slow Down\r\nConnection: close\r\nContent-Length: 0\r\n\r\n"
            )
        while await reader.read(READ_SIZE):
            pass


async def run_command(server: S3Server, options: argparse.Namespace) -> int:
    proxy = DelayProxy(server, options)

    # The benchmark creates the bridge later. This network has no route out of the machine.
    listener = await asyncio.start_server(proxy.serve_connection, "0.0.0.0", 0, limit=READ_SIZE)
    endpoint = f"http://{CLIENT_ADDRESS}:{listener.sockets[0].getsockname()[1]}"
    path = server.directory / "storage.toml"
    path.write_bytes(msgspec.toml.encode(msgspec.structs.replace(server.config, endpoint=endpoint)))
    process = await asyncio.create_subprocess_exec(*options.command, f"--object-storage={path}")
    exit_code = await process.wait()
    print(f"bucket_requests: {dict(sorted(proxy.counts.items()))}")
    return exit_code


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--delay-ms", type=float, default=30, help="the round trip")
    parser.add_argument("--connection-mb-s", type=float, default=90, help="in each direction")
    parser.add_argument("--stall-rate", type=float, default=0, help="requests without an answer")
    parser.add_argument("--error-rate", type=float, default=0, help="requests answered with 503")
    parser.add_argument("command", nargs="+", help="it gets the option --object-storage")
    options = parser.parse_args()
    require_isolated_network()
    with tempfile.TemporaryDirectory() as directory:
        server = S3Server(Path(directory))
        try:
            server.start()
            return uvloop.run(run_command(server, options))
        finally:
            server.stop()


if __name__ == "__main__":
    raise SystemExit(main())
