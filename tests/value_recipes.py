"""Builds values from recipes. `python -m tests.value_recipes` answers recipes with digests.

With `is_variant`, the same value gets a different history: other object identities, insertion
orders, writability, strides and padding bytes.
"""

import dataclasses
import datetime
import enum
import pickle
import sys

import numpy as np
import pandas as pd
import xarray as xr

from caravel.protocol.identifiers import compute_digest
from caravel.serialization.values import deserialize_value, serialize_value

PADDED_DTYPE = np.dtype([("flag", "u1"), ("value", "f8"), ("pair", "i2", 2)], align=True)
DTYPES = ["?", "u1", ">i4", "f4", "f8", "g", "c16", "M8[s]", "U3", "S2", "O", PADDED_DTYPE]
LAYOUTS = ["C", "F", "strided", "reversed", "broadcast"]
TABLE_KINDS = ["frame", "strings", "sliced", "categorical", "nullable", "multiindex", "dataset"]


class Band(enum.Enum):
    RED = 1


@dataclasses.dataclass(frozen=True)
class Pair:
    first: object
    second: object


def serialize_to_bytes(value):
    return b"".join(serialize_value(value))


def copy_value(value):
    return deserialize_value(serialize_to_bytes(value))


def build_value(recipe, is_variant):
    kind, content = recipe
    if kind == "scalar":
        return pickle.loads(pickle.dumps(content)) if is_variant else content
    if kind == "array":
        return build_array(*content, is_variant)
    if kind == "masked":
        data = build_array(*content, is_variant)
        return np.ma.MaskedArray(data, mask=np.arange(data.size).reshape(data.shape) % 3 == 0)
    if kind == "table":
        return build_table(*content)
    items = [build_value(item, is_variant) for item in content]
    if kind == "dict":
        return {f"key{index}": item for index, item in enumerate(items)}
    if kind == "dataclass":
        return Pair(tuple(items), len(items))
    if kind in ("set", "frozenset"):
        items = list(dict.fromkeys(items))[:: -1 if is_variant else 1]
    return {"list": list, "tuple": tuple, "set": set, "frozenset": frozenset}[kind](items)


def build_array(dtype, shape, layout, is_variant):
    values = np.arange(np.prod(shape, dtype=int)).reshape(shape) % 100
    array = np.empty(shape, dtype, order="F" if layout == "F" else "C")
    if array.dtype.names:
        array.ravel("K").view("u1")[:] = 255 * is_variant
        array["flag"], array["value"], array["pair"] = values, values, 7
    else:
        array[...] = values
    if shape and layout == "strided":
        array = np.repeat(array, 2 + is_variant, axis=-1)[..., :: 2 + is_variant]
    elif shape and layout == "reversed":
        array = array[::-1]
    elif layout == "broadcast":
        array = np.broadcast_to(array, (2, *shape))
    if is_variant:
        array.flags.writeable = False
    return array


def build_table(kind, row_count):
    numbers = np.arange(row_count)
    labels = [None if number % 5 == 0 else f"tile{number % 7}" for number in numbers]
    times = pd.date_range("2020-01-01", periods=row_count)
    frame = pd.DataFrame({"a": numbers, "b": numbers / 3, "c": pd.array(labels, "str")})
    if kind == "frame":
        return frame.set_index(times.tz_localize(datetime.UTC))
    if kind == "strings":
        return frame.c.str.upper()
    if kind == "sliced":
        return frame[frame.a % 2 == 0].iloc[1:]
    if kind == "categorical":
        return frame.c.astype("category")
    if kind == "nullable":
        return frame.a.astype("Int64").where(frame.a % 2 == 0)
    if kind == "multiindex":
        return frame.groupby(["c", "a"]).sum()
    variables = {"red": (("time", "x"), np.ones((row_count, 3)), {"units": "1"})}
    return xr.Dataset(variables, {"time": times, "x": ["a", "b", "c"]}).isel(x=[2, 0]) * 2


def serve_digests():
    while sys.stdin.buffer.peek():
        value = build_value(pickle.load(sys.stdin.buffer), is_variant=True)
        print(compute_digest(serialize_to_bytes(value)).hex(), flush=True)


if __name__ == "__main__":
    # Through the import, the classes have the same module name as in the test process.
    from tests import value_recipes

    value_recipes.serve_digests()
