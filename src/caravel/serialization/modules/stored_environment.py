"""The stored form of what an executor is bound to: local modules and the client's context."""

import importlib.util
import os
import sys
import zlib

import msgspec

from caravel.protocol.errors import IncompatibleVersionError
from caravel.protocol.structs import Record
from caravel.serialization.context.record import ClientContext
from caravel.serialization.modules.value_merge import ModuleObjects

# The format version, then the bytecode version.
_HEADER = b"\x02" + importlib.util.MAGIC_NUMBER
_VERSION_1_HEADER = b"\x01" + importlib.util.MAGIC_NUMBER


class ShippedModule(Record):
    """Paths are the client's, in its file system encoding."""

    file_path: bytes | None  # None for a namespace package.
    search_paths: list[bytes] | None  # None unless this is a package.
    compressed_bytecode: bytes
    compressed_source: bytes


class PackageData(Record):
    directory: bytes
    files: dict[bytes, bytes] | None  # By relative path. None if they are too large to travel.


class Version1Spec(Record):
    """Releases before 0.3.0 stored one set of values for the whole run."""

    modules: dict[str, tuple[str | None, list[str] | None, bytes, bytes]]
    class_definitions: bytes
    variables: dict[str, str]
    module_values: dict[str, bytes] = {}  # By module name, a serialized dict of globals.
    module_objects: ModuleObjects | None = None
    is_stateless: bool = False
    deleted_names: dict[str, list[str]] = {}  # By module name.


class EnvironmentSpec(Record):
    context: ClientContext = ClientContext()
    modules: dict[str, ShippedModule] = {}
    # Names in the import statements of shipped code. Some may be functions, or be missing.
    preloaded_modules: tuple[str, ...] = ()
    search_paths: list[bytes] = []  # The local entries of the client's `sys.path`.
    package_data: list[PackageData] = []
    distributions: list[dict[str, str]] = []  # The metadata files of each local distribution.
    version_1: Version1Spec | None = None  # Set by `decode_environment`, and never stored.
    computes_call_keys: bool = False  # Returned graphs may reuse the outputs of an earlier run.


initializing_module_names: set[str] = set()
"""The shipped modules whose top-level code this executor is running."""

_decode_spec = msgspec.msgpack.Decoder(EnvironmentSpec).decode


def serialize_environment(spec: EnvironmentSpec) -> bytes:
    return _HEADER + msgspec.msgpack.encode(spec)


def decode_environment(data: bytes | memoryview) -> EnvironmentSpec:
    header, content = bytes(data[: len(_HEADER)]), memoryview(data)[len(_HEADER) :]
    if header == _VERSION_1_HEADER:
        return _convert_version_1(msgspec.msgpack.decode(content, type=Version1Spec))
    if header != _HEADER:
        raise IncompatibleVersionError(
            f"environment_header={header.hex()} differs from {_HEADER.hex()}; "
            f"use the workers' versions of Caravel and Python ({sys.version.split()[0]})"
        )
    return _decode_spec(content)


def _convert_version_1(spec: Version1Spec) -> EnvironmentSpec:
    modules = {
        name: ShippedModule(
            None if file_path is None else os.fsencode(file_path),
            None if search_paths is None else list(map(os.fsencode, search_paths)),
            zlib.compress(bytecode, level=0),
            source or zlib.compress(b""),
        )
        for name, (file_path, search_paths, bytecode, source) in spec.modules.items()
    }
    variables = tuple(
        (os.fsencode(name), os.fsencode(item)) for name, item in spec.variables.items()
    )
    return EnvironmentSpec(ClientContext(variables=variables), modules, version_1=spec)
