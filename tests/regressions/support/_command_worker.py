"""A `caravel worker` process in whose mount namespace one directory is an empty file system."""

import contextlib
import subprocess
import sys

from _nodes import read_command_output
from _support import poll_until


@contextlib.contextmanager
def start_worker(cluster, worker_directory, hidden_directory=None):
    """Without `hidden_directory`, the worker sees the same files as this process."""
    command = [sys.executable, "-m", "caravel", "worker", "--slots=1", "--memory-limit=512MiB"]
    command += ["--host=127.0.0.1", f"--cluster={cluster.cluster_file}"]
    command += [f"--directory={worker_directory}", "--name=additional"]
    if hidden_directory is not None:
        script = 'mount -t tmpfs none "$0" && exec "$@"'
        command = ["unshare", "-rm", "sh", "-c", script, str(hidden_directory), *command]
    process = subprocess.Popen(command, stdout=subprocess.DEVNULL, cwd="/")
    try:
        assert poll_until(lambda: "additional" in read_command_output(cluster, "nodes"))
        yield
    finally:
        process.terminate()
        process.wait()
