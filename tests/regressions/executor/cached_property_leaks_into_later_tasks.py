"""A task reads the value of a cached property that an earlier task computed from its own setting.

Each task sets `SETTINGS.region`, calls a cached loader that logs `SETTINGS.output_directory`, and
writes there. The loader's hit stores the first task's directory in each later task's `SETTINGS`, so
all regions overwrite one file. The control's loader does not read the property.
"""

import functools
import logging
import pathlib

from _support import IS_CONTROL, exit_with_verdict, start_value_client

import caravel


class Settings:
    region = None

    @functools.cached_property
    def output_directory(self):
        return pathlib.Path("maps", self.region)


class Model:
    def __init__(self, settings):
        self.settings = settings


SETTINGS = Settings()


@functools.cache
def load_model():
    if not IS_CONTROL:
        logging.getLogger("maps").debug("output_directory=%s", SETTINGS.output_directory)
    return Model(SETTINGS)


@caravel.task
def write_map(region):
    SETTINGS.region = region
    load_model()
    SETTINGS.output_directory.mkdir(parents=True, exist_ok=True)
    (SETTINGS.output_directory / "map.txt").write_text(region)


regions = ["east", "north", "south", "west"]
with start_value_client() as client:
    client.submit(write_map.map(regions)).result(timeout=120)
    got = {path.parent.name: path.read_text() for path in pathlib.Path("maps").glob("*/map.txt")}
exit_with_verdict({region: region for region in regions}, got)
