# shared-cluster: 2
"""`node["red"]` returns the node of its first use, with the globals of that time (VAL1, VAL2).

With --control the items are read by `caravel.task(operator.getitem).bind`.
"""

import operator

from _support import IS_CONTROL, exit_with_verdict, start_value_cluster

import caravel

TIMEOUT_S = 90
SCALE = 1


class Scene:
    def __init__(self):
        self.bands = {"red": 10}

    def __getitem__(self, band):
        return self.bands[band] * SCALE


@caravel.task
def load_scene():
    return Scene()


if __name__ == "__main__":
    scene, nodes, expected = load_scene.bind(), [], []
    for SCALE in (1, 2, 3):
        expected.append(load_scene()["red"])
        nodes.append(
            caravel.task(operator.getitem).bind(scene, "red") if IS_CONTROL else scene["red"]
        )
    with start_value_cluster() as cluster, cluster.connect() as client:
        got = client.submit(nodes).result(TIMEOUT_S)
    exit_with_verdict(expected, got)
