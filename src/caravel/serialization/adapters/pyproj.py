"""pyproj: coordinate systems, and network access."""

from caravel.serialization.adapters.interface import LibraryAdapter

ADAPTER = LibraryAdapter(
    stable_classes=["CRS", "Geod"],
    is_geospatial=True,
    traits={"constant": ["CRS", "Transformer"], "annotated": ["CRS", "Transformer"]},
)
