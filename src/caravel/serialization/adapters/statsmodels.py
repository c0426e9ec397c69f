"""statsmodels: fitted models."""

from caravel.serialization.adapters.interface import LibraryAdapter

ADAPTER = LibraryAdapter(
    has_unstable_arrays=True,
)
