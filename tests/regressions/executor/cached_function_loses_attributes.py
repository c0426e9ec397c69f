"""A global `functools.cache` or `singledispatch` function loses the attributes assigned to it.

`--control` assigns the attributes to undecorated functions.
"""

import functools

from _support import IS_CONTROL, exit_with_verdict, start_cluster

import caravel


def read_band(index):
    return 1000 * index


def convert_value(value):
    return value


if not IS_CONTROL:
    read_band, convert_value = functools.cache(read_band), functools.singledispatch(convert_value)
read_band.scale = convert_value.scale = 0.001


@caravel.task
def list_scaled_values():
    return [function(2) * getattr(function, "scale", 1) for function in (read_band, convert_value)]


if __name__ == "__main__":
    node = list_scaled_values.bind()
    with start_cluster() as cluster, cluster.connect() as client:
        result = client.submit(node).result(60)
    exit_with_verdict(list_scaled_values(), result)
