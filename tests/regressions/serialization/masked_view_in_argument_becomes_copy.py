"""A masked array and its view in one argument become separate masks, without an error.

`--control` passes the same pair as an output.
"""

import numpy as np
from _support import IS_CONTROL, exit_with_verdict, start_cluster

import caravel


@caravel.task
def create_scene():
    band = np.ma.masked_array([9000.0, 1.0, 2.0, 3.0], mask=[False] * 4)
    return {"band": band, "border": band[:1]}


@caravel.task
def compute_mean_without_border(scene):
    scene["border"][:] = np.ma.masked
    return float(scene["band"].mean())


if __name__ == "__main__":
    scene = create_scene.bind() if IS_CONTROL else create_scene()
    with start_cluster() as cluster, cluster.connect() as client:
        result = client.submit(compute_mean_without_border.bind(scene)).result(60)
    exit_with_verdict(compute_mean_without_border(create_scene()), result)
