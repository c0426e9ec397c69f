"""pytz: time zones."""

from caravel.serialization.adapters.interface import AllowedGlobals, LibraryAdapter

ADAPTER = LibraryAdapter(
    allowed_globals=AllowedGlobals(data_names="FixedOffset _UTC _p"),
)
