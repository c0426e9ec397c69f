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
_MISSING = object()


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
    sources, kept_options = [options, *_list_source_options(cls, options)], dict(options)
    omitted_paths: list[tuple[Any, ...]] = []
    for key, value in config.apply_config(cls, {}).items():
        # fsspec passes the configured object itself. An equal one is the program's own argument.
        paths = [
            path
            for path, item in _iterate_paths(value, (key,))
            if ("".join(f".{x}" for x in path), item) in credentials
            and any(_get_option(source, path) is item for source in sources)
        ]
        if paths and options.get(key) == value:
            del kept_options[key]
            continue
        for path in paths:  # The program has merged the configured dict with items of its own.
            kept_options = _replace_option(kept_options, path, _MISSING)
            omitted_paths.append(path)
    if omitted_paths:
        return create_file_system, (cls, arguments, kept_options, omitted_paths), *reduction[2:]
    if len(kept_options) == len(options):
        return NotImplemented
    return reduction[0], (cls, arguments, kept_options), *reduction[2:]


def create_file_system(
    cls: Any, arguments: Any, options: dict[str, Any], omitted_paths: list[tuple[Any, ...]]
) -> Any:
    """fsspec does not merge its configuration into a dict that is passed."""
    configured_options = sys.modules["fsspec.config"].apply_config(cls, {})
    for path in omitted_paths:
        options = _replace_option(options, path, _get_option(configured_options, path))
    return cls(*arguments, **options)


def _get_option(options: Any, path: tuple[Any, ...]) -> Any:
    for key in path:
        options = options.get(key, _MISSING) if type(options) is dict else _MISSING
    return options


def _replace_option(options: dict[str, Any], path: tuple[Any, ...], value: Any) -> dict[str, Any]:
    """Return a copy of `options`. A `value` of `_MISSING` removes the option."""
    if len(path) > 1:
        value = _replace_option(options[path[0]], path[1:], value)
    return {key: item for key, item in (options | {path[0]: value}).items() if item is not _MISSING}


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
    return ((".".join(map(str, path)), item) for path, item in _iterate_paths(value, (name,)))


def _iterate_paths(value: Any, path: tuple[Any, ...]) -> Iterator[tuple[tuple[Any, ...], Any]]:
    if type(value) is not dict:
        yield path, value
        return
    for key, item in value.items():
        yield from _iterate_paths(item, (*path, key))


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
