"""Time a run while one step before or after its function stalls, and count the executions.

benchmarks/isolated python -m benchmarks.stalls --link-mbit 960
"""

import argparse
import contextlib
import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path

import psutil

import caravel
from benchmarks.engines import add_engine_arguments
from benchmarks.engines.caravel_clusters import CappedCluster
from benchmarks.harness.hosts import TOKEN_BUCKET
from caravel.cluster.polling import poll_until

FAULT_DELAY_S = 0.2  # From the start of a transfer.
SETTLING_S = 12.0  # Suspicions and verdicts of the previous fault end within this time.


def get_namespace(process_id: int) -> str:
    return os.readlink(f"/proc/{process_id}/ns/net")


def is_fork_server(arguments: list[str] | None) -> bool:
    """Its templates and executors have its command line."""
    return "caravel.executor.templates" in (arguments or ())


def record_execution(directory: str, name: str) -> None:
    with open(f"{directory}/{name}", "a") as file:
        file.write(f"{get_namespace(os.getpid())}\n")


@caravel.task
def produce_bytes(directory: str, seed: bytes, size: int) -> bytes:
    time.sleep(0.3)
    data = seed * (size // len(seed))
    record_execution(directory, "producer")
    return data


@caravel.task
def read_bytes(directory: str, data: bytes) -> int:
    record_execution(directory, "reader")
    return len(data)


class StallBench:
    """Each scenario returns its run, and injects its fault through `faults`."""

    def __init__(self, cluster: CappedCluster, options: argparse.Namespace) -> None:
        self.client = caravel.connect(cluster.address)
        self.faults = contextlib.ExitStack()
        self.directory = ""
        self._cluster_file = cluster.address
        self._options = options
        self._size = int(options.mb * 1e6)
        self._names = {
            f"net:[{path.stat().st_ino}]": path.name for path in Path("/run/netns").iterdir()
        }
        cluster.replace_workers({0: ["--pool=copy"], 1: ["--pool=reader"]})
        [self._reader_namespace] = [
            x for x, name in self._names.items() if name == f"worker{options.store_hosts + 1}"
        ]

    def time_scenario(self, name: str, fault: str) -> tuple[float, int]:
        with tempfile.TemporaryDirectory() as self.directory:
            start_time = time.monotonic()
            with self.faults, contextlib.suppress(TimeoutError):
                run = getattr(self, f"run_{name}")(fault)
                run.wait(self._options.timeout_s)
            run.wait(60)
            duration_s = time.monotonic() - start_time
            execution_count = sum(len(self._list_hosts(x)) for x in ("producer", "reader"))
        for value in run.result():
            if (value if isinstance(value, int) else len(value)) != self._size:
                raise AssertionError(f"run_id={run.id} has a wrong result")
        run.delete()
        return duration_s, execution_count

    def run_executor_start(self, fault: str) -> caravel.Run:
        """A new client needs new executors, and the processes that fork them are stopped."""
        self.client.close()
        self.client = caravel.connect(self._cluster_file)
        servers = [x for x in psutil.process_iter(["cmdline"]) if is_fork_server(x.info["cmdline"])]
        server_ids = {process.pid for process in servers}
        for process in servers if fault == "stop" else ():
            with contextlib.suppress(psutil.NoSuchProcess):
                if process.ppid() in server_ids:
                    process.suspend()
        return self.client.submit([read_bytes.bind(self.directory, self._bind_producer())])

    def run_fetch(self, fault: str) -> caravel.Run:
        return self._run_readers(fault, has_copy=False)

    def run_fetch_with_copy(self, fault: str) -> caravel.Run:
        return self._run_readers(fault, has_copy=True)

    def run_literal(self, fault: str) -> caravel.Run:
        node = read_bytes.bind(self.directory, os.urandom(16) * (self._size // 16))
        run = self.client.submit([node])
        self._inject_fault(fault, self._find_busiest_replica("bytes_recv"))
        return run

    def run_upload(self, fault: str) -> caravel.Run:
        run = self.client.submit([self._bind_producer()])
        self._wait_for_host("producer")
        self._inject_fault(fault, self._find_busiest_replica("bytes_sent"))
        return run

    def _bind_producer(self) -> caravel.Node:
        return produce_bytes.bind(self.directory, os.urandom(16), self._size)

    def _run_readers(self, fault: str, has_copy: bool) -> caravel.Run:
        """The last reader's pool has one worker, whose link is narrow until the copy exists."""
        producer = self._bind_producer()
        pools = ["copy", "reader"] if has_copy else ["reader"]
        if has_copy:
            self._set_link_rate(self._reader_namespace, self._options.trickle_mbit)
        nodes = [read_bytes.options(pool=pool).bind(self.directory, producer) for pool in pools]
        run = self.client.submit(nodes)
        holder = self._wait_for_host("producer")
        if has_copy:
            self._wait_for_host("reader")
        else:
            time.sleep(FAULT_DELAY_S)
        self._inject_fault(fault, holder)
        self._set_link_rate(self._reader_namespace, self._options.link_mbit)
        return run

    def _list_hosts(self, name: str) -> list[str]:
        path = Path(self.directory, name)
        return path.read_text().split() if path.exists() else []

    def _wait_for_host(self, name: str, index: int = 0) -> str:
        poll_until(lambda: len(self._list_hosts(name)) > index, 60, 0.005)
        return self._list_hosts(name)[index]

    def _find_busiest_replica(self, counter_name: str) -> str:
        """Return the first store host to move a tenth of the size, by the bridge's counter."""

        def read_counters() -> dict[str, int]:
            links = psutil.net_io_counters(pernic=True)
            names = self._names.items()
            return {x: getattr(links[y], counter_name) for x, y in names if y.startswith("server")}

        start_sizes = read_counters()
        while True:
            for namespace, size in read_counters().items():
                if size - start_sizes[namespace] > self._size / 10:
                    return namespace
            time.sleep(0.005)

    def _inject_fault(self, fault: str, namespace: str) -> None:
        if fault == "stop":
            processes = [x for x in psutil.process_iter() if self._is_in_namespace(x, namespace)]
            for process in processes:
                if process.name().startswith(("worker-", "store-", "blobs-")):
                    process.send_signal(signal.SIGSTOP)
                    self.faults.callback(process.send_signal, signal.SIGCONT)
        elif fault == "trickle":
            self._set_link_rate(namespace, self._options.trickle_mbit)
            self.faults.callback(self._set_link_rate, namespace, self._options.link_mbit)

    def _is_in_namespace(self, process: psutil.Process, namespace: str) -> bool:
        with contextlib.suppress(OSError):
            return get_namespace(process.pid) == namespace
        return False

    def _set_link_rate(self, namespace: str, rate_mbit: int) -> None:
        name = self._names[namespace]
        for command in (f"tc qdisc change dev {name}", f"tc -n {name} qdisc change dev eth0"):
            subprocess.run(f"{command} {TOKEN_BUCKET} rate {rate_mbit}mbit".split(), check=True)


SCENARIOS = {
    "executor_start": ["stop"],
    "fetch": ["stop", "trickle"],
    "fetch_with_copy": ["stop", "trickle"],
    "literal": ["stop", "trickle"],
    "upload": ["stop", "trickle"],
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_engine_arguments(parser, workers=6, slots=1)
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=list(SCENARIOS))
    parser.add_argument("--mb", type=float, default=60, help="the size of the transfer")
    parser.add_argument("--trickle-mbit", type=int, default=40)
    parser.add_argument("--timeout-s", type=float, default=15, help="the fault ends after this")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    with contextlib.closing(CappedCluster(options)) as cluster:
        bench = StallBench(cluster, options)
        for name in options.scenarios:
            bench.time_scenario(name, "none")
            for fault in ["none", *SCENARIOS[name]]:
                results = []
                for _ in range(options.repeats):
                    duration_s, execution_count = bench.time_scenario(name, fault)
                    results.append(f"{duration_s:.2f} s ({execution_count} executions)")
                    time.sleep(0 if fault == "none" else SETTLING_S)
                print(f"{name}, {fault}: {', '.join(results)}", flush=True)
        bench.client.close()


if __name__ == "__main__":
    main()
