"""rasterio: coordinate systems, open datasets, and the options of its GDAL."""

import operator
import re
from typing import Any

from caravel.serialization.adapters.gdal_options import read_gdal_options, write_gdal_options
from caravel.serialization.adapters.interface import LibraryAdapter, OptionAccess

_LAST_AUTHORITY = re.compile(r'AUTHORITY\["EPSG","(\d+)"\]\]$')


def _reduce_crs(crs: Any) -> Any:
    """Rasterio's pickle has only the WKT, which changes the `repr`."""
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


ADAPTER = LibraryAdapter(
    reducers={"CRS": _reduce_crs},
    stable_classes=["CRS", "Profile", "Window", "BoundingBox", "ColorInterp", "Resampling"],
    is_geospatial=True,
    traits={"constant": ["CRS"]},
    options={
        "rasterio": OptionAccess(
            read_gdal_options,
            write_gdal_options,
            is_default=lambda _, options: options == {"global": {}, "env": None},
        )
    },
    listed_calls=r"env\.(set|del)_gdal_config",
)
