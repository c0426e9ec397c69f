"""threadpoolctl: its limits concern only speed."""

from caravel.serialization.adapters.interface import LibraryAdapter

ADAPTER = LibraryAdapter(
    listed_calls=r".*",
)
