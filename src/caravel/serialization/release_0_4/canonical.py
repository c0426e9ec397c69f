"""The picklers of Caravel 0.2, 0.3 and 0.4."""

import enum
import functools
import importlib
import marshal
import pickle
from collections.abc import Hashable, Iterator, Sequence
from typing import Any

from caravel.serialization.adapters.registry import get_adapter
from caravel.serialization.pickling import canonical, columns, set_order
from caravel.serialization.pickling.columns import (
    MARSHAL_VERSION,
    MIN_OUT_OF_BAND_SIZE,
    NUMBER_TYPES,
    SharedContainerError,
)
from caravel.serialization.pickling.nan_objects import NanTable
from caravel.serialization.pickling.stable_reducers import find_stable_reducer
from caravel.serialization.randomness.generators import SHARED_GENERATOR_KEY, reduce_generator
from caravel.serialization.release_0_4.pickler import CodePickler
from caravel.serialization.shared_state import shared_state
from caravel.serialization.user_classes.classes import loaded_class_digests, loaded_class_tokens


class _KeyPickler(set_order.KeyPickler, CodePickler):
    reducer_override = CodePickler.reducer_override


class _SetSorter(set_order.SetSorter):
    def create_pickler(self, depth: int) -> _KeyPickler:
        return _KeyPickler(self, depth)


class _UnlinkedNans(NanTable):
    def link_column(self, column: object, items: Sequence[Any]) -> object:
        return column


class _ColumnEncoder(columns.ColumnEncoder):
    def _are_plain_named_tuples(self, items: Sequence[Any], cls: Any) -> bool:
        names = vars(cls).keys()
        return "_fields" in names and names.isdisjoint({"__reduce__", "__reduce_ex__", "__iter__"})


class CanonicalPickler(canonical.CanonicalPickler, CodePickler):
    """The pickler of Caravel 0.2. All NaNs with equal bits are interchangeable in it."""

    marks_shared_state = False

    def __init__(self, *arguments: Any) -> None:
        super().__init__(None, *arguments)
        self.set_sorter = _SetSorter()

    def _reduce_array(self, value: Any) -> Any:
        return _import_arrays().reduce_array(value, _wrap_buffer, self.marks_shared_state)

    def _build_key(self, items: Any) -> Hashable:
        if NUMBER_TYPES.issuperset(map(type, items)):
            return marshal.dumps(items, MARSHAL_VERSION)
        return super()._build_key(items)

    def _build_item_key(self, item: Any) -> Hashable:
        if type(item) is float:
            return marshal.dumps(item, MARSHAL_VERSION)
        return super()._build_item_key(item)

    def _replace_numpy_immutable(self, value: Any, is_dtype: bool) -> object:
        arrays = _import_arrays()
        if is_dtype:
            code = arrays.get_dtype_code(value)
            return code and self._representatives.setdefault((canonical.DTYPE_KEY, code), value)
        reduction = arrays.reduce_scalar(value)
        return reduction and self._intern_reduction(*reduction)


class ValuePickler(CanonicalPickler, canonical.ValuePickler):
    marks_shared_state = True  # Caravel 0.3 committed bytes without the marks.

    def __init__(self, flattens_mutable_items: bool) -> None:
        super().__init__(flattens_mutable_items)
        self._encoder = _ColumnEncoder(flattens_mutable_items, _UnlinkedNans(False), False)

    def find_aliases(self) -> Any:
        """Return an `AliasTable` if the value must be pickled again with it."""
        if len(self.arrays) < 2 or self.aliases or not self.marks_shared_state:
            return None
        return _import_arrays().AliasTable(self.arrays, self.frame_objects) or None

    def persistent_id(self, value: Any) -> object:
        return None if type(value) is float else super().persistent_id(value)

    def reducer_override(self, value: Any) -> Any:
        cls: type = type(value)
        if cls is canonical.LargeCollection:
            return value.reduce_to_columns(self._encoder)
        reduction: Any = NotImplemented
        if cls.__name__ == "ndarray" and cls.__module__ == "numpy":
            self.arrays.append(value)
            reduction = (self.aliases and self.aliases.find_reduction(value)) or NotImplemented
        elif id(value) in shared_state.generators and self.marks_shared_state:
            reduction = reduce_generator(value, SHARED_GENERATOR_KEY)
        elif reducer := find_stable_reducer(cls, is_release_0_4=True):
            reduction = reducer(value)
        if get_adapter(cls.__module__).frames:
            self.frame_objects.append(value)
        if reduction is NotImplemented:
            return canonical.CanonicalPickler.reducer_override(self, value)
        return reduction

    def _assign_class_token(self, cls: type) -> str | None:
        if token := self._class_tokens.get(cls):
            return token
        if cls not in loaded_class_tokens and _has_identity_constants(cls):
            return None
        if cls in loaded_class_tokens:
            digest = canonical.compute_class_digest(cls)  # The load recorded the current form.
            if loaded_class_digests.get(cls, digest) == digest:
                return loaded_class_tokens[cls]
        return self._create_class_token(cls, canonical.hash_pickle(_ClassDigestPickler(False), cls))


class _ClassDigestPickler(ValuePickler):
    def _assign_class_token(self, cls: type) -> str | None:
        return loaded_class_tokens.get(cls)


def _has_identity_constants(cls: type) -> bool:
    """Return whether a copy of an instance could not equal the constant of a shared `cls`."""
    if issubclass(cls, enum.Enum):
        constants = [member._value_ for member in cls.__members__.values()]
    else:
        constants = [item for item in vars(cls).values() if type(item) is cls]
    identity_hash: object = object.__hash__
    return any(
        item is not None and not isinstance(item, type) and type(item).__hash__ is identity_hash
        for item in constants
    )


def _wrap_buffer(data: memoryview) -> object:
    return bytearray(data) if len(data) < MIN_OUT_OF_BAND_SIZE else pickle.PickleBuffer(data)


@functools.cache
def _import_arrays() -> Any:
    return importlib.import_module("caravel.serialization.release_0_4.arrays")


class _UnmarkedPickler(ValuePickler):
    marks_shared_state = False


def iterate_pickles(value: Any) -> Iterator[CanonicalPickler]:
    """Yield a pickler that has dumped `value` as Caravel 0.4 did, then 0.3, and then 0.2."""
    yield _dump_value(ValuePickler, value)
    yield _dump_value(_UnmarkedPickler, value)
    pickler = CanonicalPickler()
    pickler.dump(value)
    yield pickler


def _dump_value(pickler_type: type[ValuePickler], value: Any, aliases: Any = None) -> ValuePickler:
    for flattens_mutable_items in (True, False):
        pickler = pickler_type(flattens_mutable_items)
        pickler.aliases = aliases
        try:
            pickler.dump(value)
            break
        except SharedContainerError:
            continue
    if aliases := pickler.find_aliases():
        return _dump_value(pickler_type, value, aliases)
    return pickler
