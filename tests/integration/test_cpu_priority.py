"""Tasks yield the CPU to the nodes of their machine, whichever commands started those."""

import os
from pathlib import Path
from unittest import mock

import pytest

import caravel
from caravel.executor.fork_server import ForkServer
from tests.support import wait_until

pytestmark = pytest.mark.skipif(
    not os.path.exists("/proc/self/autogroup"), reason="the kernel has no autogroup scheduling"
)


def read_session_niceness(pid):
    return int(Path(f"/proc/{pid}/autogroup").read_text().split()[-1])


def test_executors_have_their_own_session_with_a_lower_priority():
    client_niceness = read_session_niceness(os.getpid())
    with caravel.LocalCluster(workers=1, slots=1, shards=1) as cluster, cluster.connect() as client:
        session_id = client.submit(caravel.task(os.getsid).bind(0)).result(120)
        wait_until(lambda: read_session_niceness(session_id) == 12)
        assert {read_session_niceness(node.pid) for node in cluster.list_nodes()} == {0}
    assert read_session_niceness(os.getpid()) == client_niceness


def test_rate_limited_change_of_priority_is_repeated():
    fork_server = ForkServer()
    try:
        for _ in range(2):
            with mock.patch.object(Path, "write_text", side_effect=BlockingIOError):
                assert not fork_server.lower_priority()
            wait_until(fork_server.lower_priority)
            assert read_session_niceness(fork_server.pid) == 12
            fork_server.restart()
    finally:
        fork_server.stop()
