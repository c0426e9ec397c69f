"""Seaborn: its themes change only the options of Matplotlib."""

from caravel.serialization.adapters.interface import LibraryAdapter

ADAPTER = LibraryAdapter(
    listed_calls=r"(re)?set_(theme|style|context|palette|color_codes|defaults|orig)",
)
