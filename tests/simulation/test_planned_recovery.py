"""What the loss of workers costs an iterative run, on the fake clock."""

import math

import pytest

from caravel.protocol.limits import MIB
from caravel.store.leader import lineage_copies
from tests.faults.harness.graphs import build_chain, build_k_means, build_reduction, build_stencil
from tests.simulation.data_plane import FakeSpillDisk
from tests.simulation.system_scenario import patch_global_state
from tests.simulation.test_fair_sharing import start_fault_free_system, submit_run

TASK_DURATION_S = 0.25
STAGE_COUNT = 60
RUN_DURATION_S = STAGE_COUNT * TASK_DURATION_S
TIMEOUT_S = 200
PARTITION_DIRECTIONS = "outbound", "inbound", "both"
UNACKNOWLEDGED_SEND_S = 0.5  # Without ACKs, TCP delivers no new bytes after this time.
SHAPES = {
    "chain": build_chain(STAGE_COUNT),
    "stencil": build_stencil(12, STAGE_COUNT),
    "k_means": build_k_means(12, STAGE_COUNT // 2),
}


class IterativeRun:
    def __init__(self, system, shape, output_size=8 * MIB, duration_s=TASK_DURATION_S, **options):
        self.system, self.clock = system, system.clock
        submit_run(system, shape, duration_s, "user", output_size=output_size, **options)
        [(self.run_id, workload)] = system.workloads.items()
        self.tasks, self.start_time = workload.tasks, self.clock.now

    def get_record(self):
        leaders = self.system.shard.get_leaders()
        leader = max(leaders, key=lambda item: item.core.state.term, default=None)
        return leader and leader.application.get_record(self.run_id)

    def is_completed(self):
        return bool(record := self.get_record()) and record.status == "completed"

    def wait_for_share(self, share):
        task_index = int(share * len(self.tasks))
        assert self.clock.run_until(lambda: self.get_record().outputs[task_index], TIMEOUT_S)

    def list_owners(self):
        owners = {item.owner for item in self.get_record().assignments.values() if item.owner}
        return [self.system.workers[worker_id] for worker_id in sorted(owners)]

    def replace_worker(self, worker):
        worker.kill(closes_connections=True)
        self.system.start_worker(worker.node)

    def measure_remaining_s(self):
        start_time = self.clock.now
        assert self.clock.run_until(self.is_completed, TIMEOUT_S)
        return self.clock.now - start_time


@pytest.fixture(params=range(2))
def system(request):
    system = start_fault_free_system(request.param, memory_limit=1024 * MIB)
    with patch_global_state(system, request.param):
        for index in range(4):
            system.start_worker(f"further-{index}:1")
        system.clock.run_for(5)
        yield system


def list_copy_holders(system):
    stores = [(worker, worker.data_plane.store) for worker in system.list_live_workers()]
    return [worker for worker, store in stores if store.memory._lineage_copies.size]


@pytest.mark.parametrize("shape_name", SHAPES)
def test_recovery_without_copies_costs_less_than_starting_again(system, shape_name, monkeypatch):
    monkeypatch.setattr(lineage_copies, "FIRST_LINEAGE_S", math.inf)
    run = IterativeRun(system, SHAPES[shape_name])
    run.wait_for_share(0.9)
    fault_free_s = (system.clock.now - run.start_time) / 0.9
    run.replace_worker(run.list_owners()[0])
    assert run.measure_remaining_s() < 1.1 * fault_free_s
    assert max(task.execution_count for task in run.tasks) == 2


def partition_worker(system, worker, direction):
    nodes = [item.node for item in system.list_live_workers() if item is not worker]
    outbound = {(worker.node, node) for node in [*nodes, *range(len(system.shard.replicas))]}
    inbound = {(destination, source) for source, destination in outbound}
    links = {"outbound": outbound, "inbound": inbound, "both": outbound | inbound}[direction]
    system.network.blocked_links = set(links)
    if direction == "inbound":
        system.clock.call_later(
            UNACKNOWLEDGED_SEND_S, system.network.blocked_links.update, outbound
        )


@pytest.mark.parametrize("fault", ["kill", "pause", *PARTITION_DIRECTIONS, "kill with election"])
@pytest.mark.parametrize("shape_name", SHAPES)
def test_copies_bound_the_recomputation(system, shape_name, fault):
    run = IterativeRun(system, SHAPES[shape_name])
    run.wait_for_share(0.9)
    worker = run.list_owners()[0]
    if fault == "pause":
        worker.process.pause(TIMEOUT_S)
    elif fault in PARTITION_DIRECTIONS:
        partition_worker(system, worker, fault)
    else:
        run.replace_worker(worker)
    if fault == "kill with election":
        system.shard.get_leaders()[0].process.pause(TIMEOUT_S)
    detection_s = 0 if fault == "kill" else 4
    assert run.measure_remaining_s() < 0.1 * RUN_DURATION_S + detection_s + 4
    late_tasks = run.tasks[len(run.tasks) // 4 : len(run.tasks) // 2]
    assert {task.execution_count for task in late_tasks} == {1}


def test_loss_of_the_latest_copies_falls_back_to_the_previous_ones(system):
    run = IterativeRun(system, SHAPES["chain"])
    run.wait_for_share(0.9)
    [owner] = run.list_owners()
    [*_, latest_peer] = sorted(
        set(list_copy_holders(system)) - {owner},
        key=lambda worker: max(worker.data_plane.store._runs[run.run_id].lineage_keys),
    )
    for worker in owner, latest_peer:
        run.replace_worker(worker)
    assert run.measure_remaining_s() < 0.1 * RUN_DURATION_S + 5


def test_lost_copy_of_a_waiting_output_is_replaced(system):
    run = IterativeRun(system, [[], [], [0, 1]], duration_s=6, durations_s={1: 20})
    system.clock.run_for(7)
    for _ in range(2):
        holder = system.workers[run.get_record().outputs[0].holder]
        [peer] = set(list_copy_holders(system)) - {holder}
        run.replace_worker(peer)
        system.clock.run_for(2)
    run.replace_worker(holder)
    run.measure_remaining_s()
    assert run.tasks[0].execution_count == 1


def test_chain_ends_although_kills_come_faster_than_its_recomputation(system):
    run = IterativeRun(system, SHAPES["chain"])
    while not system.clock.run_until(run.is_completed, 1.5):
        assert system.clock.now - run.start_time < 2.5 * RUN_DURATION_S
        for worker in run.list_owners()[:1]:
            run.replace_worker(worker)


def test_copies_are_released_and_go_to_another_machine(system):
    for index in range(2, 12):
        for host in "machine-0", "machine-1":
            system.start_worker(f"{host}:{index}")
    run = IterativeRun(system, build_chain(3 * STAGE_COUNT))
    run.wait_for_share(0.3)
    while not system.clock.run_until(run.is_completed, 1):
        hosts_by_index = {}
        for worker in system.list_live_workers():
            objects = worker.data_plane.store._runs.get(run.run_id)
            for task_index in objects.lineage_keys if objects else ():
                hosts_by_index.setdefault(task_index, set()).add(worker.node.partition(":")[0])
        assert 2 <= len(hosts_by_index) <= 4
        assert len(hosts_by_index[sorted(hosts_by_index)[-2]]) == 2


@pytest.mark.parametrize(
    ("shape", "output_size"),
    [(build_reduction(64), MIB), (build_chain(16), MIB), (build_chain(40), 240 * MIB)],
    ids=["short_paths", "short_run", "large_outputs"],
)
def test_output_that_is_cheap_to_recompute_gets_no_copy(system, shape, output_size):
    IterativeRun(system, shape, output_size).measure_remaining_s()
    assert not system.shard.get_leaders()[0].application.gateway.lineage_copies.copied_size


def test_recomputed_loads_wait_for_memory_as_those_of_a_new_run_do(system, monkeypatch):
    shape, spilled_sizes, allocate_file = [[]], [], FakeSpillDisk.allocate_file

    def record_spill(disk, size):
        spilled_sizes.append(size)
        return allocate_file(disk, size)

    monkeypatch.setattr(FakeSpillDisk, "allocate_file", record_spill)
    for _ in range(200):
        shape += [[], [len(shape) - 1, len(shape)]]
    run = IterativeRun(system, shape, 50 * MIB, duration_s=0.01)
    run.wait_for_share(0.9)
    for worker in system.list_live_workers():
        run.replace_worker(worker)
    run.measure_remaining_s()
    assert len(spilled_sizes) < 10
