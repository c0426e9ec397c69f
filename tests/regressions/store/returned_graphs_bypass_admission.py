# marks: slow
"""One user's returned graphs take a shard's whole capacity, so every other user is refused.

Five runs of one task each return a chain of 210,000 tasks. With --control the user submits the same
chains directly, and admission stops that user at half of the capacity.
"""

import contextlib
import time

from _support import HANG_TIMEOUT_S, IS_CONTROL, exit_with_verdict
from _users import issue_user_file, start_multi_user_cluster

import caravel

RUN_COUNT = 5
TASK_COUNT = 210_000


@caravel.task
def process_step(previous):
    time.sleep(1)


@caravel.task
def build_chain():
    node = None
    for _ in range(TASK_COUNT):
        node = process_step.bind(node)
    return node


def main():
    with (
        start_multi_user_cluster(workers=2, slots=4) as (cluster, directory),
        caravel.connect(issue_user_file(cluster, directory, "ada")) as ada,
        caravel.connect(issue_user_file(cluster, directory, "bob")) as bob,
    ):
        node, runs = build_chain() if IS_CONTROL else build_chain.bind(), []
        for _ in range(RUN_COUNT):
            with contextlib.suppress(caravel.ClusterOverloadedError):
                runs.append(ada.submit(node, timeout=15))
        deadline = time.monotonic() + 120
        while time.monotonic() < deadline and any(
            info.task_count == 1 and not info.status.is_final
            for info in ada.list_runs(timeout=HANG_TIMEOUT_S)
        ):
            time.sleep(1)
        task_count = sum(info.task_count for info in ada.list_runs(timeout=HANG_TIMEOUT_S))
        try:
            result = bob.submit(caravel.task(abs).bind(-1), timeout=HANG_TIMEOUT_S).result(
                timeout=HANG_TIMEOUT_S
            )
        except caravel.CaravelError as error:
            result = type(error).__name__
    exit_with_verdict(
        "another user's run of one task gives 1",
        f"{result}, while the first user has {task_count=}",
        result == 1,
    )


if __name__ == "__main__":
    main()
