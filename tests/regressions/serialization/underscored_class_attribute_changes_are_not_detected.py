# shared-cluster: 1
"""A change inside a class attribute such as `__registry__` or `_cache_` is not seen (VAL2, VAL3).

A later `bind` sends the old content, and a task's change reaches the next task.
With --control the attribute is named `_registry`.
"""

from _support import IS_CONTROL, exit_with_verdict, start_value_cluster

import caravel

TIMEOUT_S = 90
NAME = "_registry" if IS_CONTROL else "__registry__"


class Sensor:
    pass


setattr(Sensor, NAME, {})


@caravel.task
def get_gain(sensor_name):
    return getattr(Sensor, NAME).get(sensor_name, 1.0)


@caravel.task
def add_sensor(sensor_name):
    getattr(Sensor, NAME)[sensor_name] = 1.0
    return len(getattr(Sensor, NAME))


if __name__ == "__main__":
    nodes = {"counts": add_sensor.map("abc"), "before": get_gain.bind("oli")}
    getattr(Sensor, NAME)["oli"] = 2.5
    nodes["after"] = get_gain.bind("oli")
    with start_value_cluster(slot_count=1) as cluster, cluster.connect() as client:
        got = client.submit(nodes).result(TIMEOUT_S)
    exit_with_verdict({"counts": [1, 1, 1], "before": 1.0, "after": 2.5}, got)
