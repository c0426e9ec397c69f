"""The process-wide options that a task receives, by the module that holds them."""

import operator
import os
import sys
import sysconfig
from typing import Any

from caravel.serialization.adapters.interface import OptionAccess
from caravel.serialization.adapters.registry import OPTION_MODULE_NAMES, get_adapter
from caravel.serialization.context.option_helpers import Options, access_attribute


class _NamedCategory(type):
    """Matches a warning class by name, so that a filter imports neither a library nor user code."""

    def __subclasscheck__(cls, subclass: type) -> bool:
        return any(_get_class_name(base) == cls.__name__ for base in subclass.__mro__)


def _get_class_name(category: type) -> str:
    if isinstance(category, _NamedCategory):
        return category.__name__
    return f"{category.__module__}.{category.__name__}"


def _export_warning_filters(module: Any) -> list[tuple[Any, ...]]:
    return [
        (action, message, item if item.__module__ == "builtins" else _get_class_name(item), *rest)
        for action, message, category, *rest in module.filters
        for item in (category if isinstance(category, tuple) else [category])
    ]


def _write_warning_filters(module: Any, filters: list[tuple[Any, ...]]) -> None:
    module.resetwarnings()  # Also invalidates the registries of warnings already shown.
    for action, message, category, *rest in filters:
        if isinstance(category, str):
            category = _NamedCategory(category, (Warning,), {})
        module.filters.append((action, message, category, *rest))


def _write_interpreter_limits(sys: Any, limits: tuple[int, int]) -> None:
    recursion_limit, max_digit_count = limits
    sys.setrecursionlimit(recursion_limit)
    sys.set_int_max_str_digits(max_digit_count)


def _write_logging_options(logging: Any, options: list[Any]) -> None:
    level, disabled_level, logging.root.handlers[:] = options
    logging.root.setLevel(level)
    logging.disable(disabled_level)


def _can_logging_change_results(old: list[Any], new: list[Any]) -> bool:
    """`logging.info` adds a handler for the task's log."""
    *levels, handlers = new
    others = [item for item in handlers if getattr(item, "stream", None) is not sys.stderr]
    return levels != old[:-1] or any(item not in old[-1] for item in others)


# Python itself sets `LC_CTYPE` from the environment, to a locale that a worker may lack.
_DEFAULT_LOCALE = dict.fromkeys(("LC_COLLATE", "LC_MONETARY", "LC_NUMERIC", "LC_TIME"), "C")


def _write_locale(locale: Any, options: Options) -> None:
    for name, value in options.items():
        try:
            locale.setlocale(getattr(locale, name), value)
        except locale.Error:
            raise ValueError(f"{name}={value!r}: install that locale on every worker") from None


_get_decimal_limits = operator.attrgetter("prec", "rounding", "Emin", "Emax", "capitals", "clamp")


def _read_decimal_context(context: Any) -> tuple[Any, ...]:
    """Return the arguments of `decimal.Context`, without the flags that arithmetic sets."""
    return *_get_decimal_limits(context), None, context.traps.copy()


def _export_decimal_context(decimal: Any) -> object:
    traps = [decimal.InvalidOperation, decimal.DivisionByZero, decimal.Overflow]
    default = decimal.Context(28, decimal.ROUND_HALF_EVEN, -999_999, 999_999, 1, 0, [], traps)
    options = _read_decimal_context(decimal.getcontext())
    return None if options == _read_decimal_context(default) else options


def _export_temporary_directory(tempfile: Any) -> object:
    """`gettempdir` caches its result in `tempdir`, and that is no choice of the user's."""
    defaults = ("/tmp", "/var/tmp", *map(os.environ.get, ("TMPDIR", "TEMP", "TMP")))
    is_default = tempfile.tempdir in [os.path.abspath(path) for path in defaults if path]
    return None if is_default else tempfile.tempdir


_NUMPY_ERRORS = {"divide": "warn", "over": "warn", "under": "ignore", "invalid": "warn"}
_NUMPY_PRINT_OPTIONS = {
    **{"edgeitems": 3, "threshold": 1000, "floatmode": "maxprec", "precision": 8, "sign": "-"},
    **{"suppress": False, "linewidth": 75, "nanstr": "nan", "infstr": "inf", "legacy": False},
    **{"formatter": None, "override_repr": None},
}


def _has_default_numpy_options(numpy: Any, options: dict[str, Any]) -> bool:
    is_unchanged = _NUMPY_PRINT_OPTIONS.items() >= options["print"].items()
    return is_unchanged and (options["errors"], options["callback"]) == (_NUMPY_ERRORS, None)


def _write_numpy_options(numpy: Any, options: Options) -> None:
    numpy.seterr(**options["errors"])
    numpy.seterrcall(options["callback"])
    # The run's requirements may select an earlier NumPy than the client's, with fewer options.
    names = options["print"].keys() & numpy.get_printoptions().keys()
    numpy.set_printoptions(**{name: options["print"][name] for name in names})


def _export_time_zone_path(zoneinfo: Any) -> object:
    default = os.environ.get("PYTHONTZPATH", sysconfig.get_config_var("TZPATH") or "")
    is_default = tuple(filter(os.path.isabs, default.split(os.pathsep))) == zoneinfo.TZPATH
    return None if is_default else zoneinfo.TZPATH


def _write_time_zone_path(zoneinfo: Any, directories: tuple[str, ...]) -> None:
    zoneinfo.reset_tzpath(directories)
    zoneinfo.ZoneInfo.clear_cache()


_STANDARD_OPTIONS: dict[str, OptionAccess] = {
    "sys": OptionAccess(
        lambda sys: (sys.getrecursionlimit(), sys.get_int_max_str_digits()),
        _write_interpreter_limits,
        # Some imports raise the recursion limit, which changes no result that a task has had.
        is_default=lambda sys, limits: limits[1] == sys.int_info.default_max_str_digits,
    ),
    "calendar": OptionAccess(
        lambda calendar: calendar.firstweekday(),
        lambda calendar, weekday: calendar.setfirstweekday(weekday),
        default=0,
    ),
    "csv": OptionAccess(
        lambda csv: csv.field_size_limit(),
        lambda csv, limit: csv.field_size_limit(limit),
        default=131_072,
    ),
    "decimal": OptionAccess(
        lambda decimal: _read_decimal_context(decimal.getcontext()),
        lambda decimal, options: decimal.setcontext(decimal.Context(*options)),
        _export_decimal_context,
        probe=lambda decimal: [_get_decimal_limits(context := decimal.getcontext()), context.traps],
    ),
    "locale": OptionAccess(
        lambda locale: {"LC_ALL": locale.setlocale(locale.LC_ALL)},
        _write_locale,
        lambda locale: {name: locale.setlocale(getattr(locale, name)) for name in _DEFAULT_LOCALE},
        _DEFAULT_LOCALE,
        lambda locale: locale._setlocale(locale.LC_ALL),
    ),
    # The client's handlers write to its own streams, so only executors use this entry.
    "logging": OptionAccess(
        lambda logging: [logging.root.level, logging.root.manager.disable, logging.root.handlers],
        _write_logging_options,
        lambda logging: [logging.root.level, logging.root.manager.disable, []],
        can_change_results=_can_logging_change_results,
        keeps_imports=True,
    ),
    "tempfile": access_attribute("tempdir")._replace(
        export=_export_temporary_directory,
        can_change_results=lambda old, new: bool(
            _export_temporary_directory(sys.modules["tempfile"])
        ),
    ),
    "zoneinfo": OptionAccess(
        operator.attrgetter("_tzpath.TZPATH"), _write_time_zone_path, _export_time_zone_path
    ),
    "numpy": OptionAccess(
        lambda numpy: {
            "errors": numpy.geterr(),
            "callback": numpy.geterrcall(),
            "print": numpy.get_printoptions(),
        },
        _write_numpy_options,
        probe=lambda numpy: [
            numpy._core.umath._extobj_contextvar.get(),
            numpy._core.arrayprint.format_options.get(),
        ],
        is_default=_has_default_numpy_options,
    ),
    "warnings": OptionAccess(
        lambda module: module.filters,
        _write_warning_filters,
        _export_warning_filters,
        # Many imports add a filter, and only one that raises can change a result.
        is_default=lambda _, filters: all(action != "error" for action, *_ in filters),
        can_change_results=lambda old, new: any(item[0] == "error" for item in (*old, *new)),
    ),
}
# The filters follow all others, whose writes may change them.
OPTION_NAMES = dict.fromkeys(
    [*list(_STANDARD_OPTIONS)[:-1], *OPTION_MODULE_NAMES, "warnings"]
).keys()


def get_option_access(module_name: str) -> OptionAccess:
    return _STANDARD_OPTIONS.get(module_name) or get_adapter(module_name).options[module_name]
