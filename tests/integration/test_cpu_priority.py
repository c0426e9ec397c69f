"""Tasks yield the CPU to the nodes of their machine, whichever commands started those."""

import os
import subprocess
import sys
from pathlib import Path
from unittest import mock

import psutil
import pytest

import caravel
from caravel.executor.fork_server import ForkServer
from tests.support import wait_until

pytestmark = pytest.mark.skipif(
    not os.path.exists("/proc/self/autogroup"), reason="the kernel has no autogroup scheduling"
)


def read_session_niceness(pid):
    return int(Path(f"/proc/{pid}/autogroup").read_text().split()[-1])


def get_task_session(cluster):
    with cluster.connect() as client:
        return client.submit(caravel.task(os.getsid).bind(0)).result(120)


def test_executors_of_a_separate_worker_have_a_session_with_a_lower_priority():
    with caravel.LocalCluster(workers=0, shards=1) as cluster:
        arguments = "worker", "--slots=1", f"--cluster={cluster.cluster_file}"
        command = [sys.executable, "-m", "caravel", *arguments]
        with subprocess.Popen(command, start_new_session=True) as worker:
            try:
                session_id = get_task_session(cluster)
                wait_until(lambda: read_session_niceness(session_id) == 12)
                assert read_session_niceness(psutil.Process(session_id).ppid()) == 0
            finally:
                worker.kill()


def test_executors_of_a_local_cluster_keep_its_share_of_the_cpu():
    with caravel.LocalCluster(workers=1, slots=1, shards=1) as cluster:
        session_id = get_task_session(cluster)
        assert {os.getsid(node.pid) for node in cluster.list_nodes()} == {session_id}
        assert read_session_niceness(session_id) == 0


def test_rate_limited_change_of_priority_is_repeated():
    fork_server = ForkServer(has_own_session=True)
    try:
        for _ in range(2):
            with mock.patch.object(Path, "write_text", side_effect=BlockingIOError):
                assert not fork_server.lower_priority()
            wait_until(fork_server.lower_priority)
            assert read_session_niceness(fork_server.pid) == 12
            fork_server.restart()
    finally:
        fork_server.stop()
