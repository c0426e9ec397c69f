# marks: slow
"""One submission of an ordinary user crashes all replicas of a shard, also after each restart.

The user overstates the size of nine `get_output` nodes of their own run. Each size passes the
leader's validation, and their sum exceeds 2**63. With --control the sizes are unchanged.
"""

import contextlib
import time

from _nodes import list_dead_nodes
from _support import HANG_TIMEOUT_S, IS_CONTROL, exit_with_verdict
from _users import issue_user_file, start_multi_user_cluster

import caravel

OUTPUT_COUNT = 9


@caravel.task
def create_tile(index):
    return bytes([index]) * 10_000


def submit_outputs(client):
    run = client.submit(create_tile.map(range(OUTPUT_COUNT)))
    run.wait(timeout=HANG_TIMEOUT_S)
    nodes = [run.get_output(index) for index in range(OUTPUT_COUNT)]
    for node in [] if IS_CONTROL else nodes:
        node.source.output.reference.size = 1 << 60
    with contextlib.suppress(caravel.CaravelError):
        client.submit(nodes, timeout=HANG_TIMEOUT_S)


def main():
    with (
        start_multi_user_cluster() as (cluster, directory),
        caravel.connect(issue_user_file(cluster, directory, "ada")) as ada,
        caravel.connect(issue_user_file(cluster, directory, "bob")) as bob,
    ):
        confirmed_run = bob.submit(caravel.task(abs).bind(-1))
        assert confirmed_run.result(timeout=HANG_TIMEOUT_S) == 1
        submit_outputs(ada)
        dead_names = []
        for _ in range(3):
            time.sleep(6)
            dead_names.append(list_dead_nodes(cluster))
            for name in dead_names[-1] if len(dead_names) < 3 else []:
                with contextlib.suppress(caravel.NodeStartError):
                    cluster.restart_node(name)
        try:
            result = confirmed_run.result(timeout=HANG_TIMEOUT_S)
        except caravel.CaravelError as error:
            result = type(error).__name__
    exit_with_verdict(
        "no dead replica, and another user's completed run gives 1",
        f"dead replicas at first and after two restarts: {list(map(len, dead_names))}, and {result}",
        not any(dead_names) and result == 1,
    )


if __name__ == "__main__":
    main()
