"""The pickle that `caravel result --output` writes."""

import io
import sys
from typing import Any

import cloudpickle

from caravel.serialization.pickling.stable_reducers import find_stable_reducer


class _ResultPickler(cloudpickle.Pickler):  # type: ignore[misc]
    """Uses the reducers of outputs where a library's own pickle drops state.

    Other values keep the standard form, so that a reader without Caravel can load them.
    """

    def reducer_override(self, value: Any) -> Any:
        cls: type = type(value)
        numpy = sys.modules.get("numpy")
        is_array = numpy is not None and issubclass(cls, numpy.ndarray)
        if is_array and cls.__name__ == "MaskedArray" and cls.__module__.startswith("numpy."):
            if value.hardmask or type(value.data).__module__ != "numpy":
                from caravel.serialization.memory.arrays import build_masked_array

                arguments = value.data, value.mask, value._fill_value, value.hardmask
                return build_masked_array, arguments
        elif is_array or str(cls.__module__).partition(".")[0] in ("pandas", "geopandas"):
            reducer = find_stable_reducer(cls)
            if reducer is not None and (reduction := reducer(value)) is not NotImplemented:
                return reduction
        return super().reducer_override(value)


def pickle_result(value: object) -> bytes:
    file = io.BytesIO()
    _ResultPickler(file).dump(value)
    return file.getvalue()
