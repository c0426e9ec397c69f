"""The processes of `caravel serve` and `caravel autoscale` beside a `FaultCluster`."""

import contextlib
import os
import shlex
import signal
import subprocess
import sys

import psutil

from tests.support import wait_until

_COMMAND = sys.executable, "-m", "caravel"
_EXIT_TIMEOUT_S = 60


class Service:
    """A `caravel` command on `host`. The checker reads its output like a node's log."""

    def __init__(self, cluster, name, host, *arguments):
        self._cluster, self.name, self._host = cluster, name, host
        self._command = [*_COMMAND, *map(str, arguments)]
        self.exit_codes = []  # Of exits that no fault caused.

    def __enter__(self):
        self._start_process()
        return self

    def __exit__(self, *exception_info):
        self._kill_process()

    @contextlib.contextmanager
    def keep_killed(self):
        self._kill_process()
        try:
            yield
        finally:
            self._start_process()

    def keep_paused(self):
        return keep_stopped([psutil.Process(self._process.pid)])

    def _start_process(self):
        cluster = self._cluster
        log_path = cluster.directory / "logs" / f"{self.name}.log"
        with cluster.enter_host(self._host), log_path.open("a") as log:
            environment = os.environ | cluster.environment
            self._process = subprocess.Popen(self._command, stdout=log, stderr=log, env=environment)

    def _kill_process(self):
        self._process.kill()
        if (exit_code := self._process.wait()) != -signal.SIGKILL:
            self.exit_codes.append(exit_code)


class StartedMachines:
    """Each start command is a shell that runs one `caravel worker`, and records its exit code.

    A worker has its own cluster directory, as on another machine. In that of the replicas, it
    would refuse users' tasks once a fault has replaced a replica's directory: see docs/security.md.
    """

    def __init__(self, cluster, *worker_options):
        directory, files = cluster.directory, [cluster.cluster_file]
        files += cluster.data_directory.glob("node.pem")
        self._start_path, self._exit_path = directory / "started-machines", directory / "exits"
        self._start_path.touch()
        self._exit_path.touch()
        self._marker = f"echo $$ >> {shlex.quote(str(self._start_path))}"
        worker_command = shlex.join([*_COMMAND, "worker", *map(str, worker_options)])
        path = shlex.quote(str(cluster.data_directory / "machine-")) + "$$"
        copy_files = f"mkdir -p {path}; cp -p {shlex.join(map(str, files))} {path}"
        worker_command += f" --cluster {path}/{cluster.cluster_file.name}"
        record_exit = f"code=$?; echo $code >> {shlex.quote(str(self._exit_path))}; exit $code"
        self.start_command = f"{self._marker}; {copy_files}; {worker_command}; {record_exit}"

    def __enter__(self):
        return self

    def __exit__(self, *exception_info):
        for shell in self.list_shells():
            self.kill_machine(shell)
        wait_until(lambda: not self.list_shells(), _EXIT_TIMEOUT_S)

    def count_starts(self):
        return len(self._start_path.read_text().split())

    def list_exit_codes(self):
        """A killed machine records none."""
        return list(map(int, self._exit_path.read_text().split()))

    def list_shells(self):
        shells = []
        for pid in map(int, self._start_path.read_text().split()):
            with contextlib.suppress(psutil.Error):
                if self._marker in " ".join((process := psutil.Process(pid)).cmdline()):
                    shells.append(process)
        return shells

    def kill_machine(self, shell):
        """The worker's nodes and executors exit with their supervisor."""
        with contextlib.suppress(ProcessLookupError):
            os.killpg(shell.pid, signal.SIGKILL)

    def keep_paused(self, shell):
        """Stop the worker's node, which is the child of the launcher of `caravel worker`."""
        processes = [shell]
        with contextlib.suppress(psutil.NoSuchProcess):
            for _ in range(3):
                processes = [child for process in processes for child in process.children()]
        return keep_stopped(processes)


@contextlib.contextmanager
def keep_stopped(processes):
    def send_signals(signal_number):
        for process in processes:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.send_signal(signal_number)

    send_signals(signal.SIGSTOP)
    try:
        yield
    finally:
        send_signals(signal.SIGCONT)
