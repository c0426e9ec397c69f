"""Distinct `object()` keys load as one object if one global has named each of them at a `bind`.

`--control` deletes the loop variable before each `bind`.
"""

from _support import IS_CONTROL, exit_with_verdict, start_cluster

import caravel


@caravel.task
def sum_areas(areas_by_key):
    return sum(areas_by_key.values())


if __name__ == "__main__":
    areas_by_key, nodes, expected = {}, [], []
    for area in (1, 20, 300):
        key = object()
        areas_by_key[key] = area
        if IS_CONTROL:
            del key
        nodes.append(sum_areas.bind(areas_by_key))
        expected.append(sum_areas(areas_by_key))
    with start_cluster() as cluster, cluster.connect() as client:
        result = client.submit(nodes).result(60)
    exit_with_verdict(expected, result)
