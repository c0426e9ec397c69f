# requires: root
# marks: slow
"""While the disk of `logs/` is full, `caravel up` cannot restart a node, so a saved run never ends.

The launcher's own log record stays in its buffer, and each forked node fails when it closes that
handler. All other directories have room. With `--control`, the log disk has room too.
"""

import contextlib
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psutil
from _namespaces import enter_namespaces
from _support import HANG_TIMEOUT_S, IS_CONTROL, describe_call, report_outcome

import caravel


def main():
    enter_namespaces()
    with tempfile.TemporaryDirectory() as path, contextlib.ExitStack() as stack:
        cluster_file, log_directory = Path(path, "cluster/cluster.toml"), Path(path, "cluster/logs")
        command = [sys.executable, "-m", "caravel"]
        options = ["--cluster", str(cluster_file)]
        stack.callback(subprocess.run, [*command, "down", *options], capture_output=True)
        subprocess.run(
            [*command, "up", "--detach", "--workers", "1", "--slots", "1", *options], check=True
        )
        time.sleep(3)  # A log file that a node creates on the new disk would have room in its page.
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "logs", log_directory], check=True)
        stack.callback(subprocess.run, ["umount", "--lazy", log_directory], check=True)
        if not IS_CONTROL:
            with contextlib.suppress(OSError):  # ENOSPC, if a node has logged since the mount.
                (log_directory / "filler").write_bytes(bytes(1 << 20))
        client = stack.enter_context(caravel.connect(cluster_file))
        assert client.submit(caravel.task(abs).bind(-1)).result(HANG_TIMEOUT_S) == 1
        os.kill(find_worker().pid, signal.SIGKILL)
        outcome = describe_call(
            lambda: client.submit(caravel.task(abs).bind(-2)).result(HANG_TIMEOUT_S)
        )
    return report_outcome("result=2", outcome)


def find_worker():
    """Return the worker node among the processes of this script's private network namespace."""
    namespace = os.readlink("/proc/self/ns/net")
    for process in psutil.process_iter():
        with contextlib.suppress(OSError, psutil.Error):
            if (
                os.readlink(f"/proc/{process.pid}/ns/net") == namespace
                and process.name() == "worker-0"
            ):
                return process
    raise LookupError("no process has name='worker-0'")


if __name__ == "__main__":
    sys.exit(main())
