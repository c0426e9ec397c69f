import pytest

import caravel


@pytest.fixture(scope="session")
def cluster():
    """A cluster shared by all tests of a pytest process. A test that harms nodes starts its own."""
    with caravel.LocalCluster(workers=4, slots=2) as local_cluster:
        yield local_cluster


@pytest.fixture
def client(cluster):
    with cluster.connect() as connected_client:
        yield connected_client
