"""dateutil: time zones and relative dates."""

from collections.abc import Callable
from typing import Any

from caravel.serialization.adapters.interface import AllowedGlobals, LibraryAdapter
from caravel.serialization.restricted.placeholders import GuardedGlobal, refuse_value, require_data


def _create_file_time_zone(cls: Callable[..., Any], file: Any, name: Any) -> Any:
    return cls(None, name) if file is None else refuse_value("a time zone that opens a file")


def _build_file_time_zone(function: Callable[..., Any], cls: Any, *arguments: Any) -> Any:
    """dateutil 4 pickles a `tzfile` so."""
    require_data(arguments)
    is_valid = isinstance(cls, GuardedGlobal) and cls.name == "dateutil.tzfile"
    return function(cls.value, *arguments) if is_valid else refuse_value("dateutil._unpickle")


ADAPTER = LibraryAdapter(
    allowed_globals=AllowedGlobals(
        data_names="_ttinfo relativedelta tzlocal tzoffset tzutc",
        module_names="dateutil.relativedelta dateutil.tz",
        guards={"tzfile": _create_file_time_zone},
        placeholder_guards={"_unpickle": _build_file_time_zone},
    ),
)
