"""Hashes a pickle's instructions, without what differs between equal programs.

That is the file names and line numbers of code, the order of a set of scalars or short tuples
that are not all numbers, and which equal ones are one object. All other instructions count.
"""

import contextlib
import hashlib
import marshal
import pickletools
import re
import types
from collections.abc import Iterable

from caravel.serialization.adapters.names import remove_random_ids
from caravel.serialization.pickling.columns import MARSHAL_VERSION
from caravel.serialization.pickling.reducers import _create_code
from caravel.serialization.restricted.loader import load_restricted_value
from caravel.serialization.values import split_value

_CODE_PREFIX = re.compile(
    rb"\x02\x80.{1,64}?caravel\.serialization\.reducers.{1,8}_create_code", re.S
)
_OMITTED_OPCODES = frozenset({"FRAME", "PROTO"})
_CONSTANT_OPCODES = frozenset({"NONE", "NEWTRUE", "NEWFALSE"})
_TUPLE_LENGTHS = {"TUPLE1": 1, "TUPLE2": 2, "TUPLE3": 3}
_CODE_FIELDS = (
    *("co_code", "co_exceptiontable", "co_flags", "co_name", "co_qualname", "co_names"),
    *("co_argcount", "co_posonlyargcount", "co_kwonlyargcount"),
    *("co_varnames", "co_freevars", "co_cellvars"),
)

_Token = tuple[str, object]
_MARK: _Token = "MARK", None


class PickleHasher:
    def __init__(self) -> None:
        # The globals, attributes and imports of hashed code, and its label: `qualname:digest`.
        self.code_names: set[str] = set()
        self.strings: set[str] = set()

    def hash_value(self, data: bytes) -> bytes:
        """`data` is from `serialize_value`."""
        parts = split_value(data)
        if parts is None or b"_create_code" not in data:  # Without code, its bytes are canonical.
            return hashlib.sha256(data).digest()
        return self.hash_pickle(bytes(parts[0]), parts[1])

    def hash_pickle(self, data: bytes, buffers: Iterable[bytes | memoryview] = ()) -> bytes:
        content = self._list_tokens(data), list(map(self.hash_bytes, buffers))
        return hashlib.sha256(marshal.dumps(content, MARSHAL_VERSION)).digest()

    def _list_tokens(self, data: bytes) -> list[_Token]:
        tokens: list[_Token] = []
        memo: list[_Token] = []
        object_count = 0
        for opcode, argument, _ in pickletools.genops(data):
            name = opcode.name
            if name == "MEMOIZE":
                if tokens[-1][0] == "scalar":
                    memo.append(tokens[-1])
                    continue
                memo.append(("object", object_count := object_count + 1))
            elif name.endswith("BINGET"):
                tokens.append(memo[argument])  # type: ignore[index]
                continue
            elif name in ("ADDITEMS", "FROZENSET"):
                _sort_trailing_scalars(tokens)
            elif name in _OMITTED_OPCODES:
                continue
            elif name in _CONSTANT_OPCODES:
                name, argument = "scalar", (name,)
            elif length := _TUPLE_LENGTHS.get(name):
                if all(kind == "scalar" for kind, _ in tokens[-length:]):
                    name, argument = "scalar", [tokens.pop()[1] for _ in range(length)]
            elif type(argument) is bytes:
                name, argument = "scalar", self.hash_bytes(argument)
            elif type(argument) is str:
                name = "scalar"
                self.strings.add(argument)
            elif name.startswith(("BININT", "LONG", "BINFLOAT")):
                is_line_number = ("scalar", "__firstlineno__") in tokens[-2:]
                name, argument = "scalar", 0 if is_line_number else argument
            tokens.append((name, argument))
        return tokens

    def hash_bytes(self, data: bytes | memoryview) -> bytes:
        if _CODE_PREFIX.match(data):
            # With `reuse`, `data` may be another user's. Any literal may have that prefix too.
            with contextlib.suppress(Exception):
                code = load_restricted_value(data, (_create_code,))
                digest = hashlib.sha256(self._encode_constant(code)).digest()
                self.code_names.add(f"{code.co_qualname}:{digest.hex()}")
                return digest + b"code"
        return hashlib.sha256(remove_random_ids(data)).digest()

    def _encode_constant(self, value: object) -> bytes:
        content: object = value
        if isinstance(value, types.CodeType):
            self.code_names.update(value.co_names)
            content = (
                [getattr(value, name) for name in _CODE_FIELDS],
                self._encode_constant(value.co_consts),
            )
        elif isinstance(value, tuple):
            content = list(map(self._encode_constant, value))
        elif isinstance(value, frozenset):
            content = sorted(map(self._encode_constant, value))
        elif isinstance(value, slice):
            content = self._encode_constant((value.start, value.stop, value.step))
        elif isinstance(value, str):
            self.strings.add(value)
        return marshal.dumps((type(value).__name__, content), MARSHAL_VERSION)  # type: ignore[arg-type]


def _sort_trailing_scalars(tokens: list[_Token]) -> None:
    start = len(tokens)
    while tokens[start - 1][0] == "scalar":
        start -= 1
    if tokens[start - 1] == _MARK and not _is_numeric([item for _, item in tokens[start:]]):
        tokens[start:] = sorted(tokens[start:], key=ascii)


def _is_numeric(value: object) -> bool:
    """A task sees the order of a set of numbers, which is equal in each process."""
    if type(value) is list:
        return all(map(_is_numeric, value))
    return type(value) in (int, float) or value in (("NEWTRUE",), ("NEWFALSE",))
