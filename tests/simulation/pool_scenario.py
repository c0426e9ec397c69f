"""The system scenario with workers in two pools, and tasks with their own pools and resources."""

import collections
import random
from unittest.mock import patch

from msgspec.structs import replace

from caravel.protocol.resources import DEFAULT_POOL
from caravel.store import state as store_state
from caravel.store.leader import worker_gateway
from caravel.worker.scheduling.resource_moves import ResourceMover
from caravel.worker.scheduling.resource_queue import ResourceQueue
from tests.simulation import worker as worker_module
from tests.simulation.runner import SimulatedRunner
from tests.simulation.system_scenario import System, simulate_system
from tests.simulation.workload import Workload

RESOURCE_CHOICES = [(), (("gpu", 1),), (("gpu", 2),), (("gpu", 2), ("license", 1))]


class PoolAssignments:
    """Each task gets the pool of a machine that does not decline it, and some of its resources."""

    def __init__(self, seed):
        self.counters = collections.Counter()
        self._seed = seed
        self._capacities = {}  # By machine: its pool and resources.

    def draw_capacities(self, system):
        generator = random.Random(self._seed)
        for node in system.worker_nodes:
            pool = generator.choice([DEFAULT_POOL, "gpu"])
            self._capacities[node] = pool, generator.choice(RESOURCE_CHOICES)

    def assign_need(self, template, task):
        generator = random.Random(f"{self._seed} {task.index}")
        nodes = sorted(self._capacities.keys() - task.declining_nodes or self._capacities)
        pool, resources = self._capacities[generator.choice(nodes)]
        resources = tuple((name, generator.randint(1, count)) for name, count in resources)
        return replace(
            template,
            pool=None if pool == DEFAULT_POOL else pool,
            resources=resources[: generator.randint(0, 2)],
        )

    def assign_registration(self, registration):
        pool, resources = self._capacities[registration.name]
        return replace(registration, pool=pool, resources=resources)

    def assign_resources(self, worker):
        worker.scheduler.state.resources = ResourceQueue(*self._capacities[worker.node])

    def check_start(self, runner, spec):
        """`validate_invariants` checks that the holders of a resource do not exceed its count."""
        state = runner._worker.scheduler.state
        assert state.meets_need(spec.template.build_need(DEFAULT_POOL)), "a task is in another pool"
        if spec.template.resources:
            assert any(task.spec is spec for task in state.resources.holders)
            self.counters["starts with resources"] += 1


def _patch_call(owner, name, before=None, convert=None):
    """Call `before` with the arguments, and `convert` with the result and the arguments."""
    function = getattr(owner, name)

    def call_function(*arguments):
        if before:
            before(*arguments)
        result = function(*arguments)
        return convert(result, *arguments) if convert else result

    return patch.object(owner, name, call_function)


def simulate_pools(seed):
    pools = PoolAssignments(seed)
    with (
        # It refuses a graph whose machine has yet to register for the first time.
        patch.object(worker_gateway, "check_returned_needs"),
        _patch_call(System, "start_nodes", pools.draw_capacities),
        _patch_call(
            worker_module.Worker, "__init__", convert=lambda _, x, *__: pools.assign_resources(x)
        ),
        _patch_call(worker_module, "Register", convert=lambda x, *_: pools.assign_registration(x)),
        _patch_call(
            Workload, "_build_template", convert=lambda x, _, task, __: pools.assign_need(x, task)
        ),
        _patch_call(SimulatedRunner, "execute_task", pools.check_start),
        _patch_call(store_state, "disown_tasks", lambda *_: pools.counters.update(["disownings"])),
        _patch_call(
            ResourceMover, "handle_peers", lambda *_: pools.counters.update(["peer lists"])
        ),
    ):
        counters = simulate_system(seed, is_dynamic=bool(seed % 2), has_limits=seed % 5 == 0)
    counters.update(pools.counters)
    return counters
