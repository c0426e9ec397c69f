"""An unknown version of Python, cloudpickle or Dask is refused with a remedy."""

import ast
import subprocess
import sys
from pathlib import Path

import pytest

from caravel import IncompatibleVersionError
from caravel.graph.dask_adapter import version
from caravel.serialization.pickling import compatibility


@pytest.mark.parametrize(
    ("statement", "expected"),
    [
        ("sys.version += ' free-threading build'", "with the GIL; use a default build"),
        ("del cloudpickle.cloudpickle._dynamic_class_reduce", "lacks _dynamic_class_reduce; run"),
    ],
)
def test_import_of_the_picklers_is_refused(statement, expected):
    script = f"import cloudpickle, sys; {statement}; import caravel; caravel.task"
    process = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True)
    assert "IncompatibleVersionError" in process.stderr
    assert expected in process.stderr


def test_shifted_fields_are_refused(monkeypatch):
    assert compatibility.list_unknown_layouts() == []
    read_fields = compatibility._read_fields
    monkeypatch.setattr(
        compatibility, "_read_fields", lambda value, fields: read_fields(value, f"P{fields}")[1:]
    )
    with pytest.raises(
        IncompatibleVersionError, match=r"3\.\d+.* of dict, list, random.Random, set"
    ):
        compatibility.require_supported_python()


def test_dask_without_a_private_name_is_refused(monkeypatch):
    monkeypatch.delattr(pytest.importorskip("dask._task_spec"), "_execute_subgraph")
    with pytest.raises(IncompatibleVersionError, match=r"dask_version=.*_execute_subgraph; run"):
        version.require_supported_dask()


def test_each_private_import_from_dask_is_checked():
    imports = {
        (node.module, item.name)
        for path in Path(version.__file__).parent.glob("*.py")
        for node in ast.walk(ast.parse(path.read_text()))
        if isinstance(node, ast.ImportFrom) and node.module.startswith("dask")
        for item in node.names
        if "._" in f"{node.module}.{item.name}"
    }
    names = version.PRIVATE_NAMES.items()
    assert imports == {(module_name, name) for module_name, text in names for name in text.split()}
