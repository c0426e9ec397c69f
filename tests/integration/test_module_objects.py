"""Tasks see the client's changes to the objects of local modules, or the submission is refused."""

import pytest

from tests.integration.test_shipped_code import run_script

SETTINGS = """
import dataclasses, enum, os, threading
from os import environ
import numpy as np

class Mode(enum.Enum):
    SLOW, FAST = 1, 2

@dataclasses.dataclass
class Config:
    threshold: int = 1
    def fit(self, values):
        self.threshold = max(values)

class Limits:
    SIZE = 1

MISSING = object()
CONFIG = Config()
HOST_CONFIG = Config(len(os.sep))
PRESETS = {"small": Config(2), "large": Config(3), "none": MISSING}
ACTIVE = PRESETS["small"]
KERNEL = np.zeros(3)
MODE = Mode.SLOW
TABLE = []
HANDLERS = {"pid": lambda: PID}
PID = os.getpid()
LOCK = threading.Lock()
GENERATOR = np.random.default_rng()

def register(function):
    HANDLERS[function.__name__] = function

def scale(value):
    return value

def read_settings(config=CONFIG, kernel=KERNEL, default=MISSING):
    with LOCK:
        return repr([
            config, CONFIG, HOST_CONFIG, PRESETS["small"], ACTIVE, ACTIVE is PRESETS["large"],
            kernel, KERNEL, MODE, len(TABLE), Limits.SIZE, scale(1), PRESETS["none"] is default,
            {name: handler() for name, handler in HANDLERS.items()},
        ])

def read_process_state():
    return GENERATOR.random(), environ.get("CLIENT_SECRET")
"""
CHANGES = [
    "settings.CONFIG.threshold = 5",
    "settings.CONFIG.fit([6, 7])",
    "settings.KERNEL[1] = 2",
    "settings.MODE = settings.Mode.FAST",
    "settings.Limits.SIZE = 8",
    "settings.ACTIVE = settings.PRESETS['large']",
    "settings.scale = lambda value: 2 * value",
    "settings.CONFIG = settings.Config(9)",
    "settings.KERNEL = settings.np.ones(100_000)",
    "settings.TABLE = list(range(5000))",
    "settings.HOST_CONFIG.fit([4])",
    "settings.register(importlib.import_module('plugin').get_name)",
]
MODULES = {"settings.py": SETTINGS, "plugin.py": "def get_name(): return 'plugin'"}
PROLOGUE = """
import settings
results = set()
def compare_results():
    node = caravel.task(settings.read_settings).bind()
    result = client.submit(node).result(timeout=120)
    assert result == caravel.run_sequential(node) == settings.read_settings(), result
    results.add(result)
compare_results()
"""


def test_result_equals_the_direct_call_after_each_change(cluster, tmp_path):
    steps = [f"exec({change!r})\ncompare_results()\n" for change in CHANGES]
    source = PROLOGUE + "".join(steps) + "print(len(results))"
    assert run_script(cluster, tmp_path, source, MODULES) == str(len(CHANGES) + 1)


def test_single_task_draws_from_the_generator_of_the_client(cluster, tmp_path):
    source = """
        import os, settings
        os.environ["CLIENT_SECRET"] = "secret"
        settings.GENERATOR.shuffle([1, 2])
        node = caravel.task(settings.read_process_state).bind()
        print(client.submit(node).result(timeout=120) == settings.read_process_state())
    """
    assert run_script(cluster, tmp_path, source, MODULES) == "True"


def test_workers_do_not_import_a_module_that_only_the_client_uses(cluster, tmp_path):
    source = """
        import tasks
        tasks.plot_result()
        tasks.CONFIG.threshold = 5
        print(client.submit(caravel.task(tasks.get_threshold).bind()).result(timeout=120))
    """
    modules = {
        "settings.py": SETTINGS,
        "tasks.py": "from settings import CONFIG\ndef get_threshold(): return CONFIG.threshold\n"
        "def plot_result(): import plotting",
        "plotting.py": "from __main__ import client\nCONFIG = bytearray()",
    }
    assert run_script(cluster, tmp_path, source, modules) == "5"


PER_PROCESS_SETTINGS = """
import os, threading

class Model:
    def __init__(self):
        self.lock, self.weight = threading.Lock(), 1
    def fit(self, weight):
        self.weight = weight

MODEL = Model()
LEVEL = int(os.environ.get("LEVEL", 1))
OPTION = 1
PLUGINS = []

def train_model(): MODEL.fit(2)
def set_level():
    global LEVEL
    LEVEL = 2
def configure_module(): set_level()
"""
SETTINGS_READER = """
import settings
settings.PLUGINS.append("tasks")
def read_settings():
    return settings.MODEL.weight, settings.LEVEL, hasattr(settings, "OPTION"), settings.PLUGINS
"""


@pytest.mark.parametrize(
    ("statement", "helper_source"),
    [
        ("import helper", "settings.LEVEL = 2"),
        ("import helper; helper.run()", "def run(): setattr(settings, 'LEVEL', 2)"),
        ("import helper; helper.run()", "def run(): settings.train_model()"),
        ("import helper", "settings.PLUGINS.append('helper')"),
        ("_ih = ['def run(): settings.LEVEL = 2', 'run()']; exec(_ih[0]); exec(_ih[1])", ""),
        ("settings.configure_module()", ""),
        ("settings.MODEL.fit(2)", ""),
        ("settings.PLUGINS.append('script')", ""),
        ("del settings.OPTION", ""),
    ],
)
def test_tasks_see_a_change_to_a_per_process_name(cluster, tmp_path, statement, helper_source):
    source = f"""
        import settings, tasks
        original = repr(tasks.read_settings())
        {statement}
        result = client.submit(caravel.task(tasks.read_settings).bind()).result(timeout=120)
        assert original != repr(result) == repr(tasks.read_settings()), result
    """
    modules = {"settings.py": PER_PROCESS_SETTINGS, "tasks.py": SETTINGS_READER}
    modules["helper.py"] = f"import settings\n{helper_source}"
    run_script(cluster, tmp_path, source, modules)


def test_changed_object_is_sent_with_its_generator_but_a_draw_is_refused(cluster, tmp_path):
    source = """
        import settings
        settings.train_model()
        read_weight = caravel.task(lambda: settings.MODEL["weight"])
        print(client.submit([read_weight.bind(), read_weight.bind()]).result(timeout=120))
        draw_number = caravel.task(lambda: settings.MODEL["generator"].random())
        (run := client.submit([draw_number.bind(), draw_number.bind()])).wait()
        print(run.get_info().failure.failure.type_name)
    """
    settings = (
        "import collections, random\nMODEL = collections.UserDict()\n"
        "def train_model(): MODEL.__init__(weight=2, generator=random.Random(0))"
    )
    output = run_script(cluster, tmp_path, source, {"settings.py": settings})
    assert output.startswith("[2, 2]") and output.endswith("SharedGeneratorError")
