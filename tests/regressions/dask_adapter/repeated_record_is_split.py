"""A generator updates and yields one record per station. Its reader must not get several per station.

The reader has a second input, so the generator leaves its task. The control returns a list.
"""

import dask
from _support import IS_CONTROL, describe_outcome, exit_with_verdict, start_value_client


class Station:
    def __init__(self, name):
        self.name, self.rainfall = name, 0


def iterate_stations(readings):
    stations = {}
    for name, rainfall in readings:
        station = stations.setdefault(name, Station(name))
        station.rainfall += rainfall
        yield station


def read_stations(readings):
    return list(iterate_stations(readings)) if IS_CONTROL else iterate_stations(readings)


def list_totals(stations, scale):
    return sorted((station.name, station.rainfall * scale) for station in set(stations))


stations = dask.delayed(read_stations)([("a", 1), ("b", 2), ("a", 3)])
totals = dask.delayed(list_totals)(stations, dask.delayed(int)("1"))
with start_value_client() as client:
    expected = totals.compute(scheduler="sync")
    got = describe_outcome(totals.compute, scheduler=client.get)
exit_with_verdict(expected, got, got == expected or "after yielding it" in str(got))
