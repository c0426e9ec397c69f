"""A deterministic output that holds `matplotlib.cm.viridis` has other bytes after a worker crash.

The colormap is one object per process, and pickles the lookup table that its first call builds.
`--control` has the same crash, but no earlier task calls the colormap.
"""

import os
import signal
import tempfile
import time
from pathlib import Path

import matplotlib.cm
from _support import IS_CONTROL, exit_with_verdict, poll_until, start_cluster

import caravel


@caravel.task
def create_style(calls_colormap):
    if calls_colormap:
        matplotlib.cm.viridis(0.5)
    return {"colormap": matplotlib.cm.viridis, "title": "NDVI " * 200}


@caravel.task
def wait_for_gate(style, directory):
    Path(directory, "was_read").touch()
    while not Path(directory, "gate").exists():
        time.sleep(0.02)


@caravel.task
def join_inputs(style, gate):
    return "completed"


def main():
    with (
        tempfile.TemporaryDirectory() as directory,
        start_cluster() as cluster,
        cluster.connect() as client,
    ):
        client.submit(join_inputs.bind(create_style.bind(not IS_CONTROL), None)).result(60)
        style = create_style.bind(False)
        run = client.submit(join_inputs.bind(style, wait_for_gate.bind(style, directory)))
        assert poll_until(Path(directory, "was_read").exists, 60)
        worker = next(node for node in cluster.list_nodes() if node.role == "worker")
        os.kill(worker.pid, signal.SIGKILL)
        cluster.restart_node(worker.name)
        Path(directory, "gate").touch()
        status = run.wait(60).value
        failure = run.get_info().failure
    exit_with_verdict("completed", failure.failure.type_name if failure else status)


if __name__ == "__main__":
    main()
