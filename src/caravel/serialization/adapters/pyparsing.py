"""pyparsing: the finalizer of a `Forward` only warns."""

from caravel.serialization.adapters.interface import LibraryAdapter

ADAPTER = LibraryAdapter(
    copy_conditions={"Forward": None},
)
