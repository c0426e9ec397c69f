"""Time `caravel serve`: submissions at a fixed rate and at the highest one, and results."""

import argparse
import asyncio
import contextlib
import io
import itertools
import json
import subprocess
import sys
import time
import uuid
from collections.abc import Iterator

import numpy
import psutil

import caravel
from caravel.cluster.users import issue_user_file
from caravel.configuration.cluster_file import load_cluster_config
from caravel.http_api.tokens import encode_token

CONNECTION_COUNT = 32


@caravel.task
def create_tile(size: int) -> numpy.ndarray:
    return numpy.random.default_rng(size).random(size, dtype="float32")


def build_tile(size: int) -> object:
    return create_tile.bind(size)


class HttpConnection:
    """A general HTTP client would use more CPU than the server."""

    def __init__(self, streams: tuple[asyncio.StreamReader, asyncio.StreamWriter], token: str):
        self._reader, self._writer = streams
        self._token = token

    async def send_request(self, line: str, header: str, body: str = "") -> bytes:
        self._writer.write(
            f"{line} HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {self._token}\r\n"
            f"{header}\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()
        )
        head = await self._reader.readuntil(b"\r\n\r\n")
        size = int(head.partition(b"content-length: ")[2].split()[0])
        data = await self._reader.readexactly(size)
        assert head.split()[1] in (b"200", b"201"), data
        return data

    async def submit_run(self, size: int) -> str:
        header, body = f"Idempotency-Key: {uuid.uuid4()}", json.dumps({"arguments": {"size": size}})
        data = await self.send_request("POST /v1/pipelines/tile/runs", header, body)
        return json.loads(data)["id"]


async def open_connection(port: int, token: str) -> HttpConnection:
    return HttpConnection(await asyncio.open_connection("127.0.0.1", port, limit=2**22), token)


async def measure_submissions(port: int, tokens: list[str], count: int, rate: float) -> dict:
    """A latency starts at the scheduled time. With an infinite `rate`, only the rate counts."""
    indices, latencies_s, run_ids = iter(range(count)), [], set()
    start_time = time.perf_counter()

    async def submit_runs(token: str) -> None:
        connection = await open_connection(port, token)
        for index in indices:
            scheduled_time = start_time + index / rate
            await asyncio.sleep(scheduled_time - time.perf_counter())
            run_ids.add(await connection.submit_run(size=1 + index))
            latencies_s.append(time.perf_counter() - scheduled_time)

    await asyncio.gather(
        *map(submit_runs, itertools.islice(itertools.cycle(tokens), CONNECTION_COUNT))
    )
    assert len(run_ids) == count
    figures = {"submissions_per_s": round(count / (time.perf_counter() - start_time))}
    if rate < numpy.inf:
        figures["p50_p99_ms"] = (1e3 * numpy.percentile(latencies_s, [50, 99])).round(1).tolist()
    return figures


async def measure_result(port: int, token: str, size: int, media_type: str) -> float:
    connection = await open_connection(port, token)
    path = f"/v1/runs/{await connection.submit_run(size)}"
    await connection.send_request(f"GET {path}?wait=300", "Accept: */*")
    durations_s = []
    for _ in range(3):
        start_time = time.perf_counter()
        data = await connection.send_request(f"GET {path}/result", f"Accept: {media_type}")
        durations_s.append(time.perf_counter() - start_time)
    array = json.loads(data) if "json" in media_type else numpy.load(io.BytesIO(data))
    assert numpy.array_equal(array, create_tile(size))
    return round(1e3 * sorted(durations_s)[1], 1)


@contextlib.contextmanager
def start_server(cluster: caravel.LocalCluster) -> Iterator[tuple[psutil.Popen, int]]:
    command = [sys.executable, "-m", "caravel", "serve", "--port", "0"]
    command += ["--cluster", str(cluster.cluster_file)]
    with psutil.Popen(command, stdout=subprocess.PIPE) as server:
        try:
            yield server, int(server.stdout.readline().rpartition(b":")[2])
        finally:
            server.kill()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--count", type=int, default=2000, help="submissions per measurement")
    parser.add_argument("--workers", type=int, default=1, help="0 leaves the runs waiting")
    options = parser.parse_args()
    with (
        caravel.LocalCluster(workers=options.workers, slots=4) as cluster,
        cluster.connect() as client,
        start_server(cluster) as (server, port),
    ):
        client.register_pipeline("tile", build_tile, shared=True)
        tokens = []
        for index in range(8):
            path = cluster.directory / f"job-{index}.toml"
            issue_user_file(load_cluster_config(cluster.cluster_file), path.stem, "user", path)
            tokens.append(encode_token(load_cluster_config(path).credentials))
        asyncio.run(measure_submissions(port, tokens, 100, 50))
        for rate in (200, numpy.inf):
            cpu_s = sum(server.cpu_times()[:2])
            figures = asyncio.run(measure_submissions(port, tokens, options.count, rate))
            cpu_ms = 1e3 * (sum(server.cpu_times()[:2]) - cpu_s) / options.count
            start_time = time.perf_counter()
            while options.workers and any(
                x.ready_count + x.running_count for x in client.list_pools()
            ):
                time.sleep(0.1)
            figures |= {"server_cpu_ms": round(cpu_ms, 2)}
            print(
                {"rate": rate, **figures, "backlog_s": round(time.perf_counter() - start_time, 1)}
            )
        assert not client.list_runs(status="failed")
        cases = [(10, "json"), (10**6, "json"), (10**6, "x-npy"), (25 * 10**6, "x-npy")]
        for size, name in cases if options.workers else ():
            duration_ms = asyncio.run(measure_result(port, tokens[0], size, f"application/{name}"))
            print({"element_count": size, "format": name, "duration_ms": duration_ms})


if __name__ == "__main__":
    main()
