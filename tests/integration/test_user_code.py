"""User code that crashes, hangs, leaks or misbehaves affects only its own run."""

import ctypes
import os
import signal
import subprocess
import sys
import threading
import time

import numpy as np
import pytest

import caravel
from caravel.protocol.errors import CaravelError, RunFailedError
from caravel.protocol.limits import MAX_TASK_LOG_SIZE, MIB
from tests.support import is_process_alive, wait_until

TIMEOUT_S = 120


@pytest.fixture(scope="module")
def single_slot_client():
    with (
        caravel.LocalCluster(workers=1, slots=1, shards=1, memory_limit=64 * MIB) as cluster,
        cluster.connect() as client,
    ):
        yield client


def record_call(path):
    """Append this process's ID to `path` and return the number of calls so far."""
    with open(path, "a") as file:
        file.write(f"{os.getpid()}\n")
    return len(read_pids(path))


def read_pids(path):
    return [int(line) for line in path.read_text().split()] if path.exists() else []


def run_function(client, function, *args, **options):
    return client.submit(caravel.task(**options)(function).bind(*args)).result(TIMEOUT_S)


def block_signals_and_sleep(path):
    signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
    child = subprocess.Popen(["sleep", "600"])
    print("sleeping")
    path.write_text(f"{os.getpid()} {child.pid}")
    time.sleep(600)


def wait_for_exit(path):
    pids = read_pids(path)
    assert len(pids) == 2
    wait_until(lambda: not any(map(is_process_alive, pids)))


def test_crash_is_retried_without_spending_retries_or_losing_inputs(client, tmp_path):
    @caravel.task
    def create_array():
        record_call(tmp_path / "source")
        return np.arange(500_000)

    def crash_once(array):
        if record_call(tmp_path / "calls") == 1:
            os.kill(os.getpid(), signal.SIGSEGV)
        return int(array.sum())

    assert run_function(client, crash_once, create_array.bind(), retries=0) == sum(range(500_000))
    assert len(read_pids(tmp_path / "calls")) == 2
    assert len(read_pids(tmp_path / "source")) == 1


@pytest.mark.parametrize(
    ("terminate", "expected"),
    [(lambda: ctypes.string_at(0), "SIGSEGV"), (lambda: os._exit(7), "exit_code=7")],
)
def test_repeated_crash_names_the_task_and_the_cause(client, terminate, expected):
    def crash_always():
        terminate()

    with pytest.raises(RunFailedError, match=f"(?s)crash_always.*{expected}"):
        run_function(client, crash_always)


def test_native_call_that_holds_the_gil_executes_once(client, tmp_path):
    def hold_gil():
        record_call(tmp_path / "calls")
        return ctypes.PyDLL(None).sleep(10)

    assert run_function(client, hold_gil) == 0
    assert len(read_pids(tmp_path / "calls")) == 1


def test_timeout_kills_the_task_and_its_children(single_slot_client, tmp_path):
    path = tmp_path / "pids"
    with pytest.raises(RunFailedError, match="timeout=3"):
        run_function(single_slot_client, block_signals_and_sleep, path, timeout=3, retries=0)
    wait_for_exit(path)
    assert run_function(single_slot_client, abs, -1) == 1


def test_cancel_kills_the_task_and_its_children(single_slot_client, tmp_path):
    path = tmp_path / "pids"
    run = single_slot_client.submit(caravel.task(block_signals_and_sleep).bind(path))
    wait_until(lambda: read_pids(path))
    run.cancel()
    assert run_function(single_slot_client, abs, -1) == 1
    wait_for_exit(path)


def test_worker_survives_the_fork_server_and_its_tasks_die_with_it(tmp_path):
    path = tmp_path / "pids"

    def crash_once():
        return record_call(tmp_path / "calls") > 1 or os._exit(1)

    with caravel.LocalCluster(workers=1, slots=1, shards=1) as cluster, cluster.connect() as client:
        os.killpg(os.getpgid(run_function(client, os.getppid)), signal.SIGKILL)
        assert run_function(client, crash_once)
        client.submit(caravel.task(block_signals_and_sleep).bind(path))
        wait_until(lambda: read_pids(path))
        (worker,) = [node for node in cluster.list_nodes() if node.role == "worker"]
        os.kill(worker.pid, signal.SIGKILL)
        wait_for_exit(path)


# Inline, on the heap, copied from the arena, mapped, and larger than the single worker's memory.
@pytest.mark.parametrize("size", [16, 20_000, 200_000, 4 * MIB, 70 * MIB])
@pytest.mark.parametrize("is_literal", [False, True])
@pytest.mark.parametrize("client_name", ["client", "single_slot_client"])
def test_mutated_input_reaches_no_other_reader(request, client_name, size, is_literal, tmp_path):
    @caravel.task(retries=1)
    def zero_array(array, path):
        total = int(array.sum())
        array[:] = 0
        if record_call(path) == 1:
            raise OSError("first attempt")
        return total

    source = np.ones(size, "u1") if is_literal else caravel.task(np.ones).bind(size, "u1")
    readers = [zero_array.bind(source, tmp_path / str(index)) for index in range(4)]
    assert request.getfixturevalue(client_name).submit(readers).result(TIMEOUT_S) == [size] * 4


def test_input_kept_in_a_global_survives_reuse_of_the_arena(single_slot_client):
    def keep_array(array):
        arrays = sys.__dict__.setdefault("retained_arrays", [])
        arrays.append(array[1:])
        return [(int(array.min()), int(array.max())) for array in arrays]

    for value in range(4):
        source = caravel.task(np.full).bind(MIB, value)
        expected = [(index, index) for index in range(value + 1)]
        assert run_function(single_slot_client, keep_array, source) == expected


def test_join_with_more_input_bytes_than_one_frame(client):
    parts = [caravel.task(np.full).bind(7500, index) for index in range(1200)]
    result = run_function(client, lambda arrays: [int(array[-1]) for array in arrays], parts)
    assert result == list(range(1200))


class TwoArgumentError(Exception):
    def __init__(self, row, column):
        super().__init__(f"tile {row},{column}")


class UnprintableError(Exception):
    def __str__(self):
        raise ValueError("no text")


@pytest.mark.parametrize(
    ("create_error", "expected"),
    [
        (lambda: TwoArgumentError(3, 4), "TwoArgumentError: tile 3,4"),
        (lambda: KeyError("held", threading.Lock()), "KeyError: .'held'"),
        (lambda: SystemExit(3), "SystemExit: 3"),
        (lambda: KeyboardInterrupt("stop"), "KeyboardInterrupt: stop"),
        (lambda: UnprintableError(), "UnprintableError"),
        (lambda: ValueError("name \udcff"), "ValueError: name .+udcff"),
        (lambda: ValueError("x" * (10 * MIB) + "end"), "xend"),
    ],
)
def test_any_exception_gives_type_message_arguments_and_traceback(client, create_error, expected):
    def raise_error(name):
        raise create_error()

    with pytest.raises(RunFailedError, match=expected) as error_info:
        run_function(client, raise_error, "tile-17.tif", retries=0)
    assert "in raise_error" in str(error_info.value)
    assert "tile-17.tif" in str(error_info.value)


def test_unpicklable_output_and_argument_name_the_task(client):
    def return_lock(*args):
        return threading.Lock()

    with pytest.raises(RunFailedError, match=r"(?s)return_lock.*cannot serialize the return value"):
        run_function(client, return_lock)
    with pytest.raises(CaravelError, match="return_lock"):
        client.submit(caravel.task(return_lock).bind(threading.Lock()))


def test_missing_package_is_named(client):
    class AbsentDependency:
        def __reduce__(self):
            return __import__, ("absent_package.tiles",)

    with pytest.raises(RunFailedError, match="install the package that provides 'absent_package'"):
        run_function(client, repr, AbsentDependency())


def test_transient_errors_are_retried_and_a_permanent_one_names_its_tile(client, tmp_path):
    @caravel.task(retries=2)
    def read_tile(name, index, truncated_index):
        if index % 50 == 0 and record_call(tmp_path / name) == 1:
            raise OSError("connection reset")
        if index == truncated_index:
            raise EOFError("truncated")
        return index

    def read_tiles(truncated_index):
        tiles = [read_tile.bind(f"tile-{index}", index, truncated_index) for index in range(500)]
        return run_function(client, sum, tiles)

    assert read_tiles(None) == sum(range(500))
    with pytest.raises(RunFailedError, match="tile-317"):
        read_tiles(317)


def test_native_libraries_are_limited_to_one_slot(single_slot_client):
    pytest.importorskip("rasterio")

    def report_limits():
        import rasterio.env

        np.ones((500, 500)) @ np.ones((500, 500))
        cache_size = rasterio.env.get_gdal_config("GDAL_CACHEMAX")
        return len(os.listdir("/proc/self/task")), os.environ["OMP_NUM_THREADS"], cache_size

    assert run_function(single_slot_client, report_limits) == (1, "1", 16 * MIB)


def test_operator_settings_override_the_defaults(monkeypatch):
    monkeypatch.setenv("OMP_NUM_THREADS", "2")
    monkeypatch.setenv("GDAL_CACHEMAX", "77")
    monkeypatch.setenv("CARAVEL_CLUSTER", "/etc/cluster.toml")

    def report_settings():
        names = ["OMP_NUM_THREADS", "GDAL_CACHEMAX", "CARAVEL_CLUSTER"]
        return list(map(os.environ.get, names))

    with caravel.LocalCluster(workers=1, slots=1, shards=1) as cluster, cluster.connect() as client:
        monkeypatch.undo()  # Variables that the client sets would be sent.
        assert run_function(client, report_settings) == ["2", "77", None]


def test_executors_draw_different_random_numbers(client):
    draw_number = caravel.task(lambda index: np.random.random())
    numbers = client.submit([draw_number.bind(index) for index in range(64)]).result(TIMEOUT_S)
    assert len(set(numbers)) == 64


def test_leaking_executor_is_recycled_without_losing_outputs(single_slot_client, tmp_path):
    @caravel.task(retries=0)
    def leak_memory(array):
        record_call(tmp_path / "calls")
        sys.__dict__.setdefault("leaked_blocks", []).append(b"x" * (50 * MIB))
        return array + 1

    node = np.zeros(100_000)
    for _ in range(16):
        node = leak_memory.bind(node)
    assert (single_slot_client.submit(node).result(TIMEOUT_S) == 16).all()
    pids = read_pids(tmp_path / "calls")
    assert len(pids) == 16
    assert max(map(pids.count, pids)) <= 8


@pytest.mark.parametrize("size", [100, 10_000, 3 * MIB])
def test_retry_of_a_run_reuses_a_checkpoint(client, tmp_path, size):
    @caravel.task(checkpoint=True)
    def generate_bytes():
        record_call(tmp_path / "calls")
        return os.urandom(size)

    @caravel.task(retries=0)
    def fail_once(data):
        if not (tmp_path / "data").exists():
            (tmp_path / "data").write_bytes(data)
            raise OSError("first run")
        return data

    run = client.submit(fail_once.bind(generate_bytes.bind()))
    assert run.wait(TIMEOUT_S) == "failed"
    assert run.retry().result(TIMEOUT_S) == (tmp_path / "data").read_bytes()
    assert len(read_pids(tmp_path / "calls")) == 1


def test_logs_are_captured_per_task_at_descriptor_level_and_bounded(single_slot_client):
    @caravel.task
    def write_lines():
        os.write(2, b"native \xff\n")
        subprocess.run("echo child > /dev/stdout", shell=True, check=True)
        print("partial line", end="")

    @caravel.task
    def write_megabytes(previous):
        print("first", "x" * (5 * MIB), "last")

    run = single_slot_client.submit(write_megabytes.bind(write_lines.bind()))
    run.result(TIMEOUT_S)
    short_text, long_text = [log.text for log in run.get_logs()]
    assert short_text == "native \ufffd\nchild\npartial line"
    assert long_text.startswith("first")
    assert long_text.endswith("last\n")
    assert len(long_text) < MAX_TASK_LOG_SIZE + 100


def test_variables_that_a_task_sets_reach_no_other_run(single_slot_client):
    def swap_variables(value):
        previous_values = os.environ.get("TILE_TOKEN"), os.environ.pop("OMP_NUM_THREADS", None)
        os.environ["TILE_TOKEN"] = value
        return previous_values

    for value in ("first", "second"):
        assert run_function(single_slot_client, swap_variables, value) == (None, "1")


def test_variables_that_a_shipped_module_sets_belong_to_its_runs(
    single_slot_client, tmp_path, monkeypatch
):
    (tmp_path / "tile_settings.py").write_text(
        "import os\n"
        "os.environ['TILE_BUCKET'] = 'scenes'\n"
        "def get_bucket(): return os.getenv('TILE_BUCKET')\n"
    )
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setenv("TILE_BUCKET", "")
    from tile_settings import get_bucket

    for _ in range(2):
        monkeypatch.setenv("TILE_BUCKET", "scenes")
        assert run_function(single_slot_client, get_bucket) == "scenes"
        monkeypatch.delenv("TILE_BUCKET")
        assert run_function(single_slot_client, os.getenv, "TILE_BUCKET") is None
