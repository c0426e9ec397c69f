"""scikit-learn: fitted models and options."""

from caravel.serialization.adapters.interface import LibraryAdapter

ADAPTER = LibraryAdapter(
    has_unstable_arrays=True,
    traits={"view": ["Tree"]},
)
