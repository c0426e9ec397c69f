import pytest

from caravel.executor.fork_server import ForkServer


@pytest.fixture(scope="module")
def fork_server():
    server = ForkServer()
    yield server
    server.stop()
