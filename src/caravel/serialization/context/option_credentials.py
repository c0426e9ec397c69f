"""Finds the credentials that libraries copy from the environment into their options."""

import json
import os
import re
from collections.abc import Collection
from typing import Any

from caravel.serialization.context.observed_environ import get_process_variables

_CREDENTIAL_NAME = re.compile(
    r"(?:^|[._-])(?:(?:api|access|account)?key|token|secret|pass(?:word|wd|phrase)|pwd|bearer"
    r"|auth(?:orization)?|cookies?|headers|credentials?|connection_string)(?:$|[._-])",
    re.IGNORECASE,
)


def is_private_option(option_name: str, value: object, private_names: Collection[bytes]) -> bool:
    """Return whether a library took `value` from one of the variables `private_names`.

    `option_name` is the library's module and the option's keys, joined by dots.
    """
    if isinstance(value, bool) or not isinstance(value, str | int | float):
        return False
    key = option_name.rpartition(".")[2]
    if os.fsencode(key) in private_names and os.environ.get(key) == value:  # As rasterio does.
        return True
    # Dask, fsspec and Zarr parse the variables that start with their names, some of them as JSON.
    prefix = option_name.partition(".")[0].upper() + "_"
    return bool(_CREDENTIAL_NAME.search(option_name)) and any(
        name.startswith(prefix)
        and os.fsencode(name) in private_names
        and (str(value) in text or json.dumps(value) in text)
        for name, text in get_process_variables().items()
    )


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
        elif _CREDENTIAL_NAME.search(name):
            merged_options.setdefault(key, value)
    return merged_options
