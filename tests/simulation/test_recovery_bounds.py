"""Once faults stop, long runs end within a small multiple of their remaining work."""

import random

import pytest

from caravel.protocol.limits import MIB
from caravel.store.runs import restores
from caravel.worker.scheduling.heartbeats import HeartbeatExchange
from caravel.worker.scheduling.restores import RestoreTracker
from tests.faults.harness.graphs import build_chain
from tests.simulation.recovery_bounds import RecoveryBounds
from tests.simulation.system_scenario import patch_global_state
from tests.simulation.test_fair_sharing import start_fault_free_system, submit_run

CHAIN_LENGTH = 100
TASK_DURATION_S = 0.5
SETTLING_S = 5


def pause_worker(system, worker):
    worker.process.pause(4)
    system.clock.run_for(4)


def isolate_worker(system, worker, nodes):
    system.network.partition(nodes, {worker.node})
    system.clock.run_for(10)
    system.network.blocked_links.clear()


def cut_off_from_peers(system, worker):
    isolate_worker(system, worker, system.worker_nodes)


def cut_off_from_all(system, worker):
    isolate_worker(system, worker, [*system.worker_nodes, *range(len(system.shard.replicas))])


FAULTS = [pause_worker, cut_off_from_peers, cut_off_from_all]


def simulate_chain(inject_fault, reader_count, is_read_early, seed=0):
    """The readers of a long chain's end also wait for another chain, which ends 5 s later."""
    system = start_fault_free_system(seed)
    end, gate = CHAIN_LENGTH - 1, 2 * CHAIN_LENGTH + 10
    shape = [*build_chain(CHAIN_LENGTH), [], *[[index] for index in range(end + 1, gate)]]
    shape += [[end, gate]] * reader_count + [[end]] * is_read_early
    with patch_global_state(system, seed):
        system.clock.run_for(5)
        get_record = submit_run(system, shape, TASK_DURATION_S, "user")
        assert system.clock.run_until(lambda: get_record().outputs[end], 100)
        system.clock.run_for(1)
        inject_fault(system, system.workers[get_record().outputs[end].holder])
        RecoveryBounds(system, SETTLING_S).wait_for_runs(lambda _: get_record().status.is_final)
    assert get_record().status == "completed"


def simulate_fold(inject_fault, seed=0):
    """Loads fill each worker's budget while the fold waits for its first input."""
    system = start_fault_free_system(seed, memory_limit=64 * MIB)
    shape = [[]]
    for _ in range(200):
        shape += [[], [len(shape) - 1, len(shape)]]
    durations_s = {0: 50} | dict.fromkeys(range(2, len(shape), 2), 0.001)
    with patch_global_state(system, seed):
        system.clock.run_for(5)
        get_record = submit_run(
            system, shape, 0.4, "user", output_size=2 * MIB, durations_s=durations_s
        )
        system.clock.run_for(5)
        gate_owner = get_record().assignments[0].owner
        for worker in random.Random(seed).sample(system.list_live_workers(), 4):
            if worker.worker_id != gate_owner:
                inject_fault(system, worker)
        RecoveryBounds(system, SETTLING_S).wait_for_runs(lambda _: get_record().status.is_final)
    assert get_record().status == "completed"


@pytest.mark.parametrize("inject_fault", FAULTS)
@pytest.mark.parametrize(("reader_count", "is_read_early"), [(1, False), (1, True), (20, False)])
def test_chain_is_not_recomputed_once_its_holder_is_back(inject_fault, reader_count, is_read_early):
    simulate_chain(inject_fault, reader_count, is_read_early)


@pytest.mark.parametrize("inject_fault", FAULTS)
def test_fold_regains_its_output_budget(inject_fault):
    simulate_fold(inject_fault)


def test_bounds_catch_an_uncancelled_restore(monkeypatch):
    monkeypatch.setattr(restores, "adopt_outputs", lambda *_: [])
    monkeypatch.setattr(RestoreTracker, "probe_holders", lambda _: None)
    with pytest.raises(AssertionError, match="recovery: a run takes"):
        simulate_chain(pause_worker, 1, False)


def test_bounds_catch_a_leaked_budget(monkeypatch):
    monkeypatch.setattr(HeartbeatExchange, "_list_held_outputs", lambda *_: {})
    with pytest.raises(AssertionError, match="recovery: a budget"):
        simulate_fold(cut_off_from_all)
