"""Each adapter keeps the interface, and the core names no library but NumPy."""

import ast
import importlib.util
import json
import re
import subprocess
import sys
from pathlib import Path

import pytest

import caravel
from caravel.serialization.adapters import registry
from tests.unit import adapter_samples

SOURCE_DIRECTORY = Path(caravel.__file__).parent
PACKAGE_NAMES = sorted(registry.ADAPTER_MODULES.keys() - registry.ALIASES.keys())
# The names of adapters, except those that are ordinary words, and other names of their libraries.
LIBRARY_NAMES = {*registry.ADAPTER_MODULES, "arrow", "gdal", "cupy", "tensorflow", "ipython"}
LIBRARY_NAMES -= {"_wrappers", "distributed", "rich", "tables"}
LIBRARY_NAME = re.compile(rf"(?<![a-z])({'|'.join(LIBRARY_NAMES)})(?![a-z])", re.I)
# IPython runs the user's program, as the interpreter's own prompt does. Stored options name the
# module of the inline backend.
ALLOWED_NAMES = {
    "graph/autoreload.py": {"ipython"},
    "graph/listed_calls.py": {"ipython"},
    "serialization/context/executed_code.py": {"ipython"},
    "serialization/context/imported_modules.py": {"ipython"},
    "serialization/context/inline_backend.py": {"matplotlib"},
    "serialization/task_state/global_reader.py": {"ipython"},
}


def run_sample(package_name):
    command = [sys.executable, "-P", adapter_samples.__file__, package_name]
    process = subprocess.run(command, capture_output=True, text=True)
    assert process.returncode == 0, process.stderr
    return json.loads(process.stdout)


@pytest.mark.parametrize("package_name", PACKAGE_NAMES)
def test_adapter(package_name):
    """It loads lazily, values survive with equal bytes in two processes, and options transfer."""
    adapter = registry.get_adapter(package_name)
    names = [name for name in registry.OPTION_MODULE_NAMES if name.split(".")[0] == package_name]
    assert list(adapter.options) == names
    settings = {name for owner, name in registry.SETTINGS.values() if owner == package_name}
    assert adapter.settings.keys() == settings
    assert all(registry.get_adapter(name) is adapter for name in adapter.resource_types)
    assert (adapter.generators is not None) == (package_name == registry.SEEDED_MODULE_NAME)
    re.compile(adapter.listed_calls)
    has_sample = package_name in adapter_samples.SAMPLES
    assert has_sample or not (adapter.options or adapter.stable_reducers)
    if has_sample and importlib.util.find_spec(package_name) is None:
        pytest.skip(f"{package_name} is not installed")
    if digest := run_sample(package_name):
        assert run_sample(package_name) == digest


def test_each_adapter_is_registered():
    paths = Path(registry.__file__).parent.glob("*.py")
    names = {path.stem for path in paths if "\nADAPTER = " in path.read_text()}
    assert names == {name.rpartition(".")[2] for name in registry.ADAPTER_MODULES.values()}


def iterate_code_texts(tree):
    """Yield the identifiers and strings of `tree`, but not its docstrings."""
    docstrings = {node.value for node in ast.walk(tree) if isinstance(node, ast.Expr)}
    for node in ast.walk(tree):
        for _, value in () if node in docstrings else ast.iter_fields(node):
            if isinstance(value, str | bytes):
                yield str(value).replace("caravel.graph.dask_adapter", "")


def test_core_names_no_library_but_numpy():
    actual = {}
    for package_name in "executor", "graph", "serialization":
        for path in (SOURCE_DIRECTORY / package_name).rglob("*.py"):
            if path.parent.name not in ("adapters", "dask_adapter"):
                text = " ".join(iterate_code_texts(ast.parse(path.read_text())))
                if names := {name.lower() for name in LIBRARY_NAME.findall(text)}:
                    actual[path.relative_to(SOURCE_DIRECTORY).as_posix()] = names
    assert actual == ALLOWED_NAMES
