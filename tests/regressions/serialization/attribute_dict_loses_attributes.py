# shared-cluster: 2
"""A dict subclass with `self.__dict__ = self` arrives without attributes.

With `--control`, the instance has a separate `__dict__`.
"""

from _support import IS_CONTROL, describe_outcome, exit_with_verdict, start_value_cluster

import caravel

TIMEOUT_S = 90


class AttrDict(dict):
    scale = 1  # A default.

    def __init__(self, **items):
        super().__init__(**items)
        self.__dict__ = dict(items) if IS_CONTROL else self


SETTINGS = AttrDict(scale=10)


@caravel.task
def load_settings():
    return AttrDict(scale=10)


@caravel.task
def read_scale(settings):
    return settings.scale


@caravel.task
def read_global_scale():
    return SETTINGS.scale


if __name__ == "__main__":
    nodes = {
        "argument": read_scale.bind(AttrDict(scale=10)),
        "output": read_scale.bind(load_settings.bind()),
        "global": read_global_scale.bind(),
    }
    with start_value_cluster() as cluster, cluster.connect() as client:
        got = describe_outcome(lambda: client.submit(nodes).result(TIMEOUT_S))
    exit_with_verdict(dict.fromkeys(nodes, 10), got)
