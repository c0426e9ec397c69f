"""The parts of `task(pool=)` and `resources` that need no cluster."""

from unittest.mock import Mock, patch

import pytest

import caravel
from caravel.cluster.gpu_devices import divide_gpu_devices
from caravel.graph.compiler import compile_outputs
from caravel.protocol.errors import ConfigurationError
from caravel.protocol.placement import Backlog, Load
from caravel.protocol.plan import unpack_indices
from caravel.protocol.resource_loads import project_load
from caravel.protocol.resources import Need
from caravel.protocol.slot_times import estimate_slot_times
from caravel.protocol.worker_messages import Register
from caravel.store.leader.sessions import WorkerRegistry, WorkerSession
from tests.run_driver import build_plan

ONE_GPU, TWO_GPUS = (("gpu", 1),), (("gpu", 2),)


def add_worker(registry, name, resources=()):
    registry.add_session(Mock(), Register(name, name, 8, "3.11", 2**30, resources=resources))


def test_capable_workers_are_found_without_examining_the_others():
    registry, plan = WorkerRegistry(), build_plan([[]])
    for index in range(4000):
        add_worker(registry, f"worker-{index}", () if index % 500 else TWO_GPUS)

    def find_names():
        group = registry.find_capable_group(Need("default", ONE_GPU), plan)
        return {session.registration.name for session in group.sample_sessions(16)}

    expected = {f"worker-{index}" for index in range(0, 4000, 500)}
    meets_need = WorkerSession.meets_need
    with patch.object(WorkerSession, "meets_need", autospec=True, side_effect=meets_need) as check:
        assert find_names() == find_names() == expected
    assert check.call_count == 8
    add_worker(registry, "new", ONE_GPU)
    registry.mark_unavailable("worker-0")
    registry.remove_session("worker-500")
    assert find_names() == expected - {"worker-0", "worker-500"} | {"new"}


def test_no_group_crosses_a_pool_or_a_resource():
    step, nodes = caravel.task(abs), []
    for options in ({"pool": "gpu"}, {"resources": {"gpu": 1}}):
        other_step = step.options(**options)
        nodes += [step.bind(other_step.bind(other_step.bind(step.bind(x)))) for x in range(16)]
    plan = compile_outputs(nodes).plan
    groups = {}
    for group_index, index in zip(
        *map(unpack_indices, (plan.group_indices, plan.template_indices)), strict=True
    ):
        groups.setdefault(group_index, []).append(plan.templates[index].get_selector())
    assert all(len(set(selectors)) == 1 for selectors in groups.values())
    sizes = {(selectors[0], len(selectors)) for selectors in groups.values()}
    assert sizes == {((None, ()), 8), (("gpu", ()), 16), ((None, ONE_GPU), 2)}


@pytest.mark.parametrize(("resources", "expected"), [(ONE_GPU, [3.0, 3.0]), (TWO_GPUS, [3.0])])
def test_projected_load_has_the_wait_for_the_resource_and_not_for_a_slot(resources, expected):
    load = Load("worker", 8, 2**30, [0.0] * 8, resource_backlogs={"gpu": [Backlog(0.0, 6, 6.0)]})
    projected_load = project_load(load, TWO_GPUS, Need("default", resources))
    assert estimate_slot_times(projected_load, 0.0, is_owner=True) == expected


def test_devices_are_divided_without_those_in_use(monkeypatch):
    monkeypatch.delenv("CUDA_VISIBLE_DEVICES", raising=False)
    assert divide_gpu_devices(2, TWO_GPUS, {"1"}) == [("0", "2"), ("3", "4")]
    monkeypatch.setenv("CUDA_VISIBLE_DEVICES", "3,-1,4")
    assert divide_gpu_devices(2, ()) == [(), ()]
    assert divide_gpu_devices(1, ONE_GPU) == [("3",)]
    with pytest.raises(ConfigurationError, match="needs 2 devices"):
        divide_gpu_devices(1, TWO_GPUS)
