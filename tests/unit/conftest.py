import pytest

from caravel.executor.fork_server import start_fork_server


@pytest.fixture(scope="module")
def fork_server():
    server = start_fork_server()
    yield server
    server.stop()
