import itertools
import os
import subprocess

import hypothesis
import pytest

import caravel
from caravel.cluster import local_directory
from caravel.serialization.context import capture
from tests.port_locks import try_lock_port

# Neither chance nor the machine's load decides a test. `--hypothesis-profile random` explores.
hypothesis.settings.register_profile(
    "random", deadline=None, database=None, suppress_health_check=list(hypothesis.HealthCheck)
)
hypothesis.settings.register_profile(
    "default", hypothesis.settings.get_profile("random"), derandomize=True
)


@pytest.fixture(scope="session")
def cluster():
    """A cluster shared by all tests of a pytest process. A test that harms nodes starts its own."""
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


@pytest.fixture(scope="module", autouse=True)
def forget_imports_of_other_test_modules():
    """Otherwise every cluster would import the packages of the whole suite."""
    capture._tracker._modules._root_names = {"__main__"}
    capture._tracker._capture = None
