"""Times building and submitting a graph whose function reads several kinds of state.

The sweep and the path list have a sixth of the tasks.

Usage: python -m benchmarks.graph_building
"""

import dataclasses
import importlib
import statistics
import sys
import tempfile
import time
from pathlib import Path

import caravel

SETTINGS_SOURCE = """
import dataclasses, enum, logging, pathlib
import numpy as np

class Mode(enum.Enum):
    SLOW, FAST = 1, 2

@dataclasses.dataclass
class Config:
    root: pathlib.Path = pathlib.Path("/data")
    mode: Mode = Mode.FAST
    gains: dict = dataclasses.field(default_factory=lambda: {f"B{i}": 1.0 for i in range(12)})

logger = logging.getLogger(__name__)
CONFIG, SCALE = Config(), 1
ELEVATION = np.ones(30_000_000 // 8)
NAMES = {f"tile-{index}": index for index in range(100_000)}
"""
TASKS_SOURCE = """
import graph_settings as settings
def return_value(value): return value
def get_length(value): return len(value)
def read_settings(value):
    settings.logger.debug("tile %s", value)
    return value * settings.SCALE * settings.CONFIG.gains["B4"]
def read_array(value): return read_settings(value) * settings.ELEVATION[value]
def read_dict(value): return read_settings(value) * len(settings.NAMES)
"""


@dataclasses.dataclass
class Workloads:
    settings: object
    tasks: object

    def build_plain(self, count):
        return list(map(caravel.task(self.tasks.return_value).bind, range(count)))

    def build_with_settings(self, count):
        return list(map(caravel.task(self.tasks.read_settings).bind, range(count)))

    def build_with_30_mb_array(self, count):
        return list(map(caravel.task(self.tasks.read_array).bind, range(count)))

    def build_with_large_dict(self, count):
        return list(map(caravel.task(self.tasks.read_dict).bind, range(count)))

    def build_sweep(self, count):
        read_settings = caravel.task(self.tasks.read_settings)
        return [read_settings.bind(1) for self.settings.SCALE in range(count // 6)]

    def build_with_path_list(self, count):
        paths = [Path(f"{index}.tif") for index in range(count // 6)]
        get_length = caravel.task(self.tasks.get_length)
        return [get_length.bind({"paths": paths, "index": index}) for index in range(len(paths))]


def measure_workload(client, build_nodes, count):
    """Return the median milliseconds of building, and of building and submitting."""
    samples = []
    deadline = time.perf_counter() + 2
    while len(samples) < 3 or (len(samples) < 15 and time.perf_counter() < deadline):
        start = time.perf_counter()
        nodes = build_nodes(count)
        build_s = time.perf_counter() - start
        run = client.submit(nodes)
        samples.append((build_s, time.perf_counter() - start))
        assert run.wait(120) == "completed"
        del nodes
    return [1000 * statistics.median(column) for column in zip(*samples, strict=True)]


def main():
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, "graph_settings.py").write_text(SETTINGS_SOURCE)
        Path(directory, "graph_tasks.py").write_text(TASKS_SOURCE)
        sys.path.append(directory)
        workloads = Workloads(*map(importlib.import_module, ["graph_settings", "graph_tasks"]))
        with caravel.LocalCluster(workers=2, slots=2) as cluster, cluster.connect() as client:
            for name in [name for name in vars(Workloads) if name.startswith("build_")]:
                texts = [
                    "{:.1f} / {:.1f} ms".format(
                        *measure_workload(client, getattr(workloads, name), count)
                    )
                    for count in (30, 6000)
                ]
                print(f"{name}: count=30 {texts[0]}, count=6000 {texts[1]}", flush=True)


if __name__ == "__main__":
    main()
