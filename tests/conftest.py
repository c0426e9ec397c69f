import gc
import itertools
import os
import subprocess
import sys
from unittest import mock

import hypothesis
import pytest

import caravel
from caravel.cluster import local_directory
from caravel.serialization.context import capture
from caravel.serialization.modules import locations
from caravel.serialization.modules.sources import get_source
from caravel.serialization.task_state import installed_changes
from tests.port_locks import try_lock_port

pytest_plugins = ["tests.scheduling"]

# Neither chance nor the machine's load decides a test. `--hypothesis-profile random` explores.
hypothesis.settings.register_profile(
    "random", deadline=None, database=None, suppress_health_check=list(hypothesis.HealthCheck)
)
hypothesis.settings.register_profile(
    "default", hypothesis.settings.get_profile("random"), derandomize=True
)


@pytest.fixture(scope="module")
def cluster():
    """A cluster shared by a module's tests. A test that harms nodes starts its own.

    One for the whole session would grow by gigabytes of templates, in each pytest process.
    """
    with caravel.LocalCluster(workers=4, slots=2) as local_cluster:
        yield local_cluster


@pytest.fixture
def client(cluster):
    with cluster.connect() as connected_client:
        yield connected_client


@pytest.fixture
def use_private_store_ports(monkeypatch):
    """Give this test's `LocalCluster`s ports that no other cluster takes while they are closed."""
    ports = filter(try_lock_port, range(19_000, local_directory._STORE_PORTS.start))
    monkeypatch.setattr(local_directory, "_STORE_PORTS", list(itertools.islice(ports, 20)))


@pytest.fixture
def mount_namespace_command():
    """A command prefix. A mount on the host would restart the fork server of every cluster."""
    command = ["unshare", "--mount", "--propagation", "private"]
    if os.geteuid() or subprocess.run([*command, "true"], capture_output=True).returncode:
        pytest.skip("a private mount namespace needs root")
    return command


def collect_imported_names(root_names):
    """Return `root_names`, and the local modules that their code imports at any depth."""
    names, pending_names = set(), list(root_names)
    for name in pending_names:
        if name not in names and name in sys.modules and (source := get_source(name)):
            names.add(name)
            pending_names += name.rpartition(".")[0], *source.code_paths.imported_names
    return names


@pytest.fixture(scope="module", autouse=True)
def hide_modules_of_other_tests(request):
    """Caravel takes all imported local modules for one program.

    Each task would otherwise import the packages, and repeat the patches, of the whole suite.
    """
    conftest_names = [__name__, f"{request.module.__package__}.conftest"]
    own_names = collect_imported_names([request.module.__name__, *conftest_names])
    with pytest.MonkeyPatch.context() as patches:
        for name in set(locations.list_local_modules()) - own_names:
            module = sys.modules.get(name)
            patches.delitem(sys.modules, name, raising=False)
            package_name, _, attribute_name = name.rpartition(".")
            if package_name in own_names:
                namespace = vars(sys.modules[package_name])
                if module is not None and namespace.get(attribute_name) is module:
                    patches.delitem(namespace, attribute_name)
        capture._tracker._modules._root_names = {"__main__"}
        capture._tracker._capture = None
        installed_changes._find_changes.cache_clear()
        installed_changes._received_targets.clear()
        yield


@pytest.hookimpl(wrapper=True)
def pytest_make_collect_report():
    """The imports create little garbage. Dask would record `gc.disable()`, and restore it later.

    A `bind` at a module's top level would analyze all test modules so far, in each process.
    """
    thresholds = gc.get_threshold()
    gc.set_threshold(0)
    try:
        with mock.patch.object(locations, "_select_local_modules", lambda names: []):
            return (yield)
    finally:
        gc.set_threshold(*thresholds)
