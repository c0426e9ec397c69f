"""cftime: dates of other calendars."""

from caravel.serialization.adapters.interface import AllowedGlobals, LibraryAdapter

ADAPTER = LibraryAdapter(
    allowed_globals=AllowedGlobals(data_names="_create_datetime", base_names="datetime"),
)
