"""Real executors are stopped with their descendants, unless those hold what others wait for."""

import asyncio
import contextlib
import fcntl
import os
import signal
import socket
import subprocess
import time

import psutil
import pytest

from caravel.configuration.machine_capacity import measure_available_memory
from caravel.protocol.limits import GIB, MIB
from caravel.worker.execution import executor_suspensions, process_groups
from caravel.worker.execution.task_timer import TaskTimer
from tests.data_support import run_in_event_loop
from tests.runner_harness import open_harness
from tests.support import is_process_alive, wait_until_async


@pytest.fixture(autouse=True)
def ignore_machine_load(monkeypatch):
    monkeypatch.setattr(process_groups, "STOP_TIMEOUT_S", 120)
    monkeypatch.setattr(executor_suspensions, "measure_available_memory", lambda: 100 * GIB)


def build_function(kind, directory):
    def acquire_resource():
        match kind:
            case "flock" | "lockf":
                getattr(fcntl, kind)(file := (directory / "lock").open("w"), fcntl.LOCK_EX)
                return file
            case "tcp" | "udp":
                return socket.socket(
                    type=socket.SOCK_STREAM if kind == "tcp" else socket.SOCK_DGRAM
                )
            case "device":
                return (directory / "device0").open("w")
            case "child with socket":
                with socket.socket() as connection:
                    return subprocess.Popen(["sleep", "600"], pass_fds=[connection.fileno()])
            case "child in own session":
                return subprocess.Popen(["sleep", "600"], start_new_session=True)
            case "harmless":  # The last is an orphan, which the executor adopts.
                subprocess.run("sleep 600 &", shell=True, check=True)
                zombie = subprocess.Popen(["true"])
                os.waitid(os.P_PID, zombie.pid, os.WEXITED | os.WNOWAIT)
                child = subprocess.Popen(["sleep", "600"])
                return socket.socketpair(), (directory / "data").open("w"), zombie, child

    def hold_resource():
        resource = acquire_resource()
        (directory / "started").symlink_to(str(os.getpid()))
        while not (directory / "release").exists():
            time.sleep(0.02)
        if isinstance(resource, subprocess.Popen):
            resource.kill()

    return hold_resource


@contextlib.asynccontextmanager
async def start_task(fork_server, directory, kind=None, timeout_s=None):
    """Yield the harness, the task's spec and its executor."""
    async with open_harness(fork_server, directory, 1, 64 * MIB) as harness, asyncio.timeout(200):
        harness.handle_suspension = lambda _, x: harness.events.put_nowait(("suspended", x))
        function = build_function(kind, directory)
        await harness.start_task(spec := harness.build_spec(function, timeout_s=timeout_s))
        await wait_until_async((directory / "started").is_symlink)
        yield harness, spec, psutil.Process(int(os.readlink(directory / "started")))


async def suspend_task(harness, spec):
    harness.runner.suspend_task(spec)
    kind, is_suspended = await harness.events.get()
    assert kind == "suspended"
    return is_suspended


async def finish_task(harness, directory):
    (directory / "release").touch()
    kind, output = await harness.events.get()
    assert kind == "success", output
    return output


@run_in_event_loop
async def test_descendants_stop_and_the_duration_excludes_the_suspension(fork_server, tmp_path):
    async with start_task(fork_server, tmp_path, "harmless") as (harness, spec, executor):
        assert await suspend_task(harness, spec)
        stopped_at = time.time()
        statuses = [process.status() for process in (executor, *executor.children(True))]
        assert sorted(statuses) == ["stopped"] * 3 + ["zombie"]
        for _ in range(5):  # Three such checks kill an executor that anything else has stopped.
            harness.runner._pool._monitor._check_executors()
        await asyncio.sleep(0.1)
        stopped_s = time.time() - stopped_at
        harness.runner.resume_task(spec)
        assert all(process.status() != "stopped" for process in executor.children(True))
        output = await finish_task(harness, tmp_path)
        assert output.suspended_s >= stopped_s - 0.01
        assert output.started_at + output.duration_s + output.suspended_s <= time.time() + 0.01


@pytest.mark.parametrize(
    "kind", ["flock", "lockf", "tcp", "udp", "device", "child with socket", "child in own session"]
)
@run_in_event_loop
async def test_task_with_a_shared_resource_continues(fork_server, tmp_path, monkeypatch, kind):
    monkeypatch.setattr(process_groups, "_GPU_DEVICE_PREFIXES", (f"{tmp_path}/device",))
    async with start_task(fork_server, tmp_path, kind) as (harness, spec, _):
        assert not await suspend_task(harness, spec)
        assert (await finish_task(harness, tmp_path)).suspended_s == 0


@run_in_event_loop
async def test_lock_that_the_first_inspection_missed_is_found(fork_server, tmp_path, monkeypatch):
    check_descriptors, statuses = process_groups._check_descriptors, []

    def skip_first_check(states):
        statuses.append(executor.status())
        if len(statuses) > 1:
            check_descriptors(states)

    monkeypatch.setattr(process_groups, "_check_descriptors", skip_first_check)
    async with start_task(fork_server, tmp_path, "flock") as (harness, spec, executor):
        assert not await suspend_task(harness, spec)
        assert statuses[1] == "stopped"
        await finish_task(harness, tmp_path)


@run_in_event_loop
async def test_task_continues_without_memory_for_another(fork_server, tmp_path, monkeypatch):
    monkeypatch.setattr(executor_suspensions, "measure_available_memory", lambda: 63 * MIB)
    async with start_task(fork_server, tmp_path) as (harness, spec, _):
        assert not await suspend_task(harness, spec)
        await finish_task(harness, tmp_path)


@run_in_event_loop
async def test_suspension_pauses_the_timeout(fork_server, tmp_path):
    async with start_task(fork_server, tmp_path, timeout_s=600) as (harness, spec, _):
        execution = harness.runner._pool.find_execution(spec)
        await wait_until_async(lambda: execution.function_started_at < time.monotonic())
        assert await suspend_task(harness, spec)
        remaining_s = execution.timer._remaining_s
        await asyncio.sleep(0.2)
        assert execution.timer._remaining_s == remaining_s
        harness.runner.resume_task(spec)
        await wait_until_async(lambda: execution.timer._remaining_s < remaining_s)
        await finish_task(harness, tmp_path)


@run_in_event_loop
async def test_resumption_does_not_revive_a_cancelled_timer():
    timeouts = []
    (timer := TaskTimer(0.01, lambda: timeouts.append("cancelled"))).cancel()
    timer.pause()
    timer.resume()
    TaskTimer(0.2, lambda: timeouts.append("other"))
    assert await wait_until_async(lambda: timeouts) == ["other"]


@pytest.mark.parametrize("end", ["release", "stop", "close", "crash"])
@run_in_event_loop
async def test_suspended_processes_end_with_their_task(fork_server, tmp_path, end):
    async with start_task(fork_server, tmp_path, "harmless") as (harness, spec, executor):
        assert await suspend_task(harness, spec)
        pids = [process.pid for process in (executor, *executor.children(True))]
        if end == "release":
            harness.runner.release_run(spec.run_id)
        elif end == "stop":
            assert harness.runner.stop_task(spec)
        elif end == "crash":
            executor.send_signal(signal.SIGKILL)
            kind, failure = await harness.events.get()
            assert (kind, failure.kind) == ("failure", "crash")
        if end != "close":
            await wait_until_async(lambda: not any(map(is_process_alive, pids)))
    await wait_until_async(lambda: not any(map(is_process_alive, pids)))


@pytest.mark.parametrize(
    ("cgroup_line", "files", "expected"),
    [
        ("0::/job", {"job/memory.max": "max", "job/memory.current": "900"}, 4096),
        ("0::/job", {"job/memory.max": "1000", "job/memory.current": "900"}, 150),
        (
            "4:memory:/",
            {"memory/memory.limit_in_bytes": "1000", "memory/memory.usage_in_bytes": "800"},
            270,
        ),
    ],
)
def test_available_memory_is_bounded_by_cgroups(tmp_path, cgroup_line, files, expected):
    files = {f"sys/fs/cgroup/{name}": text for name, text in files.items()} | {
        "proc/self/cgroup": cgroup_line,
        "proc/meminfo": "MemTotal: 9 kB\nMemAvailable: 4 kB\nHugePages_Total: 0",
        "sys/fs/cgroup/job/memory.stat": "anon 850\ninactive_file 50",
        "sys/fs/cgroup/memory/memory.stat": "inactive_file 1\ntotal_inactive_file 70",
    }
    for name, text in files.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text)
    assert measure_available_memory(tmp_path) == expected
