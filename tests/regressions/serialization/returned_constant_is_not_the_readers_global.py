# shared-cluster: 2
"""A module-level constant or function that one task returns is a copy in the next (VAL10, P2).

The copy of an instance equals no constant, and the copy of a function has its own globals.
With --control the same objects are literal arguments.
"""

from _support import IS_CONTROL, exit_with_verdict, start_value_cluster

import caravel

TIMEOUT_S = 90


class LandCover:
    def __init__(self, name):
        self.name = name


WATER = LandCover("water")
FLOOD_RISKS = {WATER: 0.9}
SCALE = 1


def apply_scale(value):
    return value * SCALE


@caravel.task
def classify_tile():
    return WATER


@caravel.task
def get_flood_risk(land_cover):
    return FLOOD_RISKS.get(land_cover, 0.0)


@caravel.task
def select_calibration():
    return apply_scale


@caravel.task
def calibrate(function, value):
    return function(value)


if __name__ == "__main__":
    land_cover = WATER if IS_CONTROL else classify_tile.bind()
    calibration = apply_scale if IS_CONTROL else select_calibration.bind()
    nodes, expected = [get_flood_risk.bind(land_cover)], [get_flood_risk(classify_tile())]
    for SCALE in (1, 2, 3):
        nodes.append(calibrate.bind(calibration, 10))
        expected.append(calibrate(select_calibration(), 10))
    with start_value_cluster() as cluster, cluster.connect() as client:
        got = client.submit(nodes).result(TIMEOUT_S)
    exit_with_verdict(expected, got)
