"""Replaces the numbers of some globals in a pickle, as a parameter sweep needs at each `bind`.

A number has no entry in a pickle's memo, so another number changes no other byte but the size of
its frame. See journal/short-task-cost.md.
"""

import pickle
import re
import struct
from collections.abc import Mapping, Sequence

from caravel.serialization.modules.stored_environment import GlobalName

# A pickler starts another frame at 64 KiB, and that position would move.
MAX_TEMPLATE_SIZE = 60_000

_FIRST_PLACEHOLDER = 0x1F8E_1D9C_1B9A_1998_1796_1594_1392_0000
_HEADER = struct.Struct("<3sQ")
_HEADER_OPCODES = pickle.PROTO + bytes([5]) + pickle.FRAME


def encode_number(value: object) -> bytes:
    """Protocol 3 has the opcodes for numbers that protocol 5 has, and no frames."""
    return pickle.dumps(value, 3)[2:-1]


def build_placeholders(names: Sequence[GlobalName]) -> dict[GlobalName, int]:
    return {name: _FIRST_PLACEHOLDER + index for index, name in enumerate(names)}


class PickleTemplate:
    def __init__(self, data: bytes, placeholders: Mapping[GlobalName, int]) -> None:
        """`data` is a pickle in which the globals have the values of `placeholders`."""
        names = {encode_number(value): name for name, value in placeholders.items()}
        parts = re.split(b"(%s)" % b"|".join(map(re.escape, names)), data[_HEADER.size :])
        self._parts = parts
        self._part_names = [names[part] for part in parts[1::2]]

    def build_pickle(self, encoded_numbers: Mapping[GlobalName, bytes]) -> bytes:
        parts = self._parts.copy()
        parts[1::2] = map(encoded_numbers.__getitem__, self._part_names)
        frame = b"".join(parts)
        return _HEADER.pack(_HEADER_OPCODES, len(frame)) + frame
