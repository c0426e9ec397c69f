# shared-cluster: 2
"""A task sees the attributes of the user's classes in alphabetical order (VAL1, P2).

The order of `__subclasses__()` and of a local module's names changes too.
With --control the program sorts the names itself.
"""

from _support import IS_CONTROL, exit_with_verdict, start_value_cluster

import caravel

TIMEOUT_S = 90

arrange = sorted if IS_CONTROL else list


class Bands:
    RED = 4
    GREEN = 3
    BLUE = 2


class Calibration:
    def step_scale(self, value):
        return value * 2

    def step_offset(self, value):
        return value + 1

    def apply_steps(self, value):
        for name in arrange(vars(type(self))):
            if name.startswith("step_"):
                value = getattr(self, name)(value)
        return value


class Reader:
    pass


class TiffReader(Reader):
    suffix = ".tif"


class UniversalReader(Reader):
    suffix = ""


@caravel.task
def list_bands():
    return [getattr(Bands, name) for name in arrange(vars(Bands)) if name.isupper()]


@caravel.task
def calibrate(value):
    return Calibration().apply_steps(value)


@caravel.task
def select_reader(path):
    if not path:
        return UniversalReader.__name__
    classes = {cls.__name__: cls for cls in Reader.__subclasses__()}
    return next(name for name in arrange(classes) if path.endswith(classes[name].suffix))


if __name__ == "__main__":
    nodes = [list_bands.bind(), calibrate.bind(10), select_reader.bind("scene.tif")]
    with start_value_cluster() as cluster, cluster.connect() as client:
        got = client.submit(nodes).result(TIMEOUT_S)
    print("run_sequential:", caravel.run_sequential(nodes))
    exit_with_verdict([list_bands(), calibrate(10), select_reader("scene.tif")], got)
