"""Naming a run, connecting, and waiting, as all run commands do it."""

import contextlib
import math
import os
import sys
import threading
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import click

from caravel.cli.output import print_text
from caravel.client.client import Client, connect
from caravel.client.deadline import Deadline
from caravel.client.router import REQUEST_TIMEOUT_S
from caravel.client.run import Run
from caravel.protocol.client_messages import RunInfo
from caravel.protocol.errors import ClusterUnavailableError, RunTimeoutError
from caravel.protocol.run_data_limits import MAX_DESCRIBED_FAILURE_COUNT

TIMEOUT_EXIT_CODE = 3
# Time to connect and to receive one reply, so that `--timeout 0` works.
_MIN_REQUEST_TIMEOUT_S = 2.0
# Longer, so that a request that times out by itself reports its more specific cause.
_EXIT_DELAY_S = 3.0

run_argument = click.argument("run_id", metavar="RUN")
timeout_option = click.option(
    "--timeout",
    type=click.FloatRange(min=0),
    metavar="SECONDS",
    help="Stop waiting and exit with 3.",
)


@contextlib.contextmanager
def open_client(cluster_file: Path | None) -> Iterator[Client]:
    with connect(cluster_file) as client:
        try:
            yield client
        except RunTimeoutError as error:
            print_text(str(error), is_error=True)
            raise SystemExit(TIMEOUT_EXIT_CODE) from None


def get_request_timeout(deadline: Deadline, default_s: float = REQUEST_TIMEOUT_S) -> float:
    """Return the rest of `--timeout`, which covers all requests of a command, or `default_s`."""
    if math.isinf(deadline.timeout_s):
        return default_s
    return max(deadline.remaining_s, _MIN_REQUEST_TIMEOUT_S)


@contextlib.contextmanager
def exit_after_deadline(deadline: Deadline, problem: str, exit_code: int) -> Iterator[None]:
    """Apply `--timeout` to work that cannot be cancelled, such as the user's code."""

    def exit_process() -> None:
        print_text(f"after timeout={deadline.timeout_s:g} s {problem}", is_error=True)
        os._exit(exit_code)

    delay_s = min(deadline.remaining_s + _EXIT_DELAY_S, threading.TIMEOUT_MAX)
    timer = threading.Timer(delay_s, exit_process)
    timer.daemon = True
    if not math.isinf(deadline.timeout_s):
        timer.start()
    try:
        yield
    finally:
        timer.cancel()


def find_run(client: Client, run_id: str, deadline: Deadline) -> Run[Any]:
    try:
        return client.get_run(run_id, get_request_timeout(deadline))
    except ClusterUnavailableError as error:
        if math.isinf(deadline.timeout_s):
            raise
        raise RunTimeoutError(f"the status of run {run_id} is unknown: {error}") from None


def wait_for_completion(run: Run[Any], deadline: Deadline) -> RunInfo:
    run.wait(round(deadline.remaining_s, 2), progress=sys.stderr.isatty())
    return run.get_info(get_request_timeout(deadline))


def describe_run_failures(run: Run[Any], info: RunInfo) -> str:
    from caravel.client.results import describe_failures

    return describe_failures(info, run.list_failures(MAX_DESCRIBED_FAILURE_COUNT))
