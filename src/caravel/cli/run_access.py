"""Naming a run, connecting, and waiting, as all run commands do it."""

import contextlib
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Annotated, Any

import typer

from caravel.cli.output import print_text
from caravel.client.client import Client, connect
from caravel.client.run import Run
from caravel.protocol.client_messages import RunInfo
from caravel.protocol.errors import RunTimeoutError

TIMEOUT_EXIT_CODE = 3

RunArgument = Annotated[str, typer.Argument(metavar="RUN", help="The run ID.")]
TimeoutOption = Annotated[
    float | None, typer.Option(min=0, metavar="SECONDS", help="Stop waiting and exit with 3.")
]


@contextlib.contextmanager
def open_client(cluster_file: Path | None) -> Iterator[Client]:
    with connect(cluster_file) as client:
        try:
            yield client
        except RunTimeoutError as error:
            print_text(str(error), is_error=True)
            raise typer.Exit(TIMEOUT_EXIT_CODE) from None


def wait_for_completion(run: Run[Any], timeout_s: float | None) -> RunInfo:
    run.wait(timeout_s, progress=sys.stderr.isatty())
    return run.get_info()
