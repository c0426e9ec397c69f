"""A Dask task's warnings are lines of its log, which the store adds to the run's result."""

import contextlib
import json
import re
from collections.abc import Iterable
from typing import Annotated

import msgspec

from caravel.protocol.dask_limits import MAX_FORWARDED_WARNING_COUNT

_LINE_PREFIX = "Task warning: "
_LINE_PATTERN = re.compile(_LINE_PREFIX + "(.+)")


class TaskWarning(msgspec.Struct, frozen=True):
    message: str
    categories: tuple[str, ...]  # Its class and that one's bases.
    file_name: str
    line_number: Annotated[int, msgspec.Meta(ge=-1, lt=1 << 31)]  # The `int` of C.

    def format_line(self) -> str:
        return _LINE_PREFIX + json.dumps(msgspec.structs.asdict(self))


def get_warning_class_name(cls: type[Warning]) -> str:
    return f"{cls.__module__}:{cls.__qualname__}"


def find_warning_lines(log_texts: Iterable[str]) -> list[str]:
    lines = {line: None for text in log_texts for line in _LINE_PATTERN.findall(text)}
    return list(lines)[:MAX_FORWARDED_WARNING_COUNT]


def parse_warnings(lines: Iterable[str]) -> list[TaskWarning]:
    task_warnings = []
    for line in lines:
        # A task can print anything, and the log limits can truncate a line.
        with contextlib.suppress(ValueError, msgspec.ValidationError, RecursionError):
            task_warnings.append(msgspec.convert(json.loads(line), TaskWarning))
    return task_warnings
