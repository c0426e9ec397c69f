"""The stored form of what an executor is bound to: local modules and the client's context."""

import importlib.util
import os
import sys
import zlib

import msgspec

from caravel.protocol.errors import IncompatibleVersionError
from caravel.protocol.structs import Record
from caravel.serialization.context.record import ClientContext

ENVIRONMENT_VERSION = 3
# Raised by a release that corrects what tasks compute. `reuse` takes no output of another version.
SEMANTICS_VERSION = 2
# The format version, then the bytecode version.
_HEADER = bytes([ENVIRONMENT_VERSION]) + importlib.util.MAGIC_NUMBER

GlobalName = tuple[str, str]
"""The name of a module, and a name in it."""


class ShippedModule(Record):
    """Paths are the client's, in its file system encoding."""

    file_path: bytes | None  # None for a namespace package.
    search_paths: list[bytes] | None  # None unless this is a package.
    compressed_bytecode: bytes  # Empty from version 3 on, and no longer read.
    compressed_source: bytes


class PackageData(Record):
    directory: bytes
    files: dict[bytes, bytes] | None  # By relative path. None if they are too large to send.


class StoredSetup(Record):
    name: GlobalName
    function: bytes  # A `StoredFunction`.
    literals: list[bytes]
    module_names: list[str]  # The local modules that it imports, directly or not.
    # The globals that keep the executor's values, and whether each value can be pickled.
    assigned_names: list[tuple[GlobalName, bool]]
    # Those of them that are classes which it has defined, with their tokens and layouts.
    classes: list[tuple[GlobalName, str, str]] = []
    # It has `in_client=False`, and runs before the first task that reads one of `assigned_names`.
    is_deferred: bool = False


class Version1Path(Record):
    """A global of a module, or an attribute of one of its classes, functions or objects."""

    module_name: str
    owner_name: str | None
    name: str
    is_assigned: bool  # The client may have bound it to another object, and kept the original.


class Version1Objects(Record):
    paths: list[Version1Path]
    values: bytes  # One serialized list.
    module_names: list[str] = []  # Their imports mutate the objects, so they come first.


class Version1Spec(Record):
    """Releases before 0.3.0 stored one set of values for the whole run."""

    modules: dict[str, tuple[str | None, list[str] | None, bytes, bytes]]
    class_definitions: bytes
    variables: dict[str, str]
    module_values: dict[str, bytes] = {}  # By module name, a serialized dict of globals.
    module_objects: Version1Objects | None = None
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
    setups: list[StoredSetup] = []
    # Local modules that are not in `modules`. A worker that has their files must not import them.
    unsent_module_names: list[str] = []
    version: int = ENVIRONMENT_VERSION  # `decode_environment` takes it from the header.
    semantics_version: int = 0  # See `SEMANTICS_VERSION`.
    refuses_unsafe_copies: bool = False  # See `CopyPolicy`. False up to 0.5.0.
    output_format_version: int = 0  # A run keeps that of its client's release.


initializing_module_names: set[str] = set()
"""The modules whose top level or setup function this executor is running."""

_decode_spec = msgspec.msgpack.Decoder(EnvironmentSpec).decode


def serialize_environment(spec: EnvironmentSpec) -> bytes:
    return _HEADER + msgspec.msgpack.encode(spec)


def decode_environment(data: bytes | memoryview) -> EnvironmentSpec:
    header, content = bytes(data[: len(_HEADER)]), memoryview(data)[len(_HEADER) :]
    if header == b"\x01" + _HEADER[1:]:
        return _convert_version_1(msgspec.msgpack.decode(content, type=Version1Spec))
    if header not in (_HEADER, b"\x02" + _HEADER[1:]):
        raise IncompatibleVersionError(
            f"environment_header={header.hex()} differs from {_HEADER.hex()}; "
            f"use the workers' versions of Caravel and Python ({sys.version.split()[0]})"
        )
    return msgspec.structs.replace(_decode_spec(content), version=header[0])


def _convert_version_1(spec: Version1Spec) -> EnvironmentSpec:
    modules = {
        name: ShippedModule(
            None if file_path is None else os.fsencode(file_path),
            None if search_paths is None else list(map(os.fsencode, search_paths)),
            b"",
            source or zlib.compress(b""),
        )
        for name, (file_path, search_paths, _, source) in spec.modules.items()
    }
    variables = tuple(
        (os.fsencode(name), os.fsencode(item)) for name, item in spec.variables.items()
    )
    return EnvironmentSpec(ClientContext(variables=variables), modules, version_1=spec, version=1)
