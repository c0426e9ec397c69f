"""`caravel submit` runs the file as it is now, with arguments of the annotated types."""

import datetime
import fractions
import os
import sys
from pathlib import Path

import numpy as np
import pytest

import caravel
from caravel.cli.pipeline_file import build_pipeline_outputs

HEADER = """
import datetime, enum, functools, os, typing
import numpy as np
from pathlib import Path
from typing import Annotated, Literal, Optional

if typing.TYPE_CHECKING:
    import package_of_the_type_checker
    from fractions import Fraction

    Month = enum.IntEnum("Month", {"MAY": 5})

class Band(enum.IntEnum):
    RED = 4
"""


@pytest.fixture
def build_outputs(tmp_path, monkeypatch):
    monkeypatch.setattr(sys, "path", list(sys.path))
    monkeypatch.setattr(sys, "dont_write_bytecode", False)

    def build_outputs(source, *arguments):
        path = tmp_path / "pipeline.py"
        path.write_text(source)
        os.utime(path, (1, 1))
        return build_pipeline_outputs(f"{path}:build", arguments)

    return build_outputs


def test_edit_with_equal_size_and_modification_time_takes_effect(build_outputs):
    assert [build_outputs(f"def build(): return {value}") for value in (1, 2)] == [1, 2]


@pytest.mark.parametrize("first_line", ["", "from __future__ import annotations"])
@pytest.mark.parametrize(
    ("parameter", "text", "expected"),
    [
        (": int", "03", 3),
        (": Optional[int]", "3", 3),
        (": Optional[bool]", "false", False),
        (": None | float", ".5", 0.5),
        (": int | float", "1.5", 1.5),
        (": Annotated[int, 'pixels']", "4", 4),
        (": Literal[10, 20]", "20", 20),
        (": Optional[Path]", "a", Path("a")),
        (": Path | str", "a", "a"),
        (": datetime.date", "2020-01-02", datetime.date(2020, 1, 2)),
        (": datetime.datetime", "2020-01-02", datetime.datetime(2020, 1, 2)),
        (": Band", "RED", 4),
        (": Band", "4", 4),
        (": typing.NewType('Zoom', int)", "3", 3),
        (": typing.NewType('Scene', str)", "3", "3"),
        (": typing.Any", "3", "3"),
        (": typing.Sequence[str]", "3", "3"),
        (": 'Fraction'", "1/3", fractions.Fraction(1, 3)),
        (": 'int | Month'", "MAY", 5),
        (": os.PathLike[str]", "a", Path("a")),
        ("=np.float64(1)", "2.5", np.float64(2.5)),
        ("=np.int32(1)", "2", np.int32(2)),
        ("=np.True_", "false", np.False_),
        ("=None", "1", "1"),
        ("=Path()", "a", Path("a")),
    ],
)
def test_argument_has_the_annotated_type(build_outputs, first_line, parameter, text, expected):
    source = f"{first_line}{HEADER}\ndef build(value{parameter}): return value"
    value = build_outputs(source, text)
    assert value == expected
    assert isinstance(value, type(expected))


def test_path_annotation_needs_no_import_at_run_time(build_outputs):
    assert build_outputs("def build(*paths: 'Path'): return paths", "a") == (Path("a"),)


@pytest.mark.parametrize("annotation", ["Optional[bool]", "Literal[10]", "datetime.date", "Band"])
def test_invalid_argument_names_its_parameter(build_outputs, annotation):
    with pytest.raises(caravel.InvalidArgumentError, match="value='01/02' is not a valid"):
        build_outputs(f"{HEADER}\ndef build(value: {annotation}): pass", "01/02")


@pytest.mark.parametrize(
    "definition",
    [
        "build = functools.partial(identity, scale=2)",
        "build = functools.partial(functools.cache(identity), scale=2)",
        "class Builder:\n def __call__(self, band: Band): return band\nbuild = Builder()",
        "class build:\n def __new__(cls, band: Band): return band",
    ],
)
def test_annotation_resolves_for_any_callable(build_outputs, definition):
    source = f"from __future__ import annotations{HEADER}"
    source += f"def identity(band: Band, scale: int): return band\n{definition}"
    assert build_outputs(source, "RED").name == "RED"


@pytest.mark.parametrize(
    "annotation", ["'Undefined'", "'int | Undefined'", "list[int]", "typing.Sequence[int]"]
)
def test_argument_that_cannot_be_converted_is_refused(build_outputs, annotation):
    with pytest.raises(caravel.InvalidArgumentError, match=r"value.*annotate .* with `str`"):
        build_outputs(f"{HEADER}\ndef build(value: {annotation}): pass", "1")


def test_exit_in_the_file_is_an_error(build_outputs):
    with pytest.raises(caravel.GraphError, match="SystemExit: 0"):
        build_outputs("raise SystemExit(0)")
