"""Validation of the arguments that are sent to the store."""

import contextlib
import dataclasses
import math
from collections.abc import Callable, Mapping, Sequence
from datetime import datetime
from typing import Any, Protocol, TypedDict

from caravel.protocol.errors import InvalidArgumentError
from caravel.protocol.identifiers import RunId, parse_run_id
from caravel.protocol.limits import MAX_NAME_LENGTH, MAX_PRIORITY
from caravel.protocol.package_locks import parse_requirements
from caravel.protocol.resources import parse_pool_name
from caravel.protocol.structs import convert_to_exact_str

SUBMIT_TIMEOUT_S = 60.0


class RunHandle(Protocol):
    """A `Run` or an `AsyncRun`."""

    id: RunId


class SubmitKeywords(TypedDict, total=False):
    """The keyword arguments of `Client.submit`, for its overloads."""

    name: str | None
    priority: int
    idempotency_key: str | None
    timeout: float | None
    environment_variables: Mapping[str, str] | None
    finish_branches: bool
    user: str | None
    pool: str | None
    shared: bool
    reuse: RunHandle | str | None
    requirements: Sequence[str] | None
    speculative: bool


@dataclasses.dataclass(slots=True)
class SubmitOptions:
    name: str | None = None
    priority: int = 0
    idempotency_key: str | None = None
    timeout: float | None = SUBMIT_TIMEOUT_S
    finish_branches: bool = False
    user: str | None = None
    pool: str | None = None
    shared: bool = False
    reuse: RunHandle | str | None = None  # Validation replaces a run with its ID.
    requirements: Sequence[str] | None = None
    speculative: bool = False
    graph_fingerprint: bytes = dataclasses.field(default=b"", init=False)
    _keyed_outputs: object = dataclasses.field(default=None, init=False)

    def __post_init__(self) -> None:
        self.name = validate_text("name", self.name)
        self.user = validate_text("user", self.user)
        self.idempotency_key = validate_idempotency_key(self.idempotency_key)
        self.pool = parse_pool_name(self.pool)
        self.requirements = parse_requirements(self.requirements)
        validate_integer("priority", self.priority, -MAX_PRIORITY, MAX_PRIORITY)
        if type(self.shared) is not bool:  # The string "false" must not publish a run.
            raise InvalidArgumentError(f"shared={self.shared!r:.80} must be True or False")
        if type(speculative := self.speculative) is not bool:
            raise InvalidArgumentError(f"{speculative=!r:.80} must be True or False")
        if self.reuse is not None:
            if not isinstance(run_id := getattr(self.reuse, "id", self.reuse), str):
                raise InvalidArgumentError(f"reuse={self.reuse!r:.80} must be a run or a run ID")
            self.reuse = parse_run_id(run_id)

    def bind_key(self, get_outputs: Callable[[], object]) -> None:
        """Bind the idempotency key, if there is one, to the graph of `get_outputs()`."""
        if self.idempotency_key is not None:
            from caravel.graph.fingerprint import compute_graph_fingerprint

            self._keyed_outputs = get_outputs()
            self.graph_fingerprint = compute_graph_fingerprint(self._keyed_outputs)

    def matches_earlier_fingerprint(self, fingerprint: bytes) -> bool:
        from caravel.graph.fingerprint import matches_earlier_fingerprint

        return matches_earlier_fingerprint(self._keyed_outputs, fingerprint)


def split_options(options: dict[str, Any]) -> tuple[SubmitOptions, dict[str, Any]]:
    """Separate the options of the run from those of the compiler."""
    names = {field.name for field in dataclasses.fields(SubmitOptions) if field.init}
    run_options = {name: value for name, value in options.items() if name in names}
    compile_options = {name: value for name, value in options.items() if name not in names}
    if "task_timeout" in compile_options:
        compile_options["timeout"] = compile_options.pop("task_timeout")
    return SubmitOptions(**run_options), compile_options


def validate_text(parameter_name: str, value: object) -> str | None:
    """Return `value` as a type that a message can hold."""
    if value is None:
        return None
    if not isinstance(value, str) or len(value) > MAX_NAME_LENGTH:
        raise InvalidArgumentError(
            f"{parameter_name}={value!r:.80} must be a str of at most {MAX_NAME_LENGTH} characters"
        )
    try:
        value.encode()
    except UnicodeEncodeError:
        raise InvalidArgumentError(f"{parameter_name}={value!r:.80} is not valid Unicode") from None
    return convert_to_exact_str(value)


def validate_idempotency_key(value: object) -> str | None:
    if (key := validate_text("idempotency_key", value)) == "":
        raise InvalidArgumentError("idempotency_key='' is empty; pass None for no key")
    return key


def parse_time(parameter_name: str, value: object, default: float) -> float:
    """Return the Unix time of a number or a `datetime`, or `default` for None."""
    if value is None:
        return default
    with contextlib.suppress(OverflowError, ValueError):  # It is outside the platform's range.
        if isinstance(value, datetime):
            return value.timestamp()
        if isinstance(value, int | float) and not isinstance(value, bool) and not math.isnan(value):
            return float(value)
    raise InvalidArgumentError(
        f"{parameter_name}={value!r:.80} must be a datetime of the years 2 to 9998, or a Unix "
        "time in seconds"
    )


def validate_integer(parameter_name: str, value: object, minimum: int, maximum: int) -> None:
    if type(value) is not int or not minimum <= value <= maximum:
        raise InvalidArgumentError(
            f"{parameter_name}={value!r:.80} must be an int from {minimum} to {maximum}"
        )
