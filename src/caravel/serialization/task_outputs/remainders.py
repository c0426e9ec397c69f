"""The stored form of a remainder: the pickle of an output, and each buffer or its digest."""

import zlib

import msgspec

from caravel.protocol.identifiers import compute_digest
from caravel.protocol.output_forms import Remainder
from caravel.protocol.structs import Record

_COMPRESSION_LEVEL = 3


class RemainderContent(Record):
    pickle_data: bytes
    buffers: list[bytes | tuple[bytes]]  # A tuple has the digest of a buffer to recompute.


_decode_content = msgspec.msgpack.Decoder(RemainderContent).decode


def encode_remainder(content: RemainderContent, base: bytes) -> Remainder:
    """`base` is the `data` of an earlier remainder, or empty. What repeats it takes no space."""
    compressor = zlib.compressobj(_COMPRESSION_LEVEL, zdict=_decompress_base(base))
    data = compressor.compress(msgspec.msgpack.encode(content)) + compressor.flush()
    return Remainder(data, base and compute_digest(base))


def decode_remainder(remainder: Remainder, base: bytes) -> RemainderContent:
    decompressor = zlib.decompressobj(zdict=_decompress_base(base))
    return _decode_content(decompressor.decompress(remainder.data))


def _decompress_base(base: bytes) -> bytes:
    return base and zlib.decompress(base)
