"""A cluster with several users, and the `caravel` command with one user's cluster file."""

import contextlib
import os
import re
import subprocess
import sys
import tempfile
import urllib.error
import urllib.request
from pathlib import Path

from _support import HANG_TIMEOUT_S

import caravel
from caravel.cluster.provisioning import remove_cluster_directory


@contextlib.contextmanager
def start_multi_user_cluster(workers=2, slots=1, **options):
    """Yield a `LocalCluster` and a temporary directory that contains its `.caravel` directory."""
    with tempfile.TemporaryDirectory(prefix="find-") as name:
        directory = Path(name)
        previous_variable = os.environ.get("TMPDIR")
        # The temporary directories of issued users are then removed with the cluster.
        os.environ["TMPDIR"] = name
        try:
            cluster = caravel.LocalCluster(
                workers=workers,
                slots=slots,
                memory_limit=256 << 20,
                directory=directory / ".caravel",
                **options,
            )
        finally:
            del os.environ["TMPDIR"]
            if previous_variable is not None:
                os.environ["TMPDIR"] = previous_variable
        try:
            yield cluster, directory
        finally:
            cluster.close()
            remove_cluster_directory(cluster.directory)


def run_command(cluster_file, *arguments, timeout=HANG_TIMEOUT_S, **options):
    """Return the `CompletedProcess` of `caravel ARGUMENTS` with `cluster_file`."""
    return subprocess.run(
        [sys.executable, "-m", "caravel", *map(str, arguments)],
        env={**os.environ, "CARAVEL_CLUSTER": str(cluster_file)},
        capture_output=True,
        text=True,
        errors="backslashreplace",
        timeout=timeout,
        **options,
    )


def issue_user_file(cluster, directory, name, *options):
    path = directory / f"{name}.toml"
    process = run_command(cluster.cluster_file, "user", "issue", name, "--output", path, *options)
    process.check_returncode()
    return path


@contextlib.contextmanager
def start_dashboard(cluster_file):
    """Yield a function that returns the status code and the text of a GET request."""
    command = [sys.executable, "-m", "caravel", "dashboard", "--port", "0", "--json"]
    process = subprocess.Popen(
        [*command, "--cluster", str(cluster_file)], stdout=subprocess.PIPE, text=True
    )
    try:
        while not (
            match := re.search(r"(http://[\d.:]+)/\?token=([\w-]+)", process.stdout.readline())
        ):
            assert process.poll() is None, "the dashboard has exited"
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

        def get_response(path, timeout=HANG_TIMEOUT_S):
            request = urllib.request.Request(match[1] + path, headers={"X-Caravel-Token": match[2]})
            try:
                with opener.open(request, timeout=timeout) as response:
                    return response.status, response.read().decode()
            except urllib.error.HTTPError as error:
                return error.code, error.read().decode()
            except OSError as error:
                return None, repr(error)

        get_response.url, get_response.process = match[0], process
        yield get_response
    finally:
        process.kill()
        process.wait()
