"""affine: the transforms of rasters."""

from caravel.serialization.adapters.interface import LibraryAdapter

ADAPTER = LibraryAdapter(
    stable_classes=True,
    is_geospatial=True,
    traits={"immutable": ["Affine"]},
)
