# known-issue: N122
"""A key compares closures and bound objects as they are at `submit`, not at `bind` (DUR8).

Two sweeps that end with the same value count as one graph, so the second gets the first's result.
With --control the sweeps end with different values.
"""

from _support import IS_CONTROL, TIMEOUT_S, exit_with_comparison, start_cluster

import caravel


def build_closure_sweep(scales):
    @caravel.task
    def apply_scale(value):
        return value * scale

    nodes = []
    for scale in scales:
        nodes.append(apply_scale.bind(10))
    return nodes


def submit_sweep(client, scales):
    try:
        run = client.submit(build_closure_sweep(scales), idempotency_key="sweep")
    except caravel.IdempotencyKeyError:
        return "IdempotencyKeyError"
    return run.result(TIMEOUT_S)


if __name__ == "__main__":
    with start_cluster() as cluster, cluster.connect() as client:
        assert submit_sweep(client, [1, 2, 9]) == [10, 20, 90]
        got = submit_sweep(client, [5, 7, 8 if IS_CONTROL else 9])
    exit_with_comparison("IdempotencyKeyError", got)
