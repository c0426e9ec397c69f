# shared-cluster: 2
"""An output whose class interns its instances in `__new__` is no longer the reader's instance.

With `--control`, the classes define `__reduce__`.
"""

from _support import IS_CONTROL, describe_outcome, exit_with_verdict, start_value_cluster

import caravel

TIMEOUT_S = 90
INSTANCES = {}


class Band(str):
    instances = {}

    def __new__(cls, name):
        return cls.instances.setdefault(name, super().__new__(cls, name))


class Missing:
    instance = None

    def __new__(cls):
        if cls.instance is None:
            cls.instance = super().__new__(cls)
        return cls.instance

    def __hash__(self):
        return 0


class NoData:
    def __new__(cls, *arguments, **options):
        return INSTANCES.setdefault(cls, super().__new__(cls))


if IS_CONTROL:
    Band.__reduce__ = lambda self: (Band, (str(self),))
    Missing.__reduce__ = NoData.__reduce__ = lambda self: (type(self), ())

RED = Band("red")


@caravel.task
def create_values():
    return Band("red"), Missing(), NoData()


@caravel.task
def compare_values(values):
    return [values[0] is RED, values[1] == Missing(), values[2] == NoData()]


if __name__ == "__main__":
    node = compare_values.bind(create_values.bind())
    with start_value_cluster() as cluster, cluster.connect() as client:
        got = describe_outcome(lambda: client.submit(node).result(TIMEOUT_S))
    exit_with_verdict([True] * 3, got)
