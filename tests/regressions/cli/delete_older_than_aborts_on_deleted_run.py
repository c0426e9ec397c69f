# marks: slow
"""`caravel delete --older-than` deletes nothing if another client deletes one of its runs (OPS14).

A user deletes her own runs while the administrator's command runs.
With --control, she finishes before that command starts.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from _deployment import Cluster
from _support import HANG_TIMEOUT_S, IS_CONTROL, report_outcome

import caravel

RUN_COUNT = 600


@caravel.task
def square(value):
    return value * value


def submit_runs(client):
    with ThreadPoolExecutor(16) as pool:
        runs = list(pool.map(lambda value: client.submit(square.bind(value)), range(RUN_COUNT)))
        list(pool.map(lambda run: run.result(HANG_TIMEOUT_S), runs))
    return runs


def main():
    with Cluster() as cluster:
        cluster.initialize_cluster([cluster.allocate_addresses(3)])
        cluster.start_replicas()
        cluster.wait_until_healthy()
        cluster.start_worker()
        user_file = cluster.root / "ada.toml"
        cluster.run_command("user", "issue", "ada", "--output", user_file)
        with caravel.connect(user_file) as user, caravel.connect(cluster.cluster_file) as admin:
            user_runs = submit_runs(user)
            submit_runs(admin)
            time.sleep(2)
            process = (
                None if IS_CONTROL else cluster.start_process("delete", "delete", "--older-than=1s")
            )
            for run in user_runs:
                run.delete()
                time.sleep(0.01)
            process = process or cluster.start_process("delete", "delete", "--older-than=1s")
            got = {
                "exit_code": process.wait(HANG_TIMEOUT_S),
                "remaining_run_count": len(admin.list_runs(None)),
            }
        print(cluster.read_output("delete").strip())
    expected = {"exit_code": 0, "remaining_run_count": 0}
    return report_outcome(expected, got, got == expected)


if __name__ == "__main__":
    sys.exit(main())
