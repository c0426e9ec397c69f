"""A `MappingProxyType` in an argument or an output no longer shows its mapping's changes.

`--control` sends the same object as a global, whose pickler has a reducer for the proxy.
"""

import types

from _support import IS_CONTROL, exit_with_verdict, start_cluster

import caravel


class Catalog:
    def __init__(self):
        self._areas = {"north": 1}
        self.areas = types.MappingProxyType(self._areas)

    def add_area(self, name, area):
        self._areas[name] = area


CATALOG = Catalog()


@caravel.task
def create_catalog():
    return None if IS_CONTROL else Catalog()


@caravel.task
def extend_and_sum_areas(catalog):
    catalog = catalog or CATALOG
    catalog.add_area("south", 20)
    return sum(catalog.areas.values())


if __name__ == "__main__":
    nodes = {
        "output": extend_and_sum_areas.bind(create_catalog.bind()),
        "argument": extend_and_sum_areas.bind(create_catalog()),
    }
    with start_cluster() as cluster, cluster.connect() as client:
        result = client.submit(nodes).result(60)
    exit_with_verdict(dict.fromkeys(nodes, extend_and_sum_areas(Catalog())), result)
