"""Python 3.11 before 3.11.9 deadlocks if a collection releases the GIL in `sys._current_frames`."""

import subprocess
import sys

import pytest

PROGRAM = """
import gc, pkgutil, sys, threading, time

list_frames = pkgutil.resolve_name(sys.argv[1])

def release_gil(phase, info):
    time.sleep(0.001)

def call_repeatedly():
    for _ in range(50):
        list_frames()

def sleep_once():
    time.sleep(0.0001)

def create_frames():
    while True:
        sleep_once()

for _ in range(8):
    threading.Thread(target=create_frames, daemon=True).start()
threads = [threading.Thread(target=call_repeatedly) for _ in range(3)]
gc.freeze()
gc.callbacks.append(release_gil)
gc.set_threshold(4)
for thread in threads:
    thread.start()
for thread in threads:
    thread.join()
gc.callbacks.clear()
"""


@pytest.mark.parametrize(
    "function_name",
    ["context.executed_code:list_executed_code", "task_state.other_threads:has_other_threads"],
)
def test_concurrent_captures_do_not_deadlock(function_name):
    command = [sys.executable, "-c", PROGRAM, f"caravel.serialization.{function_name}"]
    assert subprocess.run(command, timeout=120, check=False).returncode == 0
