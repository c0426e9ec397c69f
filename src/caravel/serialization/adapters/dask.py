"""Dask's options, locks and tokens. `graph.dask_adapter` translates its graphs."""

from caravel.serialization.adapters.interface import LibraryAdapter
from caravel.serialization.adapters.xarray import reduce_lock

ADAPTER = LibraryAdapter(
    reducers={"SerializableLock": reduce_lock},
    reducers_0_4={"SerializableLock": reduce_lock},
)
