"""Crashes a worker after a task has read a deterministic output that a later join still needs."""

import tempfile
import time
from pathlib import Path

from _nodes import crash_workers
from _support import get_run_outcome, start_cluster, wait_until

import caravel


@caravel.task
def wait_for_gate(value, directory):
    Path(directory, "was_read").touch()
    while not Path(directory, "gate").exists():
        time.sleep(0.02)


@caravel.task
def join_inputs(value, gate):
    return "completed"


def run_with_crash(earlier_node, output_node, should_crash=True):
    """Run `earlier_node`, then a run with `output_node` that loses its worker once."""
    with (
        tempfile.TemporaryDirectory() as directory,
        start_cluster() as cluster,
        cluster.connect() as client,
    ):
        if earlier_node is not None:
            client.submit(join_inputs.bind(earlier_node, None)).result(timeout=100)
        gate_node = wait_for_gate.bind(output_node, directory)
        run = client.submit(join_inputs.bind(output_node, gate_node))
        wait_until(Path(directory, "was_read").exists, 100)
        if should_crash:
            crash_workers(cluster)
        Path(directory, "gate").touch()
        return get_run_outcome(run, 100)
