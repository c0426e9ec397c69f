import asyncio
import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
import pytest

import caravel
from caravel.cluster import local
from caravel.cluster.inspection import probe_replicas
from caravel.configuration.cluster_file import load_cluster_config, save_cluster_config
from caravel.protocol.client_messages import CLIENT_CHANNEL
from caravel.protocol.errors import AuthenticationError, ConfigurationError, NodeStartError
from caravel.raft.directory import MARKER_DIRECTORY
from caravel.transport import handshake
from caravel.transport.addresses import split_address
from caravel.transport.credentials import create_node_credentials
from tests.support import list_live_processes, submit_sum, wait_until


def list_cluster_processes(node_pid):
    launcher = psutil.Process(node_pid).parent()
    return [launcher, *launcher.children(recursive=True)]


def list_markers(config):
    return list(MARKER_DIRECTORY.glob(f"*{config.cluster_id}*"))


def test_nodes_are_separate_processes_with_structured_logs(cluster):
    nodes = cluster.list_nodes()
    assert [node.name for node in nodes] == [
        *(f"store-0-{index}" for index in range(3)),
        *(f"worker-{index}" for index in range(4)),
    ]
    for attribute in ("pid", "address", "directory"):
        assert len({getattr(node, attribute) for node in nodes}) == len(nodes)
    wait_until(lambda: sum(node.is_leader for node in cluster.list_nodes()) == 1)
    for node in nodes:
        assert psutil.Process(node.pid).ppid() != os.getpid()
        first_line = (cluster.directory / "logs" / f"{node.name}.log").read_text().splitlines()[0]
        assert json.loads(first_line)["node"] == node.name


def test_garbage_and_oversized_frames_harm_no_node(cluster, client):
    credentials = load_cluster_config(cluster.cluster_file).credentials
    for node in cluster.list_nodes():
        with socket.create_connection(split_address(node.address)) as peer:
            peer.sendall(b"GET / HTTP/1.1\r\n\r\n")
            assert peer.recv(1) == b""
        if node.role == "store":
            with socket.create_connection(split_address(node.address)) as peer:
                peer.sendall(hello := handshake.encode_hello(credentials.principal, CLIENT_CHANNEL))
                challenge = peer.recv(handshake.CHALLENGE_SIZE, socket.MSG_WAITALL)
                proof = handshake.answer_challenge(credentials.secret, hello, challenge)
                peer.sendall(proof + b"\xff" * 4)
                assert peer.recv(1) == b""
    assert submit_sum(client).result(timeout=60) == 190
    assert all(node.is_alive for node in cluster.list_nodes())


def test_wrong_secret_is_an_authentication_error(cluster, tmp_path):
    config = load_cluster_config(cluster.cluster_file)
    config.credentials = create_node_credentials()
    save_cluster_config(config, tmp_path / "wrong.toml")
    with pytest.raises(AuthenticationError), caravel.connect(tmp_path / "wrong.toml") as client:
        submit_sum(client)


def test_close_leaves_nothing_even_with_stopped_nodes():
    @caravel.task
    def start_daemon():
        return subprocess.Popen(["sleep", "300"], start_new_session=True).pid

    with caravel.LocalCluster(workers=2, slots=2) as cluster:
        with cluster.connect() as client:
            assert submit_sum(client).result(timeout=60) == 190
            daemon = psutil.Process(client.submit(start_daemon.bind()).result(timeout=60))
        config = load_cluster_config(cluster.cluster_file)
        assert list_markers(config)
        daemon.suspend()
        processes = [daemon, *list_cluster_processes(cluster.list_nodes()[0].pid)]
        for process in processes:
            with contextlib.suppress(psutil.NoSuchProcess):  # A helper process may end by itself.
                process.suspend()
    cluster.close()
    assert not [process for process in processes if process.is_running()]
    assert not cluster.directory.exists()
    assert not list_markers(config)


UNGUARDED_SCRIPT = """
import os, sys
import caravel

cluster = caravel.LocalCluster(workers=2, slots=1)
assert cluster.connect().submit(caravel.task(lambda: 7).bind()).result(timeout=60) == 7
print(cluster.list_nodes()[0].pid, cluster.directory, flush=True)
os.fork()  # The child keeps every descriptor open, as a multiprocessing pool does.
sys.stdin.read()
os._exit(0)
"""


def test_killed_script_without_main_guard_leaves_nothing(tmp_path):
    (tmp_path / "script.py").write_text(UNGUARDED_SCRIPT)
    with subprocess.Popen(
        [sys.executable, "script.py"], cwd=tmp_path, stdin=subprocess.PIPE, stdout=subprocess.PIPE
    ) as script:
        node_pid, directory = script.stdout.readline().decode().strip().split(maxsplit=1)
        config = load_cluster_config(Path(directory) / "cluster.toml")
        processes = list_cluster_processes(int(node_pid))
        script.kill()
        wait_until(lambda: not list_live_processes(processes))
    assert not Path(directory).exists()
    assert not list_markers(config)


def test_nodes_exit_when_the_launcher_is_killed():
    with caravel.LocalCluster(workers=1, slots=1) as cluster:
        with cluster.connect() as client:
            assert submit_sum(client).result(timeout=60) == 190
        processes = list_cluster_processes(cluster.list_nodes()[0].pid)
        processes[0].kill()
        wait_until(lambda: not list_live_processes(processes))
        with pytest.raises(NodeStartError):
            cluster.restart_node("worker-0")
    assert not cluster.directory.exists()


def test_clusters_start_concurrently_inside_event_loops_and_outlive_their_threads():
    async def start_cluster():
        return caravel.LocalCluster(workers=1, slots=1)

    with contextlib.ExitStack() as stack:
        with ThreadPoolExecutor(4) as executor:
            started = executor.map(asyncio.run, [start_cluster() for _ in range(4)])
            clusters = [stack.enter_context(cluster) for cluster in started]
        for cluster in clusters:
            with cluster.connect() as client:
                assert submit_sum(client).result(timeout=60) == 190


@pytest.mark.usefixtures("use_private_store_ports")
def test_directory_is_locked_and_reopens_with_its_old_ports_taken(tmp_path):
    with caravel.LocalCluster(workers=1, slots=2, shards=2, directory=tmp_path) as cluster:
        with pytest.raises(ConfigurationError, match="in use by a running cluster"):
            caravel.LocalCluster(directory=tmp_path)
        with cluster.connect() as client:
            runs = [submit_sum(client) for _ in range(6)]
            assert [run.result(timeout=60) for run in runs] == [190] * 6
        old_address = cluster.list_nodes()[0].address
    with pytest.raises(ConfigurationError, match="shards=1 differs from shards=2"):
        caravel.LocalCluster(shards=1, directory=tmp_path)
    with (
        socket.create_server(split_address(old_address)),
        caravel.LocalCluster(workers=1, slots=2, directory=tmp_path) as cluster,
        cluster.connect() as client,
    ):
        assert cluster.list_nodes()[0].address != old_address
        assert [client.get_run(run.id).result(timeout=60) for run in runs] == [190] * 6
        assert submit_sum(client).result(timeout=60) == 190
    cluster.cluster_file.unlink()
    with pytest.raises(ConfigurationError, match="has replica data"):
        caravel.LocalCluster(directory=tmp_path)


def test_added_worker_is_awaited_unless_the_store_has_no_leader(monkeypatch):
    monkeypatch.setattr(local, "_RESTART_TIMEOUT_S", 0)
    with caravel.LocalCluster(workers=0, shards=1) as cluster:
        with monkeypatch.context() as patches:  # A busy machine can cause an election.
            patches.setattr(local, "find_leaders", lambda reports: {"store-0-0"})
            assert cluster.add_worker(slots=1).address
        for node in cluster.list_nodes():
            if node.role == "store":
                os.kill(node.pid, signal.SIGKILL)
        monkeypatch.setattr(local, "_START_TIMEOUT_S", 3600)
        assert not cluster.add_worker(slots=1).address


def test_dead_nodes_are_reaped_listed_and_restarted_on_request():
    with caravel.LocalCluster(workers=1, slots=2) as cluster, cluster.connect() as client:
        run = submit_sum(client)
        nodes = cluster.list_nodes()
        for node in nodes:
            os.kill(node.pid, signal.SIGKILL)
        wait_until(
            lambda: not any(node.is_alive or node.is_leader for node in cluster.list_nodes())
        )
        assert not any(psutil.pid_exists(node.pid) for node in nodes)
        for node in nodes:
            cluster.restart_node(node.name)
        assert run.result(timeout=60) == 190
        assert cluster.add_worker().name == "worker-1"
        with pytest.raises(ConfigurationError, match="worker-9"):
            cluster.restart_node("worker-9")


def test_wiped_replicas_catch_up_in_turn():
    with caravel.LocalCluster(workers=1, slots=2) as cluster, cluster.connect() as client:
        config = load_cluster_config(cluster.cluster_file)
        run = submit_sum(client)
        for node in cluster.list_nodes()[:3]:
            os.kill(node.pid, signal.SIGKILL)
            wait_until(lambda pid=node.pid: not psutil.pid_exists(pid))
            shutil.rmtree(node.directory)
            cluster.restart_node(node.name)
            wait_until(lambda: all(report.is_verified for report in probe_replicas(config)))
        assert client.get_run(run.id).result(timeout=60) == 190


def test_start_failure_names_the_node_and_the_cause(tmp_path):
    caravel.LocalCluster(workers=0, directory=tmp_path).close()
    shutil.rmtree(tmp_path / "store-0-1")
    (tmp_path / "store-0-1").touch()
    with pytest.raises(NodeStartError, match=r"store-0-1 did not start: .*store-0-1"):
        caravel.LocalCluster(workers=0, directory=tmp_path)


@pytest.mark.parametrize("options", [{"replicas": 2}, {"shards": 0}, {"shards": 999}, {"slots": 0}])
def test_invalid_option_is_named(options):
    with pytest.raises(ConfigurationError, match=next(iter(options))):
        caravel.LocalCluster(**options)


def test_no_other_server_takes_the_port_of_a_replica_that_is_not_listening():
    with caravel.LocalCluster(1, 1, replicas=1) as cluster, cluster.connect() as client:
        [replica] = [node for node in cluster.list_nodes() if node.role == "store"]
        os.kill(replica.pid, signal.SIGTERM)
        wait_until(lambda: not cluster.launcher.get_node(replica.name).is_alive)
        with pytest.raises(OSError, match="already in use"):
            socket.create_server(split_address(replica.address)).close()
        cluster.restart_node(replica.name)
        assert submit_sum(client).result(60) == sum(range(20))


def test_launcher_exits_quietly_if_its_parent_sends_no_settings():
    parent_socket, child_socket = socket.socketpair(type=socket.SOCK_SEQPACKET)
    parent_socket.close()
    with child_socket:
        descriptor = child_socket.fileno()
        command = [sys.executable, "-m", "caravel.cluster.launcher_process", str(descriptor)]
        result = subprocess.run(command, pass_fds=[descriptor], capture_output=True, text=True)
    assert (result.returncode, result.stderr) == (0, "")
