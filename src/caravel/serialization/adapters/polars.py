"""Polars: options and namespaces."""

import json
import operator
import os
from typing import Any

from caravel.serialization.adapters.interface import AllowedGlobals, LibraryAdapter, OptionAccess

_POLARS_DEFAULTS = None, "", ".", "mixed", False


def _has_default_options(polars: Any, text: str) -> bool:
    sections = json.loads(text)
    return not any(sections["environment"].values()) and all(
        value in _POLARS_DEFAULTS for value in sections["direct"].values()
    )


def _probe_polars_options(polars: Any) -> list[object]:
    variables, names = vars(os.environ)["_data"], polars.config._POLARS_CFG_ENV_VARS
    values = map(operator.call, polars.config._POLARS_CFG_DIRECT_VARS.values())
    return [*values, *map(variables.get, map(os.environ.encodekey, names))]


ADAPTER = LibraryAdapter(
    options={
        "polars": OptionAccess(
            lambda polars: polars.Config.save(),
            lambda polars, text: polars.Config.load(text),
            probe=_probe_polars_options,
            is_default=_has_default_options,
        )
    },
    accessor_classes=[f"polars:{name}" for name in ("DataFrame", "Expr", "LazyFrame", "Series")],
    listed_calls=r"Config(\.\w+)?|api\.register_\w+_namespace|enable_string_cache",
    allowed_globals=AllowedGlobals(data_names="DataFrame Series"),
)
