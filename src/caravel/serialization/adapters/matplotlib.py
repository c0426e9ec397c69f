"""Matplotlib: transforms, `rcParams`, colormaps and open figures."""

import sys
import weakref
from typing import Any

from caravel.serialization.adapters.interface import LibraryAdapter, OptionAccess
from caravel.serialization.context.option_helpers import Options, select_changes
from caravel.serialization.modules.locations import get_namespace
from caravel.serialization.pickling.pickler import PICKLE_PROTOCOL

_FIGURE_MODULE_NAME = "matplotlib._pylab_helpers"
# By the manager of a figure, the cache whose function opened it. It stays open while that exists.
_cached_figures = weakref.WeakKeyDictionary[object, weakref.ref[Any]]()
_INLINE_BACKEND = "module://caravel.serialization.context.inline_backend"


def _reduce_plot_transform(transform: Any) -> Any:
    """Matplotlib keys the parents of a transform by their addresses, which a load never uses."""
    constructor, arguments, state, *_ = transform.__reduce_ex__(PICKLE_PROTOCOL)
    return constructor, arguments, state | {"_parents": dict(enumerate(state["_parents"].values()))}


def _close_other_figures(module: Any, numbers: list[int]) -> None:
    for number in module.Gcf.figs.keys() - numbers:
        reference = _cached_figures.get(module.Gcf.figs[number])
        if reference is None or reference() is None:
            module.Gcf.destroy(number)


def _get_file_backend(options: Options) -> str | None:
    """A worker has no display, so Agg stands in for all other backends."""
    backend = str(dict.get(options, "backend")).lower()
    if backend.endswith(("inline", "inline_backend")):
        return _INLINE_BACKEND
    return backend if backend in ("cairo", "pdf", "pgf", "ps", "svg") else None


def _select_plot_options(parameters: Options) -> tuple[str | None, Options]:
    """Return the file backend in `parameters`, and the items that do not concern a display."""
    options = dict(dict.items(parameters))
    backend = _get_file_backend(options)
    for name in ("backend", "backend_fallback", "interactive"):
        options.pop(name, None)
    return backend, options


def _export_plot_options(matplotlib: Any) -> Options:
    backend, options = _select_plot_options(matplotlib.rcParams)
    changes = select_changes(matplotlib.rcParamsDefault, options)
    return changes | {"backend": backend} if backend else changes


def _write_plot_options(matplotlib: Any, options: Options) -> None:
    if (backend := _get_file_backend(options)) != _get_file_backend(matplotlib.rcParams):
        matplotlib.use(backend or "agg")
    options.pop("backend", None)  # `pyplot` keeps the one that it has selected.
    dict.update(matplotlib.rcParams, options)  # The values are already validated.


def _write_color_codes(colors: Any, codes: Options) -> None:
    for code, color in codes.items():
        colors.get_named_colors_mapping()[code] = color


def _list_figures() -> list[object]:
    """Return the managers of pyplot's open figures. Another thread may be importing pyplot."""
    registry = getattr(sys.modules.get(_FIGURE_MODULE_NAME), "Gcf", None)
    return list(registry.figs.values()) if registry else []


def _list_colormap_tables() -> list[Any]:
    colormaps = get_namespace(sys.modules.get("matplotlib")).get("colormaps")
    return [] if colormaps is None else [colormaps]


def _list_colormap_paths(used_names: frozenset[str]) -> list[tuple[str, tuple[str, ...]]]:
    """The built-in colormaps would add 0.5 MB to each function."""
    tables = _list_colormap_tables() if {"colormaps", "register"} <= used_names else []
    names = [name for table in tables for name in table._cmaps.keys() - table._builtin_cmaps]
    return [("matplotlib", ("colormaps", "_cmaps", name)) for name in sorted(names)]


_OPTIONS = {
    "matplotlib": OptionAccess(
        lambda matplotlib: dict(dict.items(matplotlib.rcParams)),
        _write_plot_options,
        _export_plot_options,
        probe=lambda matplotlib: list(dict.values(matplotlib.rcParams)),
        is_default=lambda matplotlib, _: not _export_plot_options(matplotlib),
        can_change_results=lambda old, new: _select_plot_options(old) != _select_plot_options(new),
    ),
    # Nothing is sent. An executor closes the figures that a task has left open in `pyplot`.
    _FIGURE_MODULE_NAME: OptionAccess(
        lambda module: sorted(module.Gcf.figs),
        _close_other_figures,
        lambda _: None,
        can_change_results=lambda old, new: False,
        keeps_imports=True,
    ),
    "matplotlib.colors": OptionAccess(  # Seaborn's themes redefine these codes.
        lambda colors: {code: colors.get_named_colors_mapping()[code] for code in "bgrmyck"},
        _write_color_codes,
        is_default=lambda colors, codes: codes.items() <= colors.BASE_COLORS.items(),
    ),
}


ADAPTER = LibraryAdapter(
    stable_reducers={"matplotlib.transforms:TransformNode": _reduce_plot_transform},
    stable_reducers_0_4={"matplotlib.transforms:TransformNode": _reduce_plot_transform},
    copy_conditions={"Animation": lambda _: True, "TimerBase": lambda _: True},
    options=_OPTIONS,
    option_objects=["matplotlib:rcParams", "matplotlib:colormaps"],
    option_prefixes=("matplotlib.rcParams", "matplotlib.pyplot.rcParams", "pylab.rcParams"),
    list_registry_paths=_list_colormap_paths,
    list_registry_tables=_list_colormap_tables,
    list_open_objects=_list_figures,
    keep_open=lambda figures, reference: _cached_figures.update(dict.fromkeys(figures, reference)),
    listed_calls=r"(pyplot\.)?(colormaps\.register|set_cmap)|(pyplot\.)?set_loglevel",
)
