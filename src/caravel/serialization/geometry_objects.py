"""Reducers for geometries and coordinate systems, whose own pickles omit some of their state."""

import operator
import re
import sys
from collections.abc import Callable
from typing import Any

from caravel.serialization.classes import get_package_name

_GEOMETRY_CLASS_NAMES = (
    *("Point", "LineString", "LinearRing", "Polygon"),
    *("MultiPoint", "MultiLineString", "MultiPolygon", "GeometryCollection"),
)
_LAST_AUTHORITY = re.compile(r'AUTHORITY\["EPSG","(\d+)"\]\]$')


def _reduce_geometry(geometry: Any) -> Any:
    """Shapely's pickle omits the precision grid, to which operations round their results."""
    if get_package_name(type(geometry)) != "shapely":
        return NotImplemented
    shapely = sys.modules["shapely"]
    if not (grid_size := float(shapely.get_precision(geometry))):
        return NotImplemented
    return shapely.set_precision, (shapely.set_precision(geometry, 0), grid_size, "pointwise")


def _reduce_crs(crs: Any) -> Any:
    """Rasterio's pickle has only the WKT, which changes the `repr`."""
    if get_package_name(type(crs)) != "rasterio":
        return NotImplemented
    if (match := _LAST_AUTHORITY.search(text := crs.to_wkt())) is None:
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
    "CRS": _reduce_crs,
}
