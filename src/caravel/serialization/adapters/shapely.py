"""Shapely: the precision grid of geometries."""

import importlib
import sys
from collections.abc import Callable
from typing import Any

from caravel.protocol.stored_names import keep_stored_names
from caravel.serialization.adapters.interface import AllowedGlobals, LibraryAdapter

_GEOMETRY_CLASS_NAMES = (
    *("Point", "LineString", "LinearRing", "Polygon"),
    *("MultiPoint", "MultiLineString", "MultiPolygon", "GeometryCollection"),
)


def _reduce_geometry(geometry: Any) -> Any:
    """Shapely's pickle omits the precision grid, to which operations round their results."""
    grid_size = float(sys.modules["shapely"].get_precision(geometry))
    if not (grid_size and is_on_grid(geometry, grid_size)):
        return NotImplemented
    return load_geometry, (*geometry.__reduce__(), grid_size)


def is_on_grid(geometries: Any, grid_sizes: Any) -> Any:
    """Shapely cannot assign a grid without rounding, and some of its results are not rounded."""
    shapely = sys.modules["shapely"]
    copies = assign_grid(shapely.set_precision(geometries, 0), grid_sizes)
    return shapely.to_wkb(copies) == shapely.to_wkb(geometries)


def assign_grid(geometries: Any, grid_sizes: Any) -> Any:
    shapely = importlib.import_module("shapely")
    copies = shapely.set_precision(geometries, grid_sizes, "pointwise")
    return shapely.set_srid(copies, shapely.get_srid(geometries))


def load_geometry(constructor: Callable[..., Any], arguments: Any, grid_size: float) -> Any:
    return assign_grid(constructor(*arguments), grid_size)


ADAPTER = LibraryAdapter(
    reducers=dict.fromkeys(_GEOMETRY_CLASS_NAMES, _reduce_geometry),
    state_reducers={"PreparedGeometry": lambda value: (type(value), (value.context,))},
    stable_classes=True,
    traits={"constant": ["Geometry"], "value": ["Geometry"]},
    listed_calls=r"set_\w+",
    allowed_globals=AllowedGlobals(
        data_names="_unpickle_linearring from_wkb set_precision caravel.load_geometry"
    ),
)

keep_stored_names(__name__)
