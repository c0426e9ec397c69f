"""rioxarray: the file behind a raster."""

import contextlib
import pickle
from typing import Any

from caravel.protocol.stored_names import keep_stored_names
from caravel.serialization.adapters.interface import AllowedGlobals, LibraryAdapter
from caravel.serialization.adapters.xarray import (
    FILE_MANAGER_NAMES,
    get_open_dataset,
    is_file_replaced,
    reduce_file_manager,
    reduce_file_manager_0_4,
    reduce_file_manager_without_id,
    reduce_lazy_array,
)


class RasterFile:
    """Replaces `array.rio._manager`. Stored pickles call this by name.

    rioxarray reads `nodata` and `profile` from the file even for a loaded array, whose file may be
    gone. Then this object also replaces the dataset.
    """

    def __init__(self, manager: Any, nodata: Any, profile: dict[str, Any]) -> None:
        self._manager, self.nodata, self.profile = manager, nodata, profile

    def __reduce__(self) -> Any:
        return RasterFile, (self._manager, self.nodata, self.profile)

    def __getattr__(self, name: str) -> Any:
        raise AttributeError(
            f"{name=} requires the raster's file, which has been replaced or removed; "
            "use from_disk=False"
        )

    def acquire(self) -> Any:
        if self._manager is not None:
            with contextlib.suppress(OSError):
                # The manager of an output opens whichever file has the path now.
                if self._has_same_profile(dataset := self._manager.acquire()):
                    return dataset
        return RasterFile(None, self.nodata, self.profile.copy())  # `to_raster` changes it.

    def _has_same_profile(self, dataset: Any) -> bool:
        profile = {**dataset.profile, "nodata": repr(dataset.nodata)}  # It may be NaN.
        return profile == {**self.profile, "nodata": repr(self.nodata)}


def _reduce_raster_accessor(accessor: Any) -> Any:
    manager = getattr(accessor, "_manager", None)
    if type(manager).__name__ not in FILE_MANAGER_NAMES:
        return NotImplemented
    dataset = get_open_dataset(manager)
    # A warped view needs the dataset itself.
    if getattr(dataset, "closed", True) or getattr(accessor, "_vrt_params", None):
        return NotImplemented
    constructor, arguments, state, *_ = accessor.__reduce_ex__(pickle.HIGHEST_PROTOCOL)
    manager = None if is_file_replaced(manager) else manager
    file = RasterFile(manager, dataset.nodata, dict(dataset.profile))
    return constructor, arguments, {**state, "_manager": file}


ADAPTER = LibraryAdapter(
    reducers={
        "RasterArray": _reduce_raster_accessor,
        "RasterioArrayWrapper": reduce_lazy_array,
        "URIManager": reduce_file_manager,
    },
    output_reducers={"URIManager": reduce_file_manager_without_id},
    reducers_0_4={"URIManager": reduce_file_manager_0_4},
    stable_classes=["RasterArray", "RasterDataset"],
    is_geospatial=True,
    has_stateless_locks=True,
    allowed_globals=AllowedGlobals(data_names="RasterArray RasterDataset", handle_name="_manager"),
)

keep_stored_names(__name__)
