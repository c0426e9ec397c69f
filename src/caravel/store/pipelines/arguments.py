"""Turns a submission's JSON arguments into those of a pipeline's task."""

import datetime
import hashlib
import json
import pickle
from typing import Any, NoReturn

from caravel.protocol.errors import InvalidArgumentError
from caravel.protocol.pipeline_messages import (
    MAX_PIPELINE_ARGUMENTS_SIZE,
    PipelineDefinition,
)
from caravel.protocol.schedules import parse_time_zone

SCHEDULED_TIME_PARAMETER = "scheduled_time"

# Of `serialization.arguments.decoder` and `serialization.values`, which a store does not import.
_DIRECT_FORMAT = 1
_PICKLE_FORMAT = b"\x02"
_PICKLE_PROTOCOL = 5
_MAX_LISTED_NAME_COUNT = 10


def parse_arguments(pipeline_name: str, text: str) -> tuple[dict[str, Any], bytes]:
    """Return the arguments, and a fingerprint that is the same for all versions of the pipeline."""
    if (size := len(text)) > MAX_PIPELINE_ARGUMENTS_SIZE:
        raise InvalidArgumentError(
            f"arguments has {size=} as JSON, over {MAX_PIPELINE_ARGUMENTS_SIZE}; pass a file's path"
        )
    try:
        arguments = json.loads(text, parse_constant=_refuse_constant)
        canonical_text = json.dumps([pipeline_name, arguments], sort_keys=True)
    except (ValueError, RecursionError) as error:
        raise InvalidArgumentError(f"arguments is not valid JSON: {error}") from None
    if not isinstance(arguments, dict):
        raise InvalidArgumentError(f"{arguments=!r:.80} must be a dict")
    return arguments, hashlib.sha256(canonical_text.encode()).digest()


def _refuse_constant(text: str) -> NoReturn:
    raise ValueError(f"{text} is not a JSON number")


def check_argument_names(definition: PipelineDefinition, names: set[str]) -> None:
    signature = definition.signature
    missing_names = set(signature.required_parameters) - names - {SCHEDULED_TIME_PARAMETER}
    unknown_names = set() if signature.accepts_any_name else names - set(signature.parameters)
    problems = [
        f"{description} {sorted(items)[:_MAX_LISTED_NAME_COUNT]!r:.400}"
        for description, items in (
            ("has no parameters", unknown_names),
            ("requires the arguments", missing_names),
        )
        if items
    ]
    if problems:
        raise InvalidArgumentError(
            f"pipeline={definition.name!r} {', and '.join(problems)}; its parameters are "
            f"{list(signature.parameters)!r:.1000}"
        )


def encode_arguments(
    definition: PipelineDefinition, arguments: dict[str, Any], time: float, is_scheduled: bool
) -> bytes:
    """`time` is the scheduled time, or else that of the submission."""
    check_argument_names(definition, set(arguments))
    name, signature = SCHEDULED_TIME_PARAMETER, definition.signature
    if name in signature.parameters:
        zone = parse_time_zone(definition.time_zone)
        if name in arguments:
            arguments = arguments | {name: _parse_time(arguments[name], zone)}
        elif is_scheduled or name in signature.required_parameters:
            arguments = arguments | {name: datetime.datetime.fromtimestamp(time, zone)}
    try:
        expressions = [
            (_PICKLE_FORMAT + pickle.dumps(value, _PICKLE_PROTOCOL),)
            if isinstance(value, list | dict | datetime.datetime)
            else value
            for value in arguments.values()
        ]
    except RecursionError:
        raise InvalidArgumentError("arguments is nested too deeply") from None
    return pickle.dumps((_DIRECT_FORMAT, expressions, tuple(arguments)), _PICKLE_PROTOCOL)


def _parse_time(value: Any, zone: datetime.tzinfo) -> datetime.datetime:
    try:
        time = datetime.datetime.fromisoformat(value)
        return time.astimezone(zone) if time.tzinfo else time.replace(tzinfo=zone)
    except (TypeError, ValueError, OverflowError):
        raise InvalidArgumentError(
            f"{SCHEDULED_TIME_PARAMETER}={value!r:.80} must be an ISO 8601 time, such as "
            "'2027-03-01T06:30:00Z'"
        ) from None
