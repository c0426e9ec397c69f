# shared-cluster: 1
"""`table.dtype.names = ...` counts as no change of a structured array (VAL2, VAL3).

A later `bind` sends the old names, and a task's renaming reaches the next task.
With --control the renaming assigns a new dtype.
"""

import numpy as np
from _support import IS_CONTROL, exit_with_verdict, start_value_cluster

import caravel

TIMEOUT_S = 90
POINTS = np.array([(52.0, 13.0)], [("x", "f8"), ("y", "f8")])


def swap_axes(table):
    names = table.dtype.names[::-1]
    if IS_CONTROL:
        table.dtype = np.dtype([(name, "f8") for name in names])
    else:
        table.dtype.names = names


@caravel.task
def get_x():
    return float(POINTS["x"][0])


@caravel.task
def get_swapped_x(index):
    swap_axes(POINTS)
    return float(POINTS["x"][0])


if __name__ == "__main__":
    nodes = {"private": get_swapped_x.map(range(4)), "before": get_x.bind()}
    swap_axes(POINTS)
    nodes["after"] = get_x.bind()
    with start_value_cluster(slot_count=1) as cluster, cluster.connect() as client:
        got = client.submit(nodes).result(TIMEOUT_S)
    exit_with_verdict({"private": [13.0] * 4, "before": 52.0, "after": 13.0}, got)
