"""The data channel. A reader sends messages, and its source answers each request in order.

An answer consists of frames: a kind, a body size and the body. It has `DATA` frames up to the
object's size, or ends with `MISSING`, `REDIRECT` or `ABORTED`.
"""

import struct

from caravel.protocol.identifiers import WorkerId
from caravel.protocol.limits import MAX_HEAP_OBJECT_SIZE
from caravel.protocol.structs import Message
from caravel.worker.data.objects import ObjectKey

DATA_CHANNEL = "data"

FRAME_HEADER = struct.Struct("!BI")
DATA = 0
MISSING = 1
REDIRECT = 2  # The body is the ID of the worker to ask instead.
ABORTED = 3  # The relay lost its own source.
KEEPALIVE = 4  # The source is waiting for its own source or its disk.
MAX_REDIRECT_BODY_SIZE = 1024

KEEPALIVE_INTERVAL_S = 0.4
SILENCE_TIMEOUT_S = 1.5


class FetchRequest(Message):
    key: ObjectKey
    reader: WorkerId
    failed_sources: list[WorkerId]  # No redirect may name one of these.
    allows_redirect: bool
    max_wait_s: float  # For a relay's own fetch to receive its first byte.


class Acknowledge(Message):
    """Follows each answer that carried bytes of a bulk object. The source may reuse its extent."""


ReaderMessage = FetchRequest | Acknowledge


def is_bulk_size(size: int) -> bool:
    return size > MAX_HEAP_OBJECT_SIZE


def encode_frame(kind: int, body: bytes | memoryview = b"") -> bytes:
    return FRAME_HEADER.pack(kind, len(body)) + body
