"""One user's task whose measured duration is NaN stops the shard's leader for every user.

The task replaces `time.monotonic`, as a fake clock does, so its executor reports duration_s=nan.
With --control the fake clock returns a finite value.
"""

import math
import time

from _nodes import get_leader
from _support import HANG_TIMEOUT_S, IS_CONTROL, exit_with_verdict
from _users import issue_user_file, start_multi_user_cluster

import caravel


@caravel.task
def install_fake_clock(value):
    time.monotonic = lambda: value
    return 1


def submit_probe(client):
    try:
        nodes = caravel.task(abs).map([-1, -2, -3, -4])
        return client.submit(nodes, timeout=HANG_TIMEOUT_S).result(timeout=HANG_TIMEOUT_S)
    except caravel.CaravelError as error:
        return type(error).__name__


def main():
    with (
        start_multi_user_cluster() as (cluster, directory),
        caravel.connect(issue_user_file(cluster, directory, "ada")) as ada,
        caravel.connect(issue_user_file(cluster, directory, "bob")) as bob,
    ):
        assert submit_probe(bob) == [1, 2, 3, 4]
        ada.submit(install_fake_clock.map([1e6 if IS_CONTROL else math.nan] * 6))
        time.sleep(3)
        results = [submit_probe(bob)]
        leader = get_leader(cluster)
        cluster.restart_node(leader.name)
        time.sleep(5)
        results.append(submit_probe(bob))
    exit_with_verdict(
        "another user's run gives [1, 2, 3, 4], before and after a restart of the leader",
        results,
        results == [[1, 2, 3, 4]] * 2,
    )


if __name__ == "__main__":
    main()
