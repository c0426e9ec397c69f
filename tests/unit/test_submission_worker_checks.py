"""When a leader refuses a run for the Python version or the packages of its client."""

import asyncio
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from caravel.protocol.errors import IncompatibleVersionError
from caravel.protocol.package_versions import format_package_versions
from caravel.protocol.worker_messages import Register
from caravel.store.leader import submissions
from caravel.store.leader.sessions import WorkerRegistry
from tests.blob_shard import run_in_event_loop
from tests.run_driver import build_plan

OTHER_VERSION = "3.99"
PACKAGE_VERSIONS = format_package_versions({"crop_index": "2.0"})


def start_check(registry, has_had_workers):
    state = Mock(pool_capacities={"default": [(1, 1)]} if has_had_workers else {})
    service = submissions.RunSubmissions(0, state, None, None, registry, None, None, None)
    plan = replace(build_plan([[]]), python_version=OTHER_VERSION)
    request = Mock(python_version=OTHER_VERSION, package_versions=PACKAGE_VERSIONS, requirements=())
    return asyncio.create_task(service._check_workers(plan, "default", request))


def add_worker(registry, python_version, package_version="2.0"):
    registration = Register(python_version + package_version, "worker", 1, python_version)
    registration.package_versions = format_package_versions({"crop_index": package_version})
    registry.add_session(Mock(), registration)


@pytest.mark.parametrize("versions", [("3.11", "2.0"), (OTHER_VERSION, "1.0")])
@run_in_event_loop
async def test_new_leader_waits_for_a_worker_of_the_clients_versions(monkeypatch, versions):
    monkeypatch.setattr(submissions, "IDLE_WORKER_RETURN_TIMEOUT_S", 3600.0)
    add_worker(registry := WorkerRegistry(), *versions)
    check = start_check(registry, has_had_workers=True)
    await asyncio.sleep(0)
    assert not check.done()
    add_worker(registry, OTHER_VERSION)
    assert await check == PACKAGE_VERSIONS


@run_in_event_loop
async def test_version_is_refused_unless_all_earlier_workers_are_absent(monkeypatch):
    monkeypatch.setattr(submissions, "IDLE_WORKER_RETURN_TIMEOUT_S", 0.0)
    await start_check(registry := WorkerRegistry(), has_had_workers=True)
    with pytest.raises(IncompatibleVersionError):
        await start_check(registry, has_had_workers=False)
    add_worker(registry, "3.11")
    with pytest.raises(IncompatibleVersionError):
        await start_check(registry, has_had_workers=True)
