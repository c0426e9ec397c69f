"""structlog: its configuration concerns only diagnostics."""

from caravel.serialization.adapters.interface import LibraryAdapter

ADAPTER = LibraryAdapter(
    listed_calls=r".*",
)
