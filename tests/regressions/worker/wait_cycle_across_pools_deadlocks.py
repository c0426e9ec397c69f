# marks: slow
"""A task waits for a run in another pool, whose task waits for the first task's slot.

--control: the first pool has a second slot.
"""

import sys

from _nodes import run_cli
from _support import HANG_TIMEOUT_S, IS_CONTROL, report_outcome, start_cluster_with_client

import caravel


def submit_nested_runs(user_file, pools):
    if not pools:
        return "completed"
    node = caravel.task(submit_nested_runs).bind(user_file, pools[1:])
    with caravel.connect(user_file) as client:
        return client.submit(node, pool=pools[0]).result()


def main():
    with start_cluster_with_client(workers=1, slots=2 if IS_CONTROL else 1) as (
        cluster,
        client,
        path,
    ):
        cluster.add_worker(pool="gpu", slots=1)
        run_cli(cluster, "user", "issue", "ada", f"--output={path / 'ada.toml'}").check_returncode()
        node = caravel.task(submit_nested_runs).bind(f"{path}/ada.toml", ["gpu", "default"])
        try:
            got = client.submit(node).result(timeout=HANG_TIMEOUT_S)
        except caravel.RunTimeoutError:
            got = "no result"
        return report_outcome("completed", got)


if __name__ == "__main__":
    sys.exit(main())
