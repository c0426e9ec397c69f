# case: restored_state known-issue: N376
# case: forked_child
# marks: slow
"""`reuse=` returns the numbers of another seed, if the task's draws leave its generator unchanged.

The task restores the state, as `torch.random.fork_rng` does, or a forked child draws. The oracle
is a run with the new seed and without `reuse=`. With --control, the task draws directly.
"""

import multiprocessing
import sys

import numpy as np
from _support import HANG_TIMEOUT_S, IS_CONTROL, exit_with_verdict
from _users import start_multi_user_cluster

import caravel


def draw_number():
    return np.random.random()


def draw_and_restore():
    state = np.random.get_state()
    try:
        return draw_number()
    finally:
        np.random.set_state(state)


def draw_in_child():
    with multiprocessing.get_context("fork").Pool(1) as pool:
        return pool.apply(draw_number)


FUNCTIONS = {"restored_state": draw_and_restore, "forked_child": draw_in_child}

if __name__ == "__main__":
    expected, got = [], []
    with start_multi_user_cluster() as (cluster, _), cluster.connect() as client:
        for case in [item for item in sys.argv[1:] if item in FUNCTIONS] or FUNCTIONS:
            task = caravel.task(draw_number if IS_CONTROL else FUNCTIONS[case])
            np.random.seed(0)
            (first_run := client.submit(task.bind())).wait(HANG_TIMEOUT_S)
            for values, reuse in (expected, None), (got, first_run):
                np.random.seed(1)
                values.append(
                    client.submit(task.bind(), reuse=reuse).result(timeout=HANG_TIMEOUT_S)
                )
    exit_with_verdict(expected, got, expected == got)
