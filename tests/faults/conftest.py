import contextlib

import pytest

from tests.faults.harness.network import can_create_network
from tests.faults.harness.scenario import open_scenario


@pytest.fixture
def start_scenario(tmp_path):
    """A function that takes the options of `open_scenario`. The cluster ends with the test."""
    with contextlib.ExitStack() as resources:

        def start_cluster(**options):
            if options.get("uses_network") and not can_create_network():
                pytest.skip("network namespaces need root, ip and nft")
            return resources.enter_context(open_scenario(tmp_path, **options))

        yield start_cluster
