"""The stored form of `Plan.metadata`."""

import msgspec

from caravel.protocol.structs import Record
from caravel.protocol.versions import remove_format_version

_FORMAT_VERSION = 1


class RunMetadata(Record):
    result_shape: bytes  # The submitted outputs, with a task index in place of each node.
    class_tokens: list[str]
    class_definitions: bytes
    compressed_task_keys: bytes | None
    local_class_names: list[str] = []  # Each is "module:qualified_name".
    constant_names: list[str] = []  # Each stands for one object in all outputs.
    constants_key: bytes = b""  # With it, the submitting client finds its own objects.
    # The globals of local modules that outputs may refer to: a module's name, and attributes.
    # None in a run of a release before 0.5.0.
    local_paths: list[tuple[str, tuple[str, ...]]] | None = None
    python_version: str = ""  # That of its bytecode, such as "3.11". Only replies have it.


def remove_code(metadata: RunMetadata) -> RunMetadata:
    """Return `metadata` without the owner's definitions, and the names of the owner's globals."""
    return RunMetadata(
        metadata.result_shape,
        metadata.class_tokens,
        b"",
        metadata.compressed_task_keys,
        metadata.local_class_names,
        local_paths=[],
        python_version=metadata.python_version,
    )


def add_python_version(metadata: bytes, python_version: str | None) -> bytes:
    """Return `metadata` unchanged if it is invalid, which only its reader reports."""
    try:
        decoded = decode_metadata(metadata)
    except Exception:
        return metadata
    decoded.python_version = python_version or ""
    return encode_metadata(decoded)


def encode_metadata(metadata: RunMetadata) -> bytes:
    return bytes([_FORMAT_VERSION]) + msgspec.msgpack.encode(metadata)


def decode_metadata(metadata: bytes) -> RunMetadata:
    data = remove_format_version(metadata, _FORMAT_VERSION, "the run's metadata")
    return msgspec.msgpack.decode(data, type=RunMetadata)
