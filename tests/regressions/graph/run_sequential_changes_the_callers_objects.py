# shared-cluster: 2
"""A task's changes survive `run_sequential`, and reach later runs on the cluster (VAL13, VAL3).

One is to an upper-case global instance that has only class attributes. The other is a new class
attribute. With --control the instance has an attribute, and the class attribute exists.
"""

from _support import IS_CONTROL, exit_with_verdict, start_value_cluster

import caravel

TIMEOUT_S = 90


class Settings:
    threshold = 0.5


class Cache:
    pass


SETTINGS = Settings()
if IS_CONTROL:
    SETTINGS.threshold = 0.5
    Cache.scene = None


@caravel.task
def override_settings():
    SETTINGS.threshold = 0.9
    Cache.scene = "north"


@caravel.task
def read_settings():
    return SETTINGS.threshold, getattr(Cache, "scene", None)


if __name__ == "__main__":
    with start_value_cluster() as cluster, cluster.connect() as client:
        client.submit(override_settings.bind()).result(TIMEOUT_S)
        expected = client.submit(read_settings.bind()).result(TIMEOUT_S)
        caravel.run_sequential(override_settings.bind())
        got = client.submit(read_settings.bind()).result(TIMEOUT_S)
    exit_with_verdict(expected, got)
