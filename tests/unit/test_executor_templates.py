"""Templates import installed packages once, and only where that changes no result."""

import asyncio
import contextlib
import os
import shutil
import signal
import socket
import sys
import time
import types
from unittest import mock
from unittest.mock import Mock

import msgspec
import psutil
import pytest
import uvloop

from caravel.executor.fork_server import ForkServer, read_fork_server_pid
from caravel.executor.templates.handles import TemplateHandle
from caravel.executor.templates.registry import TemplateRegistry
from caravel.protocol import limits
from caravel.protocol.template_messages import (
    ExecutorSettings,
    SpawnerRequest,
    TemplateReady,
    encode_line,
)
from caravel.serialization.values import deserialize_value
from caravel.worker.execution.executor_launcher import ExecutorLauncher
from caravel.worker.execution.spawner_requests import SpawnerRequests
from tests.runner_harness import open_harness
from tests.support import is_process_alive, wait_until, wait_until_async

SOURCES = {
    "plain": "",
    "plugin": "import plain; plain.is_patched = True",
    "lazy_user": "def load(): import plain; return plain",
    "reader": "VALUE = os.getenv('TILE_MODE')",
    "copier": "VALUE = dict(os.environ).get('TILE_MODE')",
    "threaded": "import threading; threading.Timer(600, print).start()",
    "connected": "import socket; PAIR = socket.socketpair()",
    "file_holder": "FILE = open(__file__)",
    "lock_holder": "import multiprocessing; LOCK = multiprocessing.Lock()",
    "failing": "raise RuntimeError",
    "crashing": "os._exit(1)",
    "generators": "import random; UNSEEDED, SEEDED = random.Random(), random.Random(1)",
    "numpy_generators": """
from numpy.random import RandomState, SeedSequence, default_rng
SEQUENCE = SeedSequence()
UNSEEDED = [default_rng(), RandomState(), *default_rng().spawn(2)]
SEEDED = [default_rng(1), RandomState(1)]""",
    "jumped_generator": "import numpy; GENERATOR = numpy.random.PCG64(1).jumped()",
}


@pytest.fixture(scope="module")
def fork_server(tmp_path_factory):
    directory = tmp_path_factory.mktemp("library") / "site-packages"
    directory.mkdir()
    for name, source in SOURCES.items():
        (directory / f"{name}.py").write_text(f"import os; IMPORTER_PID = os.getpid()\n{source}")
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setenv("PYTHONPATH", str(directory))
        server = ForkServer()
    yield server
    server.stop()


@pytest.mark.parametrize("fault", ["pid file", "directory", "failed start"])
def test_repair_restarts_the_fork_server_at_its_path(monkeypatch, fault):
    server = ForkServer()
    try:
        first_pid, directory = server.pid, os.path.dirname(server.path)
        server.repair()
        assert server.pid == first_pid
        if fault == "failed start":
            with monkeypatch.context() as patch:
                patch.setattr("subprocess.Popen", Mock(side_effect=OSError("no space")))
                server.restart()
        elif fault == "pid file":
            os.unlink(f"{directory}/pid")
        else:
            os.kill(first_pid, signal.SIGSTOP)
            shutil.rmtree(directory)
        server.repair()
        assert read_fork_server_pid(server.path) == server.pid != first_pid
        with socket.socket(socket.AF_UNIX) as connection:
            connection.connect(server.path)
    finally:
        server.stop()


@pytest.fixture
def run_function(fork_server, tmp_path, monkeypatch):
    """Call a function as a new client whose environment has `modules` and `variables`."""

    def run_in_new_executor(function, *modules, variables=(), cpu_count=1):
        monkeypatch.setattr(SpawnerRequests, "_get_environment", lambda *_: (modules, variables))
        spec = harness.build_spec(function)
        spec.template = msgspec.structs.replace(
            spec.template, client_key=os.urandom(8), cpu_count=cpu_count
        )
        output = runner.run(asyncio.wait_for(harness.produce_output(spec), 100))
        return deserialize_value(output.inline_data)

    with asyncio.Runner(loop_factory=uvloop.new_event_loop) as runner:
        manager = open_harness(fork_server, tmp_path, 4, 64 * limits.MIB)
        harness = runner.run(manager.__aenter__())
        yield run_in_new_executor
        runner.run(manager.__aexit__(None, None, None))


def test_clients_share_one_import(run_function):
    def get_pids():
        return sys.modules["plain"].IMPORTER_PID, os.getpid()

    first = run_function(get_pids, "fsspec", "plain")
    second = run_function(
        get_pids, "fsspec", "plain", "absent.name", variables=((b"SECRET_KEY", b"1"),)
    )
    assert first[0] == second[0]
    assert len({*first, *second}) == 3


def test_client_gets_no_package_that_only_another_imported(run_function):
    def is_patched():
        return hasattr(sys.modules["plain"], "is_patched")

    assert run_function(is_patched, "plain", "plugin")
    run_function(lambda: __import__("plugin").IMPORTER_PID, "plain")
    assert not run_function(is_patched, "plain")


def test_lazy_import_of_a_library_moves_to_the_template(run_function):
    def is_imported_by_executor():
        return os.getpid() == sys.modules["lazy_user"].load().IMPORTER_PID

    assert [run_function(is_imported_by_executor, "lazy_user") for _ in range(2)] == [True, False]


@pytest.mark.parametrize("name", ["reader", "copier"])
def test_import_reads_the_variables_of_its_own_client(run_function, name):
    for value in ("fast", None, "exact", "fast"):
        variables = ((b"TILE_MODE", value and value.encode()),)
        assert run_function(lambda: sys.modules[name].VALUE, name, variables=variables) == value


def test_variable_with_the_prefix_of_a_package_applies_to_its_import(run_function):
    def read_option():
        return sys.modules["fsspec"].config.conf.get("tile")

    assert run_function(read_option, "fsspec") is None
    variables = ((b"FSSPEC_TILE_MODE", b"fast"),)
    assert run_function(read_option, "fsspec", variables=variables) == {"mode": "fast"}


@pytest.mark.parametrize(
    "name",
    [
        "threaded",
        "connected",
        "file_holder",
        "lock_holder",
        "failing",
        "crashing",
        "jumped_generator",
    ],
)
def test_module_that_is_unsafe_to_fork_is_left_to_executors(run_function, name):
    loaded_names = run_function(lambda: sys.modules.keys() & {name, "plain"}, name, "plain")
    assert loaded_names == {"plain"}


def test_only_unseeded_numpy_generators_differ_between_executors(run_function):
    def draw_numbers():
        module = sys.modules["numpy_generators"]
        unseeded = [*module.UNSEEDED, module.default_rng(module.SEQUENCE.spawn(1)[0])]
        draws = [[item.random() for item in items] for items in (unseeded, module.SEEDED)]
        return module.IMPORTER_PID, *draws

    first, second = (run_function(draw_numbers, "numpy_generators") for _ in range(2))
    assert first[0] == second[0]
    assert len({*first[1], *second[1]}) == 2 * len(first[1])
    assert first[2] == second[2]


def test_only_unseeded_generators_of_a_library_differ_between_executors(run_function):
    def draw_numbers():
        module = sys.modules["generators"]
        return (
            module.UNSEEDED.random(),
            sys.modules["numpy"].random.random(),
            module.SEEDED.random(),
        )

    first, second = (run_function(draw_numbers, "generators", "numpy.random") for _ in range(2))
    assert [left == right for left, right in zip(first, second, strict=True)] == [
        False,
        False,
        True,
    ]


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="OpenBLAS needs two cores")
@pytest.mark.parametrize("cpu_count", [1, 2])
def test_cpu_count_sets_the_thread_count(run_function, cpu_count):
    def multiply_matrices():
        numpy = sys.modules["numpy"]
        numpy.ones((500, 500)) @ numpy.ones((500, 500))
        return len(os.listdir("/proc/self/task")), int(os.environ["OMP_NUM_THREADS"])

    assert run_function(multiply_matrices, "numpy", cpu_count=cpu_count) == (cpu_count, cpu_count)


@pytest.mark.parametrize(("size", "expected_count"), [(limits.MIB, 24), (100 * limits.MIB, 3)])
def test_only_recent_templates_outlast_their_use(size, expected_count):
    def build_template(idle_s, parent=None):
        writer = mock.Mock()
        writer.is_closing = lambda: writer.close.called
        reader = mock.Mock(at_eof=lambda: False)
        description = TemplateReady(frozenset(), frozenset(), size)
        used_at = time.monotonic() - idle_s
        return TemplateHandle("", 0, reader, writer, description, parent=parent, used_at=used_at)

    root = build_template(0)
    idle_durations_s = [10] * 30 + list(range(1000, 1040))
    root.children = [build_template(idle_s, root) for idle_s in idle_durations_s]
    expected = root.children[: 30 + expected_count]
    TemplateRegistry(root, 100 * limits.GIB).evict_templates()
    assert root.children == expected


def test_templates_are_bounded(fork_server):
    def describe_spawner(address):
        with socket.socket(socket.AF_UNIX) as connection:
            connection.connect(address.path)
            pid = connection.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED)
        return types.SimpleNamespace(path=address.path, pid=pid)

    async def request_spawners():
        launcher = ExecutorLauncher(fork_server.path, -1)
        variables = ((b"TILE_MODE", b"fast"),)
        requests = [
            SpawnerRequest(ExecutorSettings(limits.MIB), ("reader",), (), variables, str(index))
            for index in range(limits.MAX_TEMPLATE_COUNT + 1)
        ]
        return [describe_spawner(await launcher.find_spawner(request)) for request in requests]

    oldest, *_, newest = uvloop.run(request_spawners())
    wait_until(lambda: not os.path.exists(oldest.path))
    wait_until(lambda: not is_process_alive(oldest.pid))
    assert psutil.pid_exists(newest.pid)


def test_function_is_loaded_before_its_task_has_a_slot(fork_server, tmp_path):
    class CreatedDirectory:
        def __reduce__(self):
            return os.mkdir, (str(tmp_path / "loaded"),)

    async def run_task():
        async with open_harness(fork_server, tmp_path, 1, 64 * limits.MIB) as harness:
            directory = CreatedDirectory()
            spec = harness.build_spec(lambda: directory)
            if not harness.runner.fetch_inputs(spec, 1.0):
                await harness.events.get()
            await wait_until_async((tmp_path / "loaded").exists)
            await harness.produce_output(spec)  # A second load would fail.
            assert harness.runner.get_metrics()["worker_executors_started_total"] == 1

    uvloop.run(run_task())


def test_exit_of_the_root_template_during_a_request_logs_nothing(tmp_path, monkeypatch, capfd):
    pid_path = tmp_path / "pid"
    source = f"import os, time; os.symlink(str(os.getpid()), {str(pid_path)!r}); time.sleep(600)"
    (tmp_path / "slow.py").write_text(source)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    with contextlib.ExitStack() as stack:
        server = ForkServer()
        stack.callback(server.stop)
        connection = stack.enter_context(socket.socket(socket.AF_UNIX))
        connection.connect(server.path)
        connection.sendall(encode_line(SpawnerRequest(ExecutorSettings(limits.MIB), ("slow",))))
        wait_until(pid_path.is_symlink)
        stack.callback(psutil.Process(int(os.readlink(pid_path))).kill)
        registry = psutil.Process(server.pid)
        registry.children()[0].kill()
        wait_until(lambda: registry.status() == psutil.STATUS_ZOMBIE)
        assert connection.recv(1) == b""
    assert capfd.readouterr().err == ""


def test_worker_starts_although_the_fork_server_drops_its_request(fork_server, tmp_path):
    receive_reply = ExecutorLauncher._receive_reply
    errors = [ConnectionResetError()]

    async def drop_first_reply(launcher, connection):
        if errors:
            raise errors.pop()
        return await receive_reply(launcher, connection)

    async def start_runner():
        async with open_harness(fork_server, tmp_path, 1, 64 * limits.MIB) as harness:
            assert not errors
            return await harness.produce_output(harness.build_spec(lambda: 7))

    with mock.patch.object(ExecutorLauncher, "_receive_reply", drop_first_reply):
        assert deserialize_value(uvloop.run(start_runner()).inline_data) == 7
