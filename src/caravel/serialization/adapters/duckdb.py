"""DuckDB: connections."""

from caravel.serialization.adapters.interface import LibraryAdapter

ADAPTER = LibraryAdapter(
    traits={"stateful": ["DuckDBPyConnection"]},
)
