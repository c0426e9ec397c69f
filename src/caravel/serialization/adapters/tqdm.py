"""tqdm: the finalizer of a progress bar only closes it."""

from caravel.serialization.adapters.interface import LibraryAdapter

ADAPTER = LibraryAdapter(
    copy_conditions={"tqdm": None},
)
