"""fsspec: file systems and their credentials, files in memory, and unfinished uploads."""

import functools
import gc
import importlib
import pickle
import sys
import weakref
from typing import Any

from caravel.protocol.errors import GraphError
from caravel.protocol.stored_names import keep_stored_names
from caravel.serialization.adapters.interface import (
    LibraryAdapter,
    OptionAccess,
    Setting,
    WriterType,
    is_writing,
)
from caravel.serialization.context.credentials import (
    CREDENTIAL_NAME,
    add_credentials,
    iterate_options,
    iterate_paths,
)
from caravel.serialization.context.observed_environ import get_process_variables
from caravel.serialization.context.option_helpers import Options, replace_items
from caravel.serialization.modules.code_paths import ANY_ITEM

_MISSING = object()
_MEMORY_MODULE_NAME = "fsspec.implementations.memory"


def _reduce_memory_file_system(file_system: Any) -> Any:
    if getattr(file_system, "global_store", True):
        raise GraphError(
            "the files of a memory:// URL exist in one process only; use storage that the client "
            "and all workers share"
        )
    return NotImplemented


def _reduce_zip_file_system(file_system: Any) -> Any:
    if file_system.mode != "r":
        raise GraphError(
            "each task would reopen the writable ZIP file system, which truncates or corrupts it; "
            "open it with mode='r', or write to a directory and archive that"
        )
    return NotImplemented


def parse_fsspec_variables(config: Any, variables: dict[str, str]) -> dict[str, Any]:
    options: dict[str, Any] = {}
    config.set_conf_env(options, variables)
    return options


def _reduce_file_system(file_system: Any) -> Any:
    """Omit the credentials that fsspec took from variables. A load takes them from its options."""
    # An instance of `CachingFileSystem` raises AttributeError for this name.
    file_system_class: Any = type(file_system)
    if type(file_system_class).__module__ != "fsspec.spec":
        return NotImplemented
    reduction = file_system_class.__reduce_ex__(file_system, pickle.HIGHEST_PROTOCOL)
    if reduction[0] is not sys.modules["fsspec.spec"].make_instance or not reduction[1][2]:
        return NotImplemented
    cls, arguments, options = reduction[1]
    config = sys.modules["fsspec.config"]
    variable_options = parse_fsspec_variables(config, get_process_variables())
    items = iterate_options(config.apply_config(cls, {}, variable_options), "")
    credentials = [item for item in items if CREDENTIAL_NAME.search(item[0])]
    sources, kept_options = [options, *_list_source_options(cls, options)], dict(options)
    omitted_paths: list[tuple[Any, ...]] = []
    for key, value in config.apply_config(cls, {}).items():
        # fsspec passes the configured object itself. An equal one is the program's own argument.
        paths = [
            path
            for path, item in iterate_paths(value, (key,))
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


def _write_fsspec_config(config: Any, options: Options) -> None:
    """A credential that stayed on the client comes from the run's or the worker's variables."""
    variable_options = parse_fsspec_variables(config, get_process_variables())
    replace_items(config.conf, add_credentials(options, variable_options))


def _read_memory_files() -> dict[str, bytes]:
    module = sys.modules.get(_MEMORY_MODULE_NAME)
    files = module.MemoryFileSystem.store if module else {}
    return {path: file.getvalue() for path, file in files.items()}


def _write_memory_files(files: dict[str, bytes]) -> None:
    if files != _read_memory_files():
        file_system = importlib.import_module(_MEMORY_MODULE_NAME).MemoryFileSystem()
        file_system.store.clear()
        file_system.pipe(files)


class _RemoteWriters:
    """The files of fsspec's network file systems, which upload their buffer in `close`."""

    def __init__(self) -> None:
        self._files: weakref.WeakValueDictionary[int, Any] | None = None  # By `id`.

    def has_open_file(self) -> bool:
        if self._files is None:
            if not (cls := getattr(sys.modules.get("fsspec.spec"), "AbstractBufferedFile", None)):
                return False
            self._files = _track_instances(cls)
        return any(map(is_writing, list(self._files.values())))


def _track_instances(cls: Any) -> weakref.WeakValueDictionary[int, Any]:
    """A scan of the heap after each task would be too slow."""
    files = weakref.WeakValueDictionary(
        {id(item): item for item in gc.get_objects() if cls in type(item).__mro__}
    )
    initialize = cls.__init__

    @functools.wraps(initialize)
    def record_file(file: Any, *args: Any, **kwargs: Any) -> None:
        initialize(file, *args, **kwargs)
        files[id(file)] = file

    cls.__init__ = record_file
    return files


ADAPTER = LibraryAdapter(
    reducers={
        "MemoryFileSystem": _reduce_memory_file_system,
        "ZipFileSystem": _reduce_zip_file_system,
    },
    base_reducers={"AbstractFileSystem": _reduce_file_system},
    copy_conditions={"TqdmCallback": None},
    options={
        "fsspec.config": OptionAccess(
            lambda config: config.conf,
            _write_fsspec_config,
            default={},
            parse_variables=parse_fsspec_variables,
        )
    },
    option_objects=["fsspec.config:conf"],
    option_prefixes=("fsspec.config.",),
    registries={"register_implementation": [f"fsspec.registry:_registry.{ANY_ITEM}"]},
    settings={"memory_files": Setting(_read_memory_files, _write_memory_files)},
    listed_calls=r"(registry\.)?register_implementation|config\.\w+(\.\w+)?",
    writer_types=[
        WriterType("upload", "fsspec.spec", "AbstractBufferedFile", lambda file: file.writable()),
        WriterType(
            "upload", "fsspec.implementations.cached", "LocalTempFile", lambda file: not file.closed
        ),
    ],
    has_open_upload=_RemoteWriters().has_open_file,
)

keep_stored_names(__name__)
