"""What a recomputation needs, besides its task, to give the committed output.

The remainder of an output with an unverified type is all of it but the buffers of its arrays.
"""

from caravel.protocol.limits import KIB, MAX_INLINE_OUTPUT_SIZE, MIB
from caravel.protocol.structs import FrozenRecord, Record

# 0 is the format of 0.5.0 and earlier. 1 keeps overlapping views, and omits caches and null slots.
OUTPUT_FORMAT_VERSION = 1

# These limit a compressed remainder. An output whose remainder is larger is stored whole.
MAX_REMAINDER_SIZE = 256 * KIB
MAX_REMAINDER_BASE_SIZE = 8 * KIB  # The spec of each task of its function has a copy.
MAX_TOTAL_REMAINDER_SIZE = 24 * MIB  # Per run. Beyond it, only the next size is accepted.
MIN_REMAINDER_SIZE_LIMIT = MAX_INLINE_OUTPUT_SIZE
MAX_TYPE_NAME_LENGTH = 100


class Remainder(Record):
    data: bytes  # Compressed.
    base_digest: bytes = b""  # Of the remainder whose content is the compression dictionary.


class ItemReaders(FrozenRecord, frozen=True):
    """Tasks take items of an output, so it is serialized in parts if it can be."""

    item_count: int  # Of those that they take, rounded up. A far longer output stays whole.
    are_all_readers: bool  # Otherwise one whose items share an object stays whole.


class CommittedForm(Record):
    format_version: int
    value_digest: bytes = b""  # See `TaskOutput`.
    remainder: Remainder | None = None
    item_readers: ItemReaders | None = None  # Set if the output is in parts.
