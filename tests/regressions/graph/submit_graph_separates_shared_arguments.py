# shared-cluster: 2
"""In `submit_graph`, arguments share nothing with each other or with globals (VAL10, VAL11).

With --control the same calls are bound with `bind`.
"""

from _support import IS_CONTROL, exit_with_verdict, start_value_cluster

import caravel

TIMEOUT_S = 90


class LandCover:
    def __init__(self, name):
        self.name = name


WATER = LandCover("water")
FLOOD_RISKS = {WATER: 0.9}


def get_flood_risk(land_cover):
    return FLOOD_RISKS.get(land_cover, 0.0)


def add_band(scene, bands):
    bands.append("red")
    return scene


if __name__ == "__main__":
    scene = {"bands": []}
    graph = {"risk": (get_flood_risk, WATER), "scene": (add_band, scene, scene["bands"])}
    with start_value_cluster() as cluster, cluster.connect() as client:
        if IS_CONTROL:
            run = client.submit([caravel.task(call[0]).bind(*call[1:]) for call in graph.values()])
        else:
            run = client.submit_graph(graph, list(graph))
        got = run.result(TIMEOUT_S)
    exit_with_verdict([call[0](*call[1:]) for call in graph.values()], got)
