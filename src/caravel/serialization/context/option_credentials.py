"""Finds the credentials that libraries copy from the environment into their options."""

import os
import pickle
import re
import sys
from collections.abc import Callable, Collection, Iterator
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
    key = option_name.rpartition(".")[2]
    if isinstance(value, str) and os.fsencode(key) in private_names:  # As rasterio copies them.
        return os.environ.get(key) == value
    if type(value) in (dict, bool) or not _CREDENTIAL_NAME.search(option_name):
        return False
    module_name = next((item for item in _PARSERS if option_name.startswith(f"{item}.")), None)
    if module_name is None:
        return False
    variables = {
        name: text
        for name, text in get_process_variables().items()
        if os.fsencode(name) in private_names
    }
    options = _PARSERS[module_name](sys.modules[module_name], variables)
    return any(
        _normalize_name(name) == _normalize_name(option_name) and repr(item) == repr(value)
        for name, item in _iterate_options(options, module_name)
    )


def parse_fsspec_variables(config: Any, variables: dict[str, str]) -> dict[str, Any]:
    options: dict[str, Any] = {}
    config.set_conf_env(options, variables)
    return options


def reduce_file_system(file_system: Any) -> Any:
    """Omit the credentials that fsspec took from variables. A load takes them from its options."""
    # An instance of `CachingFileSystem` raises AttributeError for this name.
    file_system_class: Any = type(file_system)
    reduction = file_system_class.__reduce_ex__(file_system, pickle.HIGHEST_PROTOCOL)
    if reduction[0] is not sys.modules["fsspec.spec"].make_instance or not reduction[1][2]:
        return NotImplemented
    cls, arguments, options = reduction[1]
    config = sys.modules["fsspec.config"]
    variable_options = parse_fsspec_variables(config, get_process_variables())
    items = _iterate_options(config.apply_config(cls, {}, variable_options), "")
    credentials = [item for item in items if _CREDENTIAL_NAME.search(item[0])]
    omitted_keys, sources = set(), [options, *_list_source_options(cls, options)]
    for key, value in config.apply_config(cls, {}).items():
        # fsspec passes the configured object itself. An equal one is the program's own argument.
        own_ids = {id(x) for item in sources for _, x in _iterate_options(item.get(key), key)}
        items = _iterate_options(value, f".{key}")
        if (
            any(id(x[1]) in own_ids and x in credentials for x in items)
            and options.get(key) == value
        ):
            omitted_keys.add(key)
    if not omitted_keys:
        return NotImplemented
    options = {key: value for key, value in options.items() if key not in omitted_keys}
    return reduction[0], (cls, arguments, options), *reduction[2:]


def _list_source_options(cls: Any, options: dict[str, Any]) -> list[dict[str, Any]]:
    """Zarr makes an asynchronous copy of a file system through JSON. fsspec caches the original."""
    if options.get("asynchronous") is not True:
        return []
    cached_options = (item.storage_options for item in list(cls._cache.values()))
    return [item for item in cached_options if repr(item | {"asynchronous": True}) == repr(options)]


# By the module in `OPTION_TABLE`: the options that the library derives from variables.
_PARSERS: dict[str, Callable[[Any, dict[str, str]], dict[str, Any]]] = {
    "dask": lambda dask, variables: dask.config.collect_env(variables),
    "fsspec.config": parse_fsspec_variables,
    "zarr.core.config": lambda _, variables: sys.modules["donfig.config_obj"].collect_env(
        "ZARR_", variables
    ),
}


def _iterate_options(value: Any, name: str) -> Iterator[tuple[str, Any]]:
    if type(value) is not dict:
        yield name, value
        return
    for key, item in value.items():
        yield from _iterate_options(item, f"{name}.{key}")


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
        elif _CREDENTIAL_NAME.search(name):
            merged_options.setdefault(key, value)
    return merged_options
