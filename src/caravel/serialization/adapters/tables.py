"""PyTables: open files."""

from caravel.serialization.adapters.interface import LibraryAdapter, WriterType

ADAPTER = LibraryAdapter(
    writer_types=[
        WriterType(
            "flush",
            "tables",
            "File",
            lambda file: file.isopen and file.mode != "r",
            lambda file: file.flush(),
        )
    ],
)
