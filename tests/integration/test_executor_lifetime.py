"""An executor serves one client, and what a run leaves in it ends with the run."""

import concurrent.futures
import contextlib
import fcntl
import multiprocessing
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time

import psutil
import pytest

import caravel
from caravel.cluster.users import issue_user_file
from caravel.configuration.cluster_file import load_cluster_config
from caravel.protocol import limits
from tests.support import signal_executors, wait_until

TIMEOUT_S = 120
MEMORY_LIMIT = 320 * limits.MIB


@pytest.fixture(scope="module")
def cluster():
    with caravel.LocalCluster(workers=1, slots=1, shards=1, memory_limit=MEMORY_LIMIT) as cluster:
        yield cluster


def run_function(client, function, *args, **options):
    node = caravel.task(function, retries=0).bind(*args)
    return client.submit(node, **options).result(TIMEOUT_S)


def is_running(pid):
    with contextlib.suppress(psutil.NoSuchProcess):
        return psutil.Process(pid).status() != psutil.STATUS_ZOMBIE
    return False


def swap_library_state(value):
    previous_value, sys.cached_value = getattr(sys, "cached_value", None), value
    return previous_value


def test_library_state_reaches_only_the_same_client(cluster):
    with cluster.connect("ada") as first, cluster.connect("ada") as second:
        assert run_function(first, swap_library_state, "first") is None
        assert run_function(second, swap_library_state, "second") is None
        assert run_function(first, swap_library_state, "first") == "first"


def test_users_with_equal_client_ids_share_no_executor(cluster, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr("caravel.client.router.os", type("Stub", (), {"urandom": bytes}))
        ada, bob, admin = cluster.connect("ada"), cluster.connect("bob"), cluster.connect()
    with ada, bob, admin:
        assert run_function(ada, swap_library_state, "ada") is None
        assert run_function(bob, swap_library_state, "bob") is None
        for user in ("ada", "bob"):
            assert run_function(admin, swap_library_state, user, user=user) is None


def test_library_reads_the_variables_of_each_run(client, tmp_path):
    for name in ("first", "second"):
        (directory := tmp_path / name).mkdir()
        variables = {"TMPDIR": str(directory)}
        result = run_function(client, tempfile.gettempdir, environment_variables=variables)
        assert result == str(directory)


def test_temporary_directory_is_shared_only_by_one_user(cluster, tmp_path):
    directories = []
    for user in ("ada", "bob", "ada"):
        user_file = tmp_path / f"{len(directories)}.toml"
        issue_user_file(load_cluster_config(cluster.cluster_file), user, "user", user_file)
        with caravel.connect(user_file) as client:
            directories.append(run_function(client, tempfile.gettempdir))
    assert directories[0] == directories[2] != directories[1]


def test_retry_starts_in_a_new_executor(client, tmp_path):
    def corrupt_state_once():
        if not (tmp_path / "failed").exists():
            (tmp_path / "failed").touch()
            sys.is_corrupt = True
        assert not hasattr(sys, "is_corrupt")

    run = client.submit(caravel.task(corrupt_state_once, retries=0).bind())
    assert run.wait(TIMEOUT_S) == "failed"
    assert run.retry().wait(TIMEOUT_S) == "completed"


def start_thread_pool(path):
    pool = concurrent.futures.ThreadPoolExecutor()
    pool.submit(abs, 1).result()
    return pool


@pytest.mark.parametrize(
    "create_resource",
    [
        lambda path: threading.Timer(600, print).start(),
        start_thread_pool,
        lambda path: subprocess.Popen(["sleep", "600"]),
        lambda path: os.system("sleep 600 &"),
        lambda path: path.open("w"),
    ],
)
def test_resource_of_a_task_lasts_as_long_as_its_run(client, tmp_path, create_resource):
    @caravel.task
    def keep_resource():
        sys.kept_resource = create_resource(tmp_path / "data")
        return os.getpid()

    pid, next_pid = run_function(client, lambda pid: (pid, os.getpid()), keep_resource.bind())
    assert pid == next_pid
    wait_until(lambda: not is_running(pid))


def test_file_left_open_is_flushed_and_unlocked_when_its_task_ends(client, tmp_path):
    input_path, output_path = tmp_path / "input", tmp_path / "output"
    input_path.touch()

    @caravel.task
    def keep_files():
        sys.kept_files = reader, writer = input_path.open(), output_path.open("w")
        fcntl.flock(reader, fcntl.LOCK_SH)
        writer.write("row")

    def lock_and_read(_):
        with input_path.open("w") as file:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        return output_path.read_text()

    assert run_function(client, lock_and_read, keep_files.bind()) == "row"


def test_idle_threads_and_own_files_of_libraries_keep_the_executor(client):
    def use_libraries():
        import pyproj
        import zarr

        zarr.zeros(4)[:]
        sys.kept_system = pyproj.CRS.from_epsg(32633)
        return os.getpid(), threading.active_count() > 1

    pid, has_threads = run_function(client, use_libraries)
    assert has_threads
    assert run_function(client, use_libraries)[0] == pid


def compute_sum(count):
    import dask

    return dask.delayed(sum)(range(count)).compute(scheduler="threads")


def test_forks_use_dask_after_an_earlier_task_has_used_it(client):
    def compute_in_forks():
        with multiprocessing.get_context("fork").Pool(2) as pool:
            return pool.map_async(compute_sum, [3, 4]).get(TIMEOUT_S / 4)

    first_node = caravel.task(compute_sum).bind(2)
    second_node = caravel.task(lambda _: compute_in_forks(), retries=0).bind(first_node)
    assert client.submit(second_node).result(TIMEOUT_S) == [3, 6]


def test_busy_native_thread_ends_its_executor(client):
    def start_busy_thread():
        import _thread
        import hashlib

        _thread.start_new_thread(hashlib.pbkdf2_hmac, ("sha256", b"", b"", 2**31 - 1))
        return os.getpid()

    pid = run_function(client, start_busy_thread)
    wait_until(lambda: not is_running(pid), limits.EXECUTOR_IDLE_TIMEOUT_S / 2)


def test_scratch_directory_ends_with_its_executor(client):
    def create_directory():
        from caravel.executor.scratch_directories import scratch_directories

        return os.getpid(), scratch_directories.create_directory()

    pid, directory = run_function(client, create_directory)
    assert os.path.isdir(directory)
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: not os.path.exists(directory))


def test_idle_executors_are_bounded(cluster):
    pids = []
    for _ in range(12):
        with cluster.connect() as client:
            pids.append(run_function(client, os.getpid))
    assert len(set(pids)) == 12
    max_count = 10  # An eighth of `MEMORY_LIMIT`, at 4 MiB each.
    wait_until(lambda: sum(map(is_running, pids)) <= max_count, limits.EXECUTOR_IDLE_TIMEOUT_S / 2)


@pytest.mark.parametrize("signal_number", [signal.SIGSTOP, signal.SIGKILL])
def test_task_runs_after_a_signal_to_all_executors_and_the_fork_server(signal_number):
    with caravel.LocalCluster(workers=1, slots=6, shards=1) as cluster, cluster.connect() as client:
        sleep = caravel.task(time.sleep, retries=0, timeout=2)
        client.submit([sleep.bind(0.3) for _ in range(6)]).result(TIMEOUT_S)
        signal_executors(cluster, signal_number)
        assert client.submit(sleep.bind(0)).wait(TIMEOUT_S) == "completed"


def test_large_values_pass_under_an_address_space_limit(tmp_path):
    script = """if True:
        import resource, caravel, numpy as np
        resource.setrlimit(resource.RLIMIT_AS, (12 << 30, 12 << 30))
        with caravel.LocalCluster(1, slots=1, shards=1, memory_limit=8 << 30) as cluster:
            node = caravel.task(np.arange).bind(1_000_000)
            for _ in range(4):
                node = caravel.task(np.add).bind(node, 1)
            with cluster.connect() as client:
                assert (client.submit(node).result(100) == np.arange(1_000_000) + 4).all()
    """
    environment = {**os.environ, "OMP_NUM_THREADS": "1"}
    subprocess.run([sys.executable, "-c", script], cwd=tmp_path, env=environment, check=True)
