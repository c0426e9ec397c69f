"""pyproj: coordinate systems, and network access."""

import sys

from caravel.serialization.adapters.interface import AllowedGlobals, LibraryAdapter, Setting


def _is_network_enabled() -> object:
    network = sys.modules.get("pyproj.network")
    return network and network.is_network_enabled()


def _set_network_enabled(is_enabled: bool | None) -> None:
    if network := sys.modules.get("pyproj.network"):
        network.set_network_enabled(is_enabled)


ADAPTER = LibraryAdapter(
    stable_classes=["CRS", "Geod"],
    is_geospatial=True,
    traits={"constant": ["CRS", "Transformer"], "annotated": ["CRS", "Transformer"]},
    settings={"is_proj_network_enabled": Setting(_is_network_enabled, _set_network_enabled)},
    listed_calls=r"network\.set_network_enabled",
    allowed_globals=AllowedGlobals(data_names="CRS"),
)
