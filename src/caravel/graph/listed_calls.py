"""The configuration calls that a client may make outside its tasks and setup functions."""

import re

from caravel.serialization.adapters.registry import get_adapter

# By package, a pattern for the remainder of the dotted name.
# The options and the registries send the effects of these.
_SENT_CALLS = {
    "csv": r"register_dialect",
    "numpy": r"set_printoptions|printoptions|random\.set_state",
    "os": r"environ\.\w+",
    "sys": r"set_int_max_str_digits",
}
# These change no result: they concern diagnostics, speed or only their arguments.
_HARMLESS_CALLS = {
    **dict.fromkeys(("atexit", "caravel", "faulthandler", "gc", "logging", "signal"), ".*"),
    **dict.fromkeys(("cloudpickle", "hypothesis", "IPython"), ".*"),
    "asyncio": r"set_event_loop\w*",
    "multiprocessing": r"set_start_method",
    "numpy": r"show_config|ma\.set_fill_value",
}


def is_listed_call(dotted_name: str) -> bool:
    package_name, _, name = dotted_name.partition(".")
    patterns = _SENT_CALLS.get(package_name), _HARMLESS_CALLS.get(package_name)
    return any(
        re.fullmatch(item, name)
        for item in (*patterns, get_adapter(package_name).listed_calls)
        if item
    )
