"""The stored form of a run's modules, classes and environment variables."""

import importlib.machinery
import importlib.util
import sys

import msgspec

from caravel.protocol.errors import IncompatibleVersionError
from caravel.protocol.structs import Record
from caravel.serialization.modules.value_merge import ModuleObjects

# The format version, then the bytecode version.
_HEADER = b"\x01" + importlib.util.MAGIC_NUMBER


class ShippedModule(Record):
    """Paths are the client's, so data files beside a module open on a shared file system."""

    file_path: str | None  # None for a namespace package.
    search_paths: list[str] | None  # None unless this is a package.
    bytecode: bytes
    compressed_source: bytes


class EnvironmentSpec(Record):
    modules: dict[str, ShippedModule]
    class_definitions: bytes
    variables: dict[str, str]
    # By module name, the serialized dict of the client's plain globals.
    module_values: dict[str, bytes] = msgspec.field(default_factory=dict)
    module_objects: ModuleObjects | None = None
    is_stateless: bool = False  # If so, executors need not check the modules for changes.
    deleted_names: dict[str, list[str]] = msgspec.field(default_factory=dict)  # By module name.


initializing_module_names: set[str] = set()
"""The shipped modules whose top-level code this executor is running."""

_decode_spec = msgspec.msgpack.Decoder(EnvironmentSpec).decode


def serialize_environment(spec: EnvironmentSpec) -> bytes:
    return _HEADER + msgspec.msgpack.encode(spec)


def decode_environment(data: bytes) -> EnvironmentSpec:
    if not data.startswith(_HEADER):
        raise IncompatibleVersionError(
            f"environment_header={data[: len(_HEADER)].hex()} differs from {_HEADER.hex()}; "
            f"use the workers' versions of Caravel and Python ({sys.version.split()[0]})"
        )
    return _decode_spec(data[len(_HEADER) :])
