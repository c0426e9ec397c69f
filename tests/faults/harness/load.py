"""A recorded load on any cluster: submitters, status pollers and a reader of old results."""

import collections
import contextlib
import dataclasses
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from tests.faults.harness.graphs import generate_graph
from tests.faults.harness.recording_client import RecordingClient

_CLIENT_COUNT = 3
_POLL_INTERVAL_S = 0.02
_REREAD_INTERVAL_S = 0.1


@dataclasses.dataclass(frozen=True)
class LoadSettings:
    concurrency: int = 16  # Runs in flight.
    rate: float = 20.0  # The upper bound of submissions per second.
    scale: float = 1.0
    seed: int = 0
    run_timeout_s: float = 300.0  # A run that is not final and readable by then violates P1 or P4.
    task_directory: str | None = None  # Where workers record, if not in the clients' directory.


class Load:
    """Runs while its context is open. On exit it awaits every run and reads each once more."""

    client_class = RecordingClient

    def __init__(self, cluster_file, directory, settings):
        self.finished_runs = []
        self._settings = settings
        self._connect = lambda: self.client_class(cluster_file, directory, settings.task_directory)
        self._clients = [self._connect() for _ in range(_CLIENT_COUNT)]
        self._recent_runs = collections.deque(maxlen=settings.concurrency)
        self._stop_request = threading.Event()

    def __enter__(self):
        settings = self._settings
        loops = [(self._execute_run, settings.concurrency / settings.rate)] * settings.concurrency
        loops += [(self._poll_status, _POLL_INTERVAL_S)] * _CLIENT_COUNT
        loops += [(self._reread_result, _REREAD_INTERVAL_S)]
        self._pool = ThreadPoolExecutor(len(loops))
        self._futures = [
            self._pool.submit(self._repeat_step, index, *loop) for index, loop in enumerate(loops)
        ]
        return self

    def __exit__(self, exception_type, *exception_info):
        self._stop_request.set()
        with contextlib.ExitStack() as resources:
            for client in self._clients:
                resources.callback(client.close)
            new_client = resources.enter_context(contextlib.closing(self._connect()))
            resources.enter_context(self._pool)
            for future in self._futures:
                future.result()
            deadline = time.monotonic() + self._settings.run_timeout_s

            def reread_run(run):
                timeout_s = max(deadline - time.monotonic(), 10)
                new_client.read_final_state(*run, timeout_s, includes_tasks=False)

            if exception_type is None:
                list(self._pool.map(reread_run, self.finished_runs))

    def _repeat_step(self, index, execute_step, interval_s):
        generator = random.Random(f"{self._settings.seed} {index}")
        client = self._clients[index % _CLIENT_COUNT]
        next_start = time.monotonic() + generator.uniform(0, interval_s)
        while not self._stop_request.wait(max(0, next_start - time.monotonic())):
            next_start = time.monotonic() + interval_s
            execute_step(client, generator)

    def _execute_run(self, client, generator):
        graph = generate_graph(generator, self._settings.scale)
        if generator.random() < 0.1:
            client.submit_graph(graph, idempotency_key=graph.key, timeout=1)
            record = generator.choice(self._clients).submit_graph(graph, idempotency_key=graph.key)
        else:
            record = client.submit_graph(graph)
        run = (graph.key, record.get("run_id") or record.get("possible_run_id"))
        if run[1] is None or ("error" in record and "error" in client.read_status(*run)):
            return
        self._recent_runs.append(run)
        generator.choice(self._clients).read_status(*run)
        if generator.random() < 0.05:
            time.sleep(generator.uniform(0, 0.2))
            client.cancel_run(*run)
        client.read_final_state(*run, self._settings.run_timeout_s)
        generator.choice(self._clients).read_status(*run)
        self.finished_runs.append(run)

    def _poll_status(self, client, generator):
        if self._recent_runs:
            client.read_status(*generator.choice(self._recent_runs))

    def _reread_result(self, client, generator):
        if self.finished_runs:
            # Half of the reads go to recent runs, which `delete --older-than` has not removed.
            runs = generator.choice([self.finished_runs, self.finished_runs[-200:]])
            client.read_result(*generator.choice(runs))
