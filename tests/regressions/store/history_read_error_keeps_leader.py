"""A leader whose history file cannot be read keeps leading, and no finished run is readable.

The leader's history.sqlite-wal is truncated while it runs. The other two replicas are intact, so
the leader must exit with code 74 or hand over, and the run must stay readable.
`--control` truncates the same file of a follower.
"""

import os
import tempfile
import time

from _nodes import describe_shards, get_leader, list_replicas
from _support import HANG_TIMEOUT_S, IS_CONTROL, exit_with_verdict, log_message, poll_until

import caravel


@caravel.task
def echo(value):
    return value


def main():
    errors = []

    def read_result():
        try:
            return run.result(5) == 42
        except caravel.CaravelError as error:
            errors.append(f"{type(error).__name__}: {error}")
            return False

    with (
        tempfile.TemporaryDirectory() as parent,
        caravel.LocalCluster(1, 2, directory=f"{parent}/cluster", memory_limit=2**29) as cluster,
        cluster.connect() as client,
    ):
        run = client.submit(echo.bind(42))
        assert run.wait(HANG_TIMEOUT_S) == "completed"
        time.sleep(2)  # The history is written every 0.5 s.
        node = get_leader(cluster)
        if IS_CONTROL:
            node = next(node for node in list_replicas(cluster) if not node.is_leader)
        os.truncate(node.directory / "history.sqlite-wal", 0)
        is_readable = poll_until(read_result, HANG_TIMEOUT_S)
        log_message(
            f"truncated the file of {node.name}; caravel shard:\n{describe_shards(cluster)}"
        )
    exit_with_verdict(
        f"the result within {HANG_TIMEOUT_S} s",
        "the result" if is_readable else f"{len(errors)} times {errors[-1]}",
        is_readable,
    )


if __name__ == "__main__":
    main()
