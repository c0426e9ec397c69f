"""The stored form of a function and its state."""

import msgspec

from caravel.protocol.identifiers import BlobId
from caravel.protocol.structs import Record
from caravel.serialization.randomness.item_generators import ItemKey

# Releases before 0.3.0 stored a serialized value, whose first byte is a small number.
_HEADER = b"F\x01"


class StoredFunction(Record):
    module_names: list[str]  # The local modules that it uses.
    pickle: bytes  # Of `StateCollector.build_payload`.
    # Its out-of-band buffers. A tuple is an index into `literal_blob_ids`, a start and a stop.
    buffers: list[bytes | tuple[int, int, int]]
    literal_blob_ids: list[BlobId]  # The last literals of each task that calls the function.
    # The random generators of which other tasks have a copy: in arguments, and in the payload.
    shared_generator_keys: list[int] | None = None  # None if there are none of either kind.
    shared_generator_indices: list[int] = []
    # Installed submodules to import, such as "numpy.random". The pickle omits them, so that it
    # does not change once the client has imported one lazily.
    submodule_names: list[str] = []
    source_names: list[str] = []  # Only 0.3.0 wrote these, and nothing reads them.
    unimported_names: list[str] = []  # Local modules that only a call would import.
    # Each is an index into the payload's instances, and one into its `memory_guards.list_views`.
    guarded_regions: list[tuple[int, int]] = []
    # For the function of `node[key]`: for each output with several item tasks, their keys.
    item_keys: list[list[ItemKey]] = []
    # The globals that a call reads, and that a setup function with `in_client=False` assigns.
    deferred_keys: list[tuple[str, str]] = []


_decode_function = msgspec.msgpack.Decoder(StoredFunction).decode


def encode_function(function: StoredFunction) -> bytes:
    return _HEADER + msgspec.msgpack.encode(function)


def decode_function(data: bytes) -> StoredFunction | None:
    """Return None if `data` is a serialized value."""
    return _decode_function(memoryview(data)[len(_HEADER) :]) if data.startswith(_HEADER) else None
