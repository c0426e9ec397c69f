"""Stores the items of a large collection as columns, without a Python call for each item.

Pickles refer to the `load_*` functions by name, so they are part of the stored format.
"""

import copyreg
import datetime
import itertools
import marshal
import operator
import pickle
import sys
from collections.abc import Callable, Iterable, Sequence
from typing import Any

from caravel.protocol.limits import KIB
from caravel.protocol.stored_names import keep_stored_names
from caravel.serialization.pickling.nan_objects import NanTable
from caravel.serialization.pickling.pickler import PICKLE_PROTOCOL

MIN_COLUMN_LENGTH = 64
MIN_OUT_OF_BAND_SIZE = 4 * KIB
NUMBER_TYPES = frozenset({type(None), bool, int, float})
# The last version that records neither object identity nor interning.
MARSHAL_VERSION = 2

# Equal strings are shared within a column only, and equal tuples not at all. These bound the cost.
_MAX_STRING_LENGTH = 256
_MAX_REPEATED_TUPLE_LENGTH = 4
_MAX_EXPANSION = 64
_MAX_DEPTH = 6
_MAX_TYPE_COUNT = 8
_MAX_FIELD_COUNT = 32


class Reduction:
    """Loads as the object that `reduction` describes."""

    __slots__ = ("reduction",)

    def __init__(self, *reduction: Any) -> None:
        self.reduction = reduction


class SharedContainerError(Exception):
    """A list or dict that is stored as part of a column occurs elsewhere in the value too."""


class ColumnEncoder:
    """Every choice depends only on values and on which mutable objects they share."""

    def __init__(self, flattens_mutable_items: bool, nans: NanTable, keeps_tuples: bool) -> None:
        """With `keeps_tuples`, a tuple that a column repeats loads as one object."""
        self._keeps_tuples = keeps_tuples
        self._nans = nans
        self._flattened_types = (tuple, list, dict) if flattens_mutable_items else (tuple,)
        self.flattened_ids: set[int] = set()
        self.pickled_ids: set[int] = set()  # Of the other lists and dicts, which the pickler adds.
        self._retained_items: list[object] = []  # So that no `id` is reused.

    def encode_column(self, items: Sequence[Any], depth: int = 0, expansion: int = 1) -> object:
        """Return an object that loads as an iterable of `items`.

        `expansion` is the number of `items` for each tuple that they come from.
        """
        if len(items) < MIN_COLUMN_LENGTH or depth > _MAX_DEPTH:
            return _encode_objects(items)
        item_types = set(map(type, items))
        if item_types <= NUMBER_TYPES:
            column = _encode_plain_items(items)
            return self._nans.link_column(column, items) if float in item_types else column
        if item_types <= {str, type(None)} or item_types <= {bytes, type(None)}:
            return _encode_strings(items)
        if len(item_types) > _MAX_TYPE_COUNT:
            return _encode_objects(items)
        if len(item_types) > 1:
            return self._encode_by_type(items, depth, expansion)
        (item_type,) = item_types
        if item_type in self._flattened_types:
            return self._encode_containers(items, item_type, depth, expansion)
        if item_type.__bases__ == (tuple,) and self._are_plain_named_tuples(items, item_type):
            rows = self._encode_containers(list(map(tuple, items)), tuple, depth, expansion)
            return Reduction(itertools.starmap, (item_type, rows))
        if item_type is datetime.date:
            return Reduction(load_dates, (_encode_plain_items([*map(item_type.toordinal, items)]),))
        if item_type is datetime.datetime and _are_naive(items):
            return Reduction(load_datetimes, (_encode_strings([*map(item_type.isoformat, items)]),))
        numpy = sys.modules.get("numpy")
        is_scalar = (
            numpy and item_type.__module__ == "numpy" and issubclass(item_type, numpy.generic)
        )
        if numpy and is_scalar and items[0].dtype.kind in "biufc":
            return Reduction(load_scalars, (item_type, numpy.array(items, item_type)))
        return _encode_objects(items)

    def _are_plain_named_tuples(self, items: Sequence[Any], cls: Any) -> bool:
        """Return whether `cls(*item)` does what the load of each item's own pickle does."""
        if "_fields" not in vars(cls) or type(cls) is not type or cls in copyreg.dispatch_table:
            return False
        if any(
            name in vars(cls) for name in ("__init__", "__iter__", "__reduce__", "__reduce_ex__")
        ):
            return False
        for item in items:
            constructor, arguments, state, *_ = item.__reduce_ex__(PICKLE_PROTOCOL)
            is_plain = constructor is copyreg.__newobj__ and state is None  # type: ignore[attr-defined]
            if not (is_plain and list(map(id, arguments[1:])) == list(map(id, item))):
                return False
        return True

    def _encode_by_type(self, items: Sequence[Any], depth: int, expansion: int) -> object:
        type_codes = {cls: code for code, cls in enumerate(dict.fromkeys(map(type, items)))}
        codes = bytes(map(type_codes.__getitem__, map(type, items)))
        columns = []
        for code in type_codes.values():
            mask = codes.translate(bytes(code) + b"\1" + bytes(255 - code))
            columns.append(self.encode_column([*itertools.compress(items, mask)], depth, expansion))
        return Reduction(load_interleaved, (codes, *columns))

    def _encode_containers(
        self, items: Sequence[Any], item_type: type, depth: int, expansion: int
    ) -> object:
        lengths = list(map(len, items))
        max_length = max(lengths)
        if item_type is tuple:
            expansion *= max_length
            if self._keeps_tuples and len(set(map(id, items))) < len(items):
                return _encode_objects(items)
            if expansion > _MAX_EXPANSION or (
                expansion > _MAX_REPEATED_TUPLE_LENGTH and _has_many_repetitions(items)
            ):
                return _encode_objects(items)
        else:
            item_ids = set(map(id, items))
            if len(item_ids) < len(items) or not item_ids.isdisjoint(self.pickled_ids):
                return _encode_objects(items)
            if not item_ids.isdisjoint(self.flattened_ids):
                raise SharedContainerError
            self.flattened_ids |= item_ids
            self._retained_items.append(items)
            expansion = 1
        is_uniform = 0 < max_length <= _MAX_FIELD_COUNT and lengths.count(max_length) == len(items)

        def encode_rows(rows: Iterable[Iterable[Any]]) -> Reduction:
            cells = list(itertools.chain.from_iterable(rows))
            if not is_uniform:
                column = self.encode_column(cells, depth + 1, expansion)
                return Reduction(load_rows, (_encode_plain_items(lengths), column))
            fields = (cells[index::max_length] for index in range(max_length))
            return Reduction(
                zip, tuple(self.encode_column(field, depth + 1, expansion) for field in fields)
            )

        if item_type is dict:
            return Reduction(load_dicts, (encode_rows(items), encode_rows(map(dict.values, items))))
        rows = encode_rows(items)
        return rows if item_type is tuple else Reduction(map, (list, rows))


def _are_naive(times: Sequence[datetime.datetime]) -> bool:
    return not any(any(map(operator.attrgetter(name), times)) for name in ("tzinfo", "fold"))


def _wrap_bytes(data: bytes) -> object:
    return data if len(data) < MIN_OUT_OF_BAND_SIZE else pickle.PickleBuffer(data)


def _encode_objects(items: Sequence[Any]) -> Reduction:
    return Reduction(list, (), None, iter(items))


def _encode_plain_items(items: Sequence[Any]) -> Reduction:
    return Reduction(pickle.loads, (_wrap_bytes(pickle.dumps(items, PICKLE_PROTOCOL)),))


def _encode_strings(items: Any) -> Reduction:
    if max(map(len, filter(None, items)), default=0) > _MAX_STRING_LENGTH:
        return _encode_objects(items)
    sample = _sample_items(items)
    if len(set(sample)) == len(sample):
        return Reduction(marshal.loads, (_wrap_bytes(marshal.dumps(items, MARSHAL_VERSION)),))
    representatives: dict[object, object] = {}
    return _encode_plain_items(list(map(representatives.setdefault, items, items)))


def _sample_items(items: Sequence[Any]) -> Sequence[Any]:
    return items[:: len(items) // MIN_COLUMN_LENGTH]


def _has_many_repetitions(rows: Sequence[tuple[Any, ...]]) -> bool:
    sample = _sample_items(rows)
    return len({_describe_value(row, 2) for row in sample}) * 2 < len(sample)


def _describe_value(value: Any, max_depth: int) -> object:
    if type(value) is tuple and max_depth:
        return tuple(_describe_value(item, max_depth - 1) for item in value[:_MAX_FIELD_COUNT])
    if isinstance(value, float):
        return float.hex(value)  # A set would compare NaNs by identity.
    return value if type(value) in (int, str, bytes) else None


def load_scalars(scalar_type: type, array: Any) -> Any:
    """The array's dtype does not tell `longlong` from `int64`."""
    return array.view(scalar_type)


def load_dates(ordinals: Iterable[int]) -> Iterable[datetime.date]:
    return map(datetime.date.fromordinal, ordinals)


def load_datetimes(texts: Iterable[str]) -> Iterable[datetime.datetime]:
    return map(datetime.datetime.fromisoformat, texts)


def load_interleaved(codes: bytes, *columns: Iterable[Any]) -> Iterable[Any]:
    return map(next, map(list(map(iter, columns)).__getitem__, codes))


def load_rows(lengths: Iterable[int], cells: Iterable[Any]) -> Iterable[tuple[Any, ...]]:
    return map(tuple, map(itertools.islice, itertools.repeat(iter(cells)), lengths))


def load_dicts(key_rows: Iterable[Any], value_rows: Iterable[Any]) -> Iterable[Any]:
    build_dict: Callable[[Any], Any] = dict
    return map(build_dict, map(zip, key_rows, value_rows))


def load_dict_items(target: dict[Any, Any], columns: tuple[Iterable[Any], Iterable[Any]]) -> None:
    target.update(zip(*columns, strict=True))


keep_stored_names(__name__)
