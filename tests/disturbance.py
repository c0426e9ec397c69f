"""Runs a command while its descendants are stopped at random, as a saturated machine delays them.

    python -m tests.disturbance --log stops.txt -- pytest -n 12 tests/integration/test_reuse.py

A stop of 0.6 s causes an election, and one of 2 s the suspicion of a worker.
"""

import argparse
import contextlib
import random
import re
import signal
import sys
import threading
import time
from pathlib import Path

import psutil

POLL_INTERVAL_S = 0.5
MIN_STOP_DURATION_S = 0.3


def has_pending_stop(process):
    """A `SIGSTOP` for a process that is already stopped stays pending."""
    status = Path(f"/proc/{process.pid}/status").read_text()
    pending_mask = int(re.search(r"ShdPnd:\s*(\w+)", status)[1], 16)
    return bool(pending_mask >> (signal.SIGSTOP - 1) & 1)


def stop_process(process, duration_s, log_file):
    """Leave a process stopped if a test stops it too."""
    with contextlib.suppress(psutil.Error, OSError):
        if process.status() not in (psutil.STATUS_RUNNING, psutil.STATUS_SLEEPING):
            return
        if "caravel.executor.templates" in process.cmdline():
            return  # A worker kills a stopped executor or template, but not a delayed one.
        test_name, name = process.environ().get("PYTEST_CURRENT_TEST", ""), process.name()
        print(time.strftime("%T"), f"{duration_s=:.1f} {name=}", test_name, file=log_file)
        process.suspend()
        time.sleep(duration_s)
        if process.status() != psutil.STATUS_STOPPED or not has_pending_stop(process):
            process.resume()


def disturb_command(options):
    root = psutil.Popen(options.command)
    while root.poll() is None:
        with contextlib.suppress(psutil.NoSuchProcess):
            for process in root.children(recursive=True):
                if random.random() < POLL_INTERVAL_S / options.mean_interval_s:
                    duration_s = random.uniform(MIN_STOP_DURATION_S, options.max_duration_s)
                    arguments = process, duration_s, options.log
                    threading.Thread(target=stop_process, args=arguments).start()
        time.sleep(POLL_INTERVAL_S)
    return root.returncode


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--mean-interval-s", type=float, default=60, help="for each process")
    parser.add_argument("--max-duration-s", type=float, default=4)
    parser.add_argument("--log", type=argparse.FileType("w", bufsize=1), default=sys.stderr)
    parser.add_argument("command", nargs="+")
    return disturb_command(parser.parse_args())


if __name__ == "__main__":
    sys.exit(main())
