"""Reducers for geometries and coordinate systems, whose own pickles omit some of their state.

Stored pickles call `load_geometry` and `set_column_state` by name.
"""

import importlib
import operator
import re
import sys
from collections.abc import Callable
from typing import Any

from caravel.serialization.user_classes.classes import get_package_name

_GEOMETRY_CLASS_NAMES = (
    *("Point", "LineString", "LinearRing", "Polygon"),
    *("MultiPoint", "MultiLineString", "MultiPolygon", "GeometryCollection"),
)
_LAST_AUTHORITY = re.compile(r'AUTHORITY\["EPSG","(\d+)"\]\]$')


def _reduce_geometry(geometry: Any) -> Any:
    """Shapely's pickle omits the precision grid, to which operations round their results."""
    if get_package_name(type(geometry)) != "shapely":
        return NotImplemented
    grid_size = float(sys.modules["shapely"].get_precision(geometry))
    if not (grid_size and _is_on_grid(geometry, grid_size)):
        return NotImplemented
    return load_geometry, (*geometry.__reduce__(), grid_size)


def _reduce_geometry_column(column: Any) -> Any:
    """GeoPandas pickles only the WKB of a column's geometries."""
    if get_package_name(type(column)) != "geopandas":
        return NotImplemented
    grid_sizes = sys.modules["shapely"].get_precision(column._data)
    (indices,) = (grid_sizes > 0).nonzero()  # That of a missing geometry is NaN.
    if not len(indices):
        return NotImplemented
    indices = indices[_is_on_grid(column._data[indices], grid_sizes[indices])]
    constructor, arguments, state, *_ = column.__reduce_ex__(2)
    state = state, indices, grid_sizes[indices]
    return constructor, arguments, state, None, None, set_column_state


def _is_on_grid(geometries: Any, grid_sizes: Any) -> Any:
    """Shapely cannot assign a grid without rounding, and some of its results are not rounded."""
    shapely = sys.modules["shapely"]
    copies = _assign_grid(shapely.set_precision(geometries, 0), grid_sizes)
    return shapely.to_wkb(copies) == shapely.to_wkb(geometries)


def _assign_grid(geometries: Any, grid_sizes: Any) -> Any:
    shapely = importlib.import_module("shapely")
    copies = shapely.set_precision(geometries, grid_sizes, "pointwise")
    return shapely.set_srid(copies, shapely.get_srid(geometries))


def load_geometry(constructor: Callable[..., Any], arguments: Any, grid_size: float) -> Any:
    return _assign_grid(constructor(*arguments), grid_size)


def set_column_state(column: Any, state: tuple[Any, Any, Any]) -> None:
    own_state, indices, grid_sizes = state
    column.__setstate__(own_state)
    column._data[indices] = _assign_grid(column._data[indices], grid_sizes)


def _reduce_crs(crs: Any) -> Any:
    """Rasterio's pickle has only the WKT, which changes the `repr`."""
    if get_package_name(type(crs)) != "rasterio":
        return NotImplemented
    if not (text := crs.to_wkt()):  # Its own pickle cannot be loaded.
        return type(crs), ()
    if (match := _LAST_AUTHORITY.search(text)) is None:
        return NotImplemented
    try:
        is_registered = crs.from_epsg(code := int(match[1])).to_wkt() == text
    except ValueError:
        return NotImplemented
    return (
        (operator.methodcaller("from_epsg", code), (type(crs),))
        if is_registered
        else NotImplemented
    )


GEOMETRY_REDUCERS: dict[str, Callable[[Any], Any]] = {
    **dict.fromkeys(_GEOMETRY_CLASS_NAMES, _reduce_geometry),
    "GeometryArray": _reduce_geometry_column,
    "CRS": _reduce_crs,
}
