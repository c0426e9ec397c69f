"""Tells whether a library's options are its defaults, so that `reuse` can ignore its import.

Each check takes the module, and the result of `read` of its entry in `OPTION_TABLE`.
"""

import json
import sys
from collections.abc import Callable
from typing import Any

from caravel.serialization.context.option_table import export_plot_options

_NUMPY_ERRORS = {"divide": "warn", "over": "warn", "under": "ignore", "invalid": "warn"}
_NUMPY_PRINT_OPTIONS = {
    **{"edgeitems": 3, "threshold": 1000, "floatmode": "maxprec", "precision": 8, "sign": "-"},
    **{"suppress": False, "linewidth": 75, "nanstr": "nan", "infstr": "inf", "legacy": False},
    **{"formatter": None, "override_repr": None},
}
_POLARS_DEFAULTS = None, "", ".", "mixed", False


def _check_numpy(numpy: Any, options: dict[str, Any]) -> bool:
    is_unchanged = _NUMPY_PRINT_OPTIONS.items() >= options["print"].items()
    return is_unchanged and (options["errors"], options["callback"]) == (_NUMPY_ERRORS, None)


def _check_pandas(pandas: Any, options: object) -> bool:
    config = pandas._config.config
    return all(
        root[key] == option.defval
        for name, option in config._registered_options.items()
        if not name.startswith("compute.")  # pandas sets these by the installed accelerators.
        for root, key in [config._get_root(name)]
    )


def _check_xarray(xarray: Any, options: object) -> bool:
    """It keeps no copy of its defaults, but the module that defines them has no side effects."""
    module = xarray.core.options
    namespace = {"__name__": module.__name__}
    exec(module.__loader__.get_code(module.__name__), namespace)
    return bool(options == namespace["OPTIONS"])


def _check_polars(polars: Any, text: str) -> bool:
    sections = json.loads(text)
    return not any(sections["environment"].values()) and all(
        value in _POLARS_DEFAULTS for value in sections["direct"].values()
    )


def _check_layered_config(config: Any) -> bool:
    """Dask and Zarr merge their defaults with files and variables, which count as changes."""
    merge = sys.modules[
        "donfig.config_obj" if hasattr(config, "env_prefix") else "dask.config"
    ].merge
    return bool(config.config == merge(*config.defaults))


DEFAULT_CHECKS: dict[str, Callable[[Any, Any], object]] = {
    # Some imports raise the recursion limit, which changes no result that a task has had.
    "sys": lambda sys, limits: limits[1] == sys.int_info.default_max_str_digits,
    "numpy": _check_numpy,
    "pandas": _check_pandas,
    "xarray": _check_xarray,
    "polars": _check_polars,
    "dask": lambda dask, _: _check_layered_config(dask.config),
    "zarr.core.config": lambda module, _: _check_layered_config(module.config),
    "rasterio": lambda _, options: options == {"global": {}, "env": None},
    "sklearn": lambda sklearn, options: options == sklearn._config._global_config,
    "matplotlib": lambda matplotlib, _: not export_plot_options(matplotlib),
    "matplotlib.colors": lambda colors, codes: codes.items() <= colors.BASE_COLORS.items(),
    "PIL.Image": lambda _, pixel_count: pixel_count == 2**30 // 12,
    "PIL.ImageFile": lambda _, loads_truncated_images: not loads_truncated_images,
    "torch": lambda torch, options: options == (torch.float32, True, False),
    # Many imports add a filter, and only one that raises can change a result.
    "warnings": lambda _, filters: all(action != "error" for action, *_ in filters),
}
