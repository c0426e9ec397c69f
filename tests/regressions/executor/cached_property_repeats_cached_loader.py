# known-issue: N603
# marks: slow
"""A cached loader runs for each task if its result holds settings with a cached `Path` property.

The control's property returns a string.
"""

import functools
import pathlib

from _support import IS_CONTROL, exit_with_verdict, start_value_client

import caravel


class Settings:
    @functools.cached_property
    def model_path(self):
        return "weights.bin" if IS_CONTROL else pathlib.Path("weights.bin")


SETTINGS = Settings()


class Model:
    def __init__(self, settings):
        self.settings = settings
        self.name = str(settings.model_path)


@functools.cache
def load_model():
    with open("loads.txt", "a") as file:
        file.write("x")
    return Model(SETTINGS)


def predict_tile(index):
    return load_model().name, index


with start_value_client() as client:
    client.submit(caravel.task(predict_tile).map(range(20))).result(timeout=120)
    load_count = len(pathlib.Path("loads.txt").read_text())
exit_with_verdict(1, load_count)
