"""Finds the credentials that libraries copy from the environment into their options."""

import os
import re
import sys
from collections.abc import Collection, Iterator
from typing import Any

from caravel.serialization.adapters.registry import get_adapter
from caravel.serialization.context.observed_environ import get_process_variables

CREDENTIAL_NAME = re.compile(
    r"(?:^|[._-])(?:(?:api|access|account)?key|token|secret|pass(?:word|wd|phrase)|pwd|bearer"
    r"|auth(?:orization)?|cookies?|headers|credentials?|connection_string)(?:$|[._-])",
    re.IGNORECASE,
)


def is_private_option(option_name: str, value: object, private_names: Collection[bytes]) -> bool:
    """Return whether a library took `value` from one of the variables `private_names`.

    `option_name` is the library's module and the option's keys, joined by dots.
    """
    key = option_name.rpartition(".")[2]
    if isinstance(value, str) and os.fsencode(key) in private_names:  # As rasterio copies them.
        return os.environ.get(key) == value
    if key == "AWS_SESSION_TOKEN" and b"AWS_SECURITY_TOKEN" in private_names:  # Its former name.
        variables = get_process_variables()
        return variables.get(key) != value == variables.get("AWS_SECURITY_TOKEN")
    if type(value) in (dict, bool) or not CREDENTIAL_NAME.search(option_name):
        return False
    for module_name, access in get_adapter(option_name).options.items():
        if (parse_variables := access.parse_variables) and option_name.startswith(
            f"{module_name}."
        ):
            break
    else:
        return False
    variables = {
        name: text
        for name, text in get_process_variables().items()
        if os.fsencode(name) in private_names
    }
    options = parse_variables(sys.modules[module_name], variables)
    return any(
        _normalize_name(name) == _normalize_name(option_name) and repr(item) == repr(value)
        for name, item in iterate_options(options, module_name)
    )


def iterate_options(value: Any, name: str) -> Iterator[tuple[str, Any]]:
    return ((".".join(map(str, path)), item) for path, item in iterate_paths(value, (name,)))


def iterate_paths(value: Any, path: tuple[Any, ...]) -> Iterator[tuple[tuple[Any, ...], Any]]:
    if type(value) is not dict:
        yield path, value
        return
    for key, item in value.items():
        yield from iterate_paths(item, (*path, key))


def _normalize_name(name: str) -> str:
    """Dask takes a hyphen and an underscore as equal."""
    return name.replace("-", "_")


def add_credentials(
    options: dict[str, Any], variable_options: dict[str, Any], parent_name: str = ""
) -> dict[str, Any]:
    """Return `options` with those credentials of `variable_options` that it lacks."""
    merged_options = dict(options)
    for key, value in variable_options.items():
        name = f"{parent_name}.{key}"
        if type(value) is dict and type(own_items := options.get(key, {})) is dict:
            if items := add_credentials(own_items, value, name):
                merged_options[key] = items
        elif CREDENTIAL_NAME.search(name):
            merged_options.setdefault(key, value)
    return merged_options
