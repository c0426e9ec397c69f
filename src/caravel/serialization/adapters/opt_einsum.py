"""opt_einsum: the finalizer of an optimizer only stops its pool."""

from caravel.serialization.adapters.interface import LibraryAdapter

ADAPTER = LibraryAdapter(
    copy_conditions={"RandomOptimizer": None},
)
