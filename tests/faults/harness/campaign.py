"""A campaign: a cluster on this machine under load, with random faults and operations."""

import dataclasses
import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from tests.faults.harness import faults, operations
from tests.faults.harness.checker import check_history
from tests.faults.harness.graphs import choose_weighted
from tests.faults.harness.load import Load
from tests.faults.harness.recording_client import record_call
from tests.faults.harness.records import CLUSTER_KEY
from tests.faults.harness.resources import ResourceSampler, draw_sample_interval

_SAMPLE_COUNT = 360
_MAX_RETENTION_S = 120
_MAX_OPERATION_INTERVAL_S = 10
# In a shorter campaign the bounded caches are still filling, so growth is only reported.
_MIN_SOAK_DURATION_S = 1200


@dataclasses.dataclass(frozen=True)
class CampaignSettings:
    duration_s: float = 60.0  # The campaign continues past this until `fault_count` is reached.
    fault_count: int = 20
    has_operations: bool = False
    seed: int = 0
    time_margin_s: float | None = None  # Tests share their machine, so they set no time bound.


def run_campaign(cluster, settings, load_settings):
    """Return the checker's report and the rows of resource growth."""
    with Load(cluster.cluster_file, cluster.directory, load_settings):
        sampler = inject_faults(cluster, settings)
    report = check_cluster(cluster, settings.time_margin_s)
    growth_rows = sampler.summarize_growth()
    if settings.has_operations and settings.duration_s >= _MIN_SOAK_DURATION_S:
        for row in growth_rows:
            if not row.is_flat:
                report.add_violation("growth", str(row))
    return report, growth_rows


def inject_faults(cluster, settings, further_groups=()):
    """Run the faults and operations of `settings`, and return the sampler of resources."""
    sampler = ResourceSampler(cluster.directory)
    _Schedule(cluster, settings, sampler, further_groups).run_threads()
    return sampler


def check_cluster(cluster, time_margin_s=None, expects_single_execution=False):
    """Return the checker's report, with a violation for each node that has exited."""
    report = check_history([cluster.directory], expects_single_execution, time_margin_s)
    for name, exit_code in cluster.list_unexpected_exits():
        report.add_violation("exit", f"{name} exited with exit_code={exit_code}")
    return report


def run_step(cluster, record_type, function, generator, waits_for_store):
    """Run and record a fault or an operation, and return whether it succeeded."""

    def call_function():
        function(cluster, generator)
        if waits_for_store:
            cluster.wait_until_recovered()

    fields = {"name": function.__name__, "unix_time": time.time()}
    record = record_call(cluster.directory, CLUSTER_KEY, record_type, call_function, **fields)
    return "error" not in record


class _Schedule:
    """Worker, store and network faults overlap. An operation excludes them all."""

    def __init__(self, cluster, settings, sampler, further_groups):
        self._cluster, self._settings, self._sampler = cluster, settings, sampler
        self._started_at = time.monotonic()
        self._fault_indices = iter(range(settings.fault_count))
        self._stop_request = threading.Event()
        groups = [faults.WORKER_FAULT_WEIGHTS, faults.STORE_FAULT_WEIGHTS]
        groups += [faults.NETWORK_FAULT_WEIGHTS] if cluster.network else []
        groups += further_groups
        self._fault_groups = [(weights, threading.Lock()) for weights in groups]
        self._operation_lock = threading.Lock()

    def run_threads(self):
        with ThreadPoolExecutor(len(self._fault_groups) + 2) as pool:
            sampling = pool.submit(self._sample_resources)
            futures = [
                pool.submit(self._inject_faults, index, *group)
                for index, group in enumerate(self._fault_groups)
            ]
            if self._settings.has_operations:
                futures.append(pool.submit(self._perform_operations))
            try:
                for future in futures:
                    future.result()
                self._wait_for_fraction(1)
            finally:
                self._stop_request.set()
            sampling.result()

    def _wait_for_fraction(self, fraction):
        """Wait until `fraction` of the duration has passed. Return False after a stop request."""
        deadline = self._started_at + fraction * self._settings.duration_s
        return not self._stop_request.wait(max(0, deadline - time.monotonic()))

    def _sample_resources(self):
        max_interval_s = max(1, self._settings.duration_s / _SAMPLE_COUNT)
        while not self._stop_request.wait(draw_sample_interval(max_interval_s)):
            self._sampler.sample_nodes(
                (name, self._cluster.get_process(name).pid, self._cluster.get_directory(name))
                for name in list(self._cluster.specs)
            )

    def _inject_faults(self, group_index, weights, lock):
        generator = faults.FaultGenerator(f"{self._settings.seed} {group_index}")
        for fault_index in self._fault_indices:
            if not self._wait_for_fraction((fault_index + 0.5) / self._settings.fault_count):
                return
            with self._operation_lock:
                lock.acquire()
            is_store_fault = weights is faults.STORE_FAULT_WEIGHTS
            self._run_step("fault", choose_weighted(generator, weights), generator, is_store_fault)
            lock.release()

    def _perform_operations(self):
        generator = faults.FaultGenerator(self._settings.seed)
        duration_s = self._settings.duration_s
        interval_s = min(duration_s / 60, _MAX_OPERATION_INTERVAL_S)

        def delete_old_runs(cluster, generator):
            operations.delete_old_runs(cluster, min(duration_s / 4, _MAX_RETENTION_S))

        repeated = (*operations.REPEATED_OPERATIONS, delete_old_runs)
        first_cycle = operations.INITIAL_OPERATIONS + repeated
        for cycle in itertools.chain([first_cycle], itertools.repeat(repeated)):
            for operation in cycle:
                if self._stop_request.wait(interval_s):
                    return
                with self._operation_lock:
                    for _, lock in self._fault_groups:
                        with lock:
                            pass  # The group's active fault has ended.
                    self._run_step("operation", operation, generator, waits_for_store=True)
            if time.monotonic() > self._started_at + duration_s:
                return

    def _run_step(self, record_type, function, generator, waits_for_store):
        if not run_step(self._cluster, record_type, function, generator, waits_for_store):
            self._stop_request.set()  # A further fault could exceed the tolerated bounds.
