# shared-cluster: 1
"""Each copy runs the user's `__new__` or `__setitem__` again, so values change silently.

Globals and arguments bypass the hooks of a plain class or dict, but outputs do not. Those of a
tuple, float, list or `OrderedDict` always run. The control passes plain values between the tasks.
"""

import collections

from _support import IS_CONTROL, call_directly, exit_with_verdict, run_task, start_value_client

import caravel


class Reflectances(dict):
    def __setitem__(self, band, digital_number):
        super().__setitem__(band, digital_number / 10_000)


class Position(collections.namedtuple("Position", "x y")):
    def __new__(cls, column, row):
        return super().__new__(cls, column * 10, row * 10)


class Sensor:
    instances = {}

    def __new__(cls, name="S2"):
        return cls.instances.setdefault(name, super().__new__(cls))

    def __init__(self, name="S2"):
        self.name = name


def read_scene():
    reflectances = Reflectances()
    reflectances["red"] = 5000
    scene = reflectances, Position(1, 2), [Sensor("L8"), Sensor("L9")]
    return convert_scene(scene) if IS_CONTROL else scene


def convert_scene(scene):
    reflectances, position, sensors = scene
    return dict(reflectances), tuple(position), [getattr(item, "name", item) for item in sensors]


expected = call_directly(lambda: convert_scene(read_scene()))
with start_value_client() as client:
    got = run_task(client, convert_scene, caravel.task(read_scene).bind())
exit_with_verdict(expected, got)
