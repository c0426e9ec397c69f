"""GeoPandas: the precision grids of a column, and added attributes."""

import sys
from collections.abc import Callable
from typing import Any

from caravel.protocol.stored_names import keep_stored_names
from caravel.serialization.adapters.interface import AllowedGlobals, LibraryAdapter
from caravel.serialization.adapters.pandas import reduce_data_frame, reduce_data_frame_0_4
from caravel.serialization.adapters.shapely import assign_grid, is_on_grid
from caravel.serialization.restricted.placeholders import refuse_value, require_plain_names


def _reduce_geometry_column(column: Any) -> Any:
    """GeoPandas pickles only the WKB of a column's geometries."""
    grid_sizes = sys.modules["shapely"].get_precision(column._data)
    (indices,) = (grid_sizes > 0).nonzero()  # That of a missing geometry is NaN.
    if not len(indices):
        return NotImplemented
    indices = indices[is_on_grid(column._data[indices], grid_sizes[indices])]
    constructor, arguments, state, *_ = column.__reduce_ex__(2)
    state = state, indices, grid_sizes[indices]
    return constructor, arguments, state, None, None, set_column_state


def set_column_state(column: Any, state: tuple[Any, Any, Any]) -> None:
    own_state, indices, grid_sizes = state
    column.__setstate__(own_state)
    column._data[indices] = assign_grid(column._data[indices], grid_sizes)


def _guard_column_state(function: Callable[..., None], column: Any, state: Any) -> None:
    if type(column).__name__ != "GeometryArray":
        refuse_value(f"a change of an existing {type(column).__name__}")
    require_plain_names(state[0])
    function(column, state)


ADAPTER = LibraryAdapter(
    reducers={"GeometryArray": _reduce_geometry_column},
    stable_reducers={"geopandas.base:GeoPandasBase": reduce_data_frame},
    stable_reducers_0_4={"geopandas.base:GeoPandasBase": reduce_data_frame_0_4},
    stable_classes=["GeoDataFrame", "GeoSeries", "GeometryArray", "GeometryDtype"],
    is_geospatial=True,
    disposable_caches=["_sindex"],
    allowed_globals=AllowedGlobals(
        data_names="GeoDataFrame GeoSeries GeometryArray GeometryDtype",
        guards={"caravel.set_column_state": _guard_column_state},
    ),
)

keep_stored_names(__name__)
