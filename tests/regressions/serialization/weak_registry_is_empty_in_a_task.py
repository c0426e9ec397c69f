# shared-cluster: 2
"""A global `WeakValueDictionary` loses its entries in a task, with no error (VAL1).

The list that keeps them alive is no global of the task. With --control the registry is a dict.
"""

import dataclasses
import weakref

from _support import IS_CONTROL, exit_with_verdict, start_value_cluster

import caravel

TIMEOUT_S = 90


@dataclasses.dataclass
class Sensor:
    name: str
    gain: float


SENSORS = [Sensor("oli", 2.5)]
REGISTRY = (dict if IS_CONTROL else weakref.WeakValueDictionary)(
    {sensor.name: sensor for sensor in SENSORS}
)


@caravel.task
def get_gain(name):
    return REGISTRY[name].gain if name in REGISTRY else 1.0


if __name__ == "__main__":
    with start_value_cluster() as cluster, cluster.connect() as client:
        got = client.submit(get_gain.bind("oli")).result(TIMEOUT_S)
    exit_with_verdict(get_gain("oli"), got)
