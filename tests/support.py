"""Functions shared by the tests."""

import asyncio
import contextlib
import os
import subprocess
import sys
import time
from pathlib import Path

import psutil

# A call that is refused until its timeout names the cause only if one attempt has ended by then.
REFUSAL_TIMEOUT_S = 8
# For a wait that takes over 10 s on a saturated machine, and whose duration is no promise.
# It is below the 600 s after which the product's own timeouts could end a hang.
HANG_TIMEOUT_S = 500


def find_paths(directory, pattern):
    """`Path.rglob` raises if a running node removes a subdirectory meanwhile."""
    paths = [
        Path(parent, name)
        for parent, directory_names, file_names in os.walk(directory)
        for name in directory_names + file_names
    ]
    return [path for path in paths if path.match(pattern)]


def wait_until(condition, timeout_s=60.0, interval_s=0.02):
    """Return the first truthy value of `condition()`, or fail after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while True:
        start_time = time.monotonic()
        if value := condition():
            return value
        assert start_time < deadline, f"condition is false after timeout_s={timeout_s}"
        time.sleep(interval_s)


async def wait_until_async(condition, timeout_s=60.0, interval_s=0.005):
    """The asyncio form of `wait_until`."""
    async with asyncio.timeout(timeout_s):
        while not (value := condition()):
            await asyncio.sleep(interval_s)
    return value


def list_live_processes(processes):
    """Return those of the `psutil.Process` objects that have not exited."""
    live_processes = []
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            if process.is_running() and process.status() != psutil.STATUS_ZOMBIE:
                live_processes.append(process)
    return live_processes


def run_caravel(*arguments, exit_code=0, **options):
    """Run the `caravel` command, and check its exit code."""
    command = [sys.executable, "-m", "caravel", *arguments]
    process = subprocess.run(command, capture_output=True, text=True, **options)
    assert process.returncode == exit_code, process.stderr
    return process


def submit_sum(client, count=20, **options):
    """Submit a fan-out and a join whose result is `sum(range(count))`."""
    graph = {f"term-{index}": (abs, -index) for index in range(count)}
    graph["total"] = (sum, list(graph))
    return client.submit_graph(graph, "total", **options)


def signal_executors(cluster, signal_number):
    """Send `signal_number` to the executors of `cluster` and the processes that fork them."""
    for process in psutil.Process(cluster.launcher.process.pid).children(recursive=True):
        with contextlib.suppress(psutil.NoSuchProcess):  # It has exited with its parent.
            if process.name().startswith("python"):  # Nodes and blob servers rename themselves.
                process.send_signal(signal_number)


def is_process_alive(pid):
    try:
        return psutil.Process(pid).status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False
