"""A shard, workers and clients together: runs under faults, then every run must finish."""

import contextlib
import logging
import random
from functools import partial
from unittest.mock import patch

from caravel.protocol.client_messages import DeleteRun
from caravel.store.commands import AddRun, CancelActiveRun
from tests.simulation.data_plane import enlarge_frames
from tests.simulation.environment import Network, Process
from tests.simulation.promises import PromiseChecker
from tests.simulation.recovery_bounds import RecoveryBounds
from tests.simulation.replica_faults import ReplicaFaults
from tests.simulation.shard import Shard
from tests.simulation.store import StoreApplication, upload_blob
from tests.simulation.worker import Worker
from tests.simulation.workload import Workload

FAULT_DURATION_S = 10
COMPLETION_TIMEOUT_S = 200
SETTLING_S = 15  # The rest of a pause, an election, and a reader's timeout for a silent holder.
SUBMIT_RETRY_INTERVAL_S = 0.5


class System:
    """`network` carries all traffic except that between replicas."""

    memory_limit = None  # Per worker. With None, it follows `is_memory_scarce`.

    def __init__(self, seed, is_dynamic=False, has_limits=False):
        self.is_dynamic, self.has_limits = is_dynamic, has_limits
        self.shard = Shard(seed, partial(StoreApplication, system=self))
        self.clock, self.counters = self.shard.clock, self.shard.counters
        choose = self.clock.random.choice
        self.network = Network(self.clock)
        self.checker = PromiseChecker(self)
        self.max_tombstone_count = choose([1, 1000])
        self.collection_rate = choose([0, 0.03, 0.3])
        self.fetch_latency_s = choose([0.002, 0.05, 0.4])
        self.validates_workers = True
        self.is_zero_copy = bool(seed % 2)
        self.is_memory_scarce = self.clock.draw_boolean(0.2)
        self.workloads = {}
        self.workers = {}  # Every incarnation, dead or alive.
        self.worker_nodes = [
            f"machine-{index}:1" for index in range(self.clock.random.randint(1, 6))
        ]
        self.slot_count = None  # Per worker. With None, each worker draws its own.

    def start_nodes(self):
        self.shard.start_replicas()
        for node in self.worker_nodes:
            self.start_worker(node)

    def start_worker(self, node):
        worker_id = f"{node}/{len(self.workers)}"
        if self.is_dynamic:
            worker_id += f"+{self.worker_nodes.index(node) % 2}"
        self.workers[worker_id] = Worker(self, node, worker_id)

    def kill_worker(self, worker):
        self.counters["worker faults"] += 1
        worker.kill(closes_connections=self.clock.draw_boolean(0.8))
        self.clock.call_later(self.clock.random.expovariate(2), self.start_worker, worker.node)

    def list_live_workers(self):
        return [worker for worker in self.workers.values() if worker.process.is_alive]


class WorkerFaults:
    """Kills, pauses, drains and partitions workers, and drops the outputs that they hold."""

    def __init__(self, system):
        self._system, self._clock, self._random = system, system.clock, system.clock.random
        self._process = Process(self._clock)
        self._mean_interval_s = self._random.choice([0.2, 0.7, 2.0])
        self._faults = [
            system.kill_worker,
            lambda worker: worker.process.pause(self._random.uniform(0, 5)),
            lambda worker: worker.process.run_step(worker.start_drain),
            lambda worker: worker.data_plane.discard_objects(),
            self._partition_network,
        ]
        self._weights = [self._random.choice([0.01, 1, 3]) for _ in self._faults]
        self._process.call_later(self._random.random(), self._inject_periodically)

    def stop(self):
        self._process.is_alive = False

    def _inject_periodically(self):
        if workers := self._system.list_live_workers():
            fault = self._random.choices(self._faults, self._weights)[0]
            self._system.counters["worker faults"] += fault != self._system.kill_worker
            fault(self._random.choice(workers))
        delay = self._random.expovariate(1 / self._mean_interval_s)
        self._process.call_later(delay, self._inject_periodically)

    def _partition_network(self, worker):
        network = self._system.network
        replica_nodes = list(range(len(self._system.shard.replicas)))
        worker_nodes = self._system.worker_nodes
        network.partition(
            self._random.choice([worker_nodes, replica_nodes, worker_nodes + replica_nodes]),
            {worker.node},
        )
        self._clock.call_later(self._random.uniform(0.3, 5), network.blocked_links.clear)


class Client:
    """Submits one run until it is saved. It may also cancel the run, or delete it afterwards."""

    def __init__(self, system):
        self._system, self._clock, self._checker = system, system.clock, system.checker
        self._process = Process(self._clock)
        self._workload = Workload(self._clock.random)
        if system.is_dynamic:
            self._workload.add_dynamic_behaviors(self._clock.random, system.worker_nodes)
        if system.has_limits:
            self._workload.max_concurrency = self._clock.random.randint(1, 3)
        self._run_id = self._workload.run_id
        system.workloads[self._run_id] = self._workload
        for action, probability in [
            (self._upload_code, 1),
            (self._cancel_run, 0.1),
            (self._delete_run, 0.3),
        ]:
            if self._clock.draw_boolean(probability):
                self._process.call_later(
                    self._clock.random.uniform(0, 0.7 * FAULT_DURATION_S), action
                )

    def _send_operation(self, operation, on_outcome=lambda outcome: None):
        for leader in self._system.shard.get_leaders():
            execute = partial(leader.application.execute_operation, operation, on_outcome)
            self._system.network.send("client", leader.index, leader.process.run_step, execute)

    def _upload_code(self):
        if self._run_id not in self._checker.saved_run_ids:
            upload_blob(
                self._system, "client", self._process, self._workload.code_blob_id, self._submit_run
            )

    def _submit_run(self, receipts):
        operation = AddRun(self._workload.header, self._workload.build_plan(), 8, receipts, None)
        self._send_operation(operation, self._handle_submit_outcome)
        self._process.call_later(SUBMIT_RETRY_INTERVAL_S, self._upload_code)

    def _handle_submit_outcome(self, outcome):
        if outcome == self._run_id:
            self._checker.saved_run_ids.add(self._run_id)

    def _cancel_run(self):
        self._checker.cancelled_run_ids.add(self._run_id)
        self._send_operation(CancelActiveRun(self._run_id, "user"))

    def _delete_run(self):
        if self._checker.is_finished(self._run_id):
            self._checker.deleted_run_ids.add(self._run_id)
            self._send_operation(DeleteRun(self._run_id))
        else:
            self._process.call_later(0.5, self._delete_run)


def _run_scenario(system):
    clock, checker = system.clock, system.checker
    for _ in range(clock.random.randint(1, 4)):
        Client(system)
    injectors = []
    if clock.draw_boolean(0.6):
        injectors.append(ReplicaFaults(system.shard, mean_intervals_s=(0.5, 2.0)))
    if clock.draw_boolean(0.65):
        injectors.append(WorkerFaults(system))
    clock.run_for(FAULT_DURATION_S)
    for injector in injectors:
        injector.stop()
    system.network.stop_faults()
    system.shard.network.stop_faults()
    system.collection_rate = 0
    RecoveryBounds(system, SETTLING_S).wait_for_runs(checker.is_finished)
    assert clock.run_until(
        lambda: all(worker.is_idle() for worker in system.list_live_workers()), COMPLETION_TIMEOUT_S
    ), "liveness: a worker keeps a slot or a finished run, or does not finish draining"
    last_index = len(system.shard.checker.committed_entries)
    assert clock.run_until(lambda: system.shard.has_converged(last_index), COMPLETION_TIMEOUT_S), (
        "liveness: a replica does not catch up"
    )
    checker.check_blobs()
    checker.check_execution_counts()


@contextlib.contextmanager
def patch_global_state(system, seed):
    """The shard leader reads the global clock and the global random generator."""
    random.seed(seed)
    with (
        patch("time.time", lambda: system.clock.now),
        patch("time.monotonic", lambda: system.clock.now),
        patch.object(logging.getLogger("caravel.store.leader.worker_gateway"), "disabled", True),
        patch.object(logging.getLogger("caravel.store.leader.sessions"), "disabled", True),
        enlarge_frames(),
    ):
        yield


def simulate_system(seed, is_dynamic=False, has_limits=False):
    """Run one seed and return its counters. A violation raises AssertionError.

    With `is_dynamic`, tasks return graphs, and workers differ in CPU type and in what they can run.
    With `has_limits`, the checkpoints of a run are one function with `max_concurrency`.
    """
    system = System(seed, is_dynamic, has_limits)
    system.start_nodes()
    with patch_global_state(system, seed):
        _run_scenario(system)
    system.counters["steps"] = system.clock.step_count
    return system.counters
