"""The system scenario with runs that need an environment, and an index that keeps changing."""

import collections
import functools
import itertools

import pytest
from msgspec.structs import replace

from caravel.store.runs import package_locks
from caravel.worker.scheduling.tasks import INSTALLING, PackageEnvironment
from tests.simulation import system_scenario, worker
from tests.simulation.runner import SimulatedRunner
from tests.simulation.workload import Workload

SEED_COUNT = 40


class SimulatedInstaller:
    """Implements `Installer`. Each resolution finds a newer release."""

    release_numbers = itertools.count()

    def __init__(self, host, clock):
        self._host, self._random = host, clock.random

    def needs_environment(self, template):
        return bool(template.package_requirements)

    def resolve_packages(self, run_id, template, on_done):
        self._finish_later(run_id, on_done, f"bands==1.{next(self.release_numbers)}")

    def install_packages(self, run_id, template, on_done):
        self._finish_later(run_id, on_done, PackageEnvironment(template.package_lock, b"key", ""))

    def _finish_later(self, run_id, on_done, result):
        def finish_step():
            if runs.get(run_id) is run:
                on_done(result)

        runs = self._host.scheduler.state.runs
        run = runs[run_id]
        self._host.call_later(self._random.expovariate(4), finish_step)


class InstallingWorker(worker.Worker):
    def __init__(self, system, node, worker_id):
        super().__init__(system, node, worker_id)
        self.scheduler.set_installer(SimulatedInstaller(self, system.clock))

    def _validate_state(self):
        super()._validate_state()
        state = self.scheduler.state
        for run in state.runs.values():
            if any(task.state is INSTALLING for task in run.tasks.values()):
                assert run in state.installing_runs


@pytest.fixture
def used_locks(monkeypatch):
    """By run ID: the environments of all its executions."""
    locks = collections.defaultdict(set)
    record_execution, build_template = SimulatedRunner._record_execution, Workload._build_template

    def record_lock(runner, spec):
        locks[spec.run_id].add(spec.package_directory)
        return record_execution(runner, spec)

    monkeypatch.setattr(SimulatedRunner, "_record_execution", record_lock)
    monkeypatch.setattr(
        Workload,
        "_build_template",
        lambda *arguments: replace(build_template(*arguments), package_requirements=("bands",)),
    )
    monkeypatch.setattr(system_scenario, "Worker", InstallingWorker)
    registration = functools.partial(worker.Register, installs_packages=True)
    monkeypatch.setattr(worker, "Register", registration)
    return locks


def simulate_seeds(used_locks):
    for seed in range(SEED_COUNT):
        system_scenario.simulate_system(seed, is_dynamic=bool(seed % 2))
        assert all(len(locks) == 1 and "" not in locks for locks in used_locks.values()), "mixed"


def test_each_run_executes_with_one_lock_under_faults(used_locks):
    simulate_seeds(used_locks)
    assert len(used_locks) >= SEED_COUNT


def test_check_finds_a_lock_that_is_overwritten(used_locks, monkeypatch):
    monkeypatch.setattr(package_locks, "is_lock_complete", lambda *_: False)
    monkeypatch.setattr(package_locks, "complete_lock", lambda _, __, text: text)
    with pytest.raises(AssertionError, match="mixed"):
        simulate_seeds(used_locks)
