"""The process-wide options of libraries that a task receives, by the module that holds them."""

import operator
import os
import re
import sysconfig
import warnings
import weakref
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

from caravel.serialization.adapters.fsspec import parse_fsspec_variables
from caravel.serialization.context.gdal_options import read_gdal_options, write_gdal_options
from caravel.serialization.context.observed_environ import get_process_variables
from caravel.serialization.context.option_credentials import add_credentials
from caravel.serialization.context.torch_options import read_torch_options, write_torch_options

Options = dict[str, Any]

FIGURE_MODULE_NAME = "matplotlib._pylab_helpers"
# By the manager of a figure, the cache whose function opened it. It stays open while that exists.
cached_figures = weakref.WeakKeyDictionary[object, weakref.ref[Any]]()
_INLINE_BACKEND = "module://caravel.serialization.context.inline_backend"


class OptionAccess(NamedTuple):
    """Each function takes the module. `read` or `probe` runs at every bind and task."""

    read: Callable[[Any], Any]
    write: Callable[[Any, Any], object]
    export: Callable[[Any], Any] | None = None  # Returns what is sent, if `read` does not.
    # This value is not sent, so that a lazy import of the module leaves the context unchanged.
    default: object = None
    # A faster value that changes whenever that of `read` does, from the library's private state.
    probe: Callable[[Any], Any] | None = None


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


def _write_numpy_options(numpy: Any, options: Options) -> None:
    numpy.seterr(**options["errors"])
    numpy.seterrcall(options["callback"])
    numpy.set_printoptions(**options["print"])


def _flatten_options(options: Options, prefix: str = "") -> Iterator[tuple[str, Any]]:
    for name, value in options.items():
        if isinstance(value, dict):
            yield from _flatten_options(value, f"{prefix}{name}.")
        else:
            yield prefix + name, value


def _select_changes(current: Options, options: Options) -> Options:
    """Leave out equal values, whose option may be deprecated, and names of other versions."""
    return {name: value for name, value in options.items() if current.get(name, value) != value}


_read_pandas_options = operator.attrgetter("_config.config._global_config")


def _write_pandas_options(pandas: Any, options: Options) -> None:
    current = dict(_flatten_options(_read_pandas_options(pandas)))
    with warnings.catch_warnings(action="ignore"):  # The client has seen the deprecations.
        for name, value in _select_changes(current, dict(_flatten_options(options))).items():
            pandas.set_option(name, value)


def _write_xarray_options(xarray: Any, options: Options) -> None:
    with warnings.catch_warnings(action="ignore"):
        xarray.set_options(**_select_changes(xarray.get_options(), options))


# These select or configure a scheduler or a deployment, which a task must not use.
_DASK_CLIENT_KEYS = frozenset(
    {"scheduler", "pool", "num_workers", "num-workers", "temporary-directory", "distributed"}
    | {"cloudprovider", "coiled", "gateway", "jobqueue", "kubernetes", "labextension", "yarn"}
)


def _export_dask_config(dask: Any) -> Options:
    return {key: item for key, item in dask.config.config.items() if key not in _DASK_CLIENT_KEYS}


def _write_dask_config(dask: Any, options: Options) -> None:
    options = add_credentials(options, dask.config.collect_env(get_process_variables()))
    _replace_items(dask.config.config, dask.config.merge(*dask.config.defaults, options))


def _write_fsspec_config(config: Any, options: Options) -> None:
    """A credential that stayed on the client comes from the run's or the worker's variables."""
    variable_options = parse_fsspec_variables(config, get_process_variables())
    _replace_items(config.conf, add_credentials(options, variable_options))


def _write_zarr_config(module: Any, options: Options) -> None:
    module.config.refresh()  # An update alone would keep the keys that a task has added.
    module.config.update(options)


def _close_other_figures(module: Any, numbers: list[int]) -> None:
    for number in module.Gcf.figs.keys() - numbers:
        reference = cached_figures.get(module.Gcf.figs[number])
        if reference is None or reference() is None:
            module.Gcf.destroy(number)


def _replace_items(target: Options, options: Options) -> None:
    target.clear()
    target.update(options)


def _get_file_backend(options: Options) -> str | None:
    """A worker has no display, so Agg stands in for all other backends."""
    backend = str(dict.get(options, "backend")).lower()
    if backend.endswith(("inline", "inline_backend")):
        return _INLINE_BACKEND
    return backend if backend in ("cairo", "pdf", "pgf", "ps", "svg") else None


def select_plot_options(parameters: Options) -> tuple[str | None, Options]:
    """Return the file backend in `parameters`, and the items that do not concern a display."""
    options = dict(dict.items(parameters))
    backend = _get_file_backend(options)
    for name in ("backend", "backend_fallback", "interactive"):
        options.pop(name, None)
    return backend, options


def export_plot_options(matplotlib: Any) -> Options:
    backend, options = select_plot_options(matplotlib.rcParams)
    changes = _select_changes(matplotlib.rcParamsDefault, options)
    return changes | {"backend": backend} if backend else changes


def _write_plot_options(matplotlib: Any, options: Options) -> None:
    if (backend := _get_file_backend(options)) != _get_file_backend(matplotlib.rcParams):
        matplotlib.use(backend or "agg")
    options.pop("backend", None)  # `pyplot` keeps the one that it has selected.
    dict.update(matplotlib.rcParams, options)  # The values are already validated.


def _export_special_errors(special: Any) -> Options | None:
    """Only `memory` has another default than "ignore"."""
    actions: Options = special.geterr()
    is_default = all(x == ("raise" if key == "memory" else "ignore") for key, x in actions.items())
    return None if is_default else actions


def _export_time_zone_path(zoneinfo: Any) -> object:
    default = os.environ.get("PYTHONTZPATH", sysconfig.get_config_var("TZPATH") or "")
    is_default = tuple(filter(os.path.isabs, default.split(os.pathsep))) == zoneinfo.TZPATH
    return None if is_default else zoneinfo.TZPATH


def _write_time_zone_path(zoneinfo: Any, directories: tuple[str, ...]) -> None:
    zoneinfo.reset_tzpath(directories)
    zoneinfo.ZoneInfo.clear_cache()


# These select the devices and the directories of a machine.
_JAX_MACHINE_OPTION = re.compile(r"platform|device|backend|address|_dir|_to$|_path")


def _export_jax_options(jax: Any) -> Options:
    return {k: v for k, v in jax.config.values.items() if not _JAX_MACHINE_OPTION.search(k)}


def _write_jax_options(jax: Any, options: Options) -> None:
    for name, value in _select_changes(jax.config.values, options).items():
        jax.config.update(name, value)


def _probe_polars_options(polars: Any) -> list[object]:
    variables, names = vars(os.environ)["_data"], polars.config._POLARS_CFG_ENV_VARS
    values = map(operator.call, polars.config._POLARS_CFG_DIRECT_VARS.values())
    return [*values, *map(variables.get, map(os.environ.encodekey, names))]


def _write_color_codes(colors: Any, codes: Options) -> None:
    for code, color in codes.items():
        colors.get_named_colors_mapping()[code] = color


def _access_attribute(name: str) -> OptionAccess:
    return OptionAccess(
        operator.attrgetter(name), lambda module, value: setattr(module, name, value)
    )


OPTION_TABLE: dict[str, OptionAccess] = {
    "sys": OptionAccess(
        lambda sys: (sys.getrecursionlimit(), sys.get_int_max_str_digits()),
        _write_interpreter_limits,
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
    ),
    "tempfile": _access_attribute("tempdir")._replace(export=_export_temporary_directory),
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
    ),
    "scipy.special": OptionAccess(
        operator.methodcaller("geterr"),
        lambda special, actions: special.seterr(**actions),
        _export_special_errors,
    ),
    "pandas": OptionAccess(_read_pandas_options, _write_pandas_options),
    "xarray": OptionAccess(lambda xarray: xarray.core.options.OPTIONS, _write_xarray_options),
    "dask": OptionAccess(lambda dask: dask.config.config, _write_dask_config, _export_dask_config),
    "rasterio": OptionAccess(read_gdal_options, write_gdal_options),
    "sklearn": OptionAccess(
        lambda sklearn: sklearn.get_config(),
        lambda sklearn, options: sklearn.set_config(
            **_select_changes(sklearn.get_config(), options)
        ),
        probe=operator.attrgetter("_config._threadlocal.global_config"),
    ),
    "fsspec.config": OptionAccess(lambda config: config.conf, _write_fsspec_config, default={}),
    "zarr.core.config": OptionAccess(lambda module: module.config.config, _write_zarr_config),
    "matplotlib": OptionAccess(
        lambda matplotlib: dict(dict.items(matplotlib.rcParams)),
        _write_plot_options,
        export_plot_options,
        probe=lambda matplotlib: list(dict.values(matplotlib.rcParams)),
    ),
    # Nothing is sent. An executor closes the figures that a task has left open in `pyplot`.
    FIGURE_MODULE_NAME: OptionAccess(
        lambda module: sorted(module.Gcf.figs), _close_other_figures, lambda _: None
    ),
    "matplotlib.colors": OptionAccess(  # Seaborn's themes redefine these codes.
        lambda colors: {code: colors.get_named_colors_mapping()[code] for code in "bgrmyck"},
        _write_color_codes,
    ),
    "jax": OptionAccess(lambda jax: jax.config.values, _write_jax_options, _export_jax_options),
    "polars": OptionAccess(
        lambda polars: polars.Config.save(),
        lambda polars, text: polars.Config.load(text),
        probe=_probe_polars_options,
    ),
    "PIL.Image": _access_attribute("MAX_IMAGE_PIXELS"),
    "PIL.ImageFile": _access_attribute("LOAD_TRUNCATED_IMAGES"),
    "torch": OptionAccess(read_torch_options, write_torch_options),
    "warnings": OptionAccess(
        lambda module: module.filters, _write_warning_filters, _export_warning_filters
    ),
}
