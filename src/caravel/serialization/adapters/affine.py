"""affine: the transforms of rasters."""

from caravel.serialization.adapters.interface import AllowedGlobals, LibraryAdapter

ADAPTER = LibraryAdapter(
    stable_classes=True,
    is_geospatial=True,
    traits={"immutable": ["Affine"]},
    allowed_globals=AllowedGlobals(data_names="Affine"),
)
