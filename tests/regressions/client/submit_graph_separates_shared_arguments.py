# known-issue: N78
"""In `submit_graph`, arguments share nothing with each other or with globals (VAL10, VAL11).

With --control the same calls are bound with `bind`.
"""

from _support import IS_CONTROL, TIMEOUT_S, exit_with_comparison, start_cluster

import caravel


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
    with start_cluster() as cluster, cluster.connect() as client:
        if IS_CONTROL:
            run = client.submit([caravel.task(call[0]).bind(*call[1:]) for call in graph.values()])
        else:
            run = client.submit_graph(graph, list(graph))
        got = run.result(TIMEOUT_S)
    exit_with_comparison([call[0](*call[1:]) for call in graph.values()], got)
