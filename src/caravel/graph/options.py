"""Validated options of tasks and runs."""

import dataclasses
import math
import numbers
import sys
from collections.abc import Mapping
from typing import Any, Self, TypedDict

from caravel.protocol.errors import GraphError, InvalidArgumentError
from caravel.protocol.limits import (
    MAX_NAME_LENGTH,
    MAX_RETRY_COUNT,
    MAX_TASK_COUNT,
    MAX_TASK_CPU_COUNT,
    MAX_TASK_MEMORY_SIZE,
    MAX_TASK_RETRY_DELAY_S,
)
from caravel.protocol.resources import Resources, parse_byte_size, parse_pool_name, parse_resources
from caravel.protocol.structs import convert_to_exact_str


class TaskOptionOverrides(TypedDict, total=False):
    retries: int
    timeout: float | None
    checkpoint: bool
    name: str | None
    cpus: int
    memory: float | str | None
    retry_delay: float | None
    max_concurrency: int | None
    pool: str | None
    resources: Mapping[str, int] | None
    allow_failure: bool
    speculative: bool | None
    preemptible: bool


@dataclasses.dataclass(frozen=True, slots=True)
class TaskOptions:
    retries: int = 2
    timeout: float | None = None  # Seconds for each attempt.
    checkpoint: bool = False
    name: str | None = None  # None selects the function's name.
    cpus: int = 1
    memory: float | str | None = None  # Bytes, or a size such as "8GiB".
    retry_delay: float | None = None  # Seconds before the first retry.
    max_concurrency: int | None = None
    pool: str | None = None  # None selects the run's.
    resources: Resources = ()
    allow_failure: bool = False
    preemptible: bool = True
    speculative: bool | None = None  # None selects the run's option.

    def __post_init__(self) -> None:
        retries, timeout, checkpoint, name = self.retries, self.timeout, self.checkpoint, self.name
        if type(retries) is not int or not 0 <= retries <= MAX_RETRY_COUNT:
            raise GraphError(f"{retries=} must be an int from 0 to {MAX_RETRY_COUNT}")
        is_number = isinstance(timeout, int | float) and not isinstance(timeout, bool)
        if timeout is not None and not (is_number and 0 < timeout <= sys.float_info.max):
            raise GraphError(f"{timeout=} must be a positive, finite number of seconds, or None")
        if type(checkpoint) is not bool:
            raise GraphError(f"{checkpoint=} must be True or False")
        if type(allow_failure := self.allow_failure) is not bool:
            raise GraphError(f"{allow_failure=!r:.80} must be True or False")
        if type(preemptible := self.preemptible) is not bool:
            raise GraphError(f"{preemptible=!r:.80} must be True or False")
        if not isinstance(speculative := self.speculative, bool | None):
            raise GraphError(f"{speculative=!r:.80} must be True, False or None")
        if name is not None and not (
            isinstance(name, str) and 0 < len(name) <= MAX_NAME_LENGTH and name.isprintable()
        ):
            raise GraphError(f"{name=!r:.80} must be 1 to {MAX_NAME_LENGTH} printable characters")
        if type(self.cpus) is not int or not 1 <= self.cpus <= MAX_TASK_CPU_COUNT:
            raise GraphError(
                f"cpus={self.cpus!r:.80} must be an int from 1 to {MAX_TASK_CPU_COUNT}"
            )
        self.parse_memory_size()
        retry_delay = self.retry_delay
        is_number = isinstance(retry_delay, numbers.Real) and not isinstance(retry_delay, bool)
        if retry_delay is not None and not (
            is_number and 0 <= retry_delay <= MAX_TASK_RETRY_DELAY_S
        ):
            raise GraphError(
                f"{retry_delay=!r:.80} must be 0 to {MAX_TASK_RETRY_DELAY_S} seconds, or None"
            )
        limit = self.max_concurrency
        if limit is not None and not (type(limit) is int and 1 <= limit <= MAX_TASK_COUNT):
            raise GraphError(
                f"max_concurrency={limit!r:.80} must be an int from 1 to {MAX_TASK_COUNT}, or None"
            )

    def parse_memory_size(self) -> int:
        memory = self.memory
        try:
            size = parse_byte_size(memory) if isinstance(memory, str) else memory
        except ValueError as error:
            raise GraphError(f"memory={error}") from None
        if size is None:
            return 0
        is_number = isinstance(size, numbers.Real) and not isinstance(size, bool)
        if not (is_number and 0 < size <= MAX_TASK_MEMORY_SIZE):
            raise GraphError(
                f"{memory=!r:.80} must be a size such as '8GiB', a number of bytes "
                f"from 1 to {MAX_TASK_MEMORY_SIZE}, or None"
            )
        return math.ceil(size)

    def apply_overrides(self, overrides: Mapping[str, Any]) -> Self:
        if unknown_names := overrides.keys() - OPTION_NAMES:
            raise GraphError(
                f"unknown task options {sorted(unknown_names)}; the options are {OPTION_NAMES}"
            )
        if not overrides:
            return self
        values = dict(overrides)
        try:
            if values.get("pool") is not None:
                values["pool"] = parse_pool_name(values["pool"])
            if "resources" in values:
                values["resources"] = parse_resources(values["resources"])
        except InvalidArgumentError as error:
            raise GraphError(str(error)) from None
        return dataclasses.replace(self, **values)


OPTION_NAMES = [field.name for field in dataclasses.fields(TaskOptions)]
DEFAULT_OPTIONS = TaskOptions()


def _set_options_state(options: TaskOptions, values: list[Any]) -> None:
    """A pickle from an earlier release lacks the later options."""
    defaults = dataclasses.astuple(DEFAULT_OPTIONS)[len(values) :]
    for name, value in zip(OPTION_NAMES, (*values, *defaults), strict=True):
        object.__setattr__(options, name, value)


# Before Python 3.11.4, `dataclass` replaces a method of this name in a frozen class with slots.
TaskOptions.__setstate__ = _set_options_state  # type: ignore[attr-defined]


def validate_environment_variables(variables: Mapping[str, str] | None) -> dict[str, str]:
    """Return `variables` sorted by name. Errors omit the values, which may be secrets."""
    if variables is None:
        return {}
    if not isinstance(variables, Mapping):
        raise GraphError(f"environment_variables must be a dict, not {type(variables).__name__}")
    for name, value in variables.items():
        if not _is_environment_text(name) or not name or "=" in name:
            raise GraphError(
                f"the environment variable name that starts with {str(name).partition('=')[0]!r} "
                "must be a non-empty str without '=' or NUL"
            )
        if not _is_environment_text(value):
            raise GraphError(f"environment variable {name!r} must be a str without NUL")
    return {
        convert_to_exact_str(name): convert_to_exact_str(value)
        for name, value in sorted(variables.items())
    }


def _is_environment_text(text: object) -> bool:
    try:
        return isinstance(text, str) and b"\0" not in text.encode()
    except UnicodeEncodeError:
        return False
